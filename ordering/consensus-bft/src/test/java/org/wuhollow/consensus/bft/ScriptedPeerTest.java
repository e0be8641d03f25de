package org.wuhollow.consensus.bft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.Entry;
import org.wuhollow.consensus.bft.message.EntryId;
import org.wuhollow.consensus.bft.message.Membership;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.Message.Certified;
import org.wuhollow.consensus.bft.message.Message.Equivocation;
import org.wuhollow.consensus.bft.message.Message.FetchRequest;
import org.wuhollow.consensus.bft.message.Message.FetchResponse;
import org.wuhollow.consensus.bft.message.Message.Heartbeat;
import org.wuhollow.consensus.bft.message.Message.LockReport;
import org.wuhollow.consensus.bft.message.Message.NewView;
import org.wuhollow.consensus.bft.message.Message.PrePrepare;
import org.wuhollow.consensus.bft.message.Message.RejoinRequest;
import org.wuhollow.consensus.bft.message.Message.RejoinResponse;
import org.wuhollow.consensus.bft.message.Message.Subscribe;
import org.wuhollow.consensus.bft.message.Message.ViewChange;
import org.wuhollow.consensus.bft.message.Message.Vote;
import org.wuhollow.consensus.bft.message.MessageCodec;
import org.wuhollow.consensus.bft.message.Phase;
import org.wuhollow.consensus.bft.message.Rank;
import org.wuhollow.consensus.bft.message.SignaturePayloads;
import org.wuhollow.consensus.bft.message.SignedVote;
import org.wuhollow.consensus.bft.message.Statement;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.orderer.consensus.DecisionPosition;
import org.wuhollow.orderer.consensus.DecisionProgress;
import org.wuhollow.orderer.consensus.DiskAttestor;
import org.wuhollow.orderer.consensus.ProposalVerdict;
import org.wuhollow.testsupport.InMemoryFileSystem;

class ScriptedPeerTest extends ScriptedPeers {
  @Test
  void preparesCommitsAndDecidesAtExactlyAQuorum() {
    propose(ENTRY_A);
    assertThat(listOwnVotes()).containsExactly(PREPARE_A);
    vote(PREPARE_A, 2, 3, 3, 3);
    assertThat(listOwnVotes()).doesNotContain(COMMIT_A);
    vote(PREPARE_A, 4);
    assertThat(listOwnVotes()).contains(COMMIT_A);
    vote(COMMIT_A, 1, 2, 3, 3);
    assertThat(replica.decidedValues).isEmpty();
    vote(COMMIT_A, 4);
    assertThat(replica.decidedValues).containsExactly("a");
  }

  @Test
  void prepareVoteWaitsUntilTheBatchesAreDurable() {
    replica.batchSyncMs = Timeouts.TICK_MS;
    propose(ENTRY_A);
    assertThat(listOwnVotes()).isEmpty();
    cluster.events.runFor(Timeouts.TICK_MS);
    assertThat(listOwnVotes()).contains(PREPARE_A);
  }

  @Test
  void prepareVoteIsDroppedIfItsViewEndsBeforeTheBatchesAreDurable() {
    replica.batchSyncMs = Timeouts.TICK_MS;
    propose(ENTRY_A);
    vote(Statement.createWish(2), 1, 2, 3, 4, 5);
    cluster.events.runFor(Timeouts.TICK_MS);
    assertThat(replica.getStatus().view()).isEqualTo(2);
    assertThat(listOwnVotes()).doesNotContain(PREPARE_A);
  }

  @Test
  void batchesOfADroppedPrepareVoteAreSyncedBeforeThoseOfTheNext() {
    var isBacklogged = new AtomicBoolean(true);
    cluster.attestor =
        new DiskAttestor() {
          @Override
          public boolean isBacklogged() {
            return isBacklogged.get();
          }
        };
    cluster.crash(7);
    openFirstView();
    propose(ENTRY_A);
    assertThat(listOwnVotes()).isEmpty();

    isBacklogged.set(false);
    Entry child = createEntry(ENTRY_A.id(), "c");
    propose(child);

    assertThat(listOwnVotes()).containsExactly(new Statement(Phase.PREPARE, 1, child.id()));
    assertThat(replica.syncedValues).containsExactly("a", "c");
  }

