package org.wuhollow.peer.contract;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.spi.Change;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;

/**
 * Bounds the heap of the tasks that are on one stack together. Each retains all that its calls have
 * read and returned, and the limits of a transaction bound that only for one. Not thread-safe.
 */
final class GroupBudget {
  static final long MAX_BYTES = 16 << 20;

  /** Estimates of the objects around the bytes. */
  private static final int CALL_OVERHEAD_BYTES = 2 << 10;

  private static final int ITEM_OVERHEAD_BYTES = 128;

  private int taskCount;
  private long chargedBytes;

  void addTask() {
    taskCount++;
  }

  /** Leaves half of the budget for what the waiting tasks have yet to do. */
  boolean hasRoomForTask() {
    return chargedBytes < MAX_BYTES / 2;
  }

  /** Returns whether the unfinished tasks must run again alone. One task has no such limit. */
  boolean isExceeded() {
    return taskCount > 1 && chargedBytes > MAX_BYTES;
  }

  /** Runs a call of any contract on {@code state}, and charges its reads and its result. */
  SimulationResult runCall(StateReader state, Function<StateReader, SimulationResult> call) {
    checkBudget();
    chargedBytes += CALL_OVERHEAD_BYTES;
    SimulationResult result = call.apply(new ChargingReader(state));
    chargedBytes += result.returnValue().length;
    for (SimulationResult.KeyAccess access : result.keys()) {
      chargeItem(
          access.key().length
              + (access.change() instanceof Change.Write write ? write.value().length : 0));
    }
    for (SimulationResult.Event event : result.events()) {
      chargeItem(event.payload().length);
    }
    return result;
  }

  private void chargeItem(int byteCount) {
    chargedBytes += ITEM_OVERHEAD_BYTES + byteCount;
  }

  private void checkBudget() {
    if (isExceeded()) {
      throw new ContractUnavailableException("the calls of a batch exceed " + MAX_BYTES + " bytes");
    }
  }

  private final class ChargingReader implements StateReader {
    private final StateReader state;

    ChargingReader(StateReader state) {
      this.state = state;
    }

    @Override
    public @Nullable Row get(byte[] key) {
      checkBudget();
      Row row = state.get(key);
      chargeItem(key.length + (row == null ? 0 : row.value().length));
      return row;
    }

    @Override
    public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
      checkBudget();
      List<Row> rows = state.scan(startKey, endKey, rowLimit);
      chargeItem(startKey.length + endKey.length);
      rows.forEach(row -> chargeItem(row.key().length + row.value().length));
      return rows;
    }
  }
}
