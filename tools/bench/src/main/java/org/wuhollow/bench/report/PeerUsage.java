package org.wuhollow.bench.report;

/** What one peer's metrics showed during the measured phases. */
public record PeerUsage(
    double transactions,
    double ledgerBytes,
    double cpuSeconds,
    double maxLagMs,
    long missedSamples) {
  public static final PeerUsage NONE = new PeerUsage(0, 0, 0, 0, 0);

  public PeerUsage add(PeerUsage other) {
    return new PeerUsage(
        transactions + other.transactions,
        ledgerBytes + other.ledgerBytes,
        cpuSeconds + other.cpuSeconds,
        Math.max(maxLagMs, other.maxLagMs),
        missedSamples + other.missedSamples);
  }
}
