package org.wuhollow.consensus.bft;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.wuhollow.consensus.bft.message.Entry;
import org.wuhollow.consensus.bft.message.EntryId;
import org.wuhollow.consensus.bft.message.Message.FetchRequest;
import org.wuhollow.consensus.bft.message.Message.FetchResponse;

/** Fetches the missing ancestors of certified entries, from one orderer after another. */
final class Fetcher {
  /**
   * The furthest above its last decision that a replica stores fetched entries. A larger gap is
   * crossed in steps between commit certificates, or with final blocks.
   */
  static final int MAX_DISTANCE = 4096;

  private static final long RETRY_MS = 2 * Timeouts.TICK_MS;

  /** A source that was of no use is avoided for this long, so that it costs one timeout. */
  private static final long SOURCE_PENALTY_MS = 10_000;

  /** Responses can be late or lost, so a source may owe several. */
  private static final int MAX_UNANSWERED_COUNT = 4;

  private final Map<Integer, Long> penaltyMsBySource = new TreeMap<>();
  private final Map<Integer, Integer> unansweredCountsBySource = new TreeMap<>();
  private final Environment environment;
  private final Heartbeats heartbeats;
  private final List<Integer> sourceIds;
  private int sourceIndex;
  private boolean isAwaitingResponse;
  private long remainingWaitMs;

  Fetcher(Environment environment, Heartbeats heartbeats) {
    this.environment = environment;
    this.heartbeats = heartbeats;
    this.sourceIds = environment.membership().listOtherIds();
  }

  void onTick() {
    boolean wasWaiting = remainingWaitMs > 0;
    remainingWaitMs -= Timeouts.TICK_MS;
    penaltyMsBySource.replaceAll((_, penaltyMs) -> penaltyMs - Timeouts.TICK_MS);
    penaltyMsBySource.values().removeIf(penaltyMs -> penaltyMs <= 0);
    if (wasWaiting && remainingWaitMs <= 0) {
      penaltyMsBySource.put(sourceIds.get(sourceIndex), SOURCE_PENALTY_MS);
    }
  }

  /** Requests entries for the first incomplete target, unless a request is outstanding. */
  void fetchAncestors(List<EntryId> targetIds) {
    if (remainingWaitMs > 0 || sourceIds.isEmpty()) {
      return;
    }
    List<EntryId> missingIds = listMissingIds(targetIds);
    if (missingIds.isEmpty()) {
      return;
    }
    selectNextSource();
    isAwaitingResponse = true;
    unansweredCountsBySource.merge(
        sourceIds.get(sourceIndex), 1, (count, _) -> Math.min(count + 1, MAX_UNANSWERED_COUNT));
    remainingWaitMs = RETRY_MS;
    EntryId missingId = isNear(missingIds.getFirst()) ? missingIds.getFirst() : EntryId.ORIGIN;
    environment
        .outbox()
        .send(
            sourceIds.get(sourceIndex),
            new FetchRequest(environment.chain().getDecidedSequence(), missingId));
  }

  /** Returns whether the source owed a response, and counts it as given. */
  boolean admitResponse(int sourceId) {
    int unansweredCount = unansweredCountsBySource.getOrDefault(sourceId, 0);
    unansweredCountsBySource.put(sourceId, Math.max(0, unansweredCount - 1));
    return unansweredCount > 0;
  }

  /**
   * Stores the entries that a target's hash chain authenticates, and returns whether there were
   * any.
   */
  boolean onResponse(int senderId, FetchResponse response, List<EntryId> targetIds) {
    List<EntryId> missingIds = listMissingIds(targetIds);
    boolean isUseful = false;
    for (Entry entry : response.entries()) {
      if (missingIds.contains(entry.id()) && isNear(entry.id())) {
        environment.store().addEntry(entry);
        missingIds.remove(entry.id());
        missingIds.addAll(listMissingIds(List.of(entry.parentId())));
        remainingWaitMs = 0;
        isUseful = true;
      }
    }
    if (isAwaitingResponse && senderId == sourceIds.get(sourceIndex)) {
      isAwaitingResponse = false;
      if (response.isPruned()) {
        environment.application().requestCatchUp();
      }
    }
    return isUseful;
  }

  private List<EntryId> listMissingIds(List<EntryId> targetIds) {
    List<EntryId> missingIds = new ArrayList<>();
    for (EntryId targetId : targetIds) {
      EntryId missingId = environment.chain().findMissingAncestor(targetId);
      if (missingId != null && !missingIds.contains(missingId)) {
        missingIds.add(missingId);
      }
    }
    return missingIds;
  }

  private boolean isNear(EntryId id) {
    return id.sequence() - environment.chain().getDecidedSequence() <= MAX_DISTANCE;
  }

  private boolean isAvoided(int sourceId) {
    return heartbeats.isSilent(sourceId) || penaltyMsBySource.containsKey(sourceId);
  }

  /** Rotates even after a success, so that one slow source cannot hold up the catch-up. */
  private void selectNextSource() {
    if (sourceIds.stream().allMatch(this::isAvoided)) {
      penaltyMsBySource.clear();
    }
    for (int i = 0; i < sourceIds.size(); i++) {
      sourceIndex = (sourceIndex + 1) % sourceIds.size();
      if (!isAvoided(sourceIds.get(sourceIndex))) {
        return;
      }
    }
  }
}
