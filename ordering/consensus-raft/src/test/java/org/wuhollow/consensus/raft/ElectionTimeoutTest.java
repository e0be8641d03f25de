package org.wuhollow.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
