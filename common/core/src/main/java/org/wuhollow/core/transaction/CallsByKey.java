package org.wuhollow.core.transaction;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the calls that changed each key of a result. A search of all calls for each key would take
 * time that is quadratic in the result's size.
 */
public final class CallsByKey {
  /** A call that names a key {@code count} times, which for deltas is its number of them. */
  public record Share(ExecutedCall call, int count) {}

  /** What a call left in a key that a later call changes; null if it deleted the key. */
  public record Interim(ExecutedCall call, Change.@Nullable Write write) {}

  private final Map<Integer, List<Share>> sharesByKeyIndex = new HashMap<>();
  private final Map<Integer, List<Interim>> interimsByKeyIndex = new HashMap<>();

  public CallsByKey(List<ExecutedCall> calls) {
    for (ExecutedCall call : calls) {
      Map<Integer, Integer> countsByKeyIndex = new HashMap<>();
      call.keyIndexes().forEach(keyIndex -> countsByKeyIndex.merge(keyIndex, 1, Integer::sum));
      countsByKeyIndex.forEach(
          (keyIndex, count) -> addItem(sharesByKeyIndex, keyIndex, new Share(call, count)));
      for (ExecutedCall.InterimValue value : call.interimValues()) {
        addItem(interimsByKeyIndex, value.keyIndex(), new Interim(call, value.write()));
      }
    }
  }

  /** Returns them in the order of the calls. */
  public List<Share> listShares(int keyIndex) {
    return sharesByKeyIndex.getOrDefault(keyIndex, List.of());
  }

  /** Returns them in the order of the calls. */
  public List<Interim> listInterims(int keyIndex) {
    return interimsByKeyIndex.getOrDefault(keyIndex, List.of());
  }

  /** Returns null if no call states a change of that key. */
  public @Nullable ExecutedCall findLastChanging(int keyIndex) {
    List<Share> shares = listShares(keyIndex);
    return shares.isEmpty() ? null : shares.getLast().call();
  }

  private static <T> void addItem(Map<Integer, List<T>> itemsByKeyIndex, int keyIndex, T item) {
    itemsByKeyIndex.computeIfAbsent(keyIndex, unused -> new ArrayList<>(1)).add(item);
  }
}
