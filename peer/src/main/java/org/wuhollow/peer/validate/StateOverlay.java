package org.wuhollow.peer.validate;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.RangeHasher;
import org.wuhollow.core.transaction.ReadBudget;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.state.StateChange;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.peer.state.StateSnapshot;

/**
 * The latest changes, which a prefetch or a snapshot of the store may not reflect yet.
 *
 * <p>Invariant: it holds the last change of every key that changed above the floor height. Reading
 * it first, and then any snapshot at or above the floor, therefore gives the current state.
 */
final class StateOverlay {
  private static final class Version {
    final StateChange change;
    boolean isSuperseded;

    Version(StateChange change) {
      this.change = change;
    }
  }

  private record BlockVersions(long height, List<Version> versions) {}

  private final Map<StateKey, Version> versionByKey = new HashMap<>();
  private final Deque<BlockVersions> blocks = new ArrayDeque<>();
  private List<Version> currentVersions = new ArrayList<>();

  /** The same changes in key order. Kept only while blocks have range reads. */
  private @Nullable NavigableMap<StateKey, StateChange> sortedChanges;

  /** Null until the block's first range read. */
  private @Nullable RangeCache rangeCache;

  @Nullable StateEntry get(StateKey key, @Nullable StateEntry prefetchedEntry) {
    Version version = versionByKey.get(key);
    return version == null ? prefetchedEntry : version.change.entry();
  }

  @Nullable StateEntry readEntry(StateKey key, StateSnapshot snapshot) {
    Version version = versionByKey.get(key);
    return version == null ? snapshot.get(key) : version.change.entry();
  }

  void put(StateChange change) {
    Version version = new Version(change);
    currentVersions.add(version);
    Version previous = versionByKey.put(change.key(), version);
    if (previous != null) {
      previous.isSuperseded = true;
    }
    if (sortedChanges != null) {
      sortedChanges.put(change.key(), change);
    }
    if (rangeCache != null) {
      rangeCache.putRow(change.key(), change.entry());
    }
  }

  /** Ends a block, and returns those of its changes that it did not overwrite itself. */
  List<StateChange> finishBlock(long height) {
    List<StateChange> lastChanges = new ArrayList<>(currentVersions.size());
    for (Version version : currentVersions) {
      if (!version.isSuperseded) {
        lastChanges.add(version.change);
      }
    }
    blocks.addLast(new BlockVersions(height, currentVersions));
    currentVersions = new ArrayList<>(currentVersions.size());
    if (rangeCache == null) {
      sortedChanges = null;
    }
    rangeCache = null;
    return lastChanges;
  }

  void raiseFloor(long floorHeight) {
    while (!blocks.isEmpty() && blocks.getFirst().height() <= floorHeight) {
      for (Version version : blocks.removeFirst().versions()) {
        if (!version.isSuperseded) {
          versionByKey.remove(version.change.key());
          if (sortedChanges != null) {
            sortedChanges.remove(version.change.key());
          }
        }
      }
    }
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
    if (rangeCache == null) {
      rangeCache = new RangeCache();
    }
    RangeHasher hasher = new RangeHasher();
    ByteString pageStartKey = startKey;
    int remainingCount = rowLimit;
    while (remainingCount > 0
        && !budget.isExceeded()
        && StateKeys.compare(pageStartKey, endKey) < 0) {
      ByteString cachedEndKey = rangeCache.findCachedEnd(pageStartKey);
      ByteString pageEndKey =
          cachedEndKey == null
              ? loadPage(rangeCache, snapshot, pageStartKey, endKey, remainingCount)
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
      RangeCache cache,
      StateSnapshot snapshot,
      ByteString startKey,
      ByteString endKey,
      int rowLimit) {
    int pageRowLimit = Math.min(rowLimit, StateSnapshot.PAGE_ROWS);
    ByteString scanEndKey = selectLowerKey(endKey, cache.findNextStart(startKey));
    List<StateRow> page = snapshot.scan(startKey, scanEndKey, pageRowLimit);
    ByteString pageEndKey =
        page.size() < pageRowLimit
            ? scanEndKey
            : StateKeys.createSuccessor(page.getLast().stateKey());
    cache.addInterval(startKey, pageEndKey);
    page.forEach(row -> cache.putRow(new StateKey(row.stateKey()), row.entry()));
    getSortedChanges()
        .subMap(new StateKey(startKey), new StateKey(pageEndKey))
        .forEach((key, change) -> cache.putRow(key, change.entry()));
    return pageEndKey;
  }

  private static ByteString selectLowerKey(ByteString key, @Nullable ByteString otherKey) {
    return otherKey != null && StateKeys.compare(otherKey, key) < 0 ? otherKey : key;
  }

  private NavigableMap<StateKey, StateChange> getSortedChanges() {
    if (sortedChanges == null) {
      sortedChanges = new TreeMap<>();
      for (Version version : versionByKey.values()) {
        sortedChanges.put(version.change.key(), version.change);
      }
    }
    return sortedChanges;
  }
}
