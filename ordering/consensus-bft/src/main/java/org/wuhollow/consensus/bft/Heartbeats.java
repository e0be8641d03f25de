package org.wuhollow.consensus.bft;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.Message.Certified;
import org.wuhollow.consensus.bft.message.Message.Heartbeat;
import org.wuhollow.consensus.bft.message.Message.Resignation;
import org.wuhollow.consensus.bft.message.Rank;
import org.wuhollow.orderer.consensus.Consensus;
import org.wuhollow.orderer.consensus.Scheduler;

/**
 * Exchanges heartbeats. They show which orderers are up, measure round trips, and make a replica
 * send its certificates to one that is behind.
 */
final class Heartbeats {
  private static final class Contact {
    long silentMs;
    long notVotingMs;
    long lastSentAtMs;
    long lastReceivedAtMs;
    long roundTripMs = -1;

    boolean isAnswered;
    final HeartbeatGaps gaps = new HeartbeatGaps();
  }

  private final Environment environment;
  private final Scheduler scheduler;
  private final long originMs;
  private final Map<Integer, Contact> contacts = new TreeMap<>();

  /** The highest commit one interval ago. A replica below it has missed votes, not just a race. */
  private Rank earlierCommitRank = Certificate.ORIGIN.getRank();

  private Rank lastCommitRank = Certificate.ORIGIN.getRank();
  private long quorumRoundTripMs;
  private long silenceTimeoutMs = Timeouts.SILENCE_TIMEOUT_MS;
  private long coldMs;
  private boolean hasResigned;

  Heartbeats(Environment environment, Scheduler scheduler) {
    this.environment = environment;
    this.scheduler = scheduler;
    this.originMs = scheduler.getMonotonicTimeMs() - 1;
    environment.membership().listOtherIds().forEach(id -> contacts.put(id, new Contact()));
  }

  boolean isSilent(int ordererId) {
    Contact contact = contacts.get(ordererId);
    return contact != null && contact.silentMs >= silenceTimeoutMs;
  }

  /**
   * Returns whether the orderer has resigned, or been down, rejoining or far behind for the silence
   * timeout.
   */
  boolean isUnableToLead(int ordererId) {
    Contact contact = contacts.get(ordererId);
    return contact != null && contact.notVotingMs >= silenceTimeoutMs;
  }

  /** Returns whether, with this replica, enough orderers vote for any leader to make progress. */
  boolean isQuorumVoting() {
    long votingCount = contacts.keySet().stream().filter(id -> !isUnableToLead(id)).count();
    return votingCount + 1 >= environment.membership().quorumSize();
  }

  /** Returns whether, with this replica, enough orderers send heartbeats to change the view. */
  boolean isQuorumRunning() {
    long runningCount = contacts.keySet().stream().filter(id -> !isSilent(id)).count();
    return runningCount + 1 >= environment.membership().quorumSize();
  }

  /** See {@link Consensus#COLD_START_MS}. */
  boolean isCold() {
    return coldMs > 0;
  }

  void resign() {
    hasResigned = true;
    environment.outbox().broadcast(new Resignation());
  }

  void onResignation(int senderId) {
    Contact contact = contacts.get(senderId);
    if (contact != null) {
      contact.notVotingMs = computeTimeoutMs(HeartbeatGaps.MAX_GAP_MS);
    }
  }

  /** Gives orderers that rejoined along with this one the time to finish. */
  void onRejoinComplete(boolean isRestart) {
    coldMs = isRestart ? Consensus.COLD_START_MS : 0;
    updateSilenceTimeout();
    contacts.values().forEach(contact -> contact.notVotingMs = contact.silentMs);
  }

  /** Returns whether nothing committed between the last two heartbeats. */
  boolean isStalled() {
    return earlierCommitRank.equals(lastCommitRank);
  }

  /** Returns the round trip to the nearest running quorum, which faulty orderers cannot inflate. */
  long getQuorumRoundTripMs() {
    return quorumRoundTripMs;
  }

