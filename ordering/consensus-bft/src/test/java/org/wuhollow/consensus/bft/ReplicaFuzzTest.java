package org.wuhollow.consensus.bft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.Entry;
import org.wuhollow.consensus.bft.message.EntryId;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.MessageCodec;
import org.wuhollow.consensus.bft.message.Phase;
import org.wuhollow.consensus.bft.message.SignaturePayloads;
import org.wuhollow.consensus.bft.message.SignedVote;
import org.wuhollow.consensus.bft.message.Statement;
import org.wuhollow.consensus.bft.store.ReplicaStore;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.InMemoryFileSystem;
import org.wuhollow.testsupport.PayloadMutator;

/** Mutates what signatures and checksums cover, and then computes them again. */
final class ReplicaFuzzTest {
  private static final SignaturePayloads PAYLOADS = new SignaturePayloads(TestReplica.EPOCH);
  private static final Path DIRECTORY = Path.of("/bft");

  private final Random random = new Random(1);
  private final ByteMutator mutator = new ByteMutator(random);
  private final Set<Class<?>> mutatedTypes = new HashSet<>();

  @Test
  void signedMutationsOfOneReplicaLeaveTheOthersInAgreement() {
    for (int i = ByteMutator.scaleIterationCount(60); i > 0; i--) {
      TestCluster cluster = new TestCluster(4);
      int liarId = 1 + random.nextInt(4);
      cluster.ordererIds.forEach(id -> cluster.start(id, new InMemoryFileSystem(), false));
      for (int step = 0; step < 6; step++) {
        // An isolated leader causes a view change, and fetches afterwards.
        int isolatedId = step == 3 ? cluster.getLeaderId(0) : 0;
        cluster.setDelayFunction(envelope -> routeMessage(cluster, envelope, liarId, isolatedId));
        cluster.submit("value" + step);
        cluster.events.runFor(3_000);
      }
      cluster.setDelayFunction(_ -> TestCluster.DELAY_MS);
      cluster.decide("value6", 300_000);
      cluster.waitUntil(
          () -> cluster.submissionTimesMs.keySet().stream().allMatch(cluster::isDecided), 300_000);

      assertThat(
              cluster.listReplicas().stream()
                  .map(replica -> List.copyOf(replica.decidedValues))
                  .distinct())
          .hasSize(1);
    }
    assertThat(mutatedTypes).hasSizeGreaterThanOrEqualTo(8);
  }

  @Test
  void mutatedRecordIsReadOrSkippedOrNamed() {
    TestReplica replica = TestCluster.startAll(4).get(1);
    for (int i = ByteMutator.scaleIterationCount(500); i > 0; i--) {
      var disk = new InMemoryFileSystem();
      try (ReplicaStore store = new ReplicaStore(disk, DIRECTORY, replica, 2048, 16)) {
        Entry first = Entry.create(EntryId.ORIGIN, ByteString.copyFromUtf8("first"));
        Entry second = Entry.create(first.id(), first.value());
        var statement = new Statement(Phase.PREPARE, 5, second.id());
        var vote = new SignedVote(1, statement, first.value());
        Certificate certificate = Certificate.create(statement, List.of(vote));
        store.raiseView(certificate);
        store.raiseLock(certificate);
        store.addEntry(first);
        store.addEquivocation(new Message.Equivocation(vote, vote));
        store.appendDecisions(List.of(first, second), certificate);
      }
      new PayloadMutator(random)
          .mutateLogRecord(disk, DIRECTORY.resolve(i % 2 == 0 ? "wal" : "decisions"));

      try (ReplicaStore store = new ReplicaStore(disk, DIRECTORY, replica, 2048, 16)) {
        assertThat(Stream.of(1, 2).map(store.getDecisionLog()::findDecision))
            .anyMatch(Objects::nonNull);
      } catch (DamagedFileException e) {
        assertThat(e).hasMessageContainingAll("/bft/wal", "is malformed");
      }
    }
  }

  private long routeMessage(
      TestCluster cluster, TestCluster.Envelope envelope, int liarId, int isolatedId) {
    if (envelope.senderId() == isolatedId || envelope.recipientId() == isolatedId) {
      return TestCluster.DROP;
    }
    if (envelope.senderId() != liarId || random.nextInt(3) > 0) {
      return TestCluster.DELAY_MS;
    }
    try {
      Message mutated =
          MessageCodec.decode(mutator.mutateBytes(MessageCodec.encode(envelope.message())));
      ByteString bytes = MessageCodec.encode(signMessage(cluster.get(liarId), mutated));
      mutatedTypes.add(mutated.getClass());
      cluster.events.schedule(
          TestCluster.DELAY_MS,
          () -> cluster.get(envelope.recipientId()).consensus.onMessage(liarId, bytes));
      return TestCluster.DROP;
    } catch (MalformedDataException e) {
      return TestCluster.DELAY_MS;
    }
  }

  private static Message signMessage(TestReplica signer, Message message) {
    return switch (message) {
      case Message.PrePrepare proposal ->
          new Message.PrePrepare(
              proposal.view(),
              proposal.entry(),
              signer.sign(PAYLOADS.encodeStatement(proposal.getStatement())));
      case Message.Vote vote ->
          new Message.Vote(
              vote.statement(),
              signer.sign(PAYLOADS.encodeStatement(vote.statement())),
              vote.leaderSignature());
      case Message.ViewChange change ->
          new Message.ViewChange(
              change.view(),
              change.lock(),
              signer.sign(PAYLOADS.encodeViewChange(change.view(), change.lock().getRank())));
      default -> message;
    };
  }
}
