package org.wuhollow.orderer.assembly;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.protocol.replication.BatchDescriptor;

/**
 * Ranks orderers by their response time to payload requests. None is ever excluded, so a correct
 * orderer that was slow still ranks above one that does not answer.
 */
final class HolderRanking {
  private static final long PROBE_INTERVAL_MS = 1_000;

  /** An estimate rises at once and falls slowly, so fast answers to a few probes gain nothing. */
  private static final double DECAY_WEIGHT = 0.125;

  /** Below {@link #PROBE_INTERVAL_MS}, which is the estimate of an orderer that never answers. */
  private static final long TIMEOUT_ESTIMATE_MS = 500;

  private static final class Holder {
    double estimateMs;
    boolean hasAnswered;
    long nextProbeTimeMs = Long.MIN_VALUE;

    /** One request at a time is timed, even after another orderer has supplied its batch. */
    @Nullable BatchDescriptor timedBatch;

    long timedRequestTimeMs;
  }

  private final Map<Integer, Holder> holders = new HashMap<>();

  /** Returns {@code ordererIds} with the fastest first. */
  List<Integer> sortByResponseTime(List<Integer> ordererIds, long nowMs) {
    return ordererIds.stream()
        .sorted(
            Comparator.comparing((Integer id) -> !hasAnswered(id))
                .thenComparingDouble(id -> estimateResponseMs(getHolder(id), nowMs)))
        .toList();
  }

  /** Returns whether the last timed request that has ended got an answer. */
  boolean hasAnswered(int ordererId) {
    return getHolder(ordererId).hasAnswered;
  }

  boolean isProbeDue(int ordererId, long nowMs) {
    return nowMs >= getHolder(ordererId).nextProbeTimeMs;
  }

  void recordRequest(int ordererId, BatchDescriptor batch, long nowMs) {
    Holder holder = getHolder(ordererId);
    holder.nextProbeTimeMs = nowMs + PROBE_INTERVAL_MS;
    if (holder.timedBatch != null) {
      if (nowMs - holder.timedRequestTimeMs < PROBE_INTERVAL_MS) {
        return;
      }
      holder.estimateMs = PROBE_INTERVAL_MS;
      holder.hasAnswered = false;
    }
    holder.timedBatch = batch;
    holder.timedRequestTimeMs = nowMs;
  }

  void recordResponse(int ordererId, BatchDescriptor batch, long nowMs) {
    Holder holder = getHolder(ordererId);
    if (batch.equals(holder.timedBatch)) {
      double sampleMs = (double) Math.min(nowMs - holder.timedRequestTimeMs, PROBE_INTERVAL_MS);
      holder.estimateMs =
          Math.max(sampleMs, holder.estimateMs + DECAY_WEIGHT * (sampleMs - holder.estimateMs));
      holder.hasAnswered = true;
      holder.timedBatch = null;
    }
  }

  void recordTimeout(int ordererId) {
    Holder holder = getHolder(ordererId);
    holder.estimateMs = Math.max(holder.estimateMs, TIMEOUT_ESTIMATE_MS);
  }

  private static double estimateResponseMs(Holder holder, long nowMs) {
    return holder.timedBatch == null
        ? holder.estimateMs
        : Math.max(holder.estimateMs, (double) (nowMs - holder.timedRequestTimeMs));
  }

  private Holder getHolder(int ordererId) {
    return holders.computeIfAbsent(ordererId, _ -> new Holder());
  }
}
