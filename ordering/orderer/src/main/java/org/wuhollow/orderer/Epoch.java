package org.wuhollow.orderer;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.orderer.admission.Admission;
import org.wuhollow.orderer.admission.LaneAllocator;
import org.wuhollow.orderer.admission.LedgerQuota;
import org.wuhollow.orderer.assembly.AcknowledgementCollector;
import org.wuhollow.orderer.assembly.AssembledBlock;
import org.wuhollow.orderer.assembly.BlockAssembler;
import org.wuhollow.orderer.assembly.BlockFinalizer;
import org.wuhollow.orderer.assembly.PayloadFetcher;
import org.wuhollow.orderer.assembly.PendingWork;
import org.wuhollow.orderer.assembly.ProposalChecker;
import org.wuhollow.orderer.catchup.PeerHeadSurvey;
import org.wuhollow.orderer.catchup.StatusExchange;
import org.wuhollow.orderer.chain.BatchId;
import org.wuhollow.orderer.chain.ChainTip;
import org.wuhollow.orderer.consensus.Consensus;
import org.wuhollow.orderer.consensus.ConsensusApplication;
import org.wuhollow.orderer.consensus.ConsensusContext;
import org.wuhollow.orderer.consensus.ConsensusFactory;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.consensus.DecisionPosition;
import org.wuhollow.orderer.consensus.DecisionProgress;
import org.wuhollow.orderer.consensus.ProposalVerdict;
import org.wuhollow.orderer.lane.BatchAcceptor;
import org.wuhollow.orderer.lane.LeaderLatency;
import org.wuhollow.orderer.lane.OwnLane;
import org.wuhollow.orderer.marker.MarkerProtocol;
import org.wuhollow.orderer.runtime.CoalescingTimer;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.store.BlockStore;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.replication.BatchCertificate;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.OrderingValue;
import org.wuhollow.protocol.replication.StorageAck;

/** This orderer's lanes, plugin and assembly under one configuration. */
final class Epoch implements ConsensusApplication {
  /** The part of the orderer that outlives an epoch. */
  interface Host {
    void commitBlock(Block block);

    void requestCatchUp();

    void publishStatus();
  }

  private static final int MAX_FINALITY_REQUESTS = 4_096;

  private final EpochContext context;
  private final MarkerProtocol markers;
  private final PeerHeadSurvey survey;
  private final RejoinGuard guard;
  private final LeaderLatency leaderLatency;
  private final BlockStore store;
  private final StatusExchange statusExchange;
  private final LedgerQuota quota;
  private final Host host;

  private final BlockAssembler assembler;
  private final PendingWork pendingWork;
  private final AcknowledgementCollector ackCollector;
  private final ProposalChecker proposalChecker;
  private final PayloadFetcher payloadFetcher;
  private final BlockFinalizer finalizer;
  private final BatchAcceptor acceptor;
  private final OwnLane ownLane;
  private final CoalescingTimer statusTimer;
  private final List<Consumer<@Nullable DecisionProgress>> finalityCallbacks = new ArrayList<>();
  private @Nullable Consensus consensus;
  private @Nullable ConsensusStatus consensusStatus;
  private long deliveredSequence;
  private boolean hasResigned;

  /** The highest block that was decided when the plugin completed its rejoin. */
  private long rejoinHeight = Long.MAX_VALUE;

  /** The highest that a peer had shown then. The plugin skips to it only once it is durable. */
  private long rejoinPeerHeight;

