package org.wuhollow.peer.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.StateFileReader;

/** Copies the files of a running peer that a backup lacks, within a byte rate. */
final class BackupFiles {

  private static final FileSystem FILE_SYSTEM = LocalFileSystem.INSTANCE;
  private static final int STEP_BYTES = 1 << 20;

  private final Throttle throttle;

  BackupFiles(Throttle throttle) {
    this.throttle = throttle;
  }

  static List<String> listNames(Path directory, String suffix) throws IOException {
    return Files.isDirectory(directory)
        ? FILE_SYSTEM.listNames(directory).stream().filter(name -> name.endsWith(suffix)).toList()
        : List.of();
  }

  /** Replaces {@code target} atomically and durably. Small fsyncs delay the peer's own little. */
  void copyFile(Path source, Path target) throws IOException, InterruptedException {
    Path directory = Objects.requireNonNull(target.toAbsolutePath().getParent());
    Path temporaryFile = target.resolveSibling(target.getFileName() + ".tmp");
    FILE_SYSTEM.createDirectories(directory);
    try (FileHandle input = FILE_SYSTEM.openForReading(source);
        FileHandle output = FILE_SYSTEM.openForWriting(temporaryFile)) {
      output.truncate(0);
      long sizeBytes = input.getSize();
      for (long offset = 0; offset < sizeBytes; offset += STEP_BYTES) {
        long startNanos = System.nanoTime();
        byte[] bytes = input.readBytes(offset, (int) Math.min(STEP_BYTES, sizeBytes - offset));
        output.write(offset, ByteBuffer.wrap(bytes));
        output.sync();
        throttle.pauseAfter(startNanos, bytes.length);
      }
    }
    FILE_SYSTEM.rename(temporaryFile, target);
    FILE_SYSTEM.syncDirectory(directory);
    FILE_SYSTEM.evictFromCache(target);
  }

  /** Copies a file or a directory. Follows links, and omits lost+found. */
  void copyRecursively(Path source, Path target) throws IOException, InterruptedException {
    if (Files.isRegularFile(source)) {
      copyFile(source, target);
    }
    for (String name : listNames(source, "")) {
      copyRecursively(source.resolve(name), target.resolve(name));
    }
  }

  /** Gives {@code target} the initial state that the genesis names, unless it has it. */
  void copyInitialState(NodeDirectory source, NodeDirectory target)
      throws IOException, InterruptedException {
    ByteString hash = source.loadGenesisConfiguration().getGenesis().getInitialStateHash();
    if (hash.isEmpty() || hasHash(target.getInitialStateFile(), hash)) {
      return;
    }
    requireHash(source.getInitialStateFile(), hash);
    copyFile(source.getInitialStateFile(), target.getInitialStateFile());
    requireHash(target.getInitialStateFile(), hash);
  }

  private static void requireHash(Path stateFile, ByteString hash) throws IOException {
    if (!hasHash(stateFile, hash)) {
      throw new IOException(stateFile + " is missing or damaged; copy it from any other peer");
    }
  }

  private static boolean hasHash(Path stateFile, ByteString hash) {
    if (!Files.exists(stateFile)) {
      return false;
    }
    try (StateFileReader reader = StateFileReader.open(FILE_SYSTEM, stateFile)) {
      return reader.computeHash().toByteString().equals(hash);
    } catch (DamagedFileException | MalformedDataException e) {
      return false;
    }
  }
}
