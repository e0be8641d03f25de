package org.wuhollow.peer;

import io.grpc.BindableService;
import io.micrometer.core.instrument.Gauge;
import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.ServiceLoader;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Contract;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeStatus;
import org.wuhollow.node.ResourceStack;
import org.wuhollow.peer.collect.PeerCollector;
import org.wuhollow.peer.commit.ChainHead;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.commit.LedgerSettings;
import org.wuhollow.peer.commit.MeterScope;
import org.wuhollow.peer.concurrent.ThreadPriorities;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.contract.BundledContracts;
import org.wuhollow.peer.contract.ContractStore;
import org.wuhollow.peer.contract.InstalledCodeRegistry;
import org.wuhollow.peer.endorse.MemberSecrets;
import org.wuhollow.peer.history.History;
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.peer.recovery.BlockHashBackfill;
import org.wuhollow.peer.recovery.Recovery;
import org.wuhollow.peer.reference.OrganizationReferences;
import org.wuhollow.peer.report.AccessPolicy;
import org.wuhollow.peer.report.CustomerSecrets;
import org.wuhollow.peer.report.InspectionService;
import org.wuhollow.peer.report.InstalledReports;
import org.wuhollow.peer.report.ReportCatalog;
import org.wuhollow.peer.report.SecretService;
import org.wuhollow.peer.run.IndexFactory;
import org.wuhollow.peer.run.StoredBlockSource;
import org.wuhollow.peer.session.ContractService;
import org.wuhollow.peer.session.SessionService;
import org.wuhollow.peer.snapshot.RecoveryService;
import org.wuhollow.peer.sync.ForkDetector;
import org.wuhollow.peer.sync.GrpcDeliveryClient;
import org.wuhollow.peer.sync.Synchronizer;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.transport.Transport;

/** A running peer. */
public final class PeerNode implements AutoCloseable {
  private static final long MIB = 1 << 20;

  private final NodeContext context;
  private final LedgerEnvironment environment;
  private final Recovery recovery;
  private final PeerServer server;
  private final Thread recoveryThread;

  /** Closed in reverse order of creation, and created again after a snapshot is installed. */
  private final ResourceStack resources = new ResourceStack();

  private volatile Ledger ledger;
  private volatile @Nullable Synchronizer lastSynchronizer;
  private volatile LongSupplier knownHeight = () -> 0;
  private volatile boolean isServing;
  private volatile Supplier<List<Map<String, Object>>> hotKeys = List::of;
  private volatile Supplier<List<Map<String, Object>>> historyStatus = List::of;
  private volatile Optional<OrganizationIndexes> indexes = Optional.empty();

  private PeerNode(NodeContext context, UnaryOperator<BindableService> serviceDecorator)
      throws IOException, InterruptedException {
    this.context = context;
    server = new PeerServer(context, serviceDecorator);
    environment = createEnvironment(context);
    recovery = new Recovery(context, environment);
    recoveryThread =
        Threads.createLoop("recovery", this::maintainLedger, context::reportFatalError);
    registerSizeGauges(environment);
    Gauge.builder(
            "wuhollow.encryption.missing.keys",
            () -> EncryptionKeyStatus.of(context).missingKeyNumbers().size())
        .register(context.getMeterRegistry());
    Gauge.builder("wuhollow.recovery.blocked", () -> recovery.getProgress().isBlocked() ? 1 : 0)
        .register(context.getMeterRegistry());
    ledger = openLedger(NodeStatus.UNKNOWN_HEIGHT, null);
  }

  /** Recovers the ledger and starts to serve. The peer becomes ready once it has caught up. */
  public static PeerNode start(NodeContext context) throws IOException {
    return start(context, UnaryOperator.identity());
  }

  /** {@code serviceDecorator} wraps each gRPC service, which lets a test make the peer lie. */
  public static PeerNode start(NodeContext context, UnaryOperator<BindableService> serviceDecorator)
      throws IOException {
    PeerNode node;
    try {
      node = new PeerNode(context, serviceDecorator);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while recovering the ledger");
    }
    try {
      Transport.runOnEventLoops(ThreadPriorities::raiseCurrentThread);
      ThreadPriorities.raisePauseThreads();
      node.startServices();
      node.recoveryThread.start();
      return node;
    } catch (RuntimeException e) {
      context.abortStart(node, e);
      throw e;
    }
  }

  /**
   * Fetches a snapshot for a stopped peer, which installs it at its next start, and returns its
   * height. {@code adminKey} stands in for a peer of the peer's own organization.
   */
  public static long fetchSnapshot(NodeContext context, SigningKey adminKey)
      throws IOException, InterruptedException {
    return new Recovery(context, createEnvironment(context)).stageSnapshotAsAdmin(adminKey);
  }

  @Override
  public synchronized void close() {
    Threads.stopLoop(recoveryThread);
    closeResources();
  }

  private void closeResources() {
    server.close();
    resources.close();
  }

