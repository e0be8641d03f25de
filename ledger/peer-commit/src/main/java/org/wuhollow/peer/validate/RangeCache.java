package org.wuhollow.peer.validate;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.state.KeyBatch;
import org.wuhollow.peer.state.StateKey;

/**
 * The current rows of the key intervals that ranges have scanned.
 *
 * <p>Deleted keys cost time but no read budget, since their number differs between peers. A page
 * therefore outlives its block if another scan of it would cost more than its rows are charged.
 * Costs are in passes over one deleted key.
 */
final class RangeCache {
  /** About the time of a point read, which is charged as much as a row. */
  private static final int ROW_CHARGE = 32;

  /** The start of a scan in all runs of the store. */
  private static final int SEEK_COST = 256;

  private static final int PAGE_OVERHEAD_BYTES = 256;
  private static final int ROW_OVERHEAD_BYTES = 112;

  record Row(long version, int valueBytes) {}

  /** The half-open interval that one scan of the store has covered. */
  private static final class Page {
    final ByteString startKey;
    final ByteString endKey;

    /** The cost of scanning it again, less the seek if its range's charge covers that. */
    long scanCost;

    int rowCount;
    long sizeBytes;
    boolean isChanged;

    Page(ByteString startKey, ByteString endKey, long scanCost) {
      this.startKey = startKey;
      this.endKey = endKey;
      this.scanCost = scanCost;
      sizeBytes = (long) PAGE_OVERHEAD_BYTES + startKey.size() + endKey.size();
    }

    long getUnchargedCost() {
      return scanCost - (long) ROW_CHARGE * rowCount;
    }
  }

  private final long capacityBytes;
  private final NavigableMap<ByteString, Page> pagesByStartKey = new TreeMap<>(StateKeys::compare);

  /** The union of the pages, as half-open intervals that neither overlap nor touch. */
  private final NavigableMap<ByteString, ByteString> endKeyByStartKey =
      new TreeMap<>(StateKeys::compare);

  private final NavigableMap<StateKey, Row> rows = new TreeMap<>();

  /** The pages that the current block has added or changed. */
  private final List<Page> changedPages = new ArrayList<>();

  private long sizeBytes;

  /** {@code capacityBytes} bounds the heap that the cache retains between blocks. */
  RangeCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns the end of the interval that contains {@code key}, or null if none does. */
  @Nullable ByteString findCachedEnd(ByteString key) {
    Map.Entry<ByteString, ByteString> interval = endKeyByStartKey.floorEntry(key);
    return interval != null && StateKeys.compare(key, interval.getValue()) < 0
        ? interval.getValue()
        : null;
  }

  @Nullable ByteString findNextStart(ByteString key) {
    return endKeyByStartKey.higherKey(key);
  }

  /** Adds a page that overlaps no other. The caller then puts its rows. */
  void addPage(ByteString startKey, ByteString endKey, int deletedCount) {
    Map.Entry<ByteString, ByteString> previous = endKeyByStartKey.lowerEntry(startKey);
    ByteString mergedStartKey =
        previous != null && previous.getValue().equals(startKey) ? previous.getKey() : startKey;
    ByteString nextEndKey = endKeyByStartKey.remove(endKey);
    endKeyByStartKey.put(mergedStartKey, Objects.requireNonNullElse(nextEndKey, endKey));
    // One range can cross any number of gaps between retained pages, and is charged for no seek
    // there.
    boolean isGap = nextEndKey != null && !mergedStartKey.equals(startKey);
    var page = new Page(startKey, endKey, deletedCount + (isGap ? SEEK_COST : -SEEK_COST));
    pagesByStartKey.put(startKey, page);
    sizeBytes += page.sizeBytes;
    markChanged(page);
  }

  /** Records a key's current row or its deletion, if a page contains the key. */
  void putRow(KeyBatch keys, int index) {
    if (pagesByStartKey.isEmpty()) {
      return;
    }
    ByteString key = keys.copyKey(index);
    Map.Entry<ByteString, Page> floor = pagesByStartKey.floorEntry(key);
    if (floor == null || StateKeys.compare(key, floor.getValue().endKey) >= 0) {
      return;
    }
    Page page = floor.getValue();
    int addedCount;
    if (keys.getVersion(index) == Versions.ABSENT) {
      addedCount = rows.remove(new StateKey(key)) == null ? 0 : -1;
      page.scanCost++;
    } else {
      var row = new Row(keys.getVersion(index), keys.getValueLength(index));
      addedCount = rows.put(new StateKey(key), row) == null ? 1 : 0;
    }
    long addedBytes = (long) addedCount * (ROW_OVERHEAD_BYTES + key.size());
    page.rowCount += addedCount;
    page.sizeBytes += addedBytes;
    sizeBytes += addedBytes;
    markChanged(page);
  }

  SortedMap<StateKey, Row> getRows(ByteString startKey, ByteString endKey) {
    return rows.subMap(new StateKey(startKey), new StateKey(endKey));
  }

  /** Drops the pages whose scans are charged in full, and beyond the capacity the cheapest ones. */
  void finishBlock() {
    for (Page page : changedPages) {
      page.isChanged = false;
      if (page.getUnchargedCost() <= 0) {
        removePage(page);
      }
    }
    changedPages.clear();
    if (sizeBytes > capacityBytes) {
      List<Page> pages = new ArrayList<>(pagesByStartKey.values());
      pages.sort(
          Comparator.comparingDouble(page -> (double) page.getUnchargedCost() / page.sizeBytes));
      for (int i = 0; sizeBytes > capacityBytes / 4 * 3; i++) {
        removePage(pages.get(i));
      }
    }
  }

  private void markChanged(Page page) {
    if (!page.isChanged) {
      page.isChanged = true;
      changedPages.add(page);
    }
  }

  private void removePage(Page page) {
    pagesByStartKey.remove(page.startKey);
    sizeBytes -= page.sizeBytes;
    getRows(page.startKey, page.endKey).clear();
    Map.Entry<ByteString, ByteString> interval =
        Objects.requireNonNull(endKeyByStartKey.floorEntry(page.startKey));
    if (interval.getKey().equals(page.startKey)) {
      endKeyByStartKey.remove(page.startKey);
    } else {
      endKeyByStartKey.put(interval.getKey(), page.startKey);
    }
    if (!interval.getValue().equals(page.endKey)) {
      endKeyByStartKey.put(page.endKey, interval.getValue());
    }
  }
}