  @Test
  void lockIsDurableWhenTheCommitVoteLeaves() {
    InMemoryFileSystem[] diskAtVote = new InMemoryFileSystem[1];
    cluster.setDelayFunction(
        envelope -> {
          if (diskAtVote[0] == null
              && envelope.message() instanceof Vote vote
              && vote.statement().equals(COMMIT_A)) {
            diskAtVote[0] = replica.disk.copy();
          }
          return TestCluster.DROP;
        });
    propose(ENTRY_A);
    vote(PREPARE_A, 2, 3, 4);
    cluster.crash(7);
    replica = cluster.start(7, diskAtVote[0], false);
    deliver(1, new RejoinRequest(9, 0));
    deliver(1, new FetchRequest(0, ENTRY_A.id()));
    assertThat(listSent(RejoinResponse.class).getLast().lock().statement()).isEqualTo(PREPARE_A);
    assertThat(listSent(FetchResponse.class).getLast().entries()).containsExactly(ENTRY_A);
  }

  @Test
  void subscribesWhenOverFCommitVotesDoNotBecomeAQuorum() {
    vote(COMMIT_A, 2, 3);
    cluster.events.runFor(2 * Timeouts.TICK_MS);
    assertThat(listSent(Subscribe.class)).isEmpty();
    vote(COMMIT_A, 4);
    cluster.events.runFor(2 * Timeouts.TICK_MS);
    assertThat(listSent(Subscribe.class)).hasSize(6).containsOnly(new Subscribe(0));
  }

  @Test
  void doesNotSubscribeWhenProposalAndVotesArrive() {
    propose(ENTRY_A);
    vote(COMMIT_A, 1, 2, 3, 4, 5);
    cluster.events.runFor(5 * Timeouts.TICK_MS);
    assertThat(listSent(Subscribe.class)).isEmpty();
  }

  @Test
  void publishedDecisionNeedsAQuorumAndTheCertifiedEntry() {
    vote(COMMIT_A, 2, 3, 4);
    cluster.events.runFor(2 * Timeouts.TICK_MS);
    deliver(2, new FetchResponse(false, certify(COMMIT_A, 1, 2, 3, 4), List.of(ENTRY_A)));
    deliver(3, new FetchResponse(false, certify(COMMIT_A), List.of(ENTRY_B)));
    assertThat(replica.decidedValues).isEmpty();
    deliver(4, new FetchResponse(false, certify(COMMIT_A), List.of(ENTRY_A)));
    assertThat(replica.decidedValues).containsExactly("a");
  }

  @Test
  void publishesEachDecisionOnceUntilTheSubscriptionExpires() {
    deliver(2, new Subscribe(0));
    propose(ENTRY_A);
    deliver(1, new Certified(certify(COMMIT_A)));
    deliver(2, new Subscribe(0));
    cluster.events.runFor(Timeouts.SUBSCRIPTION_MS);
    Entry next = createEntry(ENTRY_A.id(), "next");
    propose(next);
    deliver(1, new Certified(certify(new Statement(Phase.COMMIT, 1, next.id()))));
    assertThat(replica.decidedValues).containsExactly("a", "next");
    assertThat(listSent(FetchResponse.class))
        .containsExactly(new FetchResponse(false, certify(COMMIT_A), List.of(ENTRY_A)));
  }

  @Test
  void undecidedEntriesSurviveACheckpoint() {
    Entry first = createEntry(EntryId.ORIGIN, "x".repeat(3_000));
    propose(first);
    for (long view = 2; view < 40; view++) {
      deliver(1, new Certified(certify(Statement.createWish(view))));
    }
    replica = cluster.start(7, cluster.crash(7), false);
    deliver(1, new FetchRequest(0, first.id()));
    assertThat(listSent(FetchResponse.class).getLast().entries()).containsExactly(first);
  }

