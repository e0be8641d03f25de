package org.wuhollow.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.wuhollow.audit.AuditOptions;
import org.wuhollow.audit.AuditReport;
import org.wuhollow.audit.Auditor;
import org.wuhollow.audit.history.HistoryChecker;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.transport.Transport;

/** One run of a schedule, on a preloaded network whose nodes have never run. */
public final class ChaosRun {
  private final ClusterDirectory directory;
  private final Path workloadFile;
  private final int sdkInstanceCount;
  private final Duration timeout;
  private final Consumer<String> progress;
  private final Violations violations;
  private final Supervisor supervisor;
  private final AnswerChecker answers;
  private final List<PeerProbe> probes = new ArrayList<>();
  private final List<Long> recoveryTimesMs = new ArrayList<>();
  private long debitCount;
  private long rejectedDebitCount;

  /** {@code timeout} limits each wait for the nodes to be ready, and for a commit. */
  public ChaosRun(
      ClusterDirectory directory,
      Path workloadFile,
      int sdkInstanceCount,
      Duration timeout,
      Consumer<String> progress) {
    this.directory = directory;
    this.workloadFile = workloadFile;
    this.sdkInstanceCount = sdkInstanceCount;
    this.timeout = timeout;
    this.progress = progress;
    violations = new Violations(progress);
    supervisor = new Supervisor(violations, progress);
    answers = new AnswerChecker(violations);
  }

  public ChaosReport runSchedule(Schedule schedule) throws IOException, InterruptedException {
    int markerCount;
    Path bankDirectory = directory.getOrganizationPath(MarkerWriter.getOrganizationName());
    try (var cluster = new ChaosCluster(directory, supervisor, timeout, answers::recordLaunch);
        var writer = new MarkerWriter(bankDirectory, violations)) {
      var injector = new FaultInjector(cluster.getNodes(), supervisor, progress);
      cluster.startNodes();
      writer.start();
      startProbes(writer);
      try {
        runRounds(schedule, cluster, injector, writer);
        writer.stopAndCheckBalance(timeout);
        waitUntilAllBlocksAreServed(cluster);
        waitForRepairs(schedule, cluster);
      } catch (RecoveryException e) {
        violations.add("round " + (recoveryTimesMs.size() + 1) + ": " + e.getMessage());
      }
      markerCount = writer.getMarkers().size();
    } finally {
      probes.forEach(PeerProbe::close);
    }
    AuditReport audit = auditLedgers();
    return new ChaosReport(
        recoveryTimesMs,
        markerCount,
        answers.getAnswerCount(),
        debitCount,
        rejectedDebitCount,
        audit,
        violations.listMessages());
  }

  private void startProbes(MarkerWriter writer) throws IOException {
    NetworkConfiguration genesis = directory.loadGenesisConfiguration();
    for (NodeDefinition peer : genesis.getPeers()) {
      Path credentialFile = directory.getNode(peer.getName()).getCredentialFile();
      var transport = new Transport(credentialFile, () -> genesis, Clock.systemUTC());
      probes.add(new PeerProbe(peer, transport, writer.getMarkers(), answers));
      probes.getLast().start();
    }
  }

  private void runRounds(
      Schedule schedule, ChaosCluster cluster, FaultInjector injector, MarkerWriter writer)
      throws IOException, InterruptedException {
    try (var gateways = new ChaosGateways(directory, schedule.gateways(), violations);
        var load =
            new ChaosLoad(directory, workloadFile, sdkInstanceCount, gateways.startGateways());
        var debits = new DebitLoad(directory)) {
      load.start();
      debits.start(timeout);
      cluster.waitForGrowth(writer.getMarkers(), 10, "nothing commits before the first fault");
      for (List<Fault> round : schedule.rounds()) {
        injectFaults(round, cluster.resolveTargets(), injector, gateways);
        long startNanos = System.nanoTime();
        cluster.waitUntilCaughtUp();
        // The first marker may have been submitted before the faults ended.
        cluster.waitForGrowth(writer.getMarkers(), 2, "all nodes are ready, but nothing commits");
        long height = cluster.waitUntilCaughtUp();
        gateways.waitUntilReady();
        supervisor.endRound();
        debitCount = debits.getCommitCount();
        rejectedDebitCount = debits.getRejectionCount();
        recoveryTimesMs.add(Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
        progress.accept(
            String.format(
                Locale.ROOT,
                "Round %d: all nodes are at height %d after %d ms",
                recoveryTimesMs.size(),
                height,
                recoveryTimesMs.getLast()));
      }
    }
  }

  private void injectFaults(
      List<Fault> round,
      Map<String, ChaosNode> nodes,
      FaultInjector injector,
      ChaosGateways gateways)
      throws IOException, InterruptedException {
    List<Callable<Void>> tasks = new ArrayList<>();
    for (Fault fault : round) {
      if (gateways.isTarget(fault)) {
        tasks.add(
            () -> {
              gateways.injectFault(fault);
              return null;
            });
        continue;
      }
      List<ChaosNode> targets =
          fault.targets().stream().map(name -> Objects.requireNonNull(nodes.get(name))).toList();
      progress.accept(
          String.format(
              Locale.ROOT,
              "Round %d: %s %s",
              recoveryTimesMs.size() + 1,
              fault.kind(),
              targets.stream().map(ChaosNode::getName).toList()));
      tasks.add(
          () -> {
            injector.injectFault(fault, targets);
            return null;
          });
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> task : executor.invokeAll(tasks)) {
        task.get();
      }
    } catch (ExecutionException e) {
      throw new IOException("cannot inject a fault: " + e.getCause(), e);
    }
  }

