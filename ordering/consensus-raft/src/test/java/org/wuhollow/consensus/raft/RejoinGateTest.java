package org.wuhollow.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.consensus.raft.RaftMessage.RejoinQuestion;
import org.wuhollow.consensus.raft.RaftMessage.RejoinReply;
import org.wuhollow.orderer.consensus.DiskAttestor;
import org.wuhollow.orderer.rejoin.RejoinStatus;

class RejoinGateTest extends SingleReplicaTestBase {
  private volatile LogPosition firstFreshPosition;

  /** All three can have returned to disks from before an update, after which this one has voted. */
  @Test
  void answersOfRejoiningOrderersDoNotMakeADecisionFresh(@TempDir Path directory)
      throws IOException {
    Replica replica =
        new Replica(createContext(directory, false), 16, thread, DiskAttestor.NONE, this);
    try {
      runAndWait(replica::start);
      runAndWait(() -> replica.onPeersChecked(false));
      for (var _ : RaftMessage.RejoinPhase.values()) {
        answerLastQuestion(replica, RejoinStatus.REJOINING, 1, 3);
      }
      assertThat(firstFreshPosition).isEqualTo(LogPosition.MAX);

      answerLastQuestion(replica, RejoinStatus.ESTABLISHED, 1);

      assertThat(firstFreshPosition).isLessThan(LogPosition.MAX);
    } finally {
      thread.stopAfter(replica::close).join();
    }
  }

  private void answerLastQuestion(Replica replica, RejoinStatus status, int... senderIds) {
    var question =
        (RejoinQuestion)
            sentMessages.stream().filter(RejoinQuestion.class::isInstance).toList().getLast();
    var reply =
        new RejoinReply(question.nonce(), status, question.term(), LogPosition.EMPTY, false);
    for (int senderId : senderIds) {
      runAndWait(() -> replica.onMessage(senderId, RaftMessageCodec.encodeMessage(reply)));
    }
    runAndWait(replica::advance);
  }

  @Override
  public void onStatusChanged(ReplicaStatus status) {
    firstFreshPosition = status.firstFreshPosition();
  }
}
