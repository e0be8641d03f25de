package org.wuhollow.consensus.bft;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;
import org.wuhollow.orderer.consensus.Consensus;
import org.wuhollow.orderer.consensus.ConsensusApplication;
import org.wuhollow.orderer.consensus.ConsensusContext;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.consensus.DecisionPosition;
import org.wuhollow.orderer.consensus.DiskAttestor;
import org.wuhollow.orderer.consensus.MessageSigner;
import org.wuhollow.orderer.consensus.ProposalVerdict;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** The real plugin with a fake application, scheduler and signer. The application has no disk. */
final class TestReplica implements ConsensusApplication, Scheduler, MessageSigner {
  static final long EPOCH = 3;
  static final String INVALID_VALUE = "invalid";

  final int id;
  final InMemoryFileSystem disk;
  final Consensus consensus;
  final Set<String> decidedValues = new LinkedHashSet<>();
  final Set<String> syncedValues = new LinkedHashSet<>();
  Predicate<String> proposalFilter = _ -> true;
  DecisionPosition lastPosition = DecisionPosition.START;
  ProposalVerdict verdict = ProposalVerdict.ACCEPTED;
  boolean isFarBehind;
  long batchSyncMs;
  int catchUpRequestCount;
  int verificationCount;

  private final TestCluster cluster;
  private boolean isCrashed;

  TestReplica(TestCluster cluster, int id, InMemoryFileSystem disk, boolean isContinuation) {
    this.cluster = cluster;
    this.id = id;
    this.disk = disk;
    ConsensusContext context =
        new ConsensusContext(
            EPOCH,
            cluster.ordererIds,
            cluster.quorumSize,
            id,
            this,
            disk,
            Path.of("/bft"),
            this,
            (recipientId, message) -> cluster.send(id, recipientId, message),
            cluster.random.split(),
            cluster.lastApplied,
            isContinuation);
    consensus = new BftConsensusFactory(new BftSettings(16, 8, 4, 16, 2048)).create(context, this);
  }

  static ByteString computeSignature(int ordererId, ByteString payload) {
    Hasher hasher = new Hasher(HashDomain.CONSENSUS).update(new byte[] {(byte) ordererId});
    return hasher.update(payload).finish().toByteString();
  }

  void start() {
    runOperation(consensus::start);
  }

  InMemoryFileSystem crash() {
    isCrashed = true;
    disk.crash();
    return disk;
  }

  ConsensusStatus getStatus() {
    return consensus.getStatus();
  }

  @Override
  public ByteString createValue(List<ByteString> undecidedValues) {
    return listPendingValues()
        .filter(proposalFilter)
        .map(ByteString::copyFromUtf8)
        .filter(value -> !undecidedValues.contains(value))
        .findFirst()
        .orElse(null);
  }

  @Override
  public ProposalVerdict checkProposal(ByteString value, List<ByteString> undecidedValues) {
    return value.toStringUtf8().equals(INVALID_VALUE) ? ProposalVerdict.REFUSED : verdict;
  }

  @Override
  public void runWhenBatchesDurable(ByteString value, Runnable action) {
    syncedValues.add(value.toStringUtf8());
    schedule(batchSyncMs, action);
  }

  @Override
  public void onDecided(DecisionPosition position, ByteString value) {
    lastPosition = position;
    decidedValues.add(value.toStringUtf8());
  }

  @Override
  public boolean isFarBehind() {
    return isFarBehind;
  }

  @Override
  public boolean hasPendingWork() {
    return listPendingValues().findAny().isPresent();
  }

  @Override
  public long getOldestPendingAgeMs() {
    return listPendingValues()
        .mapToLong(value -> getMonotonicTimeMs() - cluster.submissionTimesMs.get(value))
        .max()
        .orElse(0);
  }

  @Override
  public void requestCatchUp() {
    catchUpRequestCount++;
  }

  @Override
  public void onStatusChanged() {}

  @Override
  public DiskAttestor getDiskAttestor() {
    return cluster.attestor;
  }

  @Override
  public long getMonotonicTimeMs() {
    return cluster.events.getTimeMs();
  }

  @Override
  public long getWallTimeMs() {
    return getMonotonicTimeMs();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    AtomicBoolean isCancelled = new AtomicBoolean();
    cluster.events.schedule(
        delayMs,
        () -> {
          if (!isCrashed && !isCancelled.get()) {
            task.run();
          }
        });
    return () -> isCancelled.set(true);
  }

  @Override
  public void executeBlocking(BlockingOperation operation, Runnable onComplete) {
    schedule(
        TestCluster.FSYNC_MS,
        () -> {
          runOperation(operation);
          onComplete.run();
        });
  }

  @Override
  public ByteString sign(ByteString payload) {
    return computeSignature(id, payload);
  }

  @Override
  public boolean verify(int ordererId, ByteString payload, ByteString signature) {
    verificationCount++;
    return cluster.ordererIds.contains(ordererId)
        && signature.equals(computeSignature(ordererId, payload));
  }

  private Stream<String> listPendingValues() {
    return cluster.submissionTimesMs.keySet().stream()
        .filter(value -> !decidedValues.contains(value));
  }

  private static void runOperation(BlockingOperation operation) {
    try {
      operation.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
