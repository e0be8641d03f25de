package org.wuhollow.orderer;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.RejoinGuard.Vouch;
import org.wuhollow.orderer.admission.Admission;
import org.wuhollow.orderer.admission.AdmissionQueue;
import org.wuhollow.orderer.catchup.BlockFetcher;
import org.wuhollow.orderer.catchup.BlockServer;
import org.wuhollow.orderer.catchup.PeerBlockFetcher;
import org.wuhollow.orderer.catchup.PeerBlockRepairer;
import org.wuhollow.orderer.catchup.PeerHeadSurvey;
import org.wuhollow.orderer.catchup.PeerLedgerClient;
import org.wuhollow.orderer.catchup.StatusExchange;
import org.wuhollow.orderer.chain.ChainTip;
import org.wuhollow.orderer.chain.OrderingMetadata;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.consensus.DecisionProgress;
import org.wuhollow.orderer.marker.MarkerClient;
import org.wuhollow.orderer.marker.MarkerExchange;
import org.wuhollow.orderer.marker.MarkerProtocol;
import org.wuhollow.orderer.marker.MarkerState;
import org.wuhollow.orderer.runtime.CoalescingTimer;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.orderer.runtime.NetworkClock;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.store.BlockSource;
import org.wuhollow.orderer.store.BlockStore;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.PayloadWaste;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.VouchRequest;

/**
 * An orderer as a deterministic state machine. It has no threads and no sockets: all inputs come
 * from its {@link OrdererEnvironment} and from calls on that environment's event loop. Only {@link
 * #getStatus} and {@link #getBlockSource} may be called from other threads.
 */