  @Test
  void ignoresProposalsThatAreInvalidUnchainedOrNotFromTheLeader() {
    deliver(2, new PrePrepare(1, ENTRY_A, sign(2, PREPARE_A).signature()));
    propose(createEntry(ENTRY_B.id(), "orphan"));
    propose(createEntry(EntryId.ORIGIN, TestReplica.INVALID_VALUE));
    assertThat(listOwnVotes()).isEmpty();
  }

  @Test
  void relayedLeaderSignatureProvesEquivocationAndTheProofSurvivesARestart() {
    propose(ENTRY_A);
    Statement prepareB = new Statement(Phase.PREPARE, 1, ENTRY_B.id());
    deliver(2, new Vote(prepareB, sign(2, prepareB).signature(), sign(1, prepareB).signature()));
    propose(ENTRY_B);
    assertThat(listOwnVotes()).containsExactly(PREPARE_A, Statement.createWish(2));
    assertThat(listSent(Equivocation.class)).isNotEmpty();
    replica = cluster.start(7, cluster.crash(7), false);
    assertThat(replica.getStatus().equivocationProofs())
        .singleElement()
        .matches(proof -> proof.ordererId() == 1 && proof.view() == 1);
  }

  @Test
  void votesOfDifferentViewsProveNoEquivocation() {
    Statement later = new Statement(Phase.PREPARE, 2, ENTRY_B.id());
    deliver(2, new Equivocation(sign(1, PREPARE_A), sign(1, later)));
    deliver(3, new Equivocation(sign(1, PREPARE_A), sign(1, PREPARE_A)));
    assertThat(replica.getStatus().equivocationProofs()).isEmpty();
  }

  @Test
  void certificatesWithRepeatedMissingOrForeignSignersAreRefused() {
    propose(ENTRY_A);
    deliver(2, new Certified(certify(COMMIT_A, 1, 2, 3, 4, 4)));
    deliver(3, new Certified(certify(COMMIT_A, 1, 2, 3, 4)));
    deliver(4, new Certified(certify(COMMIT_A, 1, 2, 3, 4, 8)));
    deliver(5, new Certified(new Certificate(COMMIT_A, certify(PREPARE_A).signatures())));
    assertThat(replica.decidedValues).isEmpty();
    deliver(6, new Certified(certify(COMMIT_A)));
    assertThat(replica.decidedValues).containsExactly("a");
  }

  @Test
  void unsolicitedFetchResponseIsNotEvenVerified() {
    int verificationCount = replica.verificationCount;
    deliver(4, new FetchResponse(false, certify(COMMIT_A), List.of(ENTRY_A)));
    assertThat(replica.decidedValues).isEmpty();
    assertThat(replica.verificationCount).isEqualTo(verificationCount);
  }

  @Test
  void deferredProposalAndItsSuccessorWaitForTheApplication() {
    Entry next = createEntry(ENTRY_A.id(), "next");
    replica.verdict = ProposalVerdict.DEFERRED;
    propose(ENTRY_A);
    propose(next);
    assertThat(listOwnVotes()).isEmpty();
    replica.verdict = ProposalVerdict.ACCEPTED;
    replica.consensus.onWorkPending();
    cluster.events.runFor(3 * TestCluster.FSYNC_MS);
    assertThat(listOwnVotes())
        .containsExactly(PREPARE_A, new Statement(Phase.PREPARE, 1, next.id()));
  }

  @Test
  void forgedVotesAndProposalsDoNotCount() {
    deliver(1, new PrePrepare(1, ENTRY_A, sign(2, PREPARE_A).signature()));
    IntStream.rangeClosed(2, 6).forEach(id -> deliver(id, createVote(1, PREPARE_A)));
    assertThat(listOwnVotes()).isEmpty();
  }

  @Test
  void forgedVoteProvesNoEquivocation() {
    Statement prepareB = new Statement(Phase.PREPARE, 1, ENTRY_B.id());
    SignedVote forged = new SignedVote(1, prepareB, sign(2, prepareB).signature());
    propose(ENTRY_A);
    deliver(2, new Equivocation(sign(1, PREPARE_A), forged));
    deliver(3, new Equivocation(forged, sign(1, PREPARE_A)));
    deliver(4, new Vote(prepareB, sign(4, prepareB).signature(), forged.signature()));
    deliver(5, new Equivocation(sign(1, PREPARE_A), sign(2, prepareB)));
    deliver(6, new Equivocation(sign(1, COMMIT_A), sign(1, prepareB)));
    assertThat(replica.getStatus().equivocationProofs()).isEmpty();
  }

