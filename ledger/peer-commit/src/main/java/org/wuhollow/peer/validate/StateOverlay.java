package org.wuhollow.peer.validate;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.RangeHasher;
import org.wuhollow.core.transaction.ReadBudget;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.state.ChangeBatch;
import org.wuhollow.peer.state.KeyBatch;
import org.wuhollow.peer.state.ProbeBatch;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateSnapshot;

/**
 * The latest changes, which a prefetch or a snapshot of the store may not reflect yet.
 *
 * <p>Invariant: it holds the last change of every key that changed above the floor height. Reading
 * it first, and then any snapshot at or above the floor, therefore gives the current state.
 *
 * <p>Changes are numbered in sequence, and each hash chain runs from newer to older ones. A chain
 * thus ends at the floor, and raising the floor removes nothing.
 */
final class StateOverlay {
  private static final int INITIAL_CAPACITY = 64;
  private static final int MAX_REUSED_BATCHES = 4;
  private static final long NO_CHANGE = 0;
  private static final KeyedHash KEYED_HASH = KeyedHash.createRandom();

  /** The change at index i of {@code batch} has the sequence number {@code firstSequence + i}. */
  private record BlockChanges(int number, long firstSequence, ChangeBatch batch) {
    int getIndex(long sequence) {
      return (int) (sequence - firstSequence);
    }

    long getEndSequence() {
      return firstSequence + batch.size();
    }
  }

  private record FinishedBlock(long height, BlockChanges changes) {}

  /** Oldest first, with consecutive numbers that may wrap around. */
  private final List<FinishedBlock> finishedBlocks = new ArrayList<>();

  private final Deque<ChangeBatch> freeBatches = new ArrayDeque<>();
  private BlockChanges current = new BlockChanges(0, NO_CHANGE + 1, new ChangeBatch());
  private long floorSequence = current.firstSequence;

  /** Indexed by hash code. The other arrays are rings of the same length, indexed by sequence. */
  private long[] chainHeads = new long[INITIAL_CAPACITY];

  /** A change's hash code, above the distance to the next older change of its chain. */
  private long[] links = new long[INITIAL_CAPACITY];

  /** The {@link BlockChanges#number} of each change. A reference would need a write barrier. */
  private int[] ownerNumbers = new int[INITIAL_CAPACITY];

  /** The sequence numbers in key order. Kept only while blocks have range reads. */
  private @Nullable NavigableMap<StateKey, Long> sequenceByKey;

  private final RangeCache rangeCache;
  private boolean hasRangeReads;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private long prefetchedSum;

  StateOverlay() {
    this(Runtime.getRuntime().maxMemory() / 64);
  }

  StateOverlay(long rangeCacheBytes) {
    rangeCache = new RangeCache(rangeCacheBytes);
  }

  /** Loads the start of each key's chain, so that the cache misses overlap. */
  void prefetchChains(Slice slice) {
    long sum = 0;
    for (int i = 0; i < slice.getKeys().size(); i++) {
      sum += links[getSlot(chainHeads[getSlot(slice.getKeyHash(i))])];
    }
    prefetchedSum = sum;
  }

  /** Replaces the metadata of a probed key by that of its last change, if there is one. */
  void refreshKey(ProbeBatch keys, int keyIndex, int hash) {
    long sequence = findChange(keys, keyIndex, hash);
    if (sequence != NO_CHANGE) {
      BlockChanges owner = getOwner(sequence);
      ChangeBatch batch = owner.batch;
      int index = owner.getIndex(sequence);
      if (batch.isDeleted(index)) {
        keys.setAbsent(keyIndex);
      } else {
        keys.setPresent(
            keyIndex,
            batch.getVersion(index),
            batch.getGuards(index),
            batch.getValueLength(index),
            batch.getInteger(index));
      }
    }
  }

  /** Returns the current block's changes, one for each key. */
  ChangeBatch getChanges() {
    return current.batch;
  }

