package org.wuhollow.peer.index;

import com.google.common.collect.Range;
import java.util.HashMap;
import java.util.Map;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.ResultView;
import org.wuhollow.protocol.StoredBlock;

/**
 * The rare events that reports must know of, in the blocks above {@code startHeight} and up to
 * {@code endHeight}.
 *
 * @param maxStepBackTimeMs the highest time from which one of them stepped back, or 0
 * @param lastDeletionHeights by contract ID, the last of them that deleted a key
 */
public record BlockSummary(
    long startHeight,
    long endHeight,
    long maxStepBackTimeMs,
    Map<Integer, Long> lastDeletionHeights) {
  public static final BlockSummary EMPTY = createEmptyAt(0);

  static BlockSummary createEmptyAt(long height) {
    return new BlockSummary(height, height, 0, Map.of());
  }

  static BlockSummary decode(byte[] payload) {
    var reader = new ByteReader(payload);
    long startHeight = reader.readUvarint();
    long endHeight = reader.readUvarint();
    long maxStepBackTimeMs = reader.readUvarint();
    Map<Integer, Long> deletionHeights = new HashMap<>();
    while (reader.getRemaining() > 0) {
      deletionHeights.put(reader.readInt(), reader.readUvarint());
    }
    return new BlockSummary(startHeight, endHeight, maxStepBackTimeMs, deletionHeights);
  }

  byte[] encode() {
    ByteWriter writer =
        new ByteWriter()
            .writeUvarint(startHeight)
            .writeUvarint(endHeight)
            .writeUvarint(maxStepBackTimeMs);
    lastDeletionHeights.forEach(
        (contractId, height) -> writer.writeUvarint(contractId).writeUvarint(height));
    return writer.toByteArray();
  }

  public Range<Long> getHeightsWithoutDeletion(int contractId) {
    return Range.openClosed(lastDeletionHeights.getOrDefault(contractId, startHeight), endHeight);
  }

  /**
   * Returns true if no block below {@code height} is later than both that block and {@link
   * #maxStepBackTimeMs}.
   */
  boolean boundsTimesBelow(long height) {
    return startHeight == 1 && height <= endHeight;
  }

  /** Includes {@code block}, which must be at {@link #startHeight} or follow {@link #endHeight}. */
  BlockSummary withBlock(long height, StoredBlock block, StoredBlock previous) {
    long previousTimeMs = BlockSource.decodeHeader(previous).timeMs();
    boolean isStepBack = BlockSource.decodeHeader(block).timeMs() < previousTimeMs;
    Map<Integer, Long> deletionHeights = new HashMap<>(lastDeletionHeights);
    for (StoredTransaction stored : StoredTransaction.decodeAll(block)) {
      BundleEntry.Transaction entry = stored.findValidEntry();
      if (entry == null) {
        continue;
      }
      ProposalView proposal = ProposalView.parse(entry.proposal());
      for (var key :
          ResultView.parse(proposal, entry.result(), NetworkConfiguration.RULES_VERSION).keys()) {
        if (key.isDeleted()) {
          deletionHeights.merge(key.getContractId(), height, Math::max);
        }
      }
    }
    return new BlockSummary(
        Math.min(startHeight, height - 1),
        Math.max(endHeight, height),
        isStepBack ? Math.max(maxStepBackTimeMs, previousTimeMs) : maxStepBackTimeMs,
        deletionHeights);
  }
}
