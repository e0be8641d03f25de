package org.wuhollow.orderer.admission;

import com.google.protobuf.ByteString;
import org.wuhollow.core.block.Batches;
import org.wuhollow.protocol.PayloadWaste;
import org.wuhollow.protocol.replication.BatchDescriptor;

/**
 * What a batch costs the network. A unit is about the validation of one transaction.
 *
 * @param isEarly whether it was ordered without a certificate
 */
public record LaneBatch(
    int laneId, int transactionCount, int sizeBytes, int bundleCount, boolean isEarly) {
  /** Acknowledgements, the certificate and messages. */
  private static final int BATCH_COST = 24;

  /** A bundle can make every peer verify a signature. */
  private static final int BUNDLE_COST = 8;

  private static final int BYTES_PER_COST_UNIT = 512;

  public static LaneBatch of(BatchDescriptor batch, ByteString payload, boolean isEarly) {
    return new LaneBatch(
        batch.getLaneId(),
        batch.getTransactionCount(),
        batch.getSizeBytes(),
        Batches.readBundleCount(payload),
        isEarly);
  }

  /** Counts bytes too, since a declared transaction count can be false. */
  static long computeContentCost(int transactionCount, int sizeBytes) {
    return (long) transactionCount + sizeBytes / BYTES_PER_COST_UNIT;
  }

  /**
   * Returns the transaction count by which the peers' capacity is measured and divided. One large
   * transaction can write thousands of keys, so it counts as several.
   */
  static int computeWeightedCount(int transactionCount, int sizeBytes) {
    return Math.max(transactionCount, sizeBytes / BYTES_PER_COST_UNIT);
  }

  static long computeBundleCost(int transactionCount, int sizeBytes) {
    return BUNDLE_COST + computeContentCost(transactionCount, sizeBytes);
  }

  double getCost() {
    return BATCH_COST
        + (double) BUNDLE_COST * bundleCount
        + computeContentCost(transactionCount, sizeBytes);
  }

  double computeWastedCost(PayloadWaste waste) {
    double share =
        (double) computeContentCost(waste.getTransactionCount(), waste.getSizeBytes())
            / computeContentCost(transactionCount, sizeBytes);
    return Math.clamp(share, 0, 1) * getCost();
  }
}
