package org.wuhollow.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.orderer.consensus.DiskAttestor;
import org.wuhollow.protocol.replication.VoteMarker;

class ElectionTimeoutTest extends SingleReplicaTestBase {
  @Test
  void preVoteStartsAfterTheRankDelayAndWaitsForItsMarker(@TempDir Path directory)
      throws IOException {
    DiskAttestor attestor =
        new DiskAttestor() {
          @Override
          public void runWhenRecorded(
              VoteMarker state, VoteMarker requiredMarker, Runnable action) {
            heldActions.add(action);
          }
        };
    Replica replica = new Replica(createContext(directory, true), 16, thread, attestor, this);
    try {
      runAndWait(replica::start);
      runAndWait(replica::advance);
      nowMs = 149;
      runAndWait(replica::advance);
      heldActions.forEach(Runnable::run);
      heldActions.clear();
      assertThat(sentMessages).isEmpty();

      nowMs = 150;
      runAndWait(replica::advance);
      assertThat(sentMessages).isEmpty();
      heldActions.forEach(Runnable::run);
      assertThat(sentMessages).hasSize(2).hasOnlyElementsOfType(RaftMessage.PreVoteRequest.class);
    } finally {
      thread.stopAfter(replica::close).join();
    }
  }

  /** Orderers 3 and 4 would stand before this one, after 650 and 800 ms. */
  @ParameterizedTest
  @CsvSource({"0, 650", "1, 800", "2, 950"})
  void skipsTheTurnsOfPredecessorsThatDoNotAnswerTheProbe(
      int runningCount, long expectedTimeMs, @TempDir Path directory) throws IOException {
    var context = createContext(directory, true, List.of(1, 3, 4, 2, 5));
    Replica replica = new Replica(context, 16, thread, new DiskAttestor() {}, this);
    try {
      runAndWait(replica::start);
      receiveMessage(replica, createHeartbeat(1));
      advanceClock(replica, 300);
      assertThat(countPreVoteRequests(PredecessorProbe.TERM)).isEqualTo(2);
      var reply = new RaftMessage.PreVoteReply(0, PredecessorProbe.TERM, 1, false);
      for (int senderId : List.of(3, 4).subList(0, runningCount)) {
        runAndWait(() -> replica.onMessage(senderId, RaftMessageCodec.encodeMessage(reply)));
      }

      // Under load, overdue batches make a follower suspect the leader before the first turn.
      advanceClock(replica, 550);
      runAndWait(() -> replica.setLeaderSuspected(1, true));
      advanceClock(replica, expectedTimeMs - 50);
      assertThat(countPreVoteRequests(1)).isZero();
      advanceClock(replica, expectedTimeMs);
      assertThat(countPreVoteRequests(1)).isEqualTo(4);
    } finally {
      thread.stopAfter(replica::close).join();
    }
  }

  /** Each step runs a tick, so that the replica records no stall. */
  private void advanceClock(Replica replica, long endTimeMs) {
    for (long timeMs = nowMs + 50; timeMs <= endTimeMs; timeMs += 50) {
      nowMs = timeMs;
      runAndWait(replica::onTick);
      runAndWait(replica::advance);
    }
  }

  private long countPreVoteRequests(long term) {
    return sentMessages.stream()
        .filter(
            message ->
                message instanceof RaftMessage.PreVoteRequest request && request.term() == term)
        .count();
  }

  @Test
  void leaderMayBeSilentLongerAfterManyTermsWithoutADecision(@TempDir Path directory)
      throws Exception {
    Replica replica =
        new Replica(createContext(directory, true), 16, thread, new DiskAttestor() {}, this);
    try {
      runAndWait(replica::start);
      for (long term = 1; term <= 9; term++) {
        receiveMessage(replica, new RaftMessage.VoteRequest(1, term, LogPosition.EMPTY));
        receiveMessage(replica, createHeartbeat(term));
      }

      // A jump of the clock counts as a stall, which extends a timeout by at most 20 s.
      nowMs = 30_000;
      runAndWait(replica::advance);
      assertThat(sentMessages).doesNotHaveAnyElementsOfTypes(RaftMessage.PreVoteRequest.class);

      nowMs = 60_000;
      runAndWait(replica::advance);
      assertThat(sentMessages).hasAtLeastOneElementOfType(RaftMessage.PreVoteRequest.class);
    } finally {
      thread.stopAfter(replica::close).join();
    }
  }
}