  /**
   * The audit reads files, and so cannot see a peer that serves a damaged block. These reads also
   * start the repair of all remaining damage in the peers' block logs.
   */
  private void waitUntilAllBlocksAreServed(ChaosCluster cluster)
      throws IOException, InterruptedException {
    long lastHeight = cluster.waitUntilCaughtUp();
    Map<Long, Hash> digests = new HashMap<>();
    Map<String, Long> refusedHeightsByPeer = new TreeMap<>();
    ChaosCluster.Condition servesAllBlocks =
        () -> {
          refusedHeightsByPeer.clear();
          for (PeerProbe probe : probes) {
            for (long next = 1; next <= lastHeight; next++) {
              next = compareServedBlocks(probe, next, lastHeight, digests);
              if (next <= lastHeight) {
                refusedHeightsByPeer.putIfAbsent(probe.getPeerName(), next);
              }
            }
          }
          return refusedHeightsByPeer.isEmpty();
        };
    if (servesAllBlocks.isMet()) {
      return;
    }
    // Some peer must serve each block in the first pass, without a wait for a repair.
    if (digests.size() < lastHeight) {
      violations.add(
          String.format(
              Locale.ROOT, "the peers serve only %d of %d blocks", digests.size(), lastHeight));
    }
    cluster.waitUntil(
        servesAllBlocks,
        () -> "peers still refuse the blocks at these heights: " + refusedHeightsByPeer);
  }

  /** Returns the first height from {@code firstHeight} on that the peer has not served. */
  private long compareServedBlocks(
      PeerProbe probe, long firstHeight, long lastHeight, Map<Long, Hash> digests)
      throws InterruptedException {
    return probe.readBlocks(
        firstHeight,
        lastHeight,
        (height, block) -> {
          Hash digest = digestBlock(block);
          if (!digests.computeIfAbsent(height, _ -> digest).equals(digest)) {
            violations.add(probe.getPeerName() + " serves another block " + height);
          }
        });
  }

  /** Leaves out the orderers' signatures, which differ between correct copies. */
  private static Hash digestBlock(StoredBlock block) {
    StoredBlock.Builder unsigned = block.toBuilder();
    unsigned.getBlockBuilder().getSignedHeaderBuilder().clearSignatures();
    return Hash.compute(HashDomain.PAYLOAD, unsigned.build().toByteString());
  }

  /** A node searches its older files for damage in the background, after it is ready. */
  private void waitForRepairs(Schedule schedule, ChaosCluster cluster)
      throws IOException, InterruptedException {
    if (schedule.rounds().stream()
        .flatMap(List::stream)
        .anyMatch(fault -> fault.kind() == FaultKind.DAMAGED_FILE)) {
      cluster.waitUntil(
          this::areDamagedNodesRepaired, () -> "nodes with damaged files still fail the audit");
    }
  }

  /** Any other failure gets no time to disappear before the final audit. */
  private boolean areDamagedNodesRepaired() throws IOException {
    List<String> failures =
        Auditor.audit(AuditOptions.of(directory.path())).failures().stream()
            .map(Object::toString)
            .toList();
    failures.forEach(failure -> progress.accept("audit of the running nodes: " + failure));
    return failures.stream().noneMatch(supervisor::namesDamagedNode);
  }

  private AuditReport auditLedgers() throws IOException {
    List<Path> histories =
        List.of(ChaosLoad.getHistoryFile(directory)).stream().filter(Files::exists).toList();
    AuditReport audit =
        Auditor.audit(
            AuditOptions.of(directory.path())
                .withObservers(
                    List.of(HistoryChecker.load(directory.path(), histories, progress))));
    audit.failures().forEach(failure -> violations.add("audit: " + failure));
    if (!audit.decryptedMembers().containsAll(directory.listOrganizationNames())) {
      violations.add(
          "the audit could check for overdrafts only the accounts of " + audit.decryptedMembers());
    }
    return audit;
  }
}