  /** The status shows {@code height} and {@code commitHash} until the services start. */
  private Ledger openLedger(long height, @Nullable String commitHash)
      throws IOException, InterruptedException {
    context.setStatusSupplier(
        () -> new NodeStatus(false, height, commitHash, false, recovery.getProgress().describe()));
    resources.push(new MeterScope(context.getMeterRegistry()));
    Synchronizer previous = lastSynchronizer;
    try {
      Ledger opened =
          recovery.openLedger(previous == null ? null : previous.getForkDetector(), server);
      resources.push(opened);
      return opened;
    } catch (IOException | InterruptedException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  private void maintainLedger() throws InterruptedException {
    while (true) {
      recovery.maintainLedger(
          ledger,
          knownHeight,
          () ->
              indexes
                  .map(OrganizationIndexes::findLowestNeededHeight)
                  .orElse(OptionalLong.empty())
                  .orElse(Long.MAX_VALUE));
      closeResources();
      isServing = false;
      try {
        ledger = openLedger(ledger.getHeight(), ledger.getHead().commitHash().toHex());
      } catch (InterruptedIOException e) {
        return;
      } catch (IOException e) {
        throw new UncheckedIOException(e.getMessage(), e);
      }
      startServices();
    }
  }

  private void startServices() {
    context.setConfiguration(ledger.getConfiguration());
    Synchronizer synchronizer =
        new Synchronizer(
            context.getNodeId(),
            ledger,
            new GrpcDeliveryClient(context.getTransport()),
            context.getClock(),
            Math.clamp(Runtime.getRuntime().maxMemory() / 64, 2 * MIB, 16 * MIB),
            context.getMeterRegistry(),
            context::setConfiguration,
            context::reportFatalError);
    resources.push(synchronizer);
    var hashBackfill = new BlockHashBackfill(context, ledger);
    resources.push(hashBackfill);
    var announcer = new UpdateAnnouncer(context, ledger);
    resources.push(announcer);
    announcer.start();
    Optional.ofNullable(lastSynchronizer).ifPresent(synchronizer::copyEvidenceFrom);
    lastSynchronizer = synchronizer;
    knownHeight = () -> synchronizer.getStatus().knownHeight();
    startServerIfMember(synchronizer);
    ledger.addCommitListener(_ -> startServerIfMember(synchronizer));
    context.setStatusSupplier(
        () -> createStatus(synchronizer.getStatus(), hashBackfill.getFirstHeight()), this::isReady);
    synchronizer.start(recovery.createHistorySource());
  }

  /** A peer that joins later learns its organization only from the update that adds it. */
  private void startServerIfMember(Synchronizer synchronizer) {
    NodeDefinition self =
        isServing ? null : ledger.getConfiguration().findPeer(context.getNodeId());
    if (self == null) {
      return;
    }
    var openedIndexes =
        new OrganizationIndexes(
            context,
            IndexFactory.forNode(
                context, self.getOrganizationId(), recovery::createOrganizationPeers),
            ledger,
            resources);
    indexes = Optional.of(openedIndexes);
    OrganizationReferences references = openedIndexes.getReferences();
    var blocks = new BlockSource(ledger::getFirstHeight, ledger::readBlock);
    var collector = new PeerCollector(context, self.getOrganizationId(), ledger::getConfiguration);
    resources.push(collector);
    SessionService sessions =
        SessionService.start(
            context,
            self.getOrganizationId(),
            ledger,
            new SessionService.Sources(
                new BundledContracts(ServiceLoader.load(Contract.class)),
                blocks,
                references,
                new MemberSecrets(
                    context.getKeyring(self.getOrganizationId()), openedIndexes.getBalances()),
                collector));
    resources.push(sessions);
    var contractStore = new ContractStore(context.getDirectory());
    var installedCode = new InstalledCodeRegistry(contractStore);
    var catalog =
        new ReportCatalog(
            ServiceLoader.load(Contract.class), InstalledReports.createResolver(installedCode));
    History history =
        PeerHistory.startHistory(
            context, self, ledger, blocks, openedIndexes.getBalances(), catalog);
    resources.push(history);
    historyStatus = () -> PeerHistory.describeHistory(history);
    synchronizer.setHistoryLagCheck(history::isBehind);
    InspectionService inspection =
        new InspectionService(
            context, self.getOrganizationId(), ledger, blocks, references, history, catalog);
    resources.push(inspection);
    // It closes first, which ends the calls that the service would wait for.
    resources.push(installedCode);
    hotKeys = sessions::describeHotKeys;
    var recoveryService =
        new RecoveryService(
            environment,
            ledger,
            context.getSigningKey(),
            self,
            () -> openedIndexes.findLowestNeededHeight().isEmpty(),
            () -> sumFileBytes(StateStores.getStateDirectory(context.getDirectory())));
    resources.push(recoveryService);
    var secrets =
        new SecretService(
            context.getKeyring(self.getOrganizationId()),
            new CustomerSecrets(height -> StoredBlockSource.findBlock(ledger, height)),
            ledger::getConfiguration,
            context.getEncryptionKeys()::reloadKeys);
    resources.push(secrets);
    List<BindableService> services =
        List.of(
            synchronizer.getDeliveryService(),
            sessions,
            inspection,
            new ContractService(contractStore, installedCode, ledger::getConfiguration),
            secrets,
            recoveryService,
            openedIndexes.getService());
    var policy = new AccessPolicy(self.getOrganizationId(), ledger, context::getConfiguration);
    try {
      server.serveAll(self, services, policy::restrictService);
      resources.push(server);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    isServing = true;
  }

  private boolean isReady() {
    return isServing
        && isInConfiguration(ledger.getConfiguration())
        && ledger.isReady()
        && ledger.hasReadLease()
        && EncryptionKeyStatus.of(context).hasNewestKey()
        && indexes.filter(OrganizationIndexes::hasGap).isEmpty();
  }

  /** A peer that missed its removal learns that update without its block. */
  private boolean isInConfiguration(NetworkConfiguration committed) {
    return committed.findPeer(context.getNodeId()) != null
        && context.getConfiguration().findPeer(context.getNodeId()) != null;
  }

  private NodeStatus createStatus(Synchronizer.SyncStatus sync, long firstHashHeight) {
    ChainHead head = ledger.getHead();
    boolean isMember = isInConfiguration(head.configuration());
    boolean isReady = isReady();
    Map<String, Object> details = new LinkedHashMap<>(recovery.getProgress().describe());
    details.put("is_in_configuration", isMember);
    details.put("configuration_number", head.configuration().getNumber());
    details.put("first_height", ledger.getFirstHeight());
    details.put("first_hash_height", firstHashHeight);
    EncryptionKeyStatus.of(context).addDetails(details);
    details.putAll(OrganizationIndexes.describeIndexes(indexes));
    details.put("history", historyStatus.get());
    details.put("received_height", sync.receivedHeight());
    details.put("known_height", sync.knownHeight());
    details.put("source_node_id", sync.sourceId());
    details.put("subscriber_count", sync.subscriberCount());
    details.put("hot_keys", hotKeys.get());
    details.put("waiting_for", sync.awaitedOrderers());
    details.put("is_cut_off", sync.isCutOff());
    if (sync.isKnownHeadAbsent() && !sync.isCutOff() && ledger.findHalt().isEmpty()) {
      details.put("wait_reason", "absent_blocks");
      details.put(
          "wait_description",
          "The blocks up to known_height are final, but no node shows them any more. Start or"
              + " reconnect the absent orderers and peers. The wait also ends once 'wuhollow vouch"
              + " --continue-from-peers' gives those blocks up. If the orderers have restarted"
              + " since that vouch, restart this peer.");
    } else if (ledger.isReady() && !ledger.hasReadLease()) {
      details.put("wait_reason", "read_lease");
      details.put("wait_description", LedgerView.NO_READ_LEASE_MESSAGE);
    }
    ledger.findHalt().ifPresent(halt -> details.put("halt", halt.formatMessage(environment)));
    details.put(
        "commit_hash_mismatches",
        sync.commitHashMismatches().stream()
            .map(mismatch -> Map.of("peer_id", mismatch.peerId(), "height", mismatch.height()))
            .toList());
    details.put("forks", Stream.ofNullable(sync.fork()).map(ForkDetector.Fork::toMap).toList());
    return new NodeStatus(isReady, head.height(), head.commitHash().toHex(), false, details);
  }

  private void registerSizeGauges(LedgerEnvironment environment) {
    Gauge.builder(
            "wuhollow.ledger.bytes",
            () ->
                sumFileBytes(environment.getBlockDirectory())
                    + sumFileBytes(environment.getArchiveDirectory())
                    + sumFileBytes(environment.getStatusIndexDirectory()))
        .description("Size of the block log and the status index")
        .register(context.getMeterRegistry());
    Gauge.builder(
            "wuhollow.state.bytes",
            () -> sumFileBytes(StateStores.getStateDirectory(context.getDirectory())))
        .register(context.getMeterRegistry());
  }

  private static long sumFileBytes(Path directory) {
    // java.io reports 0 for a file that was deleted meanwhile, where java.nio throws.
    File[] files = directory.toFile().listFiles();
    return files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum();
  }

  private static LedgerEnvironment createEnvironment(NodeContext context) throws IOException {
    Runtime runtime = Runtime.getRuntime();

    return new LedgerEnvironment(
        context.getFileSystem(),
        context.getDataDirectory(),
        context.getDirectory().getInitialStateFile(),
        context.getGenesisConfiguration(),
        StateStores.createFactory(
            context.getFileSystem(),
            context.getDirectory(),
            context.getSettings().getOffHeapBudgetBytes()),
        LedgerSettings.forMachine(
                runtime.availableProcessors(),
                runtime.maxMemory(),
                context.getSettings().getLogSegmentBytes())
            .withFlushOffsetFor(context.getNodeId()),
        context.getMeterRegistry(),
        context::reportFatalError);
  }
}