public final class Orderer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Orderer.class);
  private static final long TICK_MS = 250;
  private static final long STOP_CHECK_INTERVAL_MS = 10;
  private static final long PRUNING_INTERVAL_MS = 5_000;

  /** Bounds the verification and hashing that an orderer can cause with invalid messages. */
  private static final long PENALTY_MS = 1_000;

  private final OrdererEnvironment environment;
  private final OrdererListener listener;
  private final BlockStore store;
  private final Admission admission;

  private final StatusExchange statusExchange;
  private final LostBatchAgreement lostBatch;
  private final NetworkClock clock;
  private final MarkerExchange markers;
  private final PeerHeadSurvey survey;
  private final PeerBlockFetcher peerFetcher;
  private final WaitLogger waitLogger = new WaitLogger();
  private final BlockFetcher fetcher;
  private final PeerBlockRepairer peerRepairer;
  private final BlockServer server;
  private final UpdateSubmissions updateSubmissions;
  private final EquivocationArchive equivocations;
  private final EarlyMessages earlyMessages = new EarlyMessages();
  private final Map<Integer, Long> penaltyEndTimesMs = new HashMap<>();
  private final CoalescingTimer tickTimer;
  private final CoalescingTimer pruningTimer;
  private final CoalescingTimer epochStartTimer;
  private final List<AdmissionQueue.Entry> carriedBundles = new ArrayList<>();

  /** Null while this node is not an orderer of the configuration, and between two epochs. */
  private @Nullable Epoch epoch;

  /** Completes when the plugins of all ended epochs have released their directories. */
  private CompletableFuture<Void> pluginClosure = CompletableFuture.completedFuture(null);

  /** The directories of the epochs below this one have been deleted. */
  private long firstStoredEpoch;

  /** A configuration that the stored chain may not have reached. Its orderers can supply blocks. */
  private NetworkConfiguration latestKnownConfiguration;

  /** Whether an epoch is known to have begun after this process started, and so every later one. */
  private boolean isContinuation;

  /** Carries the operator's statement across the configuration blocks that it fetches. */
  private Vouch remainingVouch = Vouch.NONE;

  /** When the operator last vouched for the peers. */
  private long peersVouchTimeMs;

  private boolean isStopping;
  private boolean isLagging;
  private long lastTickHeight;

  /** From then on bundles are admitted, and wait in the queue during a change of epoch. */
  private boolean hasBeenCurrent;

  private volatile OrdererStatus status =
      new OrdererStatus(false, 0, false, null, List.of(), false, MarkerState.SUSPENDED, null);

  /** Creates an orderer that cannot reach any peer. */
  public Orderer(OrdererEnvironment environment, OrdererListener listener) {
    this(environment, MarkerClient.UNREACHABLE, PeerLedgerClient.UNREACHABLE, listener);
  }

  /** Recovers the blocks on disk. The orderer does nothing else until {@link #start}. */
  public Orderer(
      OrdererEnvironment environment,
      MarkerClient markerClient,
      PeerLedgerClient ledgerClient,
      OrdererListener listener) {
    this.environment = environment;
    this.listener = listener;
    latestKnownConfiguration = environment.genesisConfiguration();
    store = new BlockStore(environment, new StoreListener());
    admission = new Admission(environment.selfId(), environment.metrics());

    clock = new NetworkClock(environment.selfId(), environment.scheduler());
    statusExchange = new StatusExchange(environment, store, admission.getLedgerQuota(), clock);
    lostBatch = new LostBatchAgreement(environment.scheduler(), store, statusExchange);
    fetcher =
        new BlockFetcher(
            environment,
            store,
            () -> latestKnownConfiguration,
            height -> epoch == null ? null : epoch.findDecidedHash(height),
            this::commitBlock);
    server = new BlockServer(environment, store);
    updateSubmissions = new UpdateSubmissions(environment.scheduler(), store.getConfigurations());
    equivocations = new EquivocationArchive(environment);
    markers = new MarkerExchange(environment, store.getConfigurations(), markerClient);
    survey = new PeerHeadSurvey(environment, store, ledgerClient, this::learnConfiguration);
    peerFetcher =
        new PeerBlockFetcher(
            environment.scheduler(), store, ledgerClient, survey, fetcher::applyBlock);
    peerRepairer = new PeerBlockRepairer(environment, store, ledgerClient, fetcher);
    tickTimer = new CoalescingTimer(environment.scheduler(), this::tick);
    pruningTimer = new CoalescingTimer(environment.scheduler(), this::pruneBlocks);
    epochStartTimer = new CoalescingTimer(environment.scheduler(), this::startEpoch);
  }

  public void start() {
    listener.onConfiguration(getConfiguration());
    startEpoch();
    store.reportDamagedBlocks();
    tick();
  }

  /**
   * Refuses further bundles and gives up the leadership. Runs {@code onReady} once the admitted
   * bundles are final and this orderer does not lead, which can be never without a quorum.
   */
  public void prepareStop(Runnable onReady) {
    isStopping = true;
    if (epoch == null || epoch.prepareStop()) {
      onReady.run();
    } else {
      environment.scheduler().schedule(STOP_CHECK_INTERVAL_MS, () -> prepareStop(onReady));
    }
  }

  /** Lets an orderer catch up although all orderers of its stored chain have been replaced. */
  public void setLatestKnownConfiguration(NetworkConfiguration configuration) {
    latestKnownConfiguration = configuration;
  }

  /** The TLS roots and addresses of a later configuration may be needed to fetch its blocks. */
  private void learnConfiguration(NetworkConfiguration configuration) {
    if (configuration.getNumber()
        > Math.max(latestKnownConfiguration.getNumber(), getConfiguration().getNumber())) {
      latestKnownConfiguration = configuration;
      listener.onConfiguration(configuration);
    }
  }

  public OrdererStatus getStatus() {
    return status;
  }

  /** May be called from any thread. */
  public List<EquivocationArchive.Entry> getEquivocations() {
    return equivocations.getEntries();
  }

  public BlockSource getBlockSource() {
    return store;
  }

  public NetworkConfiguration getConfiguration() {
    return store.getConfigurations().getCurrent();
  }

  /** Returns the answer to a client of {@code organizationId}, without a request ID. */
  public SubmitResponse submitBundle(int organizationId, ByteString bundle) {
    if (isStopping || !hasBeenCurrent || isLagging || !isInConfiguration()) {
      environment.metrics().countEvent("bundle_unavailable");
      return Admission.createRefusal(SubmitResponse.Status.UNAVAILABLE, describeUnavailability());
    }
    SubmitResponse response =
        admission.admitBundle(organizationId, bundle, getConfiguration(), getTimeMs());
    if (epoch != null) {
      epoch.getOwnLane().scheduleCut();
    }
    return response;
  }

  /** Calls {@code callback} once, on the event loop. */
  public void submitConfigurationUpdate(
      int organizationId,
      SignedConfigurationUpdate update,
      Consumer<ConfigurationUpdateOutcome> callback) {
    if (epoch == null || !epoch.isCurrent()) {
      callback.accept(new ConfigurationUpdateOutcome.Unavailable(describeUnavailability()));
    } else if (updateSubmissions.submit(organizationId, update, callback)) {
      epoch.getPendingWork().addVerifiedUpdate(update.toByteString());
    }
  }

  /** Records the height that a peer of {@code organizationId} has committed. */
  public void reportPeerHeight(int organizationId, long height) {
    admission.getPeerProgress().recordReport(organizationId, height, getTimeMs());
    pruningTimer.scheduleWithin(PRUNING_INTERVAL_MS);
  }

  /** See {@link NetworkClock#recordClock}. */
  public void reportPeerClock(int peerId, long wallTimeMs, long echoedStampMs) {
    clock.recordClock(peerId, wallTimeMs, echoedStampMs);
  }

  /** See {@link NetworkClock#readStampMs}. May be called from any thread. */
  public long readClockStampMs() {
    return clock.readStampMs();
  }

  /** Records what a peer found wasted in the blocks up to {@code height}. */
  public void reportPeerWaste(int organizationId, long height, List<PayloadWaste> waste) {
    admission.getLaneAllocator().recordReport(organizationId, height, waste);
  }

  /**
   * Calls {@code callback} once, on the event loop, with the sequence that this orderer has
   * accepted and the one up to which its blocks are final; or with null if it is not current.
   */
  public void requestFinality(Consumer<@Nullable DecisionProgress> callback) {
    if (epoch == null) {
      callback.accept(null);
    } else {
      epoch.requestFinality(callback);
    }
  }

  /**
   * Takes the operator's statement that the disk is current, and returns whether it is accepted.
   */
  public boolean vouchForDisk() {
    return acceptVouch(VouchRequest.getDefaultInstance()) instanceof VouchOutcome.Accepted;
  }

  public VouchOutcome acceptVouch(VouchRequest request) {
    if (request.getContinuesFromPeers()) {
      peersVouchTimeMs = getTimeMs();
      if (isAddedLater()) {
        LOG.warn("The operator vouches for the peers; this applies once this orderer is added");
        remainingVouch = Vouch.FOR_PEERS;
        lostBatch.setVouched(true);
        survey.discardHeads();
        survey.restartSurvey();
        return new VouchOutcome.Accepted();
      }
    }
    if (epoch == null) {
      return isInConfiguration()
          ? new VouchOutcome.BetweenEpochs()
          : new VouchOutcome.NotAnOrderer();
    }
    if (request.getContinuesFromPeers() && !epoch.getGuard().isEstablished()) {
      survey.discardHeads();
    }
    List<Integer> refutingHolderIds =
        epoch
            .getGuard()
            .acceptVouch(request.getContinuesFromPeers() ? Vouch.FOR_PEERS : Vouch.FOR_DISK);
    if (!refutingHolderIds.isEmpty()) {
      return new VouchOutcome.OldDisk(
          refutingHolderIds.stream()
              .map(store.getConfigurations()::getCurrentNode)
              .map(NodeDefinition::getName)
              .toList());
    }
    lostBatch.setVouched(request.getContinuesFromPeers());
    LOG.warn(
        "The operator vouches that {}",
        request.getContinuesFromPeers()
            ? "no absent node holds a later block than the running peers"
            : "this disk is not older than the orderer's last run");
    publishStatus();
    return new VouchOutcome.Accepted();
  }

  /** Handles a message from the authenticated node {@code senderId}. */
  public void handleMessage(int senderId, OrdererMessage message) {
    if (senderId == environment.selfId()
        || !isAcceptedSender(senderId, message)
        || (!message.hasConsensus()
            && getTimeMs() < penaltyEndTimesMs.getOrDefault(senderId, Long.MIN_VALUE))) {
      return;
    }
    switch (message.getBodyCase()) {
      case CHAIN_STATUS -> {
        statusExchange.acceptStatus(senderId, message.getChainStatus());
        fetcher.acceptStatus(senderId, message.getChainStatus());
        publishStatusIfRecovering();
      }
      case BLOCK_REQUEST -> server.serveBlocks(senderId, message.getBlockRequest());
      case BLOCK_RESPONSE -> fetcher.acceptResponse(senderId, message.getBlockResponse());
      case PAYLOAD_REQUEST -> {
        server.servePayload(senderId, message.getPayloadRequest());
        if (epoch != null) {
          epoch
              .getPendingWork()
              .recordPayloadRequest(senderId, message.getPayloadRequest().getBatch());
        }
      }
      case SUSPENSION_REQUEST -> markers.acceptRequest(senderId, message.getSuspensionRequest());
      case SUSPENSION_RESPONSE -> markers.acceptResponse(senderId, message.getSuspensionResponse());
      default -> handleEpochMessage(senderId, message);
    }
  }

  private boolean isAcceptedSender(int senderId, OrdererMessage message) {
    return getConfiguration().findOrderer(senderId) != null
        || ((message.hasChainStatus() || message.hasBlockResponse())
            && hasMissedUpdate()
            && latestKnownConfiguration.findOrderer(senderId) != null);
  }

  private void handleEpochMessage(int senderId, OrdererMessage message) {
    long epochDistance = message.getEpoch() - getConfiguration().getNumber();
    if (epochDistance == 0 && epoch != null) {
      if (!epoch.handleMessage(senderId, message)) {
        LOG.warn("Orderer {} sent an invalid {} message", senderId, message.getBodyCase());
        environment.metrics().countEvent("message_invalid");
        penaltyEndTimesMs.put(senderId, getTimeMs() + PENALTY_MS);
      }
    } else if (epochDistance == 0 || epochDistance == 1) {
      earlyMessages.add(senderId, message);
    }
  }

  private void commitBlock(Block block) {
    BlockHeader header = BlockHeader.decode(block.getSignedHeader().getHeader());
    boolean endsEpoch = header.kind() == BlockHeader.Kind.CONFIGURATION;
    if (endsEpoch) {
      endEpoch(header);
    }
    store.append(block);
    int transactionCount =
        endsEpoch ? 0 : block.getPayloadsList().stream().mapToInt(Batches::countTransactions).sum();
    environment.metrics().recordBlock(transactionCount);
    admission.recordFinalBlock(
        header.height(),
        transactionCount,
        block.getPayloadsList().stream().mapToInt(ByteString::size).sum(),
        getTimeMs());
    if (endsEpoch) {
      LOG.info(
          "Configuration {} is in force after block {}",
          getConfiguration().getNumber(),
          header.height());
      listener.onConfiguration(getConfiguration());
      survey.discardHeadOfEndedEpoch();
      updateSubmissions.answerAll();
      statusExchange.broadcastIfDue();
      publishStatus();
    } else if (epoch != null) {
      epoch.handleFinalBlock();
    }
    listener.onFinalBlock(header.height(), block);
    publishStatusIfRecovering();
  }

  private void endEpoch(BlockHeader header) {
    Epoch ended = epoch;
    epoch = null;
    isContinuation |=
        ended != null
            && ended
                .getConsensus()
                .isFreshDecision(OrderingMetadata.decode(header).completedPosition());
    if (ended != null) {
      remainingVouch = isContinuation ? Vouch.NONE : ended.getGuard().getRemainingVouch();
      retireEpoch(ended);
    }

    // Deferred, so that a catch-up through several epochs starts a plugin only for the last.
    epochStartTimer.scheduleWithin(0);
  }

  /** Closes the epoch of the current configuration, and keeps its bundles and proofs. */
  private void retireEpoch(Epoch retired) {
    carriedBundles.addAll(retired.getOwnLane().removeUnorderedBundles());
    equivocations.addProofs(getConfiguration().getNumber(), retired.getConsensus().getStatus());
    closeEpoch(retired);
  }

  private void startEpoch() {
    NetworkConfiguration configuration = getConfiguration();
    EpochDirectories directories = new EpochDirectories(environment);
    deleteEndedEpochs();
    try {
      if (configuration.findOrderer(environment.selfId()) != null) {
        store.flushNow();
        EpochContext context = new EpochContext(environment, configuration, clock);
        Epoch started =
            new Epoch(
                context,
                new MarkerProtocol(context, markers),
                survey,
                store,
                admission,
                statusExchange,
                new EpochHost());
        epoch = started;
        started.start(directories.prepareDirectory(configuration.getNumber()), isContinuation);
        started.getOwnLane().addCarriedBundles(carriedBundles);
        if (remainingVouch != Vouch.NONE) {
          started.getGuard().acceptVouch(remainingVouch);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "Cannot start epoch " + configuration.getNumber() + ": " + e.getMessage(), e);
    }
    carriedBundles.clear();
    publishStatus();
    earlyMessages.drainTo(this::handleMessage);
  }

  private void deleteEndedEpochs() {
    long currentEpoch = getConfiguration().getNumber();
    if (firstStoredEpoch < currentEpoch && pluginClosure.isDone()) {
      pluginClosure.join();
      try {
        new EpochDirectories(environment).deleteEpochsBefore(currentEpoch);
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot delete an ended epoch: " + e.getMessage(), e);
      }
      firstStoredEpoch = currentEpoch;
    }
  }

  private void closeEpoch(Epoch closed) {
    try {
      pluginClosure = CompletableFuture.allOf(pluginClosure, closed.closeAsync());
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot close the consensus plugin: " + e.getMessage(), e);
    }
  }

  private void tick() {
    deleteEndedEpochs();
    markers.confirmStoredMarkers();
    OrdererWait wait = epoch == null ? null : epoch.findWait();
    giveUpLostBatch(wait != null && wait.reason() == OrdererWait.Reason.BATCH);
    boolean isCatchUpStalled = store.getHeight() == lastTickHeight && mayLackBlocks();
    lastTickHeight = store.getHeight();
    survey.repeatSurveyDuringWait(wait != null || isCatchUpStalled);
    survey.sendQuestions(getConfiguration());
    if (hasMissedUpdate()) {
      survey.sendQuestions(latestKnownConfiguration);
    }
    statusExchange.setDiskAccepted(epoch != null && epoch.getGuard().isDiskAccepted());
    statusExchange.broadcastIfDue();
    fetchMissingBlocks();
    peerRepairer.repairIfOverdue();
    admission.updateThrottle(getConfiguration(), getTimeMs());
    environment
        .metrics()
        .setClockOffset(
            environment.scheduler().getWallTimeMs() - clock.getTimeMs(getConfiguration()));
    publishStatus();
    waitLogger.logIfDue(status, getConfiguration(), getTimeMs());
    tickTimer.scheduleWithin(TICK_MS);
  }

  /**
   * Only a running quorum that finalizes its decisions shows that the head is the latest block.
   * Otherwise the peers must tell, since the other orderers can have moved, been removed, or lost
   * the next block.
   */
  private boolean mayLackBlocks() {
    return isLagging
        || isAddedLater()
        || (epoch != null && !epoch.areDecidedBlocksFinal())
        || (isInConfiguration() && !(status.isCurrent() && statusExchange.isQuorumRunning()));
  }

  private void giveUpLostBatch(boolean isBatchOverdue) {
    if (epoch == null) {
      Vouch vouch = pluginClosure.isDone() ? lostBatch.pollRestart() : null;
      if (vouch != null) {
        pluginClosure.join();
        remainingVouch = vouch;
        survey.restartSurvey();
        // They can carry the discarded decisions.
        earlyMessages.clear();
        epochStartTimer.scheduleWithin(0);
      }
    } else if (lostBatch.shouldDiscardState(isBatchOverdue)) {
      discardEpoch(epoch);
      lostBatch.recordDiscardedState();
    }
  }

  private void discardEpoch(Epoch discarded) {
    LOG.warn("Discarding the decisions after block {}: a batch is lost", store.getHeight());
    epoch = null;
    isContinuation = false;
    remainingVouch = Vouch.NONE;
    retireEpoch(discarded);
    markers.recordDiscardedState();
    try {
      new EpochDirectories(environment).markDiscarded(getConfiguration().getNumber());
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot discard the consensus state: " + e.getMessage(), e);
    }
  }

  private void fetchMissingBlocks() {
    fetcher.setLatestConfigurationCurrent(arePeersVouchedAndSurveyed());
    // A fetched block could end the epoch before the markers can be compared with its state.
    if (epoch != null && epoch.getGuard().isReadingDisk()) {
      return;
    }
    fetcher.fetchIfBehind(!status.isCurrent());
    // The peers' blocks end no wait while orderers are missing, which may bring the blocks too.
    // A later configuration may not need those orderers.
    if (epoch == null
        || hasMissedUpdate()
        || epoch.getGuard().isVouchedByOperator()
        || statusExchange.canFormQuorum()) {
      peerFetcher.fetchIfStalled();
    }
  }

  private void pruneBlocks() {
    long committedHeight = admission.getPeerProgress().getCommittedHeight(getConfiguration());
    store.allowDroppingLostBlocks(Math.min(committedHeight, fetcher.findHeightPrunedByAll()));
    store.prune(committedHeight);
  }

  private void publishStatusIfRecovering() {
    if (!status.isCurrent()) {
      publishStatus();
    }
  }

  private void publishStatus() {
    ConsensusStatus consensusStatus = epoch == null ? null : epoch.refreshConsensusStatus();
    if (consensusStatus != null) {
      equivocations.addProofs(getConfiguration().getNumber(), consensusStatus);
    }
    isLagging = statusExchange.isLagging();
    boolean isCurrent = epoch != null && epoch.isCurrent() && !isLagging;
    OrdererWait wait = epoch == null ? null : epoch.findWait();
    List<Integer> awaitedIds = List.of();
    if (consensusStatus != null && !consensusStatus.isRejoinComplete()) {
      awaitedIds = consensusStatus.awaitedOrdererIds();
    } else if (!isCurrent) {
      awaitedIds = statusExchange.listAwaitedIds();
    } else if (statusExchange.isIsolated()) {
      awaitedIds = statusExchange.listOtherIds();
      wait = new OrdererWait(OrdererWait.Reason.ISOLATED, List.of());
    }
    if (isCurrent && !status.isCurrent()) {
      hasBeenCurrent = true;
      markers.recordCatchUp();
      LOG.info(
          "Current at height {} in epoch {}", store.getHeight(), getConfiguration().getNumber());
    }
    status =
        new OrdererStatus(
            isCurrent,
            getConfiguration().getNumber(),
            isInConfiguration(),
            consensusStatus,
            awaitedIds,
            admission.isThrottling(),
            epoch == null ? MarkerState.SUSPENDED : epoch.getDiskAttestor().getState(),
            wait);
  }

  private boolean isInConfiguration() {
    return getConfiguration().findOrderer(environment.selfId()) != null;
  }

  private boolean hasMissedUpdate() {
    return latestKnownConfiguration.getNumber() > getConfiguration().getNumber();
  }

  private boolean isAddedLater() {
    return !isInConfiguration()
        && hasMissedUpdate()
        && latestKnownConfiguration.findOrderer(environment.selfId()) != null;
  }

  /** By the operator's statement, the peers that have answered show the latest configuration. */
  private boolean arePeersVouchedAndSurveyed() {
    Vouch vouch = epoch == null ? remainingVouch : epoch.getGuard().getRemainingVouch();
    return vouch == Vouch.FOR_PEERS
        && getTimeMs() - peersVouchTimeMs >= RejoinGuard.SURVEY_TIMEOUT_MS;
  }

  private String describeUnavailability() {
    if (isStopping) {
      return "this orderer is stopping";
    }
    return !isInConfiguration()
        ? "this node is not an orderer of configuration " + getConfiguration().getNumber()
        : "this orderer is rejoining or catching up; it waits for orderers "
            + status.awaitedOrdererIds();
  }

  private long getTimeMs() {
    return environment.scheduler().getMonotonicTimeMs();
  }

  /** Closes the plugin and the files. The scheduler must run no task of this orderer afterwards. */
  @Override
  public void close() {
    try (store) {
      if (epoch != null) {
        closeEpoch(epoch);
      }
      pluginClosure.join();
    }
  }

  private final class EpochHost implements Epoch.Host {
    @Override
    public void commitBlock(Block block) {
      Orderer.this.commitBlock(block);
      if (epoch == null || epoch.areDecidedBlocksFinal()) {
        lostBatch.setVouched(false);
      }
    }

    @Override
    public void requestCatchUp() {
      fetcher.fetchIfBehind(true);
    }

    @Override
    public void publishStatus() {
      Orderer.this.publishStatus();
    }
  }

  private final class StoreListener implements BlockStore.Listener {
    @Override
    public void onDurable(ChainTip tip) {
      if (epoch != null) {
        epoch.handleDurableTip(tip);
      }
    }

    @Override
    public void onDamaged(long height) {
      fetcher.reportDamage(height);
    }
  }
}
