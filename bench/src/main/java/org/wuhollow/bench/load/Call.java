package org.wuhollow.bench.load;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.preload.ReceiptState;

/**
 * An operation or a read, ready to send.
 *
 * @param organization the caller's index among the members
 * @param minHeight the height of the receipt's last change, which another client may have made
 */
record Call(
    CallKind kind,
    int organization,
    Map<String, String> arguments,
    long minHeight,
    @Nullable Effect effect) {
  /** The state of a slot once the operation has committed. */
  record Effect(int slot, ReceiptState state) {}

  /** Stands for an arrival for which every eligible receipt is busy or used up. */
  static Call createStarved(CallKind kind, int organization) {
    return new Call(kind, organization, Map.of(), 0, null);
  }

  boolean isStarved() {
    return arguments.isEmpty();
  }
}
