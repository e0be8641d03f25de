package org.wuhollow.consensus.bft;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.Entry;
import org.wuhollow.consensus.bft.message.EntryId;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.Message.Certified;
import org.wuhollow.consensus.bft.message.Message.FetchRequest;
import org.wuhollow.consensus.bft.message.Message.FetchResponse;
import org.wuhollow.consensus.bft.message.Message.LockReport;
import org.wuhollow.consensus.bft.message.Message.PrePrepare;
import org.wuhollow.consensus.bft.message.Message.RejoinResponse;
import org.wuhollow.consensus.bft.message.Message.Vote;
import org.wuhollow.consensus.bft.message.MessageCodec;
import org.wuhollow.consensus.bft.message.Phase;
import org.wuhollow.consensus.bft.message.Rank;
import org.wuhollow.consensus.bft.message.SignaturePayloads;
import org.wuhollow.consensus.bft.message.SignedVote;
import org.wuhollow.consensus.bft.message.Statement;
import org.wuhollow.orderer.rejoin.RejoinStatus;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** One real replica, orderer 7, against six scripted ones. Orderer v leads view v. */
abstract class ScriptedPeers {
  static final SignaturePayloads PAYLOADS = new SignaturePayloads(TestReplica.EPOCH);
  static final Entry ENTRY_A = createEntry(EntryId.ORIGIN, "a");
  static final Entry ENTRY_B = createEntry(EntryId.ORIGIN, "b");
  static final Statement PREPARE_A = new Statement(Phase.PREPARE, 1, ENTRY_A.id());
  static final Statement COMMIT_A = new Statement(Phase.COMMIT, 1, ENTRY_A.id());

  final TestCluster cluster = new TestCluster(7);
  TestReplica replica;

  @BeforeEach
  void openFirstView() {
    replica = cluster.start(7, new InMemoryFileSystem(), true);
    cluster.events.runFor(10);
    deliver(1, new Certified(certify(new Statement(Phase.COMMIT, 1, EntryId.ORIGIN))));
  }

  void deliver(int senderId, Message message) {
    replica.consensus.onMessage(senderId, MessageCodec.encode(message));
    cluster.events.runFor(3 * TestCluster.FSYNC_MS);
  }

  void propose(Entry entry) {
    Statement statement = new Statement(Phase.PREPARE, 1, entry.id());
    deliver(1, new PrePrepare(1, entry, sign(1, statement).signature()));
  }

  void vote(Statement statement, int... senderIds) {
    IntStream.of(senderIds).forEach(id -> deliver(id, createVote(id, statement)));
  }

  void answer(int senderId, long nonce, Certificate viewCertificate, Certificate lock) {
    deliver(senderId, new RejoinResponse(nonce, RejoinStatus.ESTABLISHED, viewCertificate, lock));
  }

  void answerFetch(List<Entry> entries) {
    int sourceId =
        cluster.sentMessages.stream()
            .filter(envelope -> envelope.message() instanceof FetchRequest)
            .toList()
            .getLast()
            .recipientId();
    deliver(sourceId, new FetchResponse(false, Certificate.ORIGIN, entries));
  }

  <T> List<T> listSent(Class<T> type) {
    return cluster.sentMessages.stream()
        .map(TestCluster.Envelope::message)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  List<Statement> listOwnVotes() {
    return listSent(Vote.class).stream().map(Vote::statement).distinct().toList();
  }

  static Entry createEntry(EntryId parentId, String value) {
    return Entry.create(parentId, ByteString.copyFromUtf8(value));
  }

  static SignedVote sign(int id, Statement statement) {
    return new SignedVote(
        id, statement, TestReplica.computeSignature(id, PAYLOADS.encodeStatement(statement)));
  }

  static Vote createVote(int id, Statement statement) {
    return new Vote(statement, sign(id, statement).signature(), ByteString.EMPTY);
  }

  static Certificate certify(Statement statement, int... signerIds) {
    IntStream ids = signerIds.length == 0 ? IntStream.rangeClosed(1, 5) : IntStream.of(signerIds);
    return Certificate.create(statement, ids.mapToObj(id -> sign(id, statement)).toList());
  }

  static List<LockReport> reportLocks(long view, Rank rank) {
    ByteString payload = PAYLOADS.encodeViewChange(view, rank);
    return IntStream.rangeClosed(1, 5)
        .mapToObj(id -> new LockReport(id, rank, TestReplica.computeSignature(id, payload)))
        .toList();
  }

  /** Locks and decides {@code count} entries in view 1, and returns the last. */
  EntryId decideEntries(EntryId parentId, int count) {
    EntryId tipId = parentId;
    for (int i = 0; i < count; i++) {
      Entry entry = createEntry(tipId, "v" + tipId.sequence());
      tipId = entry.id();
      deliver(1, new Certified(certify(new Statement(Phase.PREPARE, 1, tipId))));
      propose(entry);
      deliver(1, new Certified(certify(new Statement(Phase.COMMIT, 1, tipId))));
      if (replica.lastPosition.sequence() < tipId.sequence()) {
        answerFetch(List.of(entry));
      }
    }
    return tipId;
  }
}
