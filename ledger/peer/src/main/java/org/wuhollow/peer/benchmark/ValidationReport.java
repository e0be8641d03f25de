package org.wuhollow.peer.benchmark;

import java.util.Map;

/**
 * The result of a {@link ValidationBenchmark}; docs/reference/validation-benchmark.md defines the
 * fields.
 *
 * @param threadCpuUsPerTransaction by thread name, with "other" for the JVM's threads
 * @param stageUsPerTransaction elapsed time, which includes waiting for a core or the disk
 */
public record ValidationReport(
    int processors,
    long height,
    String commitHash,
    long timedBlocks,
    long timedTransactions,
    double transactionsPerSecond,
    double cpuUsPerTransaction,
    Map<String, Double> threadCpuUsPerTransaction,
    Map<String, Double> stageUsPerTransaction,
    long allocatedBytesPerTransaction,
    double verificationsPerTransaction,
    double commitP50Ms,
    double commitP99Ms,
    double commitMaxMs,
    double loadSeconds,
    double restartSeconds,
    long liveHeapBytes,
    long stateBytes,
    ReadLatencies reads) {
  /** Mean microseconds per call, from one thread, after the restart. */
  public record ReadLatencies(
      double pointUs, double range10RowsUs, double range1000RowsUs, double statusUs) {}
}
