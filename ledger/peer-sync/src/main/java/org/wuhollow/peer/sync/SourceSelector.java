package org.wuhollow.peer.sync;

import static java.util.Comparator.comparingLong;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Chooses the source of blocks by one score and one backoff. Not thread-safe.
 *
 * <p>A node's score is its <i>lead</i>: how long this peer has waited for a block that the node has
 * proven to hold, without the source gaining on it. Only waiting counts, so a peer whose own
 * validation is the limit stays with its source. A node whose lead reaches its threshold becomes
 * the source, and the previous one enters its backoff. Each such node doubles all thresholds: if
 * changes do not help, the cause is this peer or its link.
 */
final class SourceSelector {
  /** A stream that is further behind than this may be served at the rate limit for history. */
  static final int MAX_LIVE_GAP_BLOCKS = 128;

  /** Under one polling interval, so that the first check after a neighbor's answer suffices. */
  static final long MIN_THRESHOLD_MS = 70;

  /** Added for nodes that are not neighbors, so that a subtree's root moves first. */
  private static final long THRESHOLD_PER_LEVEL_MS = 200;

  /** Backlogs that differ by less than this say nothing about the nodes' spare CPU time. */
  static final long BACKLOG_MARGIN_MS = 100;

  private static final long MAX_BACKLOG_PENALTY_MS = 500;

  private static final long CONNECT_ALLOWANCE_MS = 300;

  /** Those of TCP, TLS and the request, and one for a block that exceeds the first window. */
  static final int CONNECT_ROUND_TRIP_COUNT = 4;

  private static final long CATCH_UP_MS = 1_000;
  private static final long MIN_BACKOFF_MS = 2_000;
  static final long MAX_BACKOFF_MS = 32_000;
  private static final int MAX_DOUBLING_COUNT = 6;

  /** Why a source is left. */
  enum Reason {
    /** A preferred node is level with it, or the configuration has changed. No backoff. */
    PREFERRED,
    /** The stream failed. A return costs little, so the backoff does not grow. */
    UNAVAILABLE,
    /** Each return risks another stall, so the backoff doubles. */
    LAGGING,
    INVALID_BLOCK
  }

  /**
   * Restarts when the source reaches {@code targetHeight} or narrows the gap.
   *
   * @param provenHeight the node's latest answer
   * @param targetHeight its proven height at {@code startWaitedMs}
   * @param gapBlocks how far the source was behind {@code targetHeight} then
   */
  private record Lead(long provenHeight, long targetHeight, long gapBlocks, long startWaitedMs) {}

  private record Backoff(long startMs, long durationMs, Reason reason) {
    long getEndMs() {
      return startMs + durationMs;
    }
  }

  private final LongSupplier clockMs;
  private final LongSupplier receivedHeight;
  private final LongSupplier waitedMs;
  private final IntFunction<OptionalLong> roundTripMs;
  private final Map<Integer, Lead> leadByNodeId = new HashMap<>();
  private final Map<Integer, Backoff> backoffByNodeId = new HashMap<>();
  private final Map<Integer, Long> backlogMsByNodeId = new HashMap<>();
  private final Sources sources;
  private int sourceId;

  /** The connect allowance applies until the source has delivered a block above this height. */
  private long connectHeight;

  /** The received height at the last change, also at one without the connect allowance. */
  private long changeHeight;

  private long failureHeight = -1;
  private int previousSourceId;
  private long changeTimeMs;
  private long catchUpEndMs = Long.MIN_VALUE;

  SourceSelector(
      Sources sources,
      LongSupplier clockMs,
      LongSupplier receivedHeight,
      LongSupplier waitedMs,
      IntFunction<OptionalLong> roundTripMs) {
    this.roundTripMs = roundTripMs;
    this.sources = sources;
    this.clockMs = clockMs;
    this.receivedHeight = receivedHeight;
    this.waitedMs = waitedMs;
    sourceId = sources.getParentId();
    connectHeight = receivedHeight.getAsLong();
    changeHeight = connectHeight;
  }

