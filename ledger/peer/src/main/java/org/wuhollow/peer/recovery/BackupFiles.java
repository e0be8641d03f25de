package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.LogReader;
import org.wuhollow.storage.SegmentedLog;

/** Copies the files of a running peer that a backup lacks, within a byte rate. */
final class BackupFiles {
  static final String REFERENCE_INDEX_NAME = "reference-index";

  private static final FileSystem FILE_SYSTEM = LocalFileSystem.INSTANCE;
  private static final int STEP_BYTES = 1 << 20;
  private static final int HEIGHT_DIGITS = 20;

  /** The peer can archive a segment or merge index files between a listing and the read. */
  private static final int MAX_ATTEMPTS = 10;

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

  /** Appends the peer's blocks through {@code lastHeight}, and verifies their checksums. */
  void appendBlocks(Path sourceData, Path targetDirectory, long lastHeight)
      throws IOException, InterruptedException {
    NavigableMap<Long, Path> segments = listSegments(sourceData);
    long firstHeight = segments.isEmpty() ? 1 : segments.firstKey();
    try (var log =
        SegmentedLog.open(FILE_SYSTEM, targetDirectory, LogOptions.startingAt(firstHeight))) {
      for (int failureCount = 0; log.getNextIndex() <= lastHeight; ) {
        long height = log.getNextIndex();
        Map.Entry<Long, Path> segment = segments.floorEntry(height);
        if (segment == null || failureCount == MAX_ATTEMPTS) {
          throw new IOException(
              "block "
                  + height
                  + " in "
                  + sourceData
                  + " is damaged or offline; back up another peer");
        }
        appendFromSegment(segment.getValue(), segment.getKey(), lastHeight, log);
        failureCount = log.getNextIndex() == height ? failureCount + 1 : 0;
        segments = listSegments(sourceData);
      }
    }
  }

  /** Copies the new index files, and deletes those whose heights a merged one covers. */
  void updateReferenceIndex(Path sourceData, Path targetData)
      throws IOException, InterruptedException {
    Path source = sourceData.resolve(REFERENCE_INDEX_NAME);
    Path target = targetData.resolve(REFERENCE_INDEX_NAME);
    for (int attempt = 1; !copyNewIndexFiles(source, target); attempt++) {
      if (attempt == MAX_ATTEMPTS) {
        throw new IOException("the files in " + source + " change faster than they are copied");
      }
    }
    List<String> names = listNames(target, ".run");
    for (String name : names) {
      if (names.stream().anyMatch(other -> !other.equals(name) && coversHeights(other, name))) {
        FILE_SYSTEM.deleteIfExists(target.resolve(name));
      }
    }
  }

  /** Returns false if a merge has replaced a listed file. */
  private boolean copyNewIndexFiles(Path source, Path target)
      throws IOException, InterruptedException {
    boolean isComplete = true;
    for (String name : listNames(source, ".run")) {
      try {
        if (!Files.exists(target.resolve(name))) {
          copyFile(source.resolve(name), target.resolve(name));
        }
      } catch (NoSuchFileException merged) {
        isComplete = false;
      }
    }
    return isComplete;
  }

  /** An index file is named FIRST-LAST.run, with heights of a fixed width. */
  private static boolean coversHeights(String outer, String inner) {
    String[] outerHeights = outer.split("-", 2);
    String[] innerHeights = inner.split("-", 2);
    return outerHeights.length == 2
        && innerHeights.length == 2
        && outerHeights[0].compareTo(innerHeights[0]) <= 0
        && outerHeights[1].compareTo(innerHeights[1]) >= 0;
  }

  /** Continues into the later segments of {@code directory}, up to the first unreadable block. */
  private void appendFromSegment(
      Path directory, long segmentHeight, long lastHeight, SegmentedLog log)
      throws IOException, InterruptedException {
    try (var reader = new LogReader(FILE_SYSTEM, directory, segmentHeight)) {
      long unsyncedBytes = 0;
      for (long height = segmentHeight; height <= lastHeight; height++) {
        long startNanos = System.nanoTime();
        byte[] block = reader.readNext();
        if (block == null) {
          break;
        }
        if (height == log.getNextIndex()) {
          log.append(block);
          unsyncedBytes += block.length;
        }
        if (unsyncedBytes >= STEP_BYTES) {
          log.sync();
          unsyncedBytes = 0;
        }
        throttle.pauseAfter(startNanos, block.length);
      }
    } catch (NoSuchFileException archived) {
      // The caller lists the segments again.
    }
    log.sync();
  }

  /** Returns each segment's directory by its first height. */
  private static NavigableMap<Long, Path> listSegments(Path data) throws IOException {
    NavigableMap<Long, Path> segments = new TreeMap<>();
    // In this order, a segment that moves to the archive meanwhile is not missed.
    for (Path directory : List.of(data.resolve("blocks"), data.resolve("archive"))) {
      for (String name : listNames(directory, ".log")) {
        if (name.matches("0[0-9]{19}\\.log")) {
          segments.put(Long.parseLong(name, 0, HEIGHT_DIGITS, 10), directory);
        }
      }
    }
    return segments;
  }
}
