package org.wuhollow.peer.commit;

/**
 * The sizes of a ledger's queues, caches and files. None affects a flag.
 *
 * @param maxPipelineBytes bounds the encoded blocks between submission and publication
 * @param stateFlushIntervalBytes bounds the block bytes that a restart validates again
 * @param stateFlushOffsetBytes shortens the first flush interval after a start
 * @param maxIndexFileEntries a status index file is sealed at this many decisions
 * @param maxIndexFileBlocks a status index file is sealed at this many blocks
 */
public record LedgerSettings(
    int validationThreadCount,
    long maxPipelineBytes,
    long segmentBytes,
    long stateFlushIntervalBytes,
    long stateFlushOffsetBytes,
    int maxIndexFileEntries,
    int maxIndexFileBlocks) {
  private static final long MIB = 1 << 20;

  /** Returns the sizes that suit a process with these resources. */
  public static LedgerSettings forMachine(int processorCount, long heapBytes, long segmentBytes) {
    return new LedgerSettings(
        Math.clamp(processorCount, 2, 16),
        Math.clamp(heapBytes / 128, MIB, Math.max(4, processorCount) * MIB),
        segmentBytes,
        3 * segmentBytes,
        0,
        (int) Math.min(segmentBytes / 64, Math.clamp(heapBytes / 2_048, 1 << 16, 1 << 18)),
        32_768);
  }

  /** Keeps the peers of an organization from flushing and merging their states at the same time. */
  public LedgerSettings withFlushOffsetFor(int nodeId) {
    // Multiples of the golden ratio spread consecutive IDs evenly over the interval.
    double fraction = (nodeId * 0.6180339887) % 1;
    return new LedgerSettings(
        validationThreadCount,
        maxPipelineBytes,
        segmentBytes,
        stateFlushIntervalBytes,
        (long) (fraction * stateFlushIntervalBytes),
        maxIndexFileEntries,
        maxIndexFileBlocks);
  }
}
