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
 */
public record AuditOptions(
    Path directory,
    List<Path> summaryFiles,
    List<AuditObserver> observers,
    Consumer<String> progress,
    @Nullable Path checkpointDirectory,
    long maxPassHeapBytes) {
  public AuditOptions {
    summaryFiles = List.copyOf(summaryFiles);
    observers = List.copyOf(observers);
  }

  public static AuditOptions of(Path directory) {
    return new AuditOptions(
        directory, List.of(), List.of(), _ -> {}, null, Runtime.getRuntime().maxMemory() / 4);
  }

  public AuditOptions withSummaryFiles(List<Path> files) {
    return new AuditOptions(
        directory, files, observers, progress, checkpointDirectory, maxPassHeapBytes);
  }

  public AuditOptions withObservers(List<AuditObserver> newObservers) {
    return new AuditOptions(
        directory, summaryFiles, newObservers, progress, checkpointDirectory, maxPassHeapBytes);
  }

  public AuditOptions withProgress(Consumer<String> newProgress) {
    return new AuditOptions(
        directory, summaryFiles, observers, newProgress, checkpointDirectory, maxPassHeapBytes);
  }

  public AuditOptions withCheckpointDirectory(@Nullable Path checkpoint) {
    return new AuditOptions(
        directory, summaryFiles, observers, progress, checkpoint, maxPassHeapBytes);
  }

  public AuditOptions withMaxPassHeapBytes(long byteCount) {
    return new AuditOptions(
        directory, summaryFiles, observers, progress, checkpointDirectory, byteCount);
  }
}
