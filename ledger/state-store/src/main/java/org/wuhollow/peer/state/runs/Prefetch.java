package org.wuhollow.peer.state.runs;

/**
 * Java has no prefetch instruction. Instead, a tight loop loads one byte of many cache lines, whose
 * misses the processor overlaps, and passes their sum here so that the compiler keeps the loads.
 */
final class Prefetch {
  private static final int RARE_SUM = 0x5bd1e995;

  @SuppressWarnings("unused") // Written, and almost never, only as a side effect.
  private static volatile boolean hasSeenRareSum;

  private Prefetch() {}

  static void keepLoads(int loadedSum) {
    if (loadedSum == RARE_SUM) {
      hasSeenRareSum = true;
    }
  }
}
