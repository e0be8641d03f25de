package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.wuhollow.peer.run.HeightSpan;
import org.wuhollow.peer.run.IndexKind;
import org.wuhollow.peer.run.RunVerifier;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LocalFileSystem;

/** Keeps the copy of an organization's indexes in a backup up to date. */
final class IndexBackup {
  static final List<String> DIRECTORY_NAMES =
      Arrays.stream(IndexKind.values()).map(IndexKind::getDirectoryName).toList();

  private static final FileSystem FILE_SYSTEM = LocalFileSystem.INSTANCE;

  /** The peer can merge index files between a listing and the read. */
  private static final int MAX_ATTEMPTS = 10;

  private final IndexKind kind;
  private final Path source;
  private final Path target;
  private final BackupFiles files;

  private IndexBackup(IndexKind kind, Path sourceData, Path targetData, BackupFiles files) {
    this.kind = kind;
    source = sourceData.resolve(kind.getDirectoryName());
    target = targetData.resolve(kind.getDirectoryName());
    this.files = files;
  }

  /**
   * Copies the runs that are new or damaged, and deletes those that they replace. It omits a run
   * that is damaged at the source, since a restored peer fills the gap.
   */
  static void updateIndexes(Path sourceData, Path targetData, BackupFiles files)
      throws IOException, InterruptedException {
    for (IndexKind kind : IndexKind.values()) {
      new IndexBackup(kind, sourceData, targetData, files).updateRuns();
    }
  }

  /** Deletes the runs that reach above {@code height}, where the chain can still change. */
  static void deleteRunsAbove(Path dataDirectory, long height) throws IOException {
    for (String name : DIRECTORY_NAMES) {
      deleteRuns(dataDirectory.resolve(name), span -> span.last() > height);
    }
  }

  private void updateRuns() throws IOException, InterruptedException {
    for (HeightSpan span : listSpans(target)) {
      deleteRunIfDamaged(span);
    }
    for (int attempt = 1; !copyNewRuns(); attempt++) {
      if (attempt == MAX_ATTEMPTS) {
        throw new IOException("the files in " + source + " change faster than they are copied");
      }
    }
  }

  /** Returns false if a merge has replaced a listed file. */
  private boolean copyNewRuns() throws IOException, InterruptedException {
    boolean isComplete = true;
    List<HeightSpan> sourceSpans = listSpans(source);
    List<HeightSpan> retainedSpans;
    try {
      retainedSpans = listMoreCompleteRuns(sourceSpans);
    } catch (NoSuchFileException merged) {
      return false;
    }
    for (HeightSpan span : sourceSpans) {
      if (retainedSpans.stream().anyMatch(other -> kind.replacesRun(span, other))) {
        continue;
      }
      Path copy = target.resolve(span.toFileName());
      try {
        if (!Files.exists(copy)) {
          files.copyFile(source.resolve(span.toFileName()), copy);
          deleteRunIfDamaged(span);
        }
        if (Files.exists(copy)) {
          // The source can still list the inputs of a merge, which must not replace its output.
          deleteRuns(target, other -> !other.contains(span) && kind.replacesRun(span, other));
        }
      } catch (NoSuchFileException merged) {
        isComplete = false;
      }
    }
    List<HeightSpan> spans = listSpans(target);
    deleteRuns(
        target,
        span -> spans.stream().anyMatch(other -> !other.equals(span) && other.contains(span)));
    return isComplete;
  }

  /** A peer that lacks an encryption key omits payments whose only sums can be in the backup. */
  private List<HeightSpan> listMoreCompleteRuns(List<HeightSpan> sourceSpans) throws IOException {
    List<HeightSpan> spans = new ArrayList<>();
    for (HeightSpan span : sourceSpans) {
      long missingBits = readMissingKeyBits(source, span);
      for (HeightSpan other : missingBits == 0 ? List.<HeightSpan>of() : listSpans(target)) {
        if (kind.replacesRun(span, other)
            && (missingBits & ~readMissingKeyBits(target, other)) != 0) {
          spans.add(other);
        }
      }
    }
    return spans;
  }

  private long readMissingKeyBits(Path directory, HeightSpan span) throws IOException {
    return RunVerifier.readMissingKeyBits(
        FILE_SYSTEM, directory.resolve(span.toFileName()), kind, span);
  }

  private void deleteRunIfDamaged(HeightSpan span) throws IOException, InterruptedException {
    RunVerifier.deleteIfDamaged(FILE_SYSTEM, target.resolve(span.toFileName()), kind, span);
  }

  private static void deleteRuns(Path directory, Predicate<HeightSpan> isDeleted)
      throws IOException {
    for (HeightSpan span : listSpans(directory)) {
      if (isDeleted.test(span)) {
        FILE_SYSTEM.deleteIfExists(directory.resolve(span.toFileName()));
        FILE_SYSTEM.syncDirectory(directory);
      }
    }
  }

  private static List<HeightSpan> listSpans(Path directory) throws IOException {
    return BackupFiles.listNames(directory, ".run").stream()
        .flatMap(name -> HeightSpan.parseFileName(name).stream())
        .toList();
  }
}