  @Test
  void signaturesOfAnotherEpochDoNotCount() {
    SignaturePayloads earlier = new SignaturePayloads(TestReplica.EPOCH - 1);
    for (int id = 1; id <= 5; id++) {
      deliver(
          id,
          new Vote(
              PREPARE_A,
              TestReplica.computeSignature(id, earlier.encodeStatement(PREPARE_A)),
              ByteString.EMPTY));
    }
    assertThat(listOwnVotes()).isEmpty();
    assertThat(earlier.encodeViewChange(2, PREPARE_A.getRank()))
        .isNotEqualTo(PAYLOADS.encodeViewChange(2, PREPARE_A.getRank()));
  }

  @ParameterizedTest
  @MethodSource("listInvalidNewViews")
  void invalidNewViewGetsNoVote(NewView newView) {
    propose(ENTRY_A);
    deliver(4, new Certified(certify(Statement.createWish(3))));
    deliver(2, new NewView(3, reportLocks(3, PREPARE_A.getRank()), certify(PREPARE_A)));
    deliver(3, newView);
    assertThat(listOwnVotes()).containsExactly(PREPARE_A);
  }

  static List<NewView> listInvalidNewViews() {
    Rank origin = Certificate.ORIGIN.getRank();
    List<LockReport> reports = reportLocks(3, origin);
    return List.of(
        new NewView(3, reports, new Certificate(PREPARE_A, certify(COMMIT_A).signatures())),
        new NewView(3, reports, certify(Statement.createWish(2))),
        new NewView(3, reports, certify(new Statement(Phase.PREPARE, 3, ENTRY_A.id()))),
        new NewView(3, reportLocks(2, origin), Certificate.ORIGIN),
        new NewView(10, reportLocks(10, origin), Certificate.ORIGIN),
        new NewView(3, reports.subList(0, 4), Certificate.ORIGIN),
        new NewView(3, Collections.nCopies(5, reports.getFirst()), Certificate.ORIGIN));
  }

  @Test
  void lockViewAndProofsSurviveCheckpoints() {
    deliver(1, new Certified(certify(PREPARE_A)));
    deliver(
        1,
        new Equivocation(sign(5, COMMIT_A), sign(5, new Statement(Phase.COMMIT, 1, ENTRY_B.id()))));
    deliver(2, new Certified(certify(new Statement(Phase.COMMIT, 2, EntryId.ORIGIN))));
    EntryId tipId = EntryId.ORIGIN;
    for (int i = 0; i < 60; i++) {
      Entry entry = createEntry(tipId, "x".repeat(500));
      tipId = entry.id();
      deliver(
          2, new PrePrepare(2, entry, sign(2, new Statement(Phase.PREPARE, 2, tipId)).signature()));
      deliver(2, new Certified(certify(new Statement(Phase.COMMIT, 2, tipId))));
    }
    replica = cluster.start(7, cluster.crash(7), false);
    deliver(1, new RejoinRequest(9, 0));
    RejoinResponse response = listSent(RejoinResponse.class).getLast();
    assertThat(response.lock().statement()).isEqualTo(PREPARE_A);
    assertThat(response.viewCertificate().getView()).isEqualTo(2);
    assertThat(replica.getStatus().equivocationProofs()).hasSize(1);
    assertThat(replica.lastPosition.sequence()).isGreaterThan(40);
  }

  @Test
  void joinsAViewChangeOnlyWhenACorrectReplicaMustHaveWished() {
    vote(Statement.createWish(2), 2, 3);
    assertThat(listOwnVotes()).isEmpty();
    vote(Statement.createWish(2), 4);
    assertThat(listOwnVotes()).containsExactly(Statement.createWish(2));
    assertThat(replica.getStatus().view()).isEqualTo(1);
    vote(Statement.createWish(2), 5);
    assertThat(replica.getStatus().view()).isEqualTo(2);
  }

