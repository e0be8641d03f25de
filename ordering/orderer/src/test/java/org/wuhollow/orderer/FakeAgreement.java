package org.wuhollow.orderer;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.consensus.Consensus;
import org.wuhollow.orderer.consensus.ConsensusApplication;
import org.wuhollow.orderer.consensus.ConsensusContext;
import org.wuhollow.orderer.consensus.ConsensusFactory;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.consensus.DecisionPosition;
import org.wuhollow.orderer.consensus.DecisionProgress;

/** An ideal consensus: one shared log per epoch, which every running instance reads. */
final class FakeAgreement implements ConsensusFactory {
  private static final long POLL_INTERVAL_MS = 5;

  private final String name;
  private final Map<Long, List<ByteString>> logsByEpoch = new HashMap<>();
  final Map<Integer, Instance> instances = new TreeMap<>();

  /** Orderers that get no decisions. */
  final Set<Integer> deafIds = new HashSet<>();

  /** Orderers whose rejoin does not complete. */
  final Set<Integer> rejoiningIds = new HashSet<>();

  final Map<Long, List<ConsensusStatus.EquivocationProof>> proofsByEpoch = new HashMap<>();

  int leaderId = 1;
  boolean isProposing = true;

  /** Decisions up to this sequence are no longer delivered. */
  long prunedSequence;

  FakeAgreement(String name) {
    this.name = name;
  }

  List<ByteString> getLog(long epoch) {
    return logsByEpoch.computeIfAbsent(epoch, _ -> new ArrayList<>());
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public Consensus create(ConsensusContext context, ConsensusApplication application) {
    Instance instance = new Instance(context, application);
    instances.put(context.selfId(), instance);
    return instance;
  }

  final class Instance implements Consensus {
    final ConsensusContext context;
    final ConsensusApplication application;
    int deliveredCount;
    long durableSequence;

    Instance(ConsensusContext context, ConsensusApplication application) {
      this.context = context;
      this.application = application;
      deliveredCount = (int) context.lastApplied().sequence();
    }

    @Override
    public void start() {
      context.scheduler().schedule(POLL_INTERVAL_MS, this::deliverDecisions);
    }

    private void deliverDecisions() {
      List<ByteString> log = getLog(context.epoch());
      while (!deafIds.contains(context.selfId())
          && deliveredCount < log.size()
          && deliveredCount >= prunedSequence) {
        ByteString value = log.get(deliveredCount++);
        if (name.equals(NetworkConfiguration.BFT)) {
          // Stands for this orderer's vote.
          application.runWhenBatchesDurable(value, () -> {});
        }
        application.onDecided(
            new DecisionPosition(deliveredCount, ByteString.copyFromUtf8("token")), value);
      }
      start();
    }

    @Override
    public void onWorkPending() {
      List<ByteString> log = getLog(context.epoch());
      if (isProposing && leaderId == context.selfId()) {
        ByteString value =
            application.createValue(List.copyOf(log.subList(deliveredCount, log.size())));
        if (value != null) {
          log.add(value);
        }
      }
    }

    @Override
    public void onMessage(int senderId, ByteString message) {}

    @Override
    public void onBlocksDurable(DecisionPosition position) {
      durableSequence = position.sequence();
    }

    @Override
    public void skipTo(DecisionPosition position) {
      deliveredCount = Math.max(deliveredCount, (int) position.sequence());
    }

    @Override
    public void requestProgress(Consumer<DecisionProgress> callback) {
      int acceptedCount = Math.max(deliveredCount, getLog(context.epoch()).size());
      callback.accept(new DecisionProgress(acceptedCount, deliveredCount));
    }

    @Override
    public ConsensusStatus getStatus() {
      boolean isRejoining = rejoiningIds.contains(context.selfId());
      return new ConsensusStatus(
          ConsensusStatus.Role.FOLLOWER,
          leaderId,
          1,
          !isRejoining,
          isRejoining ? List.of(leaderId) : List.of(),
          proofsByEpoch.getOrDefault(context.epoch(), List.of()));
    }

    @Override
    public void vouchForDisk() {
      rejoiningIds.remove(context.selfId());
    }

    @Override
    public void close() {}
  }
}