  /**
   * Returns the index of a key in {@link #getChanges}. The caller sets that change, and then calls
   * {@link #finishChange}.
   */
  int startChange(KeyBatch keys, int keyIndex, int hash) {
    long sequence = findChange(keys, keyIndex, hash);
    if (sequence >= current.firstSequence) {
      return current.getIndex(sequence);
    }
    if (current.getEndSequence() - floorSequence == links.length / 2) {
      growArrays();
    }
    linkChange(current.getEndSequence(), hash, current.number);
    return current.batch.addKey(keys, keyIndex);
  }

  void finishChange(int changeIndex) {
    long sequence = current.firstSequence + changeIndex;
    if (sequenceByKey != null) {
      sequenceByKey.put(copyKey(sequence), sequence);
    }
    rangeCache.putRow(current.batch, changeIndex);
  }

  /** Ends a block, and returns its changes, which stay valid until the floor reaches it. */
  ChangeBatch finishBlock(long height) {
    BlockChanges finished = current;
    finishedBlocks.addLast(new FinishedBlock(height, finished));
    current =
        new BlockChanges(
            finished.number + 1,
            finished.getEndSequence(),
            freeBatches.isEmpty() ? new ChangeBatch() : freeBatches.pop());
    if (!hasRangeReads) {
      sequenceByKey = null;
    }
    hasRangeReads = false;
    rangeCache.finishBlock();
    return finished.batch;
  }

  void raiseFloor(long floorHeight) {
    while (!finishedBlocks.isEmpty() && finishedBlocks.getFirst().height <= floorHeight) {
      BlockChanges changes = finishedBlocks.getFirst().changes;
      floorSequence = changes.getEndSequence();
      if (sequenceByKey != null) {
        for (long sequence = changes.firstSequence; sequence < floorSequence; sequence++) {
          sequenceByKey.remove(copyKey(sequence), sequence);
        }
      }
      finishedBlocks.removeFirst();
      changes.batch.clear();
      if (freeBatches.size() < MAX_REUSED_BATCHES) {
        freeBatches.push(changes.batch);
      }
    }
  }

  private long findChange(KeyBatch keys, int keyIndex, int hash) {
    for (long sequence = chainHeads[getSlot(hash)];
        sequence >= floorSequence;
        sequence -= (int) links[getSlot(sequence)]) {
      if (getHash(links[getSlot(sequence)]) == hash) {
        BlockChanges owner = getOwner(sequence);
        if (areKeysEqual(keys, keyIndex, owner.batch, owner.getIndex(sequence))) {
          return sequence;
        }
      }
    }
    return NO_CHANGE;
  }

  private void linkChange(long sequence, int hash, int ownerNumber) {
    int slot = getSlot(sequence);
    long distance = Math.min(sequence - chainHeads[getSlot(hash)], Integer.MAX_VALUE);
    links[slot] = ((long) hash << Integer.SIZE) | distance;
    ownerNumbers[slot] = ownerNumber;

    chainHeads[getSlot(hash)] = sequence;
  }

  private void growArrays() {
    long[] oldLinks = links;
    int[] oldOwnerNumbers = ownerNumbers;
    int capacity = 2 * oldLinks.length;
    chainHeads = new long[capacity];
    links = new long[capacity];
    ownerNumbers = new int[capacity];
    for (long sequence = floorSequence; sequence < current.getEndSequence(); sequence++) {
      int oldSlot = (int) sequence & (oldLinks.length - 1);
      linkChange(sequence, getHash(oldLinks[oldSlot]), oldOwnerNumbers[oldSlot]);
    }
  }

  private BlockChanges getOwner(long sequence) {
    int age = current.number - ownerNumbers[getSlot(sequence)];
    return age == 0 ? current : finishedBlocks.get(finishedBlocks.size() - age).changes;
  }

  private int getSlot(long number) {
    return (int) number & (links.length - 1);
  }

  private StateKey copyKey(long sequence) {
    BlockChanges owner = getOwner(sequence);
    return new StateKey(owner.batch.copyKey(owner.getIndex(sequence)));
  }

