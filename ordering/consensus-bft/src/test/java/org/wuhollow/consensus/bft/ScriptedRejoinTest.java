package org.wuhollow.consensus.bft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.Entry;
import org.wuhollow.consensus.bft.message.EntryId;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.Message.Certified;
import org.wuhollow.consensus.bft.message.Message.Heartbeat;
import org.wuhollow.consensus.bft.message.Message.RejoinRequest;
import org.wuhollow.consensus.bft.message.Message.RejoinResponse;
import org.wuhollow.consensus.bft.message.Message.ViewChange;
import org.wuhollow.consensus.bft.message.Phase;
import org.wuhollow.consensus.bft.message.Statement;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.orderer.consensus.DecisionPosition;
import org.wuhollow.orderer.consensus.DiskAttestor;
import org.wuhollow.orderer.rejoin.RejoinStatus;
import org.wuhollow.protocol.replication.VoteMarker;
import org.wuhollow.testsupport.InMemoryFileSystem;

class ScriptedRejoinTest extends ScriptedPeers {
  private static final int WINDOW_SIZE = 16;

  @Test
  void answersStateTheRejoinStatusAndTheDurableView() {
    assertThat(askReplica())
        .matches(RejoinResponse::isViewUncontested)
        .extracting(RejoinResponse::rejoinStatus)
        .isEqualTo(RejoinStatus.ESTABLISHED);
    vote(Statement.createWish(2), 1, 2, 3);
    assertThat(askReplica().isViewUncontested()).isFalse();
    vote(Statement.createWish(2), 4);

    restartReplica();
    assertThat(askReplica().viewCertificate().getView()).isEqualTo(2);
    assertThat(askReplica().rejoinStatus()).isEqualTo(RejoinStatus.REJOINING);
    assertThat(askReplica().isViewUncontested()).isFalse();
    cluster.crash(7);
    replica = cluster.start(7, new InMemoryFileSystem(), false);
    assertThat(askReplica().rejoinStatus()).isEqualTo(RejoinStatus.DISK_LOST);
  }

  @Test
  void vouchedReplicaVotesOnlyInALaterViewAndIsCurrentOnceThatOpens() {
    restartReplica();
    replica.consensus.vouchForDisk();
    deliver(1, new Certified(certify(PREPARE_A)));
    deliver(1, new Certified(certify(Statement.createWish(2))));
    assertThat(listOwnVotes()).containsExactly(Statement.createWish(2));
    assertThat(listSent(ViewChange.class)).isNotEmpty();
    assertThat(askReplica().isViewUncontested()).isFalse();
    assertThat(replica.getStatus().isRejoinComplete()).isFalse();
    deliver(1, new Certified(certify(new Statement(Phase.COMMIT, 2, EntryId.ORIGIN))));
    assertThat(replica.getStatus().isRejoinComplete()).isTrue();
  }

  @Test
  void vouchedReplicaDoesNotDenyAWishThatNoMarkerCovers() {
    InMemoryFileSystem disk = cluster.crash(7);
    InMemoryFileSystem backup = disk.copy();
    Certified thirdView = new Certified(certify(Statement.createWish(3)));
    replica = cluster.start(7, disk, false);
    deliver(1, thirdView);
    vote(Statement.createWish(4), 1, 2, 3);
    assertThat(listOwnVotes()).contains(Statement.createWish(4));

    // That process was still rejoining and wrote no marker, so the backup covers all markers.
    cluster.crash(7);
    replica = cluster.start(7, backup, false);
    replica.consensus.vouchForDisk();
    deliver(1, thirdView);
    assertThat(askReplica().rejoinStatus()).isEqualTo(RejoinStatus.ESTABLISHED);
    assertThat(askReplica().isViewUncontested()).isFalse();
  }

  @Test
  void resumesInAnUncontestedViewOneWindowAboveTheHighestLock() {
    EntryId tipId = decideEntries(answerQuery(5), WINDOW_SIZE - 1);
    assertThat(listOwnVotes()).isEmpty();
    assertThat(askReplica().rejoinStatus()).isEqualTo(RejoinStatus.REJOINING);
    assertThat(isFresh(100)).isFalse();

    tipId = decideEntries(tipId, 1);
    assertThat(askReplica().rejoinStatus()).isEqualTo(RejoinStatus.ESTABLISHED);
    assertThat(askReplica().isViewUncontested()).as("it may have forgotten a wish").isFalse();
    assertThat(isFresh(tipId.sequence())).isFalse();
    assertThat(isFresh(tipId.sequence() + 1)).isTrue();
    Statement prepare = new Statement(Phase.PREPARE, 1, decideEntries(tipId, 1));
    assertThat(listOwnVotes()).contains(prepare).noneMatch(vote -> vote.phase() == Phase.WISH);
  }

