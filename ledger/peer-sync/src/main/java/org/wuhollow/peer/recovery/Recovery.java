package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.NodeContext;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.commit.ReplayListener;
import org.wuhollow.peer.run.OrganizationPeers;
import org.wuhollow.peer.sync.ForkDetector;
import org.wuhollow.peer.sync.HistorySource;
import org.wuhollow.storage.AtomicFile;

/**
 * Assembles the parts of a peer's recovery: {@link LedgerOpener} before the ledger opens, and
 * {@link MaintenanceLoop} while it runs. One thread at a time uses it.
 */
public final class Recovery {
  private final NodeContext node;
  private final NetworkSources sources;
  private final RecoveryContext context;
  private final SnapshotCatchUp snapshots;
  private final RecoveryProgress progress = new RecoveryProgress();
  private @Nullable ForkDetector forkDetector;

  public Recovery(NodeContext node, LedgerEnvironment environment) {
    this.node = node;
    sources = new NetworkSources(node, environment, progress);
    context =
        new RecoveryContext(
            environment,
            sources,
            RecoveryClock.SYSTEM,
            new SplittableRandom(),
            progress,
            node.getSettings().archiveAfterSegments());
    snapshots =
        new SnapshotCatchUp(
            context,
            new CatchUpPlanner(
                node.getSettings().catchUpMode(),
                System::nanoTime,
                Runtime.getRuntime().availableProcessors()),
            staged -> forkDetector != null && sources.detectFork(forkDetector, staged));
  }

  public RecoveryProgress getProgress() {
    return progress;
  }

  public OrganizationPeers createOrganizationPeers() {
    return new ReferenceClient(node);
  }

  public HistorySource createHistorySource() {
    return new StripedReplay(node, snapshots.getReplayPermit());
  }

  /**
   * Opens the ledger. What it lacks for that comes from a snapshot or from other peers.
   *
   * @param forkDetector has the heads that this process has seen, or is null at its start
   */
  public Ledger openLedger(@Nullable ForkDetector forkDetector, ReplayListener replayListener)
      throws IOException, InterruptedException {
    this.forkDetector = forkDetector;
    PeerBackup.requireNoUnfinishedRestore(context.environment());
    try (var references = new ReferencePrefetcher(node)) {
      Ledger ledger =
          new LedgerOpener(context, snapshots, references::startOnce, replayListener).openLedger();
      try {
        references.awaitCompletion(ledger.getHeight(), progress);
      } catch (InterruptedException e) {
        ledger.close();
        throw e;
      }
      progress.clearFailure();
      progress.setPhase(RecoveryProgress.Phase.NONE);
      return ledger;
    } finally {
      sources.closeConnections();
    }
  }

  /**
   * Runs until the ledger must be closed and opened again.
   *
   * @param neededHeight the lowest block that an index lacks
   */
  public void maintainLedger(Ledger ledger, LongSupplier knownHeight, LongSupplier neededHeight)
      throws InterruptedException {
    var initialState = new InitialStateKeeper(node, context.environment(), sources);
    var loop = new MaintenanceLoop(context, ledger, snapshots, initialState);
    try {
      Thread.sleep(MaintenanceLoop.STEP_INTERVAL);
      while (!loop.needsReopening()) {
        loop.runIteration(knownHeight.getAsLong(), neededHeight.getAsLong());
      }
    } finally {
      sources.closeConnections();
    }
  }

  /** Stages a snapshot for a stopped peer, on the word of its organization's admin. */
  public long stageSnapshotAsAdmin(SigningKey adminKey) throws IOException, InterruptedException {
    try {
      sources.learnConfiguration(null);
      long height = sources.stageSnapshotAsAdmin(adminKey);
      new AtomicFile(node.getFileSystem(), context.environment().getAdminApprovalFile())
          .write(new byte[0]);
      return height;
    } finally {
      sources.closeConnections();
    }
  }
}
