package org.wuhollow.orderer.chain;

import java.util.Comparator;
import org.wuhollow.protocol.replication.BatchDescriptor;

/** A position in a lane. Each is decided at most once. */
public record BatchId(long epoch, int laneId, long incarnation, long sequence)
    implements Comparable<BatchId> {
  private static final Comparator<BatchId> ORDER =
      Comparator.comparingLong(BatchId::epoch)
          .thenComparingInt(BatchId::laneId)
          .thenComparingLong(BatchId::incarnation)
          .thenComparingLong(BatchId::sequence);

  public static BatchId of(BatchDescriptor batch) {
    return new BatchId(
        batch.getEpoch(), batch.getLaneId(), batch.getIncarnation(), batch.getSequence());
  }

  /** Returns whether this position continues the lane after {@code cursor}, or restarts it. */
  public boolean follows(BatchId cursor) {
    return epoch == cursor.epoch
        && (incarnation == cursor.incarnation
            ? sequence == cursor.sequence + 1
            : incarnation > cursor.incarnation && sequence == 1);
  }

  @Override
  public int compareTo(BatchId other) {
    return ORDER.compare(this, other);
  }
}