  private static int getHash(long link) {
    return (int) (link >>> Integer.SIZE);
  }

  /** Returns the {@code hash} that the other methods take. Thread-safe. */
  static int hashKey(KeyBatch keys, int index) {
    return KEYED_HASH.hashBytes(
        keys.getKeyBuffer(), keys.getKeyOffset(index), keys.getKeyLength(index));
  }

  private static boolean areKeysEqual(
      KeyBatch left, int leftIndex, KeyBatch right, int rightIndex) {
    int leftOffset = left.getKeyOffset(leftIndex);
    int rightOffset = right.getKeyOffset(rightIndex);
    return Arrays.equals(
        left.getKeyBuffer(),
        leftOffset,
        leftOffset + left.getKeyLength(leftIndex),
        right.getKeyBuffer(),
        rightOffset,
        rightOffset + right.getKeyLength(rightIndex));
  }

  /**
   * Returns the range digest of the first {@code rowLimit} current rows of a range, and charges
   * them. The digest is meaningless if {@code budget} is exceeded afterwards.
   */
  Hash hashRange(
      StateSnapshot snapshot,
      ByteString startKey,
      ByteString endKey,
      int rowLimit,
      ReadBudget budget) {
    budget.chargeRange();
    hasRangeReads = true;
    RangeHasher hasher = new RangeHasher();
    ByteString pageStartKey = startKey;
    int remainingCount = rowLimit;
    while (remainingCount > 0
        && !budget.isExceeded()
        && StateKeys.compare(pageStartKey, endKey) < 0) {
      ByteString cachedEndKey = rangeCache.findCachedEnd(pageStartKey);
      ByteString pageEndKey =
          cachedEndKey == null
              ? loadPage(snapshot, pageStartKey, endKey, remainingCount)
              : selectLowerKey(endKey, cachedEndKey);
      var rows = rangeCache.getRows(pageStartKey, pageEndKey).entrySet().iterator();
      for (; remainingCount > 0 && rows.hasNext(); remainingCount--) {
        Map.Entry<StateKey, RangeCache.Row> row = rows.next();
        hasher.addRow(
            UnsafeByteOperations.unsafeWrap(row.getKey().getBytes()), row.getValue().version());
        budget.chargeKey(row.getValue().valueBytes());
      }
      pageStartKey = pageEndKey;
    }
    return hasher.finish();
  }

  /** Caches an interval from {@code startKey} to at most {@code endKey}, and returns its end. */
  private ByteString loadPage(
      StateSnapshot snapshot, ByteString startKey, ByteString endKey, int rowLimit) {
    int pageRowLimit = Math.min(rowLimit, StateSnapshot.PAGE_ROWS);
    ByteString scanEndKey = selectLowerKey(endKey, rangeCache.findNextStart(startKey));
    var page = new ProbeBatch();
    StateSnapshot.ScanExtent extent =
        snapshot.scanMetadata(startKey, scanEndKey, pageRowLimit, page);
    ByteString pageEndKey = extent.endKey();
    rangeCache.addPage(startKey, pageEndKey, extent.deletedCount());
    for (int i = 0; i < page.size(); i++) {
      rangeCache.putRow(page, i);
    }
    getSequenceByKey()
        .subMap(new StateKey(startKey), new StateKey(pageEndKey))
        .values()
        .forEach(
            sequence -> {
              BlockChanges owner = getOwner(sequence);
              rangeCache.putRow(owner.batch, owner.getIndex(sequence));
            });
    return pageEndKey;
  }

  private static ByteString selectLowerKey(ByteString key, @Nullable ByteString otherKey) {
    return otherKey != null && StateKeys.compare(otherKey, key) < 0 ? otherKey : key;
  }

  private NavigableMap<StateKey, Long> getSequenceByKey() {
    if (sequenceByKey == null) {
      sequenceByKey = new TreeMap<>();
      for (long sequence = floorSequence; sequence < current.getEndSequence(); sequence++) {
        sequenceByKey.put(copyKey(sequence), sequence);
      }
    }
    return sequenceByKey;
  }
}
