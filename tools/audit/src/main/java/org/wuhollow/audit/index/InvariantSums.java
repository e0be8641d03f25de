package org.wuhollow.audit.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.model.IndexModel;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.validate.AppliedChange;

/** Sums what the records of one contract add to its invariants. Thread-safe. */
final class InvariantSums {
  private final Map<String, BigInteger> sumsByName = new ConcurrentHashMap<>();
  private final IndexModel model;

  InvariantSums(IndexModel model) {
    this.model = model;
  }

  void addRow(byte[] key, StateValue value) {
    addAmount(new String(key, UTF_8), value, 1);
  }

  void addChange(AppliedChange change) {
    String key = new String(change.key(), UTF_8);
    addAmount(key, change.before(), -1);
    addAmount(key, change.after(), 1);
  }

  boolean isZero() {
    return sumsByName.values().stream().allMatch(sum -> sum.signum() == 0);
  }

  void addAsExpected(SumDifference difference, long height) {
    sumsByName.forEach(
        (name, sum) -> {
          if (sum.signum() != 0) {
            difference.addExpectedAmount(name, height, sum);
          }
        });
  }

  void clear() {
    sumsByName.clear();
  }

  private void addAmount(String key, @Nullable StateValue value, int sign) {
    IndexModel.Amount amount = value == null ? null : model.findInvariantAmount(key, value);
    if (amount != null) {
      sumsByName.merge(
          amount.name(),
          BigInteger.valueOf(amount.value()).multiply(BigInteger.valueOf(sign)),
          BigInteger::add);
    }
  }
}