  Epoch(
      EpochContext context,
      MarkerProtocol markers,
      PeerHeadSurvey survey,
      BlockStore store,
      Admission admission,
      StatusExchange statusExchange,
      Host host) {
    this.context = context;
    this.markers = markers;
    this.survey = survey;
    guard = new RejoinGuard(context, markers, survey, statusExchange, this::getConsensus);
    leaderLatency = new LeaderLatency(context.getConfiguration());
    this.store = store;
    this.statusExchange = statusExchange;
    this.host = host;
    quota = admission.getLedgerQuota();
    LaneAllocator allocator = admission.getLaneAllocator();
    assembler = new BlockAssembler(context.getConfiguration(), store.getTip());
    acceptor = new BatchAcceptor(context, store, allocator, this::isCurrent, this::forwardOwnAck);
    payloadFetcher =
        new PayloadFetcher(
            context,
            store,
            this::isBlockFetched,
            certificate -> getPendingWork().addVerifiedCertificate(certificate));
    pendingWork =
        new PendingWork(
            context,
            assembler,
            store.getPayloads(),
            payloadFetcher,
            acceptor,
            () -> getConsensus().onWorkPending());
    ackCollector = new AcknowledgementCollector(context, pendingWork);
    proposalChecker =
        new ProposalChecker(context, pendingWork, store.getPayloads(), payloadFetcher, allocator);
    finalizer =
        new BlockFinalizer(
            context,
            store,
            payloadFetcher,
            survey::getHighestHead,
            this::isFarBehind,
            this::commitBlock);
    ownLane =
        new OwnLane(
            context,
            store,
            admission.getQueue(),
            acceptor,
            this::isCurrent,
            pendingWork::offerEarlyBatch,
            this::publishOwnCertificate);
    statusTimer = new CoalescingTimer(context.getScheduler(), host::publishStatus);
  }

  /** The store's head must be durable. */
  void start(Path directory, boolean isContinuation) throws IOException {
    OrdererEnvironment environment = context.getEnvironment();
    DecisionPosition lastApplied = store.getTip().metadata().completedPosition();
    deliveredSequence = lastApplied.sequence();
    consensus =
        findFactory()
            .create(
                new ConsensusContext(
                    context.getEpoch(),
                    context.getOrdererIds(),
                    context.getConfiguration().getOrdererQuorum(),
                    context.getSelfId(),
                    context.createSigner(SignatureDomain.CONSENSUS),
                    environment.fileSystem(),
                    directory,
                    context.getScheduler(),
                    this::sendConsensusMessage,
                    environment.random(),
                    lastApplied,
                    isContinuation),
                this);
    consensus.start();
    guard.setDurableHeight(store.getHeight());
    guard.start();
  }

  private boolean isBlockFetched(long height) {
    return isFarBehind() || (height > 0 && !isCurrent() && statusExchange.isReportedFinal(height));
  }

  private void forwardOwnAck(BatchDescriptor batch, StorageAck ack) {
    ackCollector.forwardOwnAck(batch, ack);
  }

  private void publishOwnCertificate(BatchCertificate certificate, long certificationMs) {
    BatchId id = BatchId.of(certificate.getBatch());
    if (assembler.getTip().getCursors().hasPassed(id)) {
      return;
    }
    leaderLatency.recordCertificate(id, certificationMs, context.getTimeMs());
    pendingWork.publishOwnCertificate(certificate);
  }

