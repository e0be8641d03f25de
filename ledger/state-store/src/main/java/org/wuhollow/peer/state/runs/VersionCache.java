package org.wuhollow.peer.state.runs;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.state.ByteArrays;
import org.wuhollow.peer.state.EncodedRow;
import org.wuhollow.peer.state.ProbeBatch;
import org.wuhollow.storage.HugePages;

/**
 * Maps a key's fingerprint to the metadata of its last row in the runs, so that a probe reads two
 * adjacent cache lines. Any key may be missing. One thread writes, and any thread reads.
 *
 * <p>A bucket has 8 check words and then 8 entries. An entry holds the version, the index of the
 * row's attributes, and 4 bits of the fingerprint; its check word is the XOR of the entry and the
 * other 64 bits. A reader that sees half of an update therefore finds no match. A look-up matches
 * another key with a probability of about 8 in 2^68.
 *
 * <p>Slots are used in order, and only a full bucket evicts a key. Once all rows have been put, a
 * bucket whose last slot was never used therefore proves that other keys are absent.
 */
final class VersionCache {
  static final int BUCKET_SLOTS = 8;
  static final int BUCKET_BYTES = 2 * Long.BYTES * BUCKET_SLOTS;

  private static final int ENTRIES_OFFSET = BUCKET_BYTES / 2;
  private static final int TAG_BITS = 4;
  private static final int TAG_MASK = (1 << TAG_BITS) - 1;

  /** Each bucket gets at least 4 values of the hash bits above the tag. */
  static final int MAX_BUCKET_COUNT = 1 << (Integer.SIZE - TAG_BITS - 2);

  private static final int MAX_ATTRIBUTE_INDEX_BITS = 16;
  private static final int MAX_VALUE_BYTES = 0xff;

  /** These stand above the tag of an entry without a version. */
  private static final long DELETED = 1;

  private static final long TOO_LARGE = 2;
  private static final int WRITE_BATCH_ROWS = 64;

  /** What a probe returns besides the version. Many rows share one instance. */
  private record RowAttributes(long encoding, OrganizationSet guards, int valueLength) {}

  private final KeyFingerprinter fingerprinter = new KeyFingerprinter();
  private final MemorySegment buckets;
  private final int bucketCount;
  private final int versionShift;

  /** Linear probing. The elements are immutable, and a reader that sees null has a miss. */
  private final @Nullable RowAttributes[] attributeTable;

  private int attributeCount;
  private final long[] pendingFingerprints = new long[WRITE_BATCH_ROWS];
  private final int[] pendingBucketHashes = new int[WRITE_BATCH_ROWS];
  private final long[] pendingEntries = new long[WRITE_BATCH_ROWS];
  private int pendingCount;

  /** The cache holds, or is receiving, all rows up to this version's height. */
  private volatile long completeVersion = Long.MAX_VALUE;

  /** The entries have room for the versions of at least twice {@code height}. */
  VersionCache(Arena arena, int bucketCount, long height) {
    this.bucketCount = bucketCount;
    buckets = HugePages.allocateMemory(arena, (long) bucketCount * BUCKET_BYTES);
    versionShift =
        Math.clamp(
            Long.numberOfLeadingZeros(Versions.of(height + 1, 0)) - 1L,
            TAG_BITS + 2,
            TAG_BITS + MAX_ATTRIBUTE_INDEX_BITS);
    attributeTable = new RowAttributes[1 << (versionShift - TAG_BITS)];
  }

  int getBucketCount() {
    return bucketCount;
  }

  KeyFingerprinter getFingerprinter() {
    return fingerprinter;
  }

  boolean canHoldVersion(long version) {
    return Long.numberOfLeadingZeros(version) >= versionShift;
  }

  /** Loads the buckets of the first {@code count} hashes, so that their cache misses overlap. */
  void prefetchBuckets(int[] bucketHashes, int count) {
    long loadedSum = 0;
    for (int i = 0; i < count; i++) {
      long offset = getBucketOffset(bucketHashes[i]);
      loadedSum += readWord(offset) + readWord(offset + ENTRIES_OFFSET);
    }
    Prefetch.keepLoads((int) loadedSum);
  }

  boolean isComplete() {
    return completeVersion != Long.MAX_VALUE;
  }

  /** Follows the last row of the fill, and precedes the rows of each later flush. */
  void setCompleteHeight(long height) {
    completeVersion = Versions.of(height, 0);
    VarHandle.storeStoreFence();
  }

  /**
   * Sets the result at {@code index} for a snapshot of the versions below {@code endVersion}, whose
   * memtables lack the key. Returns false if the cache cannot tell the result.
   */
  boolean readResult(
      ProbeBatch batch, int index, long fingerprint, int bucketHash, long endVersion) {
    // The fill may put the key, and end, after the loop has passed its slot.
    boolean wasComplete = isComplete();
    long bucketOffset = getBucketOffset(bucketHash);
    for (int slot = 0; slot < BUCKET_SLOTS; slot++) {
      long offset = bucketOffset + (long) Long.BYTES * slot;
      long entry = readWord(offset + ENTRIES_OFFSET);
      if (isMatch(readWord(offset), entry, fingerprint, bucketHash)) {
        long version = entry >>> versionShift;
        RowAttributes attributes =
            attributeTable[(int) (entry >>> TAG_BITS) & (attributeTable.length - 1)];
        if (version == Versions.ABSENT || version >= endVersion || attributes == null) {
          return false;
        }
        batch.setPresent(index, version, attributes.guards, attributes.valueLength, 0);
        return true;
      }
    }
    // These two loads reveal an eviction, or a change above the snapshot, that the loop has seen.
    VarHandle.acquireFence();
    if (!wasComplete
        || readWord(bucketOffset + BUCKET_BYTES - Long.BYTES) != 0
        || completeVersion >= endVersion) {
      return false;
    }
    batch.setAbsent(index);
    return true;
  }

