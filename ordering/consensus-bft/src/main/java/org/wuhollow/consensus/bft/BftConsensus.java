package org.wuhollow.consensus.bft;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.consensus.bft.message.Membership;
import org.wuhollow.consensus.bft.message.MessageValidator;
import org.wuhollow.consensus.bft.message.SignaturePayloads;
import org.wuhollow.consensus.bft.store.ReplicaStore;
import org.wuhollow.orderer.consensus.Consensus;
import org.wuhollow.orderer.consensus.ConsensusApplication;
import org.wuhollow.orderer.consensus.ConsensusContext;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.consensus.DecisionPosition;
import org.wuhollow.orderer.consensus.DecisionProgress;
import org.wuhollow.orderer.rejoin.DiskLostMarker;

/** Adapts the replica to the plugin interface, and drives its only timer. */
final class BftConsensus implements Consensus {
  private static final ConsensusStatus INITIAL_STATUS =
      new ConsensusStatus(ConsensusStatus.Role.REJOINING, 0, 0, false, List.of(), List.of());

  private record Running(ReplicaStore store, Replica replica, MessageRouter router) {}

  private final ConsensusContext context;
  private final ConsensusApplication application;
  private final BftSettings settings;
  private @Nullable Running running;

  BftConsensus(ConsensusContext context, ConsensusApplication application, BftSettings settings) {
    this.context = context;
    this.application = application;
    this.settings = settings;
  }

  @Override
  public void start() throws IOException {
    DiskLostMarker marker = DiskLostMarker.open(context.fileSystem(), context.directory());
    Membership membership =
        new Membership(context.ordererIds(), context.quorumSize(), context.selfId());
    SignaturePayloads payloads = new SignaturePayloads(context.epoch());
    ReplicaStore store =
        new ReplicaStore(
            context.fileSystem(),
            context.directory(),
            context.scheduler(),
            settings.segmentBytes(),
            settings.checkpointIntervalRecords());
    Environment environment =
        new Environment(
            membership,
            settings,
            application,
            store,
            new Durability(context.epoch(), store, application.getDiskAttestor()),
            new Chain(store, application, context.lastApplied()),
            new Outbox(membership, payloads, context.signer(), context.network()));
    Replica replica = new Replica(environment, context, marker);
    MessageValidator validator = new MessageValidator(membership, payloads, context.signer());
    running = new Running(store, replica, new MessageRouter(environment, replica, validator));
    application.getDiskAttestor().reportRecoveredState(environment.durability().getState());
    environment.chain().replayDecisions();
    runTick();
  }

  @Override
  public void onMessage(int senderId, ByteString message) {
    getRunning().router().route(senderId, message);
  }

  @Override
  public void onWorkPending() {
    getRunning().replica().onWorkPending();
  }

  @Override
  public void onBlocksDurable(DecisionPosition position) {
    getRunning()
        .store()
        .setRetainedSequence(position.sequence() - settings.retainedDecisionCount());
  }

  @Override
  public void skipTo(DecisionPosition position) {
    getRunning().replica().skipTo(position);
  }

  @Override
  public boolean isFreshDecision(DecisionPosition position) {
    return getRunning().replica().getRejoiner().isFreshDecision(position.sequence());
  }

  @Override
  public void requestProgress(Consumer<DecisionProgress> callback) {
    callback.accept(getRunning().replica().getProgress());
  }

  @Override
  public ConsensusStatus getStatus() {
    return running == null ? INITIAL_STATUS : running.replica().getStatus();
  }

  @Override
  public void vouchForDisk() {
    getRunning().replica().getRejoiner().vouchForDisk();
    getRunning().replica().advance();
  }

  @Override
  public void onPeersChecked(boolean isComplete) {
    getRunning().replica().getRejoiner().onPeersChecked(isComplete);
  }

  @Override
  public void resign() {
    getRunning().replica().getHeartbeats().resign();
  }

  @Override
  public void close() {
    if (running != null) {
      running.store().close();
    }
  }

  private void runTick() {
    context.scheduler().schedule(Timeouts.TICK_MS, this::runTick);
    getRunning().router().onTick();
    getRunning().replica().onTick();
  }

  private Running getRunning() {
    return Objects.requireNonNull(running, "start() has not been called");
  }
}