  private ConsensusFactory findFactory() {
    String name = context.getConfiguration().getMessage().getOrderingPlugin();
    return context.getEnvironment().consensusFactories().stream()
        .filter(factory -> factory.getName().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "ordering_plugin \"" + name + "\" is not on the class path"));
  }

  private void sendConsensusMessage(int ordererId, ByteString message) {
    if (ordererId == context.getSelfId()) {
      context.getScheduler().execute(() -> getConsensus().onMessage(ordererId, message));
    } else {
      ownLane.scheduleEarlyCut();
      context.send(ordererId, OrdererMessage.newBuilder().setConsensus(message));
    }
  }

  /** Returns false if no correct orderer sends {@code message}. */
  boolean handleMessage(int senderId, OrdererMessage message) {
    if ((message.hasBatch() || message.hasCertificate()) && !isCurrent() && isFarBehind()) {
      // This orderer could not acknowledge the batch, and will fetch it with its block.
      return true;
    }
    return switch (message.getBodyCase()) {
      case CONSENSUS -> {
        getConsensus().onMessage(senderId, message.getConsensus());
        yield true;
      }
      case BATCH -> {
        finalizer.scheduleCompletion();
        boolean isValid = acceptor.acceptBatch(senderId, message.getBatch());
        payloadFetcher.checkArrival(message.getBatch().getBatch());
        yield isValid && pendingWork.offerEarlyBatch(message.getBatch());
      }
      case HEADER_SIGNATURE -> {
        finalizer.acceptSignature(senderId, message.getHeaderSignature());
        yield true;
      }
      case ACKNOWLEDGEMENT ->
          ownLane.acceptAcknowledgement(senderId, message.getAcknowledgement())
              && ackCollector.acceptAcknowledgement(senderId, message.getAcknowledgement());
      case CERTIFICATE -> pendingWork.acceptCertificate(senderId, message.getCertificate());
      case CONFIGURATION_UPDATE -> pendingWork.acceptUpdate(message.getConfigurationUpdate());
      case PAYLOAD_RESPONSE -> {
        finalizer.scheduleCompletion();
        yield payloadFetcher.acceptPayload(senderId, message.getPayloadResponse());
      }
      default -> false;
    };
  }

  private void commitBlock(AssembledBlock assembled, Block block) {
    List<BatchDescriptor> batches = assembled.listBatches();
    context.recordOrderedTransactions(
        batches.stream().mapToInt(BatchDescriptor::getTransactionCount).sum());
    batches.forEach(
        batch ->
            quota.recordOrderedBatch(batch.getLaneId(), batch.getSizeBytes(), context.getTimeMs()));
    acceptor.recordFinalBlock(
        assembled.tip().height(), assembled.certificates(), block.getPayloadsList());
    host.commitBlock(block);
  }

  /** Follows the store's new head, which may have come from another orderer. */
  void handleFinalBlock() {
    finalizer.removeFinalBlocks();
    if (store.getTip().height() > assembler.getTip().height()) {
      assembler.skipTo(store.getTip());
      pendingWork.removeDecidedItems();
    }
    ownLane.releaseFinalBatches();
  }

  void handleDurableTip(ChainTip tip) {
    guard.setDurableHeight(tip.height());
    DecisionPosition position = tip.metadata().completedPosition();
    if (tip.getEpoch() != context.getEpoch() || position.sequence() == 0) {
      return;
    }
    if (position.sequence() > deliveredSequence) {
      deliveredSequence = position.sequence();
      getConsensus().skipTo(position);
    }
    getConsensus().onBlocksDurable(position);
  }

  /** Reads the plugin's status. Must not be called inside one of its callbacks. */
  ConsensusStatus refreshConsensusStatus() {
    ConsensusStatus status = getConsensus().getStatus();
    consensusStatus = status;
    pendingWork.setLeader(status.leaderId(), status.view());
    leaderLatency.setLeaderId(
        status.role() == ConsensusStatus.Role.FOLLOWER ? status.leaderId() : 0);
    if (status.isRejoinComplete() && rejoinHeight == Long.MAX_VALUE) {
      rejoinHeight = assembler.getTip().height();
      rejoinPeerHeight = survey.getHighestHead().height();
    }
    ownLane.scheduleCut();
    return status;
  }

  /** Like {@link Consensus#requestProgress}, but counts only decisions whose blocks are final. */
  void requestFinality(Consumer<@Nullable DecisionProgress> callback) {
    if (!isCurrent() || finalityCallbacks.size() >= MAX_FINALITY_REQUESTS) {
      callback.accept(null);
      return;
    }
    finalityCallbacks.add(callback);
    getConsensus()
        .requestProgress(
            progress -> {
              if (finalityCallbacks.remove(callback)) {
                callback.accept(restrictToFinalBlocks(progress));
              }
            });
  }

  private DecisionProgress restrictToFinalBlocks(DecisionProgress progress) {
    if (areDecidedBlocksFinal()) {
      return progress;
    }
    return new DecisionProgress(
        progress.acceptedSequence(), store.getTip().metadata().completedPosition().sequence());
  }

  @Nullable Hash findDecidedHash(long height) {
    return finalizer.findDecidedHash(height);
  }

  boolean areDecidedBlocksFinal() {
    return store.getTip().height() >= assembler.getTip().height();
  }

  /** Resigns once, and returns whether a stop would now lose no bundle and no leader. */
  boolean prepareStop() {
    boolean hasSuccessor = context.getOrdererIds().size() > 1;
    if (hasSuccessor && !hasResigned) {
      hasResigned = true;
      getConsensus().resign();
    }
    return ownLane.isDrained()
        && !(hasSuccessor && getConsensus().getStatus().leaderId() == context.getSelfId());
  }

  @Nullable OrdererWait findWait() {
    OrdererWait wait = guard.findWait();
    if (wait != null) {
      return wait;
    }
    if (survey.getHighestHead().height() > store.getHeight()) {
      return new OrdererWait(OrdererWait.Reason.PEER_BLOCKS, survey.listPeerIdsAhead());
    }
    return finalizer.isBatchOverdue()
        ? new OrdererWait(OrdererWait.Reason.BATCH, survey.listSilentPeerIds())
        : null;
  }

  RejoinGuard getGuard() {
    return guard;
  }

  OwnLane getOwnLane() {
    return ownLane;
  }

  PendingWork getPendingWork() {
    return pendingWork;
  }

  Consensus getConsensus() {
    return Objects.requireNonNull(consensus, "the epoch has not been started");
  }

  CompletableFuture<Void> closeAsync() throws IOException {
    context.close();
    finalityCallbacks.forEach(callback -> callback.accept(null));
    finalityCallbacks.clear();
    return consensus == null ? CompletableFuture.completedFuture(null) : consensus.closeAsync();
  }

  boolean isCurrent() {
    return consensusStatus != null
        && consensusStatus.isRejoinComplete()
        && store.getHeight() >= rejoinHeight
        && guard.getDurableHeight() >= rejoinPeerHeight
        && statusExchange.hasCaughtUp();
  }

  @Override
  public @Nullable ByteString createValue(List<ByteString> undecidedValues) {
    return pendingWork.createValue(undecidedValues);
  }

  @Override
  public ProposalVerdict checkProposal(ByteString value, List<ByteString> undecidedValues) {
    return proposalChecker.checkProposal(value, undecidedValues);
  }

  @Override
  public void runWhenBatchesDurable(ByteString value, Runnable action) {
    List<BatchDescriptor> batches =
        BlockAssembler.parseAcceptedValue(value).getCertificatesList().stream()
            .map(BatchCertificate::getBatch)
            .toList();
    store.getPayloads().runWhenDurable(batches, () -> context.getScheduler().execute(action));
  }

  @Override
  public void onDecided(DecisionPosition position, ByteString bytes) {
    deliveredSequence = Math.max(deliveredSequence, position.sequence());
    if (!assembler.needsDecision(position)) {
      return;
    }
    OrderingValue value = BlockAssembler.parseAcceptedValue(bytes);
    if (!value.getConfigurationUpdate().isEmpty()) {
      requireApplicableUpdate(position, value.getConfigurationUpdate());
    }
    if (context.getConfiguration().isByzantine()) {
      // A batch can leave with the header signatures.
      ownLane.scheduleEarlyCut();
    }
    assembler.applyDecision(position, value).forEach(finalizer::addDecidedBlock);
    leaderLatency.recordDecision(assembler.getTip().getCursors(), context.getTimeMs());
    pendingWork.removeDecidedItems();
  }

  /** Treating the decision as a no-op would fork the chain if other orderers can apply it. */
  private void requireApplicableUpdate(DecisionPosition position, ByteString signedUpdate) {
    try {
      var _ = context.getConfiguration().applyUpdate(signedUpdate);
    } catch (ConfigurationException | UnsupportedVersionException e) {
      throw new IllegalStateException(
          String.format(
              Locale.ROOT,
              "decision %d of epoch %d is invalid under this release; check that all orderers run the same release",
              position.sequence(),
              context.getEpoch()),
          e);
    }
  }

  @Override
  public boolean hasPendingWork() {
    return pendingWork.hasPendingWork();
  }

  @Override
  public long getOldestPendingAgeMs() {
    return pendingWork.getOldestPendingAgeMs();
  }

  @Override
  public boolean isLeaderUnfit() {
    return leaderLatency.isLeaderSlow(context.getTimeMs()) || proposalChecker.isLeaderFlooding();
  }

  @Override
  public boolean isFarBehind() {
    return statusExchange.isFarBehind();
  }

  @Override
  public MarkerProtocol getDiskAttestor() {
    return markers;
  }

  @Override
  public void requestCatchUp() {
    // A fetched configuration block closes the plugin, which must not be inside this call then.
    context.getScheduler().execute(host::requestCatchUp);
  }

  @Override
  public void onStatusChanged() {
    statusTimer.scheduleWithin(0);
  }
}
