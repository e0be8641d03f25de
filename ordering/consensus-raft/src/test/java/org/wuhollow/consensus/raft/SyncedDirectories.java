package org.wuhollow.consensus.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.wuhollow.storage.LocalFileSystem;

/** Remembers each real directory's entries at its last fsync, as hard links. */
final class SyncedDirectories {
  private final Path linkDirectory;
  private final Map<Path, Path> snapshotsByDirectory = new HashMap<>();

  SyncedDirectories(Path linkDirectory) {
    this.linkDirectory = linkDirectory;
  }

  synchronized void recordSync(Path directory) throws IOException {
    Path snapshot = Files.createTempDirectory(linkDirectory, "entries");
    for (String name : LocalFileSystem.INSTANCE.listNames(directory)) {
      if (Files.isDirectory(directory.resolve(name))) {
        Files.createDirectory(snapshot.resolve(name));
      } else {
        Files.createLink(snapshot.resolve(name), directory.resolve(name));
      }
    }
    snapshotsByDirectory.put(directory.normalize(), snapshot);
  }

  /** Undoes each unsynced creation, rename and deletion under {@code directory}. */
  synchronized void revertUnsyncedChanges(Path directory) throws IOException {
    for (String name : LocalFileSystem.INSTANCE.listNames(directory)) {
      LocalFileSystem.INSTANCE.deleteRecursively(directory.resolve(name));
    }
    Path snapshot = snapshotsByDirectory.get(directory);
    if (snapshot == null) {
      return;
    }
    for (String name : LocalFileSystem.INSTANCE.listNames(snapshot)) {
      if (Files.isDirectory(snapshot.resolve(name))) {
        revertUnsyncedChanges(Files.createDirectory(directory.resolve(name)));
      } else {
        Files.createLink(directory.resolve(name), snapshot.resolve(name));
      }
    }
  }
}
