package org.wuhollow.audit;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.AtomicFiles;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.log.BlockLog;
import org.wuhollow.audit.log.BlockReader;
import org.wuhollow.audit.log.StoredNode;
import org.wuhollow.audit.state.SnapshotState;
import org.wuhollow.audit.state.StoredState;
import org.wuhollow.audit.state.TableState;
import org.wuhollow.protocol.BlockSummary;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.StoredBlock;

/**
 * The peers' state stores, and a backup's snapshot. Open them before the logs are listed, which
 * then reach their heights.
 */
final class StoredStates implements AutoCloseable {
  record Entry(String peerName, StoredState state) {
    /** Reports a {@link BadDataException} of {@code check} as the peer's failure. */
    void runCheck(Findings findings, Consumer<StoredState> check) {
      try {
        check.accept(state);
      } catch (BadDataException e) {
        findings.addFailure(
            peerName,
            state.getHeight(),
            "its " + state.getDescription() + " is wrong: " + e.getMessage());
      }
    }
  }

  private final List<Entry> entries = new ArrayList<>();

  StoredStates(List<StoredNode> peers, Findings findings) {
    for (StoredNode peer : peers) {
      try {
        TableState.open(peer.directory().resolve("data/state"))
            .ifPresent(state -> entries.add(new Entry(peer.name(), state)));
        if (peer.isBackup()) {
          openSnapshot(peer.directory().resolve("data/snapshot"))
              .ifPresent(state -> entries.add(new Entry(peer.name(), state)));
        }
      } catch (BadDataException | IOException e) {
        findings.addFailure(peer.name(), null, "its state cannot be read: " + e.getMessage());
      }
    }
  }

  List<Entry> getEntries() {
    return entries;
  }

  /**
   * Returns the height that the peer's log must reach, since a block is synced before its changes
   * are.
   */
  long getHeight(String peerName) {
    return entries.stream()
        .filter(entry -> entry.peerName().equals(peerName))
        .mapToLong(entry -> entry.state().getHeight())
        .max()
        .orElse(0);
  }

  @Override
  public void close() throws IOException {
    for (Entry entry : entries) {
      entry.state().close();
    }
  }

  /** A backup without any snapshot is complete, since its blocks give the state. */
  private static Optional<StoredState> openSnapshot(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      if (files.findAny().isEmpty()) {
        return Optional.empty();
      }
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
    for (String name : List.of("manifest", "complete")) {
      require(Files.exists(directory.resolve(name)), directory.resolve(name) + " is missing");
    }
    SnapshotManifest manifest =
        SnapshotManifest.parseFrom(AtomicFiles.readPayload(directory.resolve("manifest")));
    require(
        manifest.getFormatVersion() == 1 || manifest.getFormatVersion() == 2,
        directory + " has the unknown format_version " + manifest.getFormatVersion());
    require(
        digestBlocks(directory.resolve("window"))
            .equals(manifest.getWindowBlocksList().stream().map(BlockSummary::getDigest).toList()),
        directory.resolve("window") + " does not hold the manifest's blocks");
    return Optional.of(new SnapshotState(directory, manifest));
  }

  private static List<ByteString> digestBlocks(Path directory) throws IOException {
    List<ByteString> digests = new ArrayList<>();
    BlockLog log = BlockLog.findLog(directory).orElse(null);
    if (log != null) {
      try (var reader = new BlockReader(log, log.getFirstHeight())) {
        for (StoredBlock block = reader.readBlock(); block != null; block = reader.readBlock()) {
          digests.add(
              Digest.compute(
                  Digest.BLOCK_SUMMARY,
                  Header.decode(block.getBlock()).blockHash(),
                  block.toBuilder().clearBlock().build().toByteString()));
        }
      }
    }
    return digests;
  }
}