  @Test
  void newViewMustStartFromTheHighestReportedLock() {
    propose(ENTRY_A);
    deliver(3, new Certified(certify(Statement.createWish(2))));
    deliver(2, new NewView(2, reportLocks(2, PREPARE_A.getRank()), Certificate.ORIGIN));
    deliver(4, new Certified(certify(Statement.createWish(3))));
    deliver(3, new NewView(3, reportLocks(3, PREPARE_A.getRank()), certify(PREPARE_A)));
    assertThat(listOwnVotes())
        .containsExactly(PREPARE_A, new Statement(Phase.PREPARE, 3, ENTRY_A.id()));
  }

  @Test
  void preparedBaseAboveTheCommittedOneIsNotContradicted() {
    propose(ENTRY_A);
    deliver(3, new Certified(certify(Statement.createWish(2))));
    deliver(2, new NewView(2, reportLocks(2, PREPARE_A.getRank()), certify(PREPARE_A)));
    deliver(2, new Certified(certify(new Statement(Phase.COMMIT, 2, EntryId.ORIGIN))));
    Statement prepareB = new Statement(Phase.PREPARE, 2, ENTRY_B.id());
    deliver(2, new PrePrepare(2, ENTRY_B, sign(2, prepareB).signature()));
    assertThat(listOwnVotes())
        .containsExactly(PREPARE_A, new Statement(Phase.PREPARE, 2, ENTRY_A.id()));
  }

  @Test
  void baseFarAboveTheLastDecisionIsCommitted() {
    List<Entry> entries = new ArrayList<>(List.of(ENTRY_A));
    while (entries.size() < 100) {
      entries.addFirst(createEntry(entries.getFirst().id(), "v" + entries.size()));
    }
    EntryId baseId = entries.getFirst().id();
    Certificate base = certify(new Statement(Phase.PREPARE, 1, baseId));
    deliver(3, new Certified(certify(Statement.createWish(2))));
    deliver(2, new NewView(2, reportLocks(2, base.getRank()), base));
    answerFetch(entries);
    vote(new Statement(Phase.PREPARE, 2, baseId), 1, 2, 3, 4);
    vote(new Statement(Phase.COMMIT, 2, baseId), 1, 2, 3, 4);
    assertThat(replica.decidedValues).hasSize(100);
  }

  @Test
  void fenceAnswerWaitsForTheViewAndCarriesALockTakenMeanwhile() {
    deliver(6, new RejoinRequest(9, 3));
    propose(ENTRY_A);
    vote(PREPARE_A, 2, 3, 4);
    assertThat(listSent(RejoinResponse.class)).isEmpty();
    deliver(2, new Certified(certify(Statement.createWish(3))));
    assertThat(listSent(RejoinResponse.class).getLast().lock().statement()).isEqualTo(PREPARE_A);
  }

  @Test
  void rejoinNeedsFiveFreshAnswersAndAdoptsTheHighestLock() {
    replica = cluster.start(7, cluster.crash(7), false);
    long queryNonce = listSent(RejoinRequest.class).getLast().nonce();
    Certificate fence = certify(Statement.createWish(3));
    IntStream.rangeClosed(1, 5)
        .forEach(id -> answer(id, queryNonce, Certificate.ORIGIN, Certificate.ORIGIN));
    RejoinRequest request = listSent(RejoinRequest.class).getLast();
    assertThat(request.minView()).isEqualTo(3);
    cluster.sentMessages.clear();
    IntStream.rangeClosed(1, 4)
        .forEach(id -> answer(id, request.nonce(), fence, Certificate.ORIGIN));
    answer(5, queryNonce, fence, Certificate.ORIGIN);
    answer(6, request.nonce(), Certificate.ORIGIN, Certificate.ORIGIN);
    assertThat(listSent(ViewChange.class)).isEmpty();
    answer(5, request.nonce(), fence, certify(PREPARE_A));
    assertThat(listSent(ViewChange.class)).isEmpty();
    answerFetch(List.of(ENTRY_A));
    assertThat(listSent(ViewChange.class).getLast().lock().statement()).isEqualTo(PREPARE_A);
  }

