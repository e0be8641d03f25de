package org.wuhollow.peer.state.runs;

/**
 * How much of a machine flushes and compaction may take. Longer bursts would saturate a busy peer.
 * A pause factor is a pause's ratio to the work before it. See journal/scaling.md.
 */
record WritePacing(int coreCount) {
  /** From this many runs on, compaction gets a larger share. */
  static final int OVERDUE_RUN_COUNT = 22;

  /** From this many runs on, compaction no longer pauses. */
  static final int URGENT_RUN_COUNT = 28;

  /** A quarter of an ordinary cloud disk. A merge may have to read as much as it writes. */
  private static final long COMPACTION_BYTES_PER_SECOND = 32 << 20;

  /** Applies while no other memtable waits. */
  double getFlushPauseFactor() {
    return coreCount == 1 ? 5 : computePauseFactor(1.0 / 10);
  }

  double getCompactionPauseFactor(int runCount) {
    return coreCount == 1
        ? 9
        : computePauseFactor(runCount < OVERDUE_RUN_COUNT ? 1.0 / 16 : 1.0 / 6);
  }

  /**
   * More cores do not imply a faster disk, so the limit rises only once the commits have outrun it.
   * The alternative is then a merge without any limit, at {@link #URGENT_RUN_COUNT}.
   */
  long getCompactionBytesPerSecond(int runCount) {
    return runCount < OVERDUE_RUN_COUNT
        ? COMPACTION_BYTES_PER_SECOND
        : COMPACTION_BYTES_PER_SECOND * Math.max(2, coreCount) / 2;
  }

  /** Returns the factor with which one thread takes at most {@code machineShare} of all cores. */
  private double computePauseFactor(double machineShare) {
    return Math.max(0, 1 / (machineShare * coreCount) - 1);
  }
}
