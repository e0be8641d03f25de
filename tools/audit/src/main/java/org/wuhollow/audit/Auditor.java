package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.check.AuditObserver;
import org.wuhollow.audit.check.Finding;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.SignatureVerifier;
import org.wuhollow.audit.log.PeerLedger;
import org.wuhollow.audit.log.StoredNode;
import org.wuhollow.audit.model.ContractModel;
import org.wuhollow.audit.secret.AmountsFile;
import org.wuhollow.audit.secret.SecretChecker;
import org.wuhollow.audit.secret.SecretOpener;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.state.RunStore;
import org.wuhollow.audit.validate.Epoch;
import org.wuhollow.protocol.Genesis;

/** The entry point of the audit. It only reads, so the peers may be running. */
public final class Auditor {
  private static final String GENESIS_FILE = "genesis.bin";
  static final String INITIAL_STATE_FILE = "initial-state.bin";

  private final AuditOptions options;
  private final ContractModel model = ContractModel.loadModel();
  private final Findings findings = new Findings();
  private final ByteString genesisBytes;
  private final ByteString networkId;
  private final SignatureVerifier verifier;
  private final StoredStates states;
  private final List<PeerLedger> peers;
  private final List<OrdererChain> orderers;

  private Auditor(AuditOptions options) throws IOException {
    this.options = options;
    Path genesisFile = options.directory().resolve(GENESIS_FILE);
    if (!Files.exists(genesisFile)) {
      throw new IOException(
          genesisFile + " does not exist; give a cluster's directory or a peer's");
    }
    genesisBytes = ByteString.copyFrom(Files.readAllBytes(genesisFile));
    networkId = Digest.compute(Digest.NETWORK_ID, genesisBytes);
    verifier = new SignatureVerifier(networkId);
    List<StoredNode> peerNodes = PeerLedger.findNodes(options.directory());
    states = new StoredStates(peerNodes, findings);
    try {
      peers = PeerLedger.listLedgers(peerNodes);
      orderers = OrdererChain.readAll(options.directory());
    } catch (IOException e) {
      states.close();
      throw e;
    }
  }

  /**
   * Audits the blocks that the peers hold when the call starts.
   *
   * @throws IOException if the audit cannot run; damaged ledgers are failures in the report instead
   */
  public static AuditReport audit(AuditOptions options) throws IOException {
    Auditor auditor = new Auditor(options);
    auditor.requirePeer();
    for (Path keys : options.keyDirectories()) {
      if (!Files.isDirectory(keys.resolve("keys/encryption"))) {
        throw new IOException(keys + " is no key backup: it lacks keys/encryption");
      }
    }
    Path checkpointDirectory = options.checkpointDirectory();
    try (var _ = auditor.states;
        var _ =
            checkpointDirectory == null ? null : CheckpointLock.acquireLock(checkpointDirectory);
        var store = new RunStore(checkpointDirectory);
        var delegationStore = new RunStore(checkpointDirectory, "delegations-");
        var balanceStore = new RunStore(checkpointDirectory, "balances-");
        var histories = new HistoryStoreComparison(auditor.findings);
        var amounts =
            options.amountsFile() == null ? null : new AmountsFile(options.amountsFile());
        ExecutorService executor = createExecutor()) {
      return auditor.runChecks(store, delegationStore, balanceStore, histories, amounts, executor);
    } catch (UncheckedIOException e) {
      IOException cause = Objects.requireNonNull(e.getCause());
      throw checkpointDirectory == null
          ? cause
          : Checkpoint.describeFailure(checkpointDirectory, cause);
    } catch (BadDataException e) {

      return new AuditReport(
          0,
          0,
          LedgerSummary.formatHash(auditor.networkId),
          new TreeMap<>(),
          new TreeMap<>(),
          List.of(),
          List.of(new Finding(null, 0L, String.valueOf(e.getMessage()))),
          List.of());
    }
  }

