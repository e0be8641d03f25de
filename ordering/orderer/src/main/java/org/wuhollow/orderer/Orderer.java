package org.wuhollow.orderer;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.orderer.RejoinGuard.Vouch;
import org.wuhollow.orderer.admission.Admission;
import org.wuhollow.orderer.catchup.AnnouncementVerifier;
import org.wuhollow.orderer.catchup.BlockFetcher;
import org.wuhollow.orderer.catchup.BlockServer;
import org.wuhollow.orderer.catchup.DiscardedChain;
import org.wuhollow.orderer.catchup.PeerBlockFetcher;
import org.wuhollow.orderer.catchup.PeerBlockRepairer;
import org.wuhollow.orderer.catchup.PeerHeadSurvey;
import org.wuhollow.orderer.catchup.PeerLedgerClient;
import org.wuhollow.orderer.catchup.StatusExchange;
import org.wuhollow.orderer.chain.ChainTip;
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
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.UpdateAnnouncement;
import org.wuhollow.protocol.replication.VouchRequest;

/**
 * An orderer as a deterministic state machine. It has no threads and no sockets: all inputs come
 * from its {@link OrdererEnvironment} and from calls on that environment's event loop. Only {@link
 * #getStatus} and {@link #getBlockSource} may be called from other threads.
 *
 * <p>Its state is an {@link EpochState} and a {@link ServiceState}, which list their transitions.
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
  private final AnnouncementVerifier announcements;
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
  private final EpochLifecycle epochs;

  private ServiceState serviceState = ServiceState.STARTING;

  /** A configuration that the stored chain may not have reached. Its orderers can supply blocks. */
  private NetworkConfiguration latestKnownConfiguration;

  /** When the operator last vouched for the peers. */
  private long peersVouchTimeMs;

  /** The time of the last vouch that has discarded the heads of absent nodes. */
  private volatile OptionalLong discardTimeMs = OptionalLong.empty();

  private long lastTickHeight;

  /** A much later tick shows that this process was paused. */
  private long tickDueTimeMs;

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
    statusExchange =
        new StatusExchange(
            environment,
            store,
            admission.getLedgerQuota(),
            clock,
            () -> getLatestConfiguration().getNumber());
    lostBatch = new LostBatchAgreement(environment.scheduler(), store, statusExchange);
    fetcher =
        new BlockFetcher(
            environment,
            store,
            () -> latestKnownConfiguration,
            this::findDecidedHash,
            this::commitBlock);
    server = new BlockServer(environment, store);
    updateSubmissions = new UpdateSubmissions(environment.scheduler(), store.getConfigurations());
    equivocations = new EquivocationArchive(environment);
    markers = new MarkerExchange(environment, store.getConfigurations(), markerClient);
    survey =
        new PeerHeadSurvey(
            environment,
            store,
            ledgerClient,
            () -> latestKnownConfiguration,
            this::learnConfiguration);
    announcements = new AnnouncementVerifier(environment, store, survey);
    peerFetcher =
        new PeerBlockFetcher(
            environment.scheduler(), store, ledgerClient, survey, fetcher::applyBlock);
    peerRepairer = new PeerBlockRepairer(environment, store, ledgerClient, fetcher);
    tickTimer = new CoalescingTimer(environment.scheduler(), this::tick);
    pruningTimer = new CoalescingTimer(environment.scheduler(), this::pruneBlocks);
    epochs =
        new EpochLifecycle(
            environment, store, equivocations, this::createEpoch, this::handleEpochStart);
  }

  public void start() {
    listener.onConfiguration(getConfiguration());
    survey.start();
    epochs.startEpoch();
    store.reportDamagedBlocks();
    tickDueTimeMs = getTimeMs();
    tick();
  }

  /**
   * Refuses further bundles and gives up the leadership. Runs {@code onReady} once the admitted
   * bundles are final and this orderer does not lead, which can be never without a quorum.
   */
  public void prepareStop(Runnable onReady) {
    serviceState = ServiceState.STOPPING;
    Epoch epoch = epochs.findRunningEpoch();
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

  /** Must precede {@link #start}. Throws if this disk holds a block of {@code chain}. */
  public void setDiscardedChain(DiscardedChain chain) throws IOException {
    chain.checkDiskOnce(environment.fileSystem(), environment.dataDirectory(), store.getTip());
    survey.setDiscardedChain(chain);
  }

  /** The TLS roots and addresses of a later configuration may be needed to fetch its blocks. */
  private void learnConfiguration(NetworkConfiguration configuration) {
    if (configuration.getNumber() > getLatestConfiguration().getNumber()) {
      latestKnownConfiguration = configuration;
      listener.onConfiguration(configuration);
    }
  }

  private NetworkConfiguration getLatestConfiguration() {
    return survey.hasMissedUpdate() ? latestKnownConfiguration : getConfiguration();
  }

  /** Returns the number of the latest configuration that this orderer knows afterwards. */
  public long acceptAnnouncement(int organizationId, UpdateAnnouncement announcement) {
    learnConfiguration(
        announcements.applyAnnouncement(
            organizationId,
            announcement,
            getLatestConfiguration(),
            /* needsUpdateHeader= */ status.isCurrent()));
    return getLatestConfiguration().getNumber();
  }

  /** Takes headers from anyone, since a member that joined after a backup cannot connect. */
  public void acceptUnauthenticatedHeaders(List<SignedHeader> headers) {
    if (!status.isCurrent()) {
      announcements.applyHeaders(headers, getLatestConfiguration());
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
    if (serviceState != ServiceState.SERVING || !isInConfiguration()) {
      environment.metrics().countEvent("bundle_unavailable");
      return Admission.createRefusal(SubmitResponse.Status.UNAVAILABLE, describeUnavailability());
    }
    SubmitResponse response =
        admission.admitBundle(organizationId, bundle, getConfiguration(), getTimeMs());
    Epoch epoch = epochs.findRunningEpoch();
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
    Epoch epoch = epochs.findRunningEpoch();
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

  /** Returns the time since a vouch gave up the blocks of absent nodes. Thread-safe. */
  public OptionalLong findPeersVouchAgeMs() {
    return discardTimeMs.stream().map(timeMs -> getTimeMs() - timeMs).findAny();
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
    Epoch epoch = epochs.findRunningEpoch();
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
        epochs.vouchForPeersInNextEpoch();
        lostBatch.setVouched(true);
        survey.discardHeads();
        survey.restartSurvey();
        return new VouchOutcome.Accepted();
      }
    }
    Epoch epoch = epochs.findRunningEpoch();
    if (epoch == null) {
      return isInConfiguration()
          ? new VouchOutcome.BetweenEpochs()
          : new VouchOutcome.NotAnOrderer();
    }
    if (request.getContinuesFromPeers() && !epoch.getGuard().isEstablished()) {
      survey.discardHeads();
      discardTimeMs = OptionalLong.of(getTimeMs());
    } else if (!epoch.getGuard().isEstablished() && markers.isUnverifiedCopy()) {
      return new VouchOutcome.CopiedDisk();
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
        Epoch epoch = epochs.findRunningEpoch();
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
            && survey.hasMissedUpdate()
            && latestKnownConfiguration.findOrderer(senderId) != null);
  }

  private void handleEpochMessage(int senderId, OrdererMessage message) {
    Epoch epoch = epochs.findRunningEpoch();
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
      epochs.endEpoch(header);
    }
    store.append(block);
    if (endsEpoch && getConfiguration().getSecrecyVersion() == getConfiguration().getNumber()) {
      // They can hold the text of a secret, or a value under a key that has been replaced.
      epochs.dropCarriedBundles();
      admission.getQueue().clear();
    }
    int transactionCount =
        endsEpoch ? 0 : block.getPayloadsList().stream().mapToInt(Batches::countTransactions).sum();
    environment.metrics().recordBlock(transactionCount);
    admission.recordFinalBlock(
        header.height(),
        transactionCount,
        block.getPayloadsList().stream().mapToInt(ByteString::size).sum(),
        getTimeMs());
    Epoch epoch = epochs.findRunningEpoch();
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

  private @Nullable Hash findDecidedHash(long height) {
    Epoch epoch = epochs.findRunningEpoch();
    return epoch == null ? null : epoch.findDecidedHash(height);
  }

  private Epoch createEpoch() {
    EpochContext context = new EpochContext(environment, getConfiguration(), clock);
    return new Epoch(
        context,
        new MarkerProtocol(context, markers),
        survey,
        store,
        admission,
        statusExchange,
        new EpochHost());
  }

  private void handleEpochStart() {
    publishStatus();
    earlyMessages.drainTo(this::handleMessage);
  }

  private void tick() {
    long delayMs = getTimeMs() - tickDueTimeMs;
    if (delayMs > TICK_MS) {
      admission.getQueue().getStalls().recordStall(delayMs, getTimeMs());
    }
    tickDueTimeMs = getTimeMs() + TICK_MS;
    epochs.deleteEndedEpochs();
    markers.confirmStoredMarkers();
    OrdererWait wait = findWait();
    giveUpLostBatch(wait != null && wait.reason() == OrdererWait.Reason.BATCH);
    surveyPeers(wait != null);
    Epoch epoch = epochs.findRunningEpoch();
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
    waitLogger.logIfDue(status, getLatestConfiguration(), getTimeMs());
    tickTimer.scheduleWithin(TICK_MS);
  }

  private @Nullable OrdererWait findWait() {
    Epoch epoch = epochs.findRunningEpoch();
    return epoch == null ? null : epoch.findWait();
  }

  private void surveyPeers(boolean isWaiting) {
    boolean isCatchUpStalled = store.getHeight() == lastTickHeight && mayLackBlocks();
    lastTickHeight = store.getHeight();
    survey.repeatSurveyDuringWait(isWaiting || isCatchUpStalled);
    if (status.isCurrent()) {
      survey.dropRecordIfChainIsAdopted();
    }
    survey.sendQuestions();
  }

  /**
   * Only a running quorum that finalizes its decisions shows that the head is the latest block.
   * Otherwise the peers must tell, since the other orderers can have moved, been removed, or lost
   * the next block.
   */
  private boolean mayLackBlocks() {
    Epoch epoch = epochs.findRunningEpoch();
    return statusExchange.isLagging()
        || isAddedLater()
        || (epoch != null && !epoch.areDecidedBlocksFinal())
        || (isInConfiguration() && !(status.isCurrent() && statusExchange.isQuorumRunning()));
  }

  private void giveUpLostBatch(boolean isBatchOverdue) {
    Epoch epoch = epochs.findRunningEpoch();
    if (epoch == null) {
      Vouch vouch = epochs.arePluginsClosed() ? lostBatch.pollRestart() : null;
      if (vouch != null) {
        survey.restartSurvey();
        // They can carry the discarded decisions.
        earlyMessages.clear();
        epochs.restartEpoch(vouch);
      }
    } else if (lostBatch.shouldDiscardState(isBatchOverdue)) {
      LOG.warn("Discarding the decisions after block {}: a batch is lost", store.getHeight());
      markers.recordDiscardedState();
      epochs.discardEpoch(epoch);
      lostBatch.recordDiscardedState();
    }
  }

  private void fetchMissingBlocks() {
    Epoch epoch = epochs.findRunningEpoch();
    fetcher.setLatestConfigurationCurrent(arePeersVouchedAndSurveyed());
    // A fetched block could end the epoch before the markers can be compared with its state.
    if (epoch != null && epoch.getGuard().isReadingDisk()) {
      return;
    }
    fetcher.fetchIfBehind(!status.isCurrent());
    peerFetcher.observeHead();
    // The peers' blocks end no wait while orderers are missing, which may bring the blocks too.
    // A later configuration may not need those orderers.
    if (epoch == null
        || survey.hasMissedUpdate()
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
    Epoch epoch = epochs.findRunningEpoch();
    ConsensusStatus consensusStatus = epoch == null ? null : epoch.refreshConsensusStatus();
    if (consensusStatus != null) {
      equivocations.addProofs(getConfiguration().getNumber(), consensusStatus);
    }
    boolean isLagging = statusExchange.isLagging();
    boolean isCurrent = epoch != null && epoch.isCurrent() && !isLagging;
    serviceState = serviceState.applyProgress(isCurrent, isLagging);
    OrdererWait wait = findWait();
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

  private boolean isAddedLater() {
    return !isInConfiguration()
        && survey.hasMissedUpdate()
        && latestKnownConfiguration.findOrderer(environment.selfId()) != null;
  }

  /** By the operator's statement, the peers that have answered show the latest configuration. */
  private boolean arePeersVouchedAndSurveyed() {
    return epochs.getVouch() == Vouch.FOR_PEERS
        && getTimeMs() - peersVouchTimeMs >= RejoinGuard.SURVEY_TIMEOUT_MS;
  }

  private String describeUnavailability() {
    if (serviceState == ServiceState.STOPPING) {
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
      epochs.close();
    }
  }

  private final class EpochHost implements Epoch.Host {
    @Override
    public void commitBlock(Block block) {
      Orderer.this.commitBlock(block);
      Epoch epoch = epochs.findRunningEpoch();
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
      Epoch epoch = epochs.findRunningEpoch();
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
