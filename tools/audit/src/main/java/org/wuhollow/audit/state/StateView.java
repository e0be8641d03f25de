package org.wuhollow.audit.state;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the state at the replay's current position. Use it only during an observer's callback. */
public interface StateView {
  /** Receives rows in key order. */
  @FunctionalInterface
  interface RowVisitor {
    /** Returns false to end the scan. {@code key} is relative to the contract. */
    boolean visitRow(byte[] key, StateValue value);
  }

  @Nullable StateValue get(int contractId, byte[] key);

  /** Visits [startKey, endKey), where an empty {@code endKey} is the end of the contract's keys. */
  void scan(int contractId, byte[] startKey, byte[] endKey, RowVisitor visitor);

  /** Passes every row of a contract to {@code action}, in any order and on several threads. */
  void forEachRowInParallel(int contractId, BiConsumer<byte[], StateValue> action);
}