  /**
   * Writes a digest of each block of the peers in {@code directory}, for an audit on another host.
   */
  public static void writeSummary(Path directory, Path summaryFile) throws IOException {
    Auditor auditor = new Auditor(AuditOptions.of(directory));
    if (auditor.orderers.isEmpty()) {
      auditor.requirePeer();
    }
    try (var _ = auditor.states;
        ExecutorService executor = createExecutor()) {
      auditor.compareGenesisCopies();
      auditor.checkBackups();
      for (PeerLedger peer : auditor.peers) {
        auditor.checkRequiredHeight(peer);
        auditor.checkInitialState(peer);
        SecretChecker.verifyBalanceIndex(peer, auditor.findings);
      }
      List<LedgerSummary.State> states =
          LedgerSummary.summarizeStates(auditor.states, auditor.findings);
      List<ReferenceSpan> references = auditor.readReferenceSpans(1);
      LedgerSummary.create(
              auditor.networkId,
              auditor.peers,
              auditor.orderers,
              states,
              references,
              auditor.findings.getFailures(),
              executor)
          .write(summaryFile);
    }
  }

  private void requirePeer() throws IOException {
    if (peers.isEmpty()) {
      throw new IOException(
          options.directory() + " holds no peer; give a cluster's directory or a peer's");
    }
  }

