package org.wuhollow.bench.load;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.preload.ReceiptState;
import org.wuhollow.bench.workload.Procedure;

/**
 * An operation or a read, ready to send.
 *
 * @param organization the caller's index among the members
 * @param minHeight the height of the receipt's last change, which another client may have made
 * @param guards the indexes of the old and new guards of the keys that an operation changes
 * @param continuation null unless further steps of a procedure follow
 * @param furtherOperations the arguments of further calls of the function in the same transaction
 */
record Call(
    CallKind kind,
    int organization,
    Map<String, String> arguments,
    long minHeight,
    @Nullable Effect effect,
    List<Integer> guards,
    @Nullable Continuation continuation,
    List<Map<String, String>> furtherOperations) {
  /** The remaining steps of a procedure. There is at least one. */
  record Continuation(Procedure procedure, List<Call> steps) {}

  /** The state of a slot once the operation has committed. */
  record Effect(int slot, ReceiptState state) {}

  Call(
      CallKind kind,
      int organization,
      Map<String, String> arguments,
      long minHeight,
      @Nullable Effect effect,
      List<Integer> guards) {
    this(kind, organization, arguments, minHeight, effect, guards, null, List.of());
  }

  static Call createRead(
      CallKind kind, int organization, Map<String, String> arguments, long minHeight) {
    return new Call(kind, organization, arguments, minHeight, null, List.of());
  }

  /** Stands for an arrival for which every eligible receipt is busy or used up. */
  static Call createStarved(CallKind kind, int organization) {
    return new Call(kind, organization, Map.of(), 0, null, List.of());
  }

  boolean isStarved() {
    return arguments.isEmpty();
  }

  boolean involvesAny(BitSet organizations) {
    return organizations.get(organization) || guards.stream().anyMatch(organizations::get);
  }
}
