package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import org.wuhollow.node.CatchUpMode;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.commit.LedgerSettings;
import org.wuhollow.peer.commit.ReplayListener;
import org.wuhollow.peer.fixture.InMemoryStateStoreFactory;
import org.wuhollow.peer.validate.ChainVerifier;

/** The real ledger and recovery of one peer, on simulated disks, sources and time. */
final class SimulatedPeerProcess implements RecoveryClock {
  static final int SEGMENT_BYTES = 4 << 10;

  /** The operator stops a start that has waited this long. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(7);

  final SimulatedDisks disks;
  final SimulatedSources sources;
  final int archiveAfterSegments;
  final InMemoryStateStoreFactory stateStore = new InMemoryStateStoreFactory();
  final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

  /** Null while the peer is stopped. */
  Ledger ledger;

  RecoveryProgress progress;

  /** The lowest block that an index lacks. */
  long neededHeight = Long.MAX_VALUE;

  private final RandomGenerator random;
  private RecoveryContext context;
  private SnapshotCatchUp snapshots;
  private MaintenanceLoop loop;
  private long nowNanos;
  private long startDeadlineNanos;

  SimulatedPeerProcess(
      SimulatedDisks disks,
      SimulatedSources sources,
      int archiveAfterSegments,
      RandomGenerator random) {
    this.disks = disks;
    this.sources = sources;
    this.archiveAfterSegments = archiveAfterSegments;
    this.random = random;
  }

  /** Starts the peer, reopens its ledger or runs its loop once, whichever is due. */
  void runStep() throws IOException {
    try {
      if (ledger == null) {
        createRecovery();
        openLedger();
      } else if (loop.needsReopening()) {
        stopPeer();
        openLedger();
      } else {
        ledger.setReady(ledger.getHeight() == sources.chain.getHeight());
        loop.runIteration(sources.chain.getHeight(), neededHeight);
      }
    } catch (InterruptedException stoppedByTheOperator) {
      assertThat(ledger).isNull();
    }
  }

  /** Each block has its own sync, so that the number of writes depends on no thread's timing. */
  void replayBlocks(int maxCount) throws Exception {
    ChainVerifier verifier = ledger.createChainVerifier();
    for (int i = 0; i < maxCount && verifier.getHeight() < sources.chain.getHeight(); i++) {
      ledger.submitBlock(
          verifier.verifyNextBlock(sources.chain.getBlock(verifier.getHeight() + 1)));
      ledger.awaitCommit();
    }
  }

  void stopPeer() throws IOException {
    try (var _ = ledger) {
      ledger = null;
    }
  }

  @Override
  public long getNanos() {
    return nowNanos;
  }

  @Override
  public void sleep(Duration duration) throws InterruptedException {
    nowNanos += duration.toNanos();
    if (ledger == null && hasReached(startDeadlineNanos)) {
      throw new InterruptedException();
    }
  }

  private void createRecovery() {
    var environment =
        new LedgerEnvironment(
            disks,
            SimulatedDisks.DATA,
            SimulatedDisks.DATA.resolve("initial-state.bin"),
            sources.chain.getGenesis(),
            stateStore,
            new LedgerSettings(1, 200 << 10, SEGMENT_BYTES, 3 * SEGMENT_BYTES, 0, 50, 16),
            new SimpleMeterRegistry(),
            fatalErrors::add);
    progress = new RecoveryProgress();
    context =
        new RecoveryContext(environment, sources, this, random, progress, archiveAfterSegments);
    snapshots =
        new SnapshotCatchUp(
            context, new CatchUpPlanner(CatchUpMode.SNAPSHOT, this::getNanos, 1), _ -> false);
  }

  private void openLedger() throws IOException, InterruptedException {
    startDeadlineNanos = nowNanos + START_TIMEOUT.toNanos();
    ledger = new LedgerOpener(context, snapshots, () -> {}, ReplayListener.NONE).openLedger();
    loop = new MaintenanceLoop(context, ledger, snapshots, () -> false);
  }
}