  @Test
  void floodOfSignedMessagesCostsBoundedDiskAndVerifications() {
    long usedBytes = replica.disk.getUsedBytes();
    Entry entry = ENTRY_A;
    for (int i = 0; i < 5_000; i++) {
      Statement prepare = new Statement(Phase.PREPARE, 1, entry.id());
      for (Message message :
          List.of(
              new PrePrepare(1, entry, sign(1, prepare).signature()),
              createVote(2, new Statement(Phase.COMMIT, 2 + i, entry.id())),
              createVote(1, Statement.createWish(3 + i)),
              new FetchRequest(0, ENTRY_A.id()),
              new FetchResponse(false, Certificate.ORIGIN, List.of(entry)))) {
        replica.consensus.onMessage(1, MessageCodec.encode(message));
      }
      entry = createEntry(entry.id(), "v" + i);
    }
    cluster.events.runFor(10);
    assertThat(listOwnVotes()).hasSize(16);
    assertThat(listSent(FetchResponse.class)).hasSizeLessThan(10);
    assertThat(replica.verificationCount).isLessThan(100);
    assertThat(replica.disk.getUsedBytes() - usedBytes).isLessThan(4_096);
  }

  @Test
  void mutatedMessagesNeverThrowOrDecide() {
    List<Message> messages =
        List.of(
            new PrePrepare(1, ENTRY_A, sign(1, PREPARE_A).signature()),
            createVote(1, PREPARE_A),
            new Certified(certify(COMMIT_A, 1, 2, 3, 4)),
            new NewView(1, reportLocks(1, new Rank(0, 0)), Certificate.ORIGIN),
            new Heartbeat(Long.MAX_VALUE, new Rank(1, 1), true, Long.MAX_VALUE, Long.MIN_VALUE),
            new FetchRequest(Long.MAX_VALUE, new EntryId(Long.MAX_VALUE, ENTRY_A.id().hash())),
            new FetchResponse(true, Certificate.ORIGIN, List.of(ENTRY_A)),
            new RejoinRequest(1, Long.MAX_VALUE),
            new Equivocation(sign(2, PREPARE_A), sign(2, COMMIT_A)));
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 2_000; i++) {
      byte[] bytes = MessageCodec.encode(messages.get(i % messages.size())).toByteArray();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      int length = random.nextInt(4) == 0 ? random.nextInt(bytes.length) : bytes.length;
      replica.consensus.onMessage(1, ByteString.copyFrom(bytes, 0, length));
      cluster.events.runFor(5_100);
      cluster.sentMessages.clear();
    }
    assertThat(replica.decidedValues).isEmpty();
    assertThat(replica.getStatus().view()).isEqualTo(1);
  }

  @Test
  void votesForDifferentEntriesFormNoCertificate() {
    propose(ENTRY_A);
    vote(new Statement(Phase.PREPARE, 1, ENTRY_B.id()), 2, 3);
    vote(PREPARE_A, 4, 5);
    assertThat(listOwnVotes()).containsExactly(PREPARE_A);
  }

  @Test
  void secondProposalProvesEquivocation() {
    propose(ENTRY_A);
    propose(ENTRY_B);
    assertThat(replica.getStatus().equivocationProofs())
        .singleElement()
        .extracting(proof -> SignedVote.decode(new ByteReader(proof.firstMessage())))
        .isEqualTo(sign(1, PREPARE_A));
  }

  @Test
  void leaderCountsOnlyAuthenticViewChanges() {
    deliver(1, new Certified(certify(Statement.createWish(7))));
    Certificate forgedLock = new Certificate(PREPARE_A, certify(COMMIT_A).signatures());
    List<LockReport> lockedReports = reportLocks(7, PREPARE_A.getRank());
    deliver(1, new ViewChange(7, forgedLock, lockedReports.get(0).signature()));
    deliver(2, new ViewChange(7, Certificate.ORIGIN, lockedReports.get(1).signature()));
    ByteString payload = PAYLOADS.encodeViewChange(7, Certificate.ORIGIN.getRank());
    for (int id = 3; id <= 6; id++) {
      assertThat(listSent(NewView.class)).isEmpty();
      deliver(id, new ViewChange(7, Certificate.ORIGIN, TestReplica.computeSignature(id, payload)));
    }
    assertThat(listSent(NewView.class).getLast().reports())
        .map(LockReport::ordererId)
        .containsExactly(3, 4, 5, 6, 7);
  }

  @Test
  void progressIncludesALockUntilALaterViewHasReplacedIt() {
    List<DecisionProgress> reports = new ArrayList<>();
    deliver(1, new Certified(certify(PREPARE_A)));
    replica.consensus.requestProgress(reports::add);
    deliver(1, new Certified(certify(Statement.createWish(2))));
    replica.consensus.requestProgress(reports::add);
    deliver(1, new Certified(certify(new Statement(Phase.COMMIT, 2, EntryId.ORIGIN))));
    replica.consensus.requestProgress(reports::add);
    assertThat(reports).map(DecisionProgress::acceptedSequence).containsExactly(1L, 1L, 0L);
  }

  @Test
  void lockedEntrySurvivesTheOpeningOfAView() {
    propose(ENTRY_A);
    deliver(1, new Certified(certify(new Statement(Phase.PREPARE, 2, ENTRY_A.id()))));
    deliver(1, new Certified(certify(new Statement(Phase.COMMIT, 2, EntryId.ORIGIN))));
    deliver(1, new FetchRequest(0, ENTRY_A.id()));
    assertThat(listSent(FetchResponse.class).getLast().entries()).containsExactly(ENTRY_A);
  }

  @Test
  void decisionsAreDurableBeforeTheirEntriesLeaveTheWriteAheadLog() {
    decideEntries(EntryId.ORIGIN, 4);
    for (long view = 2; view < 60; view++) {
      deliver(1, new Certified(certify(Statement.createWish(view))));
    }
    replica = cluster.start(7, cluster.crash(7), false);
    assertThat(replica.decidedValues).hasSize(4);
  }

  @Test
  void trailingBytesMakeAMessageInvalid() {
    replica.consensus.onMessage(
        1,
        MessageCodec.encode(new Certified(certify(Statement.createWish(2))))
            .concat(ByteString.fromHex("00")));
    assertThat(replica.getStatus().view()).isEqualTo(1);
  }

  @Test
  void rankAndFaultBudgetAreExact() {
    assertThat(PREPARE_A.getRank().isAbove(COMMIT_A.getRank())).isFalse();
    assertThat(new Membership(List.of(1, 2, 3, 4, 5, 6), 4, 1).getMaxFaultyCount()).isEqualTo(1);
  }

  @Test
  void lockIsDurableAlsoWhenItsFsyncWritesACheckpoint() {
    for (int sequence = 1; sequence <= 40; sequence++) {
      Statement prepare =
          new Statement(Phase.PREPARE, 1, new EntryId(sequence, ENTRY_A.id().hash()));
      deliver(1, new Certified(certify(prepare)));
      replica = cluster.start(7, cluster.crash(7), false);
      deliver(1, new RejoinRequest(9, 0));
      assertThat(listSent(RejoinResponse.class).getLast().lock().statement()).isEqualTo(prepare);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decisionsAfterASkipAreReplayedWithoutGap(boolean isSkippedAtStart) {
    EntryId skippedId = new EntryId(2, ENTRY_A.id().hash());
    DecisionPosition position = new DecisionPosition(2, skippedId.hash().toByteString());
    cluster.lastApplied = position;
    if (isSkippedAtStart) {
      cluster.crash(7);
      openFirstView();
    }
    replica.consensus.skipTo(position);
    replica.consensus.onBlocksDurable(position);
    EntryId tipId = skippedId;
    for (int i = 0; i < 6; i++) {
      Entry entry = createEntry(tipId, i + "x".repeat(3_000));
      tipId = entry.id();
      propose(entry);
      deliver(1, new Certified(certify(new Statement(Phase.COMMIT, 1, tipId))));
    }
    for (long view = 2; view < 40; view++) {
      deliver(1, new Certified(certify(Statement.createWish(view))));
    }
    replica = cluster.start(7, cluster.crash(7), false);
    assertThat(replica.decidedValues).hasSize(6);
  }
}