  int getSourceId() {
    return sourceId;
  }

  /** Records that {@code nodeId} has shown a final header at {@code height}. */
  void recordHead(int nodeId, long height) {
    leadByNodeId.merge(
        nodeId,
        startLead(height),
        (lead, _) -> new Lead(height, lead.targetHeight(), lead.gapBlocks(), lead.startWaitedMs()));
  }

  /** Records the recent peak of the time for which blocks await their commit at {@code nodeId}. */
  void recordBacklog(int nodeId, long backlogMs) {
    backlogMsByNodeId.put(nodeId, backlogMs);
  }

  long getBacklogMs(int nodeId) {
    return backlogMsByNodeId.getOrDefault(nodeId, 0L);
  }

  /** Returns the nodes whose lead has reached their threshold, the lowest threshold first. */
  List<Integer> listLeadingNodes() {
    long height = receivedHeight.getAsLong();
    leadByNodeId.remove(sourceId);
    leadByNodeId.values().removeIf(lead -> lead.provenHeight() <= height);
    leadByNodeId.replaceAll(
        (_, lead) ->
            height >= lead.targetHeight() || lead.provenHeight() - height < lead.gapBlocks()
                ? startLead(lead.provenHeight())
                : lead);
    long nowWaitedMs = waitedMs.getAsLong() - (height == connectHeight ? CONNECT_ALLOWANCE_MS : 0);
    return leadByNodeId.entrySet().stream()
        .filter(
            entry ->
                nowWaitedMs - entry.getValue().startWaitedMs()
                    >= getThresholdMs(entry)
                        + (height == changeHeight ? getLinkAllowanceMs(entry.getKey()) : 0))
        .filter(entry -> sources.rankedIds().contains(entry.getKey()))
        .sorted(comparingLong(this::getThresholdMs))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Leaves the source for {@code nodeId}. */
  void changeSource(Reason reason, int nodeId) {
    leaveSource(reason);
    previousSourceId = sourceId;
    changeTimeMs = clockMs.getAsLong();
    catchUpEndMs =
        changeTimeMs + (reason == Reason.LAGGING ? CATCH_UP_MS + getLinkAllowanceMs(nodeId) : 0);
    setSource(nodeId);
  }

  /**
   * Leaves the source for the most preferred node outside its backoff. Until a block arrives, each
   * further call continues down the ranking, so that every node gets its turn.
   */
  void changeSource(Reason reason) {
    leaveSource(reason);
    if (previousSourceId != 0 && clockMs.getAsLong() - changeTimeMs < MIN_BACKOFF_MS) {
      // A leading node has refused the stream. A slow source is better than a search.
      sourceId = previousSourceId;
      previousSourceId = 0;
      connectHeight = -1;
      return;
    }
    List<Integer> rankedIds = sources.rankedIds();
    long height = receivedHeight.getAsLong();
    int startIndex = height == failureHeight ? rankedIds.indexOf(sourceId) + 1 : 0;
    failureHeight = height;
    setSource(
        IntStream.range(startIndex, startIndex + rankedIds.size())
            .map(index -> rankedIds.get(index % rankedIds.size()))
            .filter(nodeId -> !isInBackoff(nodeId))
            .findFirst()
            .orElse(rankedIds.get(startIndex % rankedIds.size())));
  }

  /**
   * Returns whether a leading node is still delivering its lead, when any other would seem level.
   */
  boolean isCatchingUp() {
    return clockMs.getAsLong() < catchUpEndMs;
  }

  boolean isInBackoff(int nodeId) {
    Backoff backoff = backoffByNodeId.get(nodeId);
    return backoff != null && clockMs.getAsLong() < backoff.getEndMs();
  }

  int countNodesInBackoff() {
    return (int) backoffByNodeId.keySet().stream().filter(this::isInBackoff).count();
  }

  /**
   * Returns the further time that a new source needs on a long link, in which a change would only
   * start another connection. It is at most that of {@code leaderId}, so that a source gains
   * nothing by delaying its answers.
   */
  private long getLinkAllowanceMs(int leaderId) {
    long leaderMs = roundTripMs.apply(leaderId).orElse(0);
    long minMs = Math.min(leaderMs, roundTripMs.apply(sourceId).orElse(leaderMs));
    return Math.max(0, CONNECT_ROUND_TRIP_COUNT * minMs - CONNECT_ALLOWANCE_MS);
  }

  private Lead startLead(long height) {
    return new Lead(height, height, height - receivedHeight.getAsLong(), waitedMs.getAsLong());
  }

  private long getThresholdMs(Map.Entry<Integer, Lead> entry) {
    int nodeId = entry.getKey();
    boolean isLastResort =
        entry.getValue().gapBlocks() > MAX_LIVE_GAP_BLOCKS
            || (isInBackoff(nodeId) && nodeId != sources.getParentId());
    int doublingCount =
        isLastResort ? MAX_DOUBLING_COUNT : Math.min(MAX_DOUBLING_COUNT, countDoublings(nodeId));
    // A peer that lacks CPU time still relays promptly, and so would attract further streams.
    long excessBacklogMs = getBacklogMs(nodeId) - getBacklogMs(sourceId) - BACKLOG_MARGIN_MS;
    return (MIN_THRESHOLD_MS << doublingCount)
        + Math.clamp(excessBacklogMs, 0, MAX_BACKLOG_PENALTY_MS)
        + (isDistant(nodeId) ? THRESHOLD_PER_LEVEL_MS * (sources.depth() + 1) : 0);
  }

  private int countDoublings(int nodeId) {
    long laggingCount =
        backoffByNodeId.entrySet().stream()
            .filter(entry -> entry.getValue().reason() == Reason.LAGGING)
            .filter(entry -> isInBackoff(entry.getKey()))
            .count();
    // These reserve no stream, and their spare ones are for peers without a choice.
    boolean isThirdAncestor = sources.depth() >= 2 && nodeId == sources.rankedIds().get(2);
    return (int) laggingCount + (isThirdAncestor || sources.fallbackIds().contains(nodeId) ? 1 : 0);
  }

  private boolean isDistant(int nodeId) {
    return !sources.listNeighborIds().contains(nodeId) && !sources.fallbackIds().contains(nodeId);
  }

  /** Distant nodes keep their lead, so that neighbors cannot hold a peer by taking turns. */
  private void setSource(int nodeId) {
    sourceId = nodeId;
    leadByNodeId.replaceAll(
        (id, lead) -> isDistant(id) && !isDistant(nodeId) ? lead : startLead(lead.provenHeight()));
  }

  private void leaveSource(Reason reason) {
    long nowMs = clockMs.getAsLong();
    backoffByNodeId.values().removeIf(backoff -> nowMs - backoff.getEndMs() > MAX_BACKOFF_MS);
    long previousMs =
        backoffByNodeId.getOrDefault(sourceId, new Backoff(0, 0, reason)).durationMs();
    long durationMs =
        switch (reason) {
          case PREFERRED -> 0;
          case UNAVAILABLE -> Math.max(MIN_BACKOFF_MS, previousMs);
          case LAGGING -> Math.clamp(2 * previousMs, MIN_BACKOFF_MS, MAX_BACKOFF_MS);
          case INVALID_BLOCK -> MAX_BACKOFF_MS;
        };
    if (durationMs > 0) {
      backoffByNodeId.put(sourceId, new Backoff(nowMs, durationMs, reason));
    }
    changeHeight = receivedHeight.getAsLong();
    // A return is voluntary, and must not give a withholding parent extra time.
    connectHeight = reason == Reason.PREFERRED ? -1 : receivedHeight.getAsLong();
  }
}