  /** Replaces the entry of the row's key, at the latest in {@link #writePendingRows}. */
  void putRow(EncodedRow row) {
    fingerprinter.hashKey(
        row.key, 0, row.keyLength, pendingFingerprints, pendingBucketHashes, pendingCount);
    pendingEntries[pendingCount] =
        (encodeRow(row) << TAG_BITS) | (pendingBucketHashes[pendingCount] & TAG_MASK);
    if (++pendingCount == WRITE_BATCH_ROWS) {
      writePendingRows();
    }
  }

  void writePendingRows() {
    prefetchBuckets(pendingBucketHashes, pendingCount);
    for (int i = 0; i < pendingCount; i++) {
      writeEntry(pendingFingerprints[i], pendingBucketHashes[i], pendingEntries[i]);
    }
    pendingCount = 0;
  }

  /** Uses the key's own slot, or else a free one, or else evicts a random key. */
  private void writeEntry(long fingerprint, int bucketHash, long newEntry) {
    long bucketOffset = getBucketOffset(bucketHash);
    int freeSlotBits = 0;
    for (int slot = 0; slot < BUCKET_SLOTS; slot++) {
      long offset = bucketOffset + (long) Long.BYTES * slot;
      long entry = readWord(offset + ENTRIES_OFFSET);
      if (isMatch(readWord(offset), entry, fingerprint, bucketHash)) {
        writeSlot(offset, fingerprint, newEntry);
        return;
      }
      freeSlotBits |= (int) (((entry >>> TAG_BITS) - DELETED - 1) >>> (Long.SIZE - 1)) << slot;
    }
    if (newEntry >>> TAG_BITS != DELETED) {
      int slot =
          freeSlotBits != 0
              ? Integer.numberOfTrailingZeros(freeSlotBits)
              : (int) fingerprint & (BUCKET_SLOTS - 1);
      // A reader that sees an eviction must also see that the last slot is used.
      VarHandle.storeStoreFence();
      writeSlot(bucketOffset + (long) Long.BYTES * slot, fingerprint, newEntry);
    }
  }

  /** Returns an entry without its tag. An entry has no room for an integer's value. */
  private long encodeRow(EncodedRow row) {
    // Longer keys can share a fingerprint, so the deletion of one must not free their slot.
    if (row.keyLength > KeyFingerprinter.MAX_KEY_BYTES
        || row.valueLength == Long.BYTES
        || row.valueLength > MAX_VALUE_BYTES) {
      return TOO_LARGE;
    }
    if (row.isDeleted()) {
      return DELETED;
    }
    long version = row.decodeVersion();
    int attributeIndex = internAttributes(row);
    return attributeIndex < 0 || !canHoldVersion(version)
        ? TOO_LARGE
        : (version << (versionShift - TAG_BITS)) | attributeIndex;
  }

  /** Returns -1 if the guards take more than 7 bytes, or if the table is full. */
  private int internAttributes(EncodedRow row) {
    int guardsOffset = row.findGuardsOffset();
    int guardsLength = row.metadataOffset + row.metadataLength - guardsOffset;
    if (guardsLength >= Long.BYTES) {
      return -1;
    }
    long encoding =
        ByteArrays.readPaddedLong(row.metadataBuffer, guardsOffset, guardsLength) | row.valueLength;
    int mask = attributeTable.length - 1;
    int index =
        (Long.hashCode(encoding * 0x9e3779b97f4a7c15L) * 0x9e3779b9) >>> MAX_ATTRIBUTE_INDEX_BITS;
    for (RowAttributes attributes; (attributes = attributeTable[index & mask]) != null; index++) {
      if (attributes.encoding == encoding) {
        return index & mask;
      }
    }
    if (attributeCount == attributeTable.length / 2) {
      return -1;
    }
    attributeCount++;
    attributeTable[index & mask] = new RowAttributes(encoding, row.decodeGuards(), row.valueLength);
    return index & mask;
  }

  private static boolean isMatch(long checkWord, long entry, long fingerprint, int bucketHash) {
    return (checkWord ^ entry) == fingerprint && ((entry ^ bucketHash) & TAG_MASK) == 0;
  }

  private long getBucketOffset(int bucketHash) {
    return (((long) (bucketHash >>> TAG_BITS) * bucketCount) >>> (Integer.SIZE - TAG_BITS))
        * BUCKET_BYTES;
  }

  private long readWord(long offset) {
    return buckets.get(ValueLayout.JAVA_LONG, offset);
  }

  private void writeSlot(long offset, long fingerprint, long entry) {
    buckets.set(ValueLayout.JAVA_LONG, offset, fingerprint ^ entry);
    buckets.set(ValueLayout.JAVA_LONG, offset + ENTRIES_OFFSET, entry);
  }
}
