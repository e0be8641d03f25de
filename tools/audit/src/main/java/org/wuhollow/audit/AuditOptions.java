package org.wuhollow.audit;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.check.AuditObserver;

/**
 * What to audit.
 *
 * @param directory a cluster's directory, one peer's, or a backup
 * @param summaryFiles written by {@link Auditor#writeSummary} on other hosts
 * @param observers checks to run besides the contract's invariants; they see the ledger from its
 *     genesis
 * @param progress receives a line of text every few seconds
 * @param checkpointDirectory the audit continues from the checkpoint here, if there is one, and
 *     writes a new one if it passes
 * @param maxPassHeapBytes changed keys move from the heap to a file when they take this much
 * @param keyDirectories key backups, whose private keys count like those in {@code directory}
 * @param amountsFile a new file for the decrypted amounts and balances of the validated blocks
 */
public record AuditOptions(
    Path directory,
    List<Path> summaryFiles,
    List<AuditObserver> observers,
    Consumer<String> progress,
    @Nullable Path checkpointDirectory,
    long maxPassHeapBytes,
    List<Path> keyDirectories,
    @Nullable Path amountsFile) {
  public AuditOptions {
    summaryFiles = List.copyOf(summaryFiles);
    observers = List.copyOf(observers);
    keyDirectories = List.copyOf(keyDirectories);
  }

  public static AuditOptions of(Path directory) {
    return new AuditOptions(
        directory,
        List.of(),
        List.of(),
        _ -> {},
        null,
        Runtime.getRuntime().maxMemory() / 4,
        List.of(),
        null);
  }

  public AuditOptions withSummaryFiles(List<Path> files) {
    return new AuditOptions(
        directory,
        files,
        observers,
        progress,
        checkpointDirectory,
        maxPassHeapBytes,
        keyDirectories,
        amountsFile);
  }

  public AuditOptions withObservers(List<AuditObserver> newObservers) {
    return new AuditOptions(
        directory,
        summaryFiles,
        newObservers,
        progress,
        checkpointDirectory,
        maxPassHeapBytes,
        keyDirectories,
        amountsFile);
  }

  public AuditOptions withProgress(Consumer<String> newProgress) {
    return new AuditOptions(
        directory,
        summaryFiles,
        observers,
        newProgress,
        checkpointDirectory,
        maxPassHeapBytes,
        keyDirectories,
        amountsFile);
  }

  public AuditOptions withCheckpointDirectory(@Nullable Path checkpoint) {
    return new AuditOptions(
        directory,
        summaryFiles,
        observers,
        progress,
        checkpoint,
        maxPassHeapBytes,
        keyDirectories,
        amountsFile);
  }

  public AuditOptions withMaxPassHeapBytes(long byteCount) {
    return new AuditOptions(
        directory,
        summaryFiles,
        observers,
        progress,
        checkpointDirectory,
        byteCount,
        keyDirectories,
        amountsFile);
  }

  public AuditOptions withKeyDirectories(List<Path> directories) {
    return new AuditOptions(
        directory,
        summaryFiles,
        observers,
        progress,
        checkpointDirectory,
        maxPassHeapBytes,
        directories,
        amountsFile);
  }

  public AuditOptions withAmountsFile(@Nullable Path file) {
    return new AuditOptions(
        directory,
        summaryFiles,
        observers,
        progress,
        checkpointDirectory,
        maxPassHeapBytes,
        keyDirectories,
        file);
  }
}
