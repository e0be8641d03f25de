package org.wuhollow.audit.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.state.StateView;

/** Every site weighs in pounds, and every balance equals the height. */
record StockEqualToHeight(LongSupplier height) implements StateView {
  @Override
  public StateValue get(int contractId, byte[] key) {
    byte[] value =
        new String(key, UTF_8).startsWith("site/")
            ? new byte[] {1, 0, 0, 0}
            : ByteBuffer.allocate(Long.BYTES).putLong(height.getAsLong()).array();
    return new StateValue(1, List.of(), value);
  }

  @Override
  public void scan(int contractId, byte[] startKey, byte[] endKey, RowVisitor visitor) {
    throw new UnsupportedOperationException("these histories have no range read");
  }

  @Override
  public void forEachRowInParallel(int contractId, BiConsumer<byte[], StateValue> action) {
    throw new UnsupportedOperationException("the history checker visits no whole contract");
  }
}
