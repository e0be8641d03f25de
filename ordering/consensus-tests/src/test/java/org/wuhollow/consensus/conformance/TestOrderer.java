package org.wuhollow.consensus.conformance;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.wuhollow.orderer.consensus.Consensus;
import org.wuhollow.orderer.consensus.ConsensusApplication;
import org.wuhollow.orderer.consensus.ConsensusContext;
import org.wuhollow.orderer.consensus.ConsensusFactory;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.consensus.DecisionPosition;
import org.wuhollow.orderer.consensus.DecisionProgress;
import org.wuhollow.orderer.consensus.DiskAttestor;
import org.wuhollow.orderer.consensus.ProposalVerdict;
import org.wuhollow.protocol.replication.VoteMarker;
import org.wuhollow.storage.FileSystem;

/**
 * One run of one plugin instance under a minimal application, in which each decision is a block.
 * Blocks become durable in groups, so after a crash the plugin must deliver some again.
 */
final class TestOrderer implements ConsensusApplication {
  static final int DURABLE_GROUP_SIZE = 8;
  private static final long CATCH_UP_CHECK_INTERVAL_MS = 4000;

  private final int ordererId;
  private final Epoch epoch;
  private final TestNetwork network;
  private final AgreementChecker checker;
  private final ThreadScheduler scheduler;
  private final Consensus consensus;
  private final List<Decision> decisions;
  private final Map<String, Long> submitTimesMsByValue = new LinkedHashMap<>();

  private volatile int durableCount;
  private volatile boolean hasFetchedBlocks;
  private volatile boolean isCensoring;
  private volatile int slowLeaderId;
  private volatile VoteMarker firstMarker;
  private volatile int decisionCountAtRejoin = -1;
  private int lastLeaderId;
  private long leaderChangeMs = Long.MIN_VALUE;
  private int countAtLastCheck;

  /** What an orderer starts from. */
  record Origin(
      FileSystem fileSystem,
      Path directory,
      List<Decision> durableDecisions,
      boolean isContinuation) {}

  TestOrderer(
      int ordererId,
      Epoch epoch,
      Origin origin,
      ConsensusFactory factory,
      TestNetwork network,
      AgreementChecker checker) {
    this.ordererId = ordererId;
    this.epoch = epoch;
    this.network = network;
    this.checker = checker;
    this.scheduler = new ThreadScheduler(checker::recordFailure);
    this.decisions = new CopyOnWriteArrayList<>(origin.durableDecisions());
    this.durableCount = decisions.size();
    ConsensusContext context =
        new ConsensusContext(
            epoch.number(),
            epoch.ordererIds(),
            epoch.quorumSize(),
            ordererId,
            new DigestSigner(ordererId),
            origin.fileSystem(),
            origin.directory().resolve("epoch-" + epoch.number()),
            scheduler,
            (recipientId, message) ->
                network.sendMessage(epoch.number(), ordererId, recipientId, message),
            new SecureRandom(),
            getLastApplied(),
            origin.isContinuation());
    this.consensus = factory.create(context, this);
  }

  void start() {
    scheduler.call(
        () -> {
          network.connectOrderer(ordererId, this);
          consensus.start();
          return scheduler.schedule(CATCH_UP_CHECK_INTERVAL_MS, this::catchUpIfStalled);
        });
  }

  void stop() {
    network.disconnectOrderer(ordererId);
    scheduler.stopAndClose(consensus);
  }

  void receiveMessage(long messageEpoch, int senderId, ByteString message, long delayMs) {
    if (messageEpoch == epoch.number()) {
      scheduler.schedule(delayMs, () -> consensus.onMessage(senderId, message));
    }
  }

  void submitValue(String value) {
    scheduler.execute(
        () -> {
          if (!getAppliedValues().contains(value)) {
            submitTimesMsByValue.putIfAbsent(value, scheduler.getMonotonicTimeMs());
            consensus.onWorkPending();
          }
        });
  }

  /** Makes this orderer propose nothing while it leads. */
  void startCensoring() {
    isCensoring = true;
  }

  void markLeaderSlow(int leaderId) {
    slowLeaderId = leaderId;
  }

  void vouchForDisk() {
    scheduler.execute(consensus::vouchForDisk);
  }

  void resign() {
    scheduler.execute(consensus::resign);
  }

  ConsensusStatus getStatus() {
    return scheduler.call(consensus::getStatus);
  }

  DecisionProgress fetchProgress() {
    var progress = new CompletableFuture<DecisionProgress>();
    scheduler.execute(() -> consensus.requestProgress(progress::complete));
    return progress.join();
  }

