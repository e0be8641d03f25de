package org.wuhollow.peer.endorse;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.spi.BlockTimeBounds;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;

/** Records all that one call of a function reads, so that the record of a rejection can hold it. */
final class RecordingStateReader implements StateReader {
  private final ChargingStateReader state;
  private final List<SimulationResult.KeyAccess> keys = new ArrayList<>();
  private final List<SimulationResult.RangeRead> ranges = new ArrayList<>();
  private int unfinishedScanCount;

  RecordingStateReader(ChargingStateReader state) {
    this.state = state;
  }

  @Override
  public @Nullable Row get(byte[] key) {
    Row row = state.get(key);
    if (isComplete()) {
      keys.add(new SimulationResult.KeyAccess(key, row == null ? 0 : row.version(), null));
    }
    return row;
  }

  @Override
  public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
    unfinishedScanCount++;
    List<Row> rows = state.scan(startKey, endKey, rowLimit);
    unfinishedScanCount--;
    if (isComplete()) {
      // A range's digest covers only keys and versions.
      List<Row> versions =
          rows.stream()
              .map(row -> new Row(row.key(), row.version(), List.of(), new byte[0]))
              .toList();
      ranges.add(new SimulationResult.RangeRead(startKey, endKey, rowLimit, versions));
    }
    return rows;
  }

  /** Returns false if a scan failed, or the reads exceed the budget. No record can hold those. */
  boolean isComplete() {
    return unfinishedScanCount == 0 && !state.budget().isExceeded();
  }

  SimulationResult buildReads(BlockTimeBounds timeBounds) {
    Set<SimulationResult.KeyAccess> sortedKeys =
        new TreeSet<>(
            Comparator.comparing(SimulationResult.KeyAccess::key, Arrays::compareUnsigned));
    sortedKeys.addAll(keys);
    return new SimulationResult(
        List.copyOf(sortedKeys), ranges, List.of(), List.of(), new byte[0], timeBounds);
  }
}
