package org.wuhollow.contract.spi;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.spi.SimulationResult.KeyAccess;
import org.wuhollow.contract.spi.SimulationResult.RangeRead;

/**
 * One contract's keys after the completed calls of a transaction. The next call reads this instead
 * of the snapshot, and its result is then merged, so that a contract's process keeps no state
 * between calls.
 */
final class PendingState implements StateReader {
  private final StateReader snapshot;
  private final NavigableMap<byte[], KeyState> keyStates = new TreeMap<>(Arrays::compareUnsigned);
  private final List<RangeRead> ranges = new ArrayList<>();
  private final List<RangeRead> lookupRanges = new ArrayList<>();
  private final List<SimulationResult.Event> events = new ArrayList<>();
  private final Set<Integer> requiredOrganizations = new TreeSet<>();

  PendingState(StateReader snapshot) {
    this.snapshot = snapshot;
  }

  @Override
  public @Nullable Row get(byte[] key) {
    return loadKeyState(key).peekRow(key);
  }

  @Override
  public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
    return mergeRows(scanSnapshot(startKey, endKey, rowLimit), rowLimit);
  }

  /** Returns a view that makes each read a condition, for a query, whose result states none. */
  StateReader createRecordingView() {
    return new StateReader() {
      @Override
      public @Nullable Row get(byte[] key) {
        var unused = loadKeyState(key).readEntry();
        return PendingState.this.get(key);
      }

      @Override
      public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
        ranges.add(scanSnapshot(startKey, endKey, rowLimit));
        return mergeRows(ranges.getLast(), rowLimit);
      }
    };
  }

  /**
   * Merges what a call read and changed in this state, or the conditions of its rejection.
   *
   * @return the changed keys; one with deltas once per delta
   */
  List<CallSequence.KeyChange> mergeResult(SimulationResult result) {
    result.ranges().forEach(range -> ranges.add(convertToSnapshotRange(range)));
    for (KeyAccess lookup : result.observations().lookups()) {
      loadKeyState(lookup.key()).mergeLookup(lookup);
    }
    lookupRanges.addAll(result.observations().emptyRanges());
    List<CallSequence.KeyChange> changedKeys = new ArrayList<>();
    for (KeyAccess access : result.keys()) {
      loadKeyState(access.key()).mergeAccess(access);
      if (access.change() != null) {
        int count = access.change() instanceof Change.Add add ? add.deltas().size() : 1;
        changedKeys.addAll(
            Collections.nCopies(
                count, new CallSequence.KeyChange(access.key(), get(access.key()))));
      }
    }
    events.addAll(result.events());
    requiredOrganizations.addAll(result.requiredOrganizations());
    return changedKeys;
  }

  SimulationResult buildResult(BlockTimeBounds timeBounds) {
    List<KeyAccess> keys = KeyState.listAccesses(keyStates, requiredOrganizations);
    return new SimulationResult(
        keys, ranges, events, List.copyOf(requiredOrganizations), new byte[0], timeBounds);
  }

  SimulationResult buildConditions(BlockTimeBounds timeBounds) {
    List<KeyAccess> keys = new ArrayList<>();
    keyStates.forEach((key, keyState) -> keyState.toCondition(key).ifPresent(keys::add));
    List<RangeRead> allRanges = new ArrayList<>(ranges);
    lookupRanges.forEach(range -> allRanges.add(convertToSnapshotRange(range)));
    return new SimulationResult(keys, allRanges, List.of(), List.of(), new byte[0], timeBounds);
  }

  /** Returns what the snapshot holds in a range that a call has read from this state. */
  private RangeRead convertToSnapshotRange(RangeRead range) {
    boolean hasChanges =
        selectKeys(range.startKey(), range.endKey()).values().stream()
            .anyMatch(KeyState::isChanged);
    return hasChanges ? scanSnapshot(range.startKey(), range.endKey(), range.rowLimit()) : range;
  }

  private RangeRead scanSnapshot(byte[] startKey, byte[] endKey, int rowLimit) {
    // Each deleted key can hide one row of the snapshot.
    long deletedCount =
        selectKeys(startKey, endKey).values().stream().filter(KeyState::isDeleted).count();
    int limit = (int) Math.min(Integer.MAX_VALUE, rowLimit + deletedCount);
    return new RangeRead(startKey, endKey, limit, snapshot.scan(startKey, endKey, limit));
  }

  private List<Row> mergeRows(RangeRead range, int rowLimit) {
    SortedMap<byte[], @Nullable Row> merged = new TreeMap<>(Arrays::compareUnsigned);
    range.rows().forEach(row -> merged.put(row.key(), row));
    selectKeys(range.startKey(), range.endKey())
        .forEach(
            (key, keyState) -> {
              if (keyState.isChanged()) {
                merged.put(key, keyState.peekRow(key));
              }
            });
    List<Row> rows = new ArrayList<>();
    for (Row row : merged.values()) {
      if (row != null && rows.size() < rowLimit) {
        rows.add(row);
      }
    }
    return rows;
  }

  private SortedMap<byte[], KeyState> selectKeys(byte[] startKey, byte[] endKey) {
    if (endKey.length == 0) {
      return keyStates.tailMap(startKey);
    }
    return keyStates.subMap(
        startKey, Arrays.compareUnsigned(startKey, endKey) < 0 ? endKey : startKey);
  }

  private KeyState loadKeyState(byte[] key) {
    return keyStates.computeIfAbsent(
        key, unused -> new KeyState(new String(key, UTF_8), snapshot.get(key)));
  }
}
