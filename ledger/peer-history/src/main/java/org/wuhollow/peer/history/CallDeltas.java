package org.wuhollow.peer.history;

import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.transaction.CallsByKey;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.ExecutedCall;

/** Attributes the deltas of a key to the function calls of its transaction. */
public final class CallDeltas {
  private CallDeltas() {}

  /** Passes each call's sum, and last that of any deltas which no call states, with a null call. */
  public static void visitSums(
      Change.Add add,
      CallsByKey calls,
      int keyIndex,
      ObjLongConsumer<@Nullable ExecutedCall> visitor) {
    List<Delta> deltas = add.deltas();
    int start = 0;
    for (CallsByKey.Share share : calls.listShares(keyIndex)) {
      int end = Math.min(deltas.size(), start + share.count());
      if (end > start) {
        visitor.accept(share.call(), sumDeltas(deltas.subList(start, end)));
      }
      start = end;
    }
    if (start < deltas.size()) {
      visitor.accept(null, sumDeltas(deltas.subList(start, deltas.size())));
    }
  }

  static long sumDeltas(List<Delta> deltas) {
    long sum = 0;
    for (Delta delta : deltas) {
      sum += delta.amount();
    }
    return sum;
  }
}
