package org.wuhollow.peer.commit;

/**
 * The sizes of a ledger's queues, caches and files. None affects a flag.
 *
 * @param maxPipelineBytes bounds the encoded blocks between submission and publication
 * @param stateFlushIntervalBytes bounds the block bytes that a restart validates again
 * @param maxIndexFileEntries a status index file is sealed at this many decisions
 * @param maxIndexFileBlocks a status index file is sealed at this many blocks
 */
public record LedgerSettings(
    int validationThreadCount,
    long maxPipelineBytes,
    long segmentBytes,
    long stateFlushIntervalBytes,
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
        (int) Math.min(segmentBytes / 64, Math.clamp(heapBytes / 2_048, 1 << 16, 1 << 20)),
        32_768);
  }
}
