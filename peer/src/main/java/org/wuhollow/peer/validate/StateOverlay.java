package org.wuhollow.peer.validate;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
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

  private boolean wasScanned;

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
    if (!wasScanned) {
      sortedChanges = null;
    }
    wasScanned = false;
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
    RangeHasher hasher = new RangeHasher();
    ByteString pageStartKey = startKey;
    int remainingCount = rowLimit;
    int pageRowLimit = Math.min(rowLimit, StateSnapshot.PAGE_ROWS);
    while (remainingCount > 0
        && !budget.isExceeded()
        && StateKeys.compare(pageStartKey, endKey) < 0) {
      List<StateRow> page = snapshot.scan(pageStartKey, endKey, pageRowLimit);
      ByteString pageEndKey =
          page.size() < pageRowLimit
              ? endKey
              : StateKeys.createSuccessor(page.getLast().stateKey());
      var changes = getSortedChanges().subMap(new StateKey(pageStartKey), new StateKey(pageEndKey));
      List<StateRow> rows = new ArrayList<>();
      mergePage(page, changes.values().iterator(), rows, remainingCount);
      for (StateRow row : rows) {
        hasher.addRow(row.stateKey(), row.entry().version());
        budget.chargeKey(row.entry().value().size());
      }
      remainingCount -= rows.size();
      pageStartKey = pageEndKey;
    }
    return hasher.finish();
  }

  private static void mergePage(
      List<StateRow> page, Iterator<StateChange> changes, List<StateRow> rows, int rowLimit) {
    int pageIndex = 0;
    while (rows.size() < rowLimit && changes.hasNext()) {
      StateChange change = changes.next();
      ByteString changedKey = UnsafeByteOperations.unsafeWrap(change.key().getBytes());
      for (; pageIndex < page.size(); pageIndex++) {
        int order = StateKeys.compare(page.get(pageIndex).stateKey(), changedKey);
        if (order > 0) {
          break;
        }
        if (order < 0) {
          rows.add(page.get(pageIndex));
        }
      }
      if (change.entry() != null) {
        rows.add(new StateRow(changedKey, change.entry()));
      }
    }
    rows.addAll(page.subList(pageIndex, page.size()));
    if (rows.size() > rowLimit) {
      rows.subList(rowLimit, rows.size()).clear();
    }
  }

  private NavigableMap<StateKey, StateChange> getSortedChanges() {
    wasScanned = true;
    if (sortedChanges == null) {
      sortedChanges = new TreeMap<>();
      for (Version version : versionByKey.values()) {
        sortedChanges.put(version.change.key(), version.change);
      }
    }
    return sortedChanges;
  }
}
