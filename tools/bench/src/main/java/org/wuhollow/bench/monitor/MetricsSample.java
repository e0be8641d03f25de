package org.wuhollow.bench.monitor;

import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.report.PeerUsage;

/** The four figures that the benchmark takes from a peer's Prometheus text. */
record MetricsSample(long height, double transactions, double ledgerBytes, double cpuSeconds) {
  /** Returns null if the peer has no height, because it has not opened its ledger. */
  static @Nullable MetricsSample parseText(String text) {
    double height = Double.NaN;
    double transactions = 0;
    double ledgerBytes = 0;
    double cpuSeconds = 0;
    for (String line : text.lines().toList()) {
      switch (line.split("[{ ]", 2)[0]) {
        case "wuhollow_height" -> height = parseValue(line);
        case "wuhollow_transactions_total" -> transactions += isValid(line) ? parseValue(line) : 0;
        case "wuhollow_ledger_bytes" -> ledgerBytes += parseValue(line);
        case "process_cpu_time_ns_total" -> cpuSeconds = parseValue(line) / 1e9;
        default -> {}
      }
    }
    return Double.isNaN(height)
        ? null
        : new MetricsSample((long) height, transactions, ledgerBytes, cpuSeconds);
  }

  private static boolean isValid(String line) {
    return line.contains("flag=\"VALID\"");
  }

  private static double parseValue(String line) {
    return Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1));
  }

  /** An interval in which a counter fell, as after a restart, contributes only its lag. */
  PeerUsage computeUsageSince(MetricsSample previous, double lagMs) {
    if (transactions < previous.transactions || cpuSeconds < previous.cpuSeconds) {
      return new PeerUsage(0, 0, 0, lagMs, 0);
    }
    return new PeerUsage(
        transactions - previous.transactions,
        ledgerBytes - previous.ledgerBytes,
        cpuSeconds - previous.cpuSeconds,
        lagMs,
        0);
  }
}