  @Test
  void fencesAViewThatMayHaveEnded() {
    EntryId tipId = decideEntries(answerQuery(4), WINDOW_SIZE);
    cluster.events.runFor(500);
    assertThat(listOwnVotes()).containsExactly(Statement.createWish(2));
    assertThat(listSent(RejoinRequest.class).getLast().minView()).isEqualTo(3);

    long nonce = listSent(RejoinRequest.class).getLast().nonce();
    Entry undecided = createEntry(tipId, "undecided");
    Certificate lock = certify(new Statement(Phase.PREPARE, 1, undecided.id()));
    for (int id = 1; id <= 5; id++) {
      answer(id, nonce, certify(Statement.createWish(3)), lock);
    }
    assertThat(askReplica().rejoinStatus()).isEqualTo(RejoinStatus.REJOINING);
    deliver(3, new Heartbeat(3, lock.getRank(), true, 0, 0));
    answerFetch(List.of(undecided));
    assertThat(askReplica().isViewUncontested()).isTrue();
  }

  /** All seven can have returned to disks from before an update, after which this one has voted. */
  @Test
  void answersOfRejoiningOrderersDoNotMakeADecisionFresh() {
    restartReplica();
    replica.consensus.onPeersChecked(false);
    Certificate thirdView = certify(Statement.createWish(3));
    answerLastRequest(6, RejoinStatus.REJOINING, Certificate.ORIGIN);
    answerLastRequest(6, RejoinStatus.REJOINING, thirdView);
    assertThat(askReplica().rejoinStatus()).isEqualTo(RejoinStatus.ESTABLISHED);

    answerLastRequest(3, RejoinStatus.ESTABLISHED, thirdView);
    assertThat(isFresh(1)).isFalse();
    answerLastRequest(4, RejoinStatus.ESTABLISHED, thirdView);
    assertThat(isFresh(1)).isTrue();
  }

  private void answerLastRequest(
      int senderCount, RejoinStatus status, Certificate viewCertificate) {
    long nonce = listSent(RejoinRequest.class).getLast().nonce();
    for (int id = 1; id <= senderCount; id++) {
      deliver(id, new RejoinResponse(nonce, status, viewCertificate, Certificate.ORIGIN));
    }
  }

  @Test
  void votesAndPromisesWaitForTheMarkerHolders() {
    List<VoteMarker> markers = new ArrayList<>();
    cluster.attestor =
        new DiskAttestor() {
          @Override
          public void runWhenRecorded(
              VoteMarker state, VoteMarker requiredMarker, Runnable action) {
            if (requiredMarker.equals(state)) {
              markers.add(state);
            }
          }
        };
    cluster.crash(7);
    cluster.sentMessages.clear();
    openFirstView();
    propose(ENTRY_A);
    markers.clear();
    deliver(1, new Certified(certify(PREPARE_A)));
    assertThat(markers).endsWith(VoteMarkers.create(TestReplica.EPOCH, 1, 1, 1));
    vote(Statement.createWish(2), 1, 2, 3, 4, 5);
    deliver(1, new RejoinRequest(9, 0));
    assertThat(markers).endsWith(VoteMarkers.create(TestReplica.EPOCH, 2, 1, 1));
    assertThat(listSent(Message.class))
        .allMatch(message -> message instanceof Heartbeat || message instanceof Certified);
  }

  /** Restarts after one decision, which five orderers report. Returns that decision. */
  private EntryId answerQuery(int uncontestedCount) {
    EntryId tipId = decideEntries(EntryId.ORIGIN, 1);
    Certificate lock = certify(new Statement(Phase.PREPARE, 1, tipId));
    restartReplica();
    long nonce = listSent(RejoinRequest.class).getLast().nonce();
    deliver(
        6, new RejoinResponse(nonce + 1, RejoinStatus.ESTABLISHED, Certificate.ORIGIN, lock, true));
    for (int id = 1; id <= 5; id++) {
      deliver(
          id,
          new RejoinResponse(
              nonce, RejoinStatus.ESTABLISHED, Certificate.ORIGIN, lock, id <= uncontestedCount));
    }
    return decideEntries(EntryId.ORIGIN, 1);
  }

  private boolean isFresh(long sequence) {
    return replica.consensus.isFreshDecision(new DecisionPosition(sequence, ByteString.EMPTY));
  }

  private void restartReplica() {
    cluster.sentMessages.clear();
    replica = cluster.start(7, cluster.crash(7), false);
  }

  private RejoinResponse askReplica() {
    deliver(1, new RejoinRequest(9, 0));
    return listSent(RejoinResponse.class).getLast();
  }
}
