package org.wuhollow.orderer.assembly;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.wuhollow.orderer.chain.BatchId;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.protocol.replication.BatchCertificate;
import org.wuhollow.protocol.replication.BatchDescriptor;

/**
 * The batches that this leader may propose before they are certified, which saves a round trip. A
 * voter that lacks one must fetch it, so a lane that makes over f voters fetch waits for its
 * certificates again.
 */
final class EarlyBatches {
  /** Of one lane's undecided batches. */
  static final long MAX_LANE_BYTES = 2 << 20;

  private static final long PENALTY_MS = 30_000;

  private record EarlyBatch(BatchCertificate certificate, Set<Integer> requesterIds) {}

  private final EpochContext context;
  private final NavigableMap<BatchId, EarlyBatch> batches = new TreeMap<>();
  private final Map<Integer, Long> penaltyEndTimesMsByLane = new HashMap<>();

  EarlyBatches(EpochContext context) {
    this.context = context;
  }

  boolean contains(BatchId id) {
    return batches.containsKey(id);
  }

  boolean isPenalized(int laneId) {
    return context.getTimeMs() < penaltyEndTimesMsByLane.getOrDefault(laneId, Long.MIN_VALUE);
  }

  void addBatch(BatchCertificate certificate) {
    batches.put(BatchId.of(certificate.getBatch()), new EarlyBatch(certificate, new HashSet<>()));
  }

  /** Returns the batches that continue the incarnation of {@code cursor}. */
  List<BatchCertificate> listSuccessors(BatchId cursor) {
    List<BatchCertificate> successors = new ArrayList<>();
    long sizeBytes = 0;
    BatchId start = new BatchId(cursor.epoch(), cursor.laneId(), cursor.incarnation(), 0);
    BatchId end =
        new BatchId(cursor.epoch(), cursor.laneId(), cursor.incarnation(), Long.MAX_VALUE);
    for (EarlyBatch early : batches.subMap(start, end).values()) {
      BatchDescriptor batch = early.certificate().getBatch();
      sizeBytes += batch.getSizeBytes();
      if (batch.getSequence() == cursor.sequence() + successors.size() + 1
          && sizeBytes <= MAX_LANE_BYTES) {
        successors.add(early.certificate());
      }
    }
    return successors;
  }

  void recordRequest(int requesterId, BatchDescriptor batch) {
    EarlyBatch early = batches.get(BatchId.of(batch));
    if (early != null
        && early.requesterIds().add(requesterId)
        && early.requesterIds().size() > context.getConfiguration().getMaxFaultyOrderers()) {
      context.getMetrics().countEvent("early_batch_missed");
      penaltyEndTimesMsByLane.put(batch.getLaneId(), context.getTimeMs() + PENALTY_MS);
      removeBatches(id -> id.laneId() == batch.getLaneId());
    }
  }

  void removeBatches(Predicate<BatchId> isObsolete) {
    batches.keySet().removeIf(isObsolete);
  }
}
