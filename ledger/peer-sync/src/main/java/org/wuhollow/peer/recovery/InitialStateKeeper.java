package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.concurrent.Throttle;

/** Fetches a missing initial state, and moves it to the archive of a peer that has one. */
record InitialStateKeeper(
    NodeContext context, LedgerEnvironment environment, NetworkSources sources)
    implements MaintenanceLoop.Step {
  private static final Logger LOG = LoggerFactory.getLogger(InitialStateKeeper.class);
  private static final long ARCHIVE_BYTES_PER_SECOND = 32L << 20;

  @Override
  public boolean runStep() throws IOException, InterruptedException {
    if (!environment.genesisConfiguration().getGenesis().getInitialStateHash().isEmpty()
        && !environment.fileSystem().exists(environment.initialStateFile())) {
      sources.downloadInitialStateInBackground();
      return true;
    }
    if (context.getSettings().archiveAfterSegments() > 0) {
      archiveInitialState();
    }
    return false;
  }

  /** Leaves a link in its place, so that its readers need not know where the file is. */
  private void archiveInitialState() throws IOException, InterruptedException {
    Path file = environment.initialStateFile();
    if (!Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    Path archivedFile =
        environment.getArchiveDirectory().resolve(NodeDirectory.INITIAL_STATE_FILE_NAME);
    new BackupFiles(new Throttle(0.5, ARCHIVE_BYTES_PER_SECOND)).copyFile(file, archivedFile);
    Path link = file.resolveSibling(file.getFileName() + ".link");
    Files.deleteIfExists(link);
    Files.createSymbolicLink(link, context.getDirectory().path().relativize(archivedFile));
    Files.move(link, file, StandardCopyOption.ATOMIC_MOVE);
    LOG.info("Moved the initial state to {}", archivedFile);
  }
}