  boolean isLastDecisionFresh() {
    return scheduler.call(() -> consensus.isFreshDecision(getLastApplied()));
  }

  List<Decision> getDecisions() {
    return List.copyOf(decisions);
  }

  List<Decision> getDurableDecisions() {
    int count = durableCount;
    return getDecisions().subList(0, count);
  }

  List<String> getAppliedValues() {
    return decisions.stream().map(Decision::value).toList();
  }

  /** Returns whether this run fetched blocks instead of receiving decisions. */
  boolean hasFetchedBlocks() {
    return hasFetchedBlocks;
  }

  /** Adopts {@code finalDecisions} as the orderer does with fetched blocks. */
  void installBlocks(List<Decision> finalDecisions) {
    scheduler.execute(
        () -> {
          if (finalDecisions.size() > decisions.size()) {
            finalDecisions
                .subList(decisions.size(), finalDecisions.size())
                .forEach(this::applyDecision);
            durableCount = decisions.size();
            hasFetchedBlocks = true;
            consensus.skipTo(getLastApplied());
            consensus.onBlocksDurable(getLastApplied());
          }
        });
  }

  @Override
  public ByteString createValue(List<ByteString> undecidedValues) {
    return submitTimesMsByValue.keySet().stream()
        .map(ByteString::copyFromUtf8)
        .filter(value -> !isCensoring && !undecidedValues.contains(value))
        .findFirst()
        .orElse(null);
  }

  @Override
  public ProposalVerdict checkProposal(ByteString value, List<ByteString> undecidedValues) {
    return value.isValidUtf8() ? ProposalVerdict.ACCEPTED : ProposalVerdict.REFUSED;
  }

  @Override
  public void runWhenBatchesDurable(ByteString value, Runnable action) {
    scheduler.execute(action);
  }

  @Override
  public void onDecided(DecisionPosition position, ByteString value) {
    if (value.isEmpty() || position.sequence() <= getLastApplied().sequence()) {
      return;
    }
    applyDecision(new Decision(epoch.number(), position, value.toStringUtf8()));
    if (decisions.size() - durableCount >= DURABLE_GROUP_SIZE) {
      durableCount = decisions.size();
      scheduler.execute(() -> consensus.onBlocksDurable(position));
    }
  }

  @Override
  public boolean hasPendingWork() {
    return !submitTimesMsByValue.isEmpty();
  }

  @Override
  public long getOldestPendingAgeMs() {
    return submitTimesMsByValue.values().stream()
        .findFirst()
        .map(
            submitTimeMs -> scheduler.getMonotonicTimeMs() - Math.max(submitTimeMs, leaderChangeMs))
        .orElse(0L);
  }

  @Override
  public boolean isLeaderUnfit() {
    return slowLeaderId != 0 && slowLeaderId == lastLeaderId;
  }

  @Override
  public void requestCatchUp() {
    network.getReachableOrderers(ordererId).stream()
        .filter(other -> other.epoch.number() == epoch.number())
        .map(TestOrderer::getDecisions)
        .max(Comparator.comparingInt(List::size))
        .ifPresent(this::installBlocks);
  }

  @Override
  public DiskAttestor getDiskAttestor() {
    return new DiskAttestor() {
      @Override
      public void runWhenRecorded(VoteMarker state, VoteMarker requiredMarker, Runnable action) {
        firstMarker = Objects.requireNonNullElse(firstMarker, state);
        action.run();
      }
    };
  }

  VoteMarker getFirstMarker() {
    return firstMarker;
  }

  int getDecisionCountAtRejoin() {
    return decisionCountAtRejoin;
  }

  @Override
  public void onStatusChanged() {
    if (decisionCountAtRejoin < 0 && consensus.getStatus().isRejoinComplete()) {
      decisionCountAtRejoin = decisions.size();
    }
    int leaderId = consensus.getStatus().leaderId();
    if (leaderId != lastLeaderId) {
      lastLeaderId = leaderId;
      leaderChangeMs = scheduler.getMonotonicTimeMs();
    }
  }

  private void catchUpIfStalled() {
    if (decisions.size() == countAtLastCheck) {
      requestCatchUp();
    }
    countAtLastCheck = decisions.size();
    scheduler.schedule(CATCH_UP_CHECK_INTERVAL_MS, this::catchUpIfStalled);
  }

  private void applyDecision(Decision decision) {
    checker.recordDecision(ordererId, decisions.size(), decision);
    decisions.add(decision);
    submitTimesMsByValue.remove(decision.value());
  }

  private DecisionPosition getLastApplied() {
    return decisions.isEmpty() || decisions.getLast().epoch() != epoch.number()
        ? DecisionPosition.START
        : decisions.getLast().position();
  }
}
