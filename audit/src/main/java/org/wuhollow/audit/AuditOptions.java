package org.wuhollow.audit;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * What to audit.
 *
 * @param directory a cluster's directory, or one peer's
 * @param summaryFiles written by {@link Auditor#writeSummary} on other hosts
 * @param observers checks to run besides the grain invariants
 * @param progress receives a line of text every few seconds
 */
public record AuditOptions(
    Path directory,
    List<Path> summaryFiles,
    List<AuditObserver> observers,
    Consumer<String> progress) {
  public AuditOptions {
    summaryFiles = List.copyOf(summaryFiles);
    observers = List.copyOf(observers);
  }

  public static AuditOptions of(Path directory) {
    return new AuditOptions(directory, List.of(), List.of(), _ -> {});
  }

  public AuditOptions withSummaryFiles(List<Path> files) {
    return new AuditOptions(directory, files, observers, progress);
  }

  public AuditOptions withObservers(List<AuditObserver> newObservers) {
    return new AuditOptions(directory, summaryFiles, newObservers, progress);
  }

  public AuditOptions withProgress(Consumer<String> newProgress) {
    return new AuditOptions(directory, summaryFiles, observers, newProgress);
  }
}