  void onTick() {
    for (Contact contact : contacts.values()) {
      contact.silentMs += Timeouts.TICK_MS;
      contact.notVotingMs += Timeouts.TICK_MS;
    }
    coldMs = Math.max(0, coldMs - Timeouts.TICK_MS);
    updateSilenceTimeout();
  }

  private void updateSilenceTimeout() {
    // On starved machines every leader has such gaps, so replacing it gains nothing. Skipping the f
    // longest keeps faulty orderers from extending the timeout.
    long gapMs =
        contacts.values().stream()
            .map(contact -> contact.gaps.getRecurringGapMs(getTimeMs()))
            .sorted(Comparator.reverseOrder())
            .skip(environment.membership().getMaxFaultyCount())
            .findFirst()
            .orElse(0L);
    silenceTimeoutMs =
        Math.max(computeTimeoutMs(gapMs), isCold() ? Timeouts.COLD_SILENCE_TIMEOUT_MS : 0);
  }

  private static long computeTimeoutMs(long gapMs) {
    return Math.max(Timeouts.SILENCE_TIMEOUT_MS, 2 * gapMs);
  }

  void sendHeartbeats(boolean isVoting) {
    earlierCommitRank = lastCommitRank;
    lastCommitRank = environment.chain().getHighestCommit().getRank();
    long nowMs = getTimeMs();
    long view = environment.store().getView();
    contacts.forEach(
        (ordererId, contact) -> {
          long echoMs =
              contact.lastSentAtMs == 0
                  ? 0
                  : contact.lastSentAtMs + (nowMs - contact.lastReceivedAtMs);
          contact.isAnswered = false;
          environment
              .outbox()
              .send(
                  ordererId,
                  new Heartbeat(view, lastCommitRank, isVoting && !hasResigned, nowMs, echoMs));
        });
    quorumRoundTripMs =
        contacts.values().stream()
            .filter(contact -> contact.silentMs < silenceTimeoutMs)
            .mapToLong(contact -> contact.roundTripMs)
            .filter(roundTripMs -> roundTripMs >= 0)
            .sorted()
            .limit(environment.membership().quorumSize() - 1L)
            .max()
            .orElse(0);
  }

  void onHeartbeat(int senderId, Heartbeat heartbeat) {
    Contact contact = contacts.get(senderId);
    if (contact == null) {
      return;
    }
    if (heartbeat.isVoting()) {
      contact.gaps.recordGap(contact.silentMs, getTimeMs());
    }
    contact.silentMs = 0;
    if (heartbeat.isVoting()) {
      contact.notVotingMs = 0;
    }
    contact.lastSentAtMs = heartbeat.sentAtMs();
    contact.lastReceivedAtMs = getTimeMs();
    if (heartbeat.echoMs() > 0 && heartbeat.echoMs() <= getTimeMs()) {
      long sampleMs = Math.min(getTimeMs() - heartbeat.echoMs(), Timeouts.PROGRESS_TIMEOUT_MS);
      contact.roundTripMs =
          contact.roundTripMs < 0 ? sampleMs : (3 * contact.roundTripMs + sampleMs) / 4;
    }
    if (!contact.isAnswered) {
      sendMissingCertificates(senderId, contact, heartbeat);
    }
  }

  private void sendMissingCertificates(int ordererId, Contact contact, Heartbeat heartbeat) {
    if (heartbeat.view() < environment.store().getView()) {
      environment.outbox().send(ordererId, new Certified(environment.store().getViewCertificate()));
      contact.isAnswered = true;
    }
    if (earlierCommitRank.isAbove(heartbeat.commitRank())) {
      environment.outbox().send(ordererId, new Certified(environment.chain().getHighestCommit()));
      contact.isAnswered = true;
    }
  }

  private long getTimeMs() {
    return scheduler.getMonotonicTimeMs() - originMs;
  }
}