  private static ExecutorService createExecutor() {
    return Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());
  }

  private AuditReport runChecks(
      RunStore store,
      RunStore delegationStore,
      RunStore balanceStore,
      HistoryStoreComparison histories,
      @Nullable AmountsFile amounts,
      Executor executor)
      throws IOException {
    List<LedgerSummary.Peer> remotePeers = new ArrayList<>();
    List<OrdererChain> allOrderers = new ArrayList<>(orderers);
    List<LedgerSummary> summaries = new ArrayList<>();
    List<ReferenceSpan> remoteSpans = new ArrayList<>();
    for (Path file : options.summaryFiles()) {
      LedgerSummary summary = LedgerSummary.read(file, networkId);
      remotePeers.addAll(summary.peers());
      remoteSpans.addAll(summary.references());
      summaries.add(summary);
      allOrderers.addAll(summary.orderers());
    }
    Genesis genesis = parseGenesis();
    compareGenesisCopies();
    checkBackups();
    Path checkpointDirectory = options.checkpointDirectory();
    var opener = new SecretOpener(networkId, options.directory(), options.keyDirectories());
    var secrets = new SecretChecker(opener, balanceStore, findings, amounts);
    var invariants = model.createInvariants(opener);
    Checkpoint checkpoint =
        checkpointDirectory == null
            ? null
            : new Checkpoint(
                checkpointDirectory, networkId, store, delegationStore, invariants, secrets);
    var references = new ReferenceComparison(findings);
    var indexes = new IndexComparison(findings);
    var remoteStates = new SummaryStateComparison(summaries, findings);
    List<AuditObserver> observers =
        new ArrayList<>(List.of(secrets, invariants, references, indexes, histories, remoteStates));
    histories.setAmountOpener(opener::findUnits);
    options.observers().forEach(observer -> observer.setPaymentSums(secrets::findSum));
    observers.addAll(options.observers());
    var delegations = new DelegationHistory(new ReplayState(delegationStore));
    Replay replay =
        startReplay(
            genesis,
            checkpoint,
            store,
            start ->
                new Replay(
                    start,
                    new ReplayState(store),
                    delegations,
                    verifier,
                    observers,
                    new StateComparison(states.getEntries(), remoteStates, findings),
                    findings,
                    executor));
    long startHeight = replay.getPosition().height();
    if (startHeight > 0) {
      options.progress().accept("checking the blocks up to the checkpoint");
      for (PeerLedger peer : peers) {
        checkInitialState(peer);
        new CheckpointedBlocks(startHeight, findings, executor).checkPeer(peer);
      }
    }
    readReferenceSpans(startHeight + 1).forEach(references::addSpan);
    remoteSpans.stream()
        .filter(span -> span.firstHeight() > startHeight)
        .forEach(references::addSpan);
    for (PeerLedger peer : peers) {
      new IndexChecksums(peer, findings, span -> indexes.addSpan(span, startHeight)).checkIndexes();
      histories.addStores(peer);
      secrets.addBalanceIndex(peer, startHeight);
    }
    var comparison =
        new PeerComparison(peers, remotePeers, startHeight, verifier, findings, executor);
    var ordererComparison = new OrdererComparison(allOrderers, findings);
    validateChain(replay, comparison, ordererComparison, executor);
    ChainPosition end = replay.getPosition();
    ordererComparison.finishComparison(end.height());
    SummaryComparison.compareSummaries(remotePeers, startHeight, end.height(), findings);
    new LaggingNodeComparison(peers, startHeight, findings).compareNodes(remotePeers, allOrderers);
    SortedMap<String, Long> peerHeights = comparison.finishComparison(end.height());
    for (PeerLedger peer : peers) {
      checkRequiredHeight(peer);
      for (Path file : peer.listShortOffsetFiles()) {
        findings.addWarning(
            peer.name(), file + " lacks entries, which a peer rebuilds from the segment");
      }
    }
    if (amounts != null) {
      amounts.syncLines();
    }
    if (checkpoint != null && findings.getFailures().isEmpty() && end.height() > startHeight) {
      options.progress().accept("writing the checkpoint");
      checkpoint.saveReplay(replay);
    }
    return new AuditReport(
        startHeight,
        end.height(),
        LedgerSummary.formatHash(end.verdict().commitHash()),
        replay.getFlagCounts(),
        peerHeights,
        secrets.listCheckedMembers(),
        findings.getFailures(),
        findings.getWarnings());
  }

  private Replay startReplay(
      Genesis genesis,
      @Nullable Checkpoint checkpoint,
      RunStore store,
      Function<ChainPosition, Replay> replayFactory)
      throws IOException {
    if (checkpoint == null || !checkpoint.exists()) {
      if (checkpoint != null) {
        checkpoint.deleteUnusedRuns();
      }
      loadInitialState(genesis, store);
      return replayFactory.apply(
          ChainPosition.atGenesis(new Epoch(genesis.getConfiguration(), networkId)));
    }
    if (!options.observers().isEmpty()) {
      throw new IOException("a history is checked from the genesis; omit the checkpoint");
    }
    options.progress().accept("checking the checkpoint");
    Replay replay = checkpoint.loadReplay(this::findInitialState, replayFactory);
    checkpoint.deleteUnusedRuns();
    return replay;
  }

  private void validateChain(
      Replay replay,
      PeerComparison comparison,
      OrdererComparison ordererComparison,
      Executor executor)
      throws IOException {
    ChainPosition start = replay.getPosition();

    try (ChainReader chain = new ChainReader(peers, start, verifier, findings, executor)) {
      if (chain.getLastHeight() < start.height()) {
        findings.addFailure(
            null,
            start.height(),
            "the checkpoint covers it, but the ledger here ends at block " + chain.getLastHeight());
      }
      while (true) {
        List<ChainPosition> positions =
            replay.validatePass(chain, options.maxPassHeapBytes(), options.progress());
        options
            .progress()
            .accept("comparing the peers up to block " + positions.getLast().height());
        comparison.compareBlocks(positions);
        ordererComparison.compareBlocks(positions);
        if (replay.hasChainEnded()) {
          return;
        }
        replay.flushChanges();
      }
    }
  }

  private Genesis parseGenesis() {
    try {
      Genesis genesis = Genesis.parseFrom(genesisBytes);
      BadDataException.require(
          genesis.getFormatVersion() == 1, GENESIS_FILE + " has an unknown format_version");
      return genesis;
    } catch (InvalidProtocolBufferException e) {
      throw new BadDataException(GENESIS_FILE + " is malformed: " + e.getMessage());
    }
  }

  private void compareGenesisCopies() throws IOException {
    for (PeerLedger peer : peers) {
      if (!Arrays.equals(
          Files.readAllBytes(peer.directory().resolve(GENESIS_FILE)), genesisBytes.toByteArray())) {
        findings.addFailure(peer.name(), 0L, "its " + GENESIS_FILE + " differs from the cluster's");
      }
    }
  }

  private void checkBackups() throws IOException {
    for (PeerLedger peer : peers) {
      try {
        if (peer.isFinishedBackup()) {
          new BackupCheck(peer, parseGenesis(), verifier, findings).checkBackup(states);
        }
      } catch (BadDataException e) {
        findings.addFailure(peer.name(), 0L, String.valueOf(e.getMessage()));
      }
    }
  }

  private List<ReferenceSpan> readReferenceSpans(long minHeight) throws IOException {
    long maxHeight = peers.stream().mapToLong(PeerLedger::getHeight).max().orElse(0);
    List<ReferenceSpan> spans = new ArrayList<>();
    for (PeerLedger peer : peers) {
      spans.addAll(new ReferenceIndexReader(peer, minHeight, maxHeight).readSpans(findings));
    }
    return spans;
  }

  private void checkRequiredHeight(PeerLedger peer) {
    peer.describeUnfinishedCommand()
        .ifPresent(message -> findings.addFailure(peer.name(), null, message));
    if (peer.isFinishedBackup() && peer.getFirstHeight() > 1) {
      findings.addFailure(
          peer.name(),
          1L,
          "the backup lacks the blocks from here to "
              + (peer.getFirstHeight() - 1)
              + "; run 'wuhollow backup' again");
    }
    try {
      long requiredHeight = Math.max(peer.readRequiredHeight(), states.getHeight(peer.name()));
      if (peer.getHeight() < requiredHeight) {
        findings.addFailure(
            peer.name(),
            peer.getHeight() + 1,
            "it is missing: other files show that the log must reach block " + requiredHeight);
      }
    } catch (IOException e) {
      findings.addFailure(peer.name(), null, "its marker cannot be read: " + e.getMessage());
    }
  }

  private Path findInitialState() throws IOException {
    return Stream.concat(Stream.of(options.directory()), peers.stream().map(PeerLedger::directory))
        .map(directory -> directory.resolve(INITIAL_STATE_FILE))
        .filter(Files::exists)
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "the genesis names an initial state; copy "
                        + INITIAL_STATE_FILE
                        + " to "
                        + options.directory()));
  }

  private void checkInitialState(PeerLedger peer) throws IOException {
    Path file = peer.directory().resolve(INITIAL_STATE_FILE);
    try (var store = new RunStore(null)) {
      ByteString expectedHash = parseGenesis().getInitialStateHash();
      if (!expectedHash.isEmpty() && Files.exists(file)) {
        store.addInitialState(file, expectedHash);
      }
    } catch (BadDataException e) {
      findings.addFailure(
          peer.name(), 0L, "its " + INITIAL_STATE_FILE + " fails verification: " + e.getMessage());
    }
  }

  private void loadInitialState(Genesis genesis, RunStore store) throws IOException {
    if (genesis.getInitialStateHash().isEmpty()) {
      return;
    }
    Path file = findInitialState();
    options.progress().accept("checking the initial state");
    try {
      store.addInitialState(file, genesis.getInitialStateHash());
    } catch (BadDataException e) {
      throw new BadDataException(file + " is damaged: " + e.getMessage());
    }
    for (PeerLedger peer : peers) {
      Path copy = peer.directory().resolve(INITIAL_STATE_FILE);
      if (Files.exists(copy) && Files.mismatch(file, copy) >= 0) {
        findings.addFailure(peer.name(), 0L, "its " + INITIAL_STATE_FILE + " is damaged");
      }
    }
  }
}
