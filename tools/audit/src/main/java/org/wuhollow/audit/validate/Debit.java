package org.wuhollow.audit.validate;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Reservation;
import org.wuhollow.audit.format.Result;
import org.wuhollow.audit.format.Secrets;
import org.wuhollow.audit.state.StateValue;

/** The condition and the new value of a debit key, which its arbiter's reservation supplies. */
public record Debit(long tableId, long balanceHeight) {
  /** An endorsement's reservation, and the position of one entry in that endorsement's subset. */
  record Source(Reservation reservation, int position) {}

  private static final Source NO_SOURCE = new Source(Reservation.NONE, 0);

  /**
   * Returns the debits by key index. Every changed key of {@code result} must have a guard rule.
   */
  static Map<Integer, Debit> resolveDebits(
      Epoch epoch, Result result, Map<Integer, Source> sourcesByOrganizationId) {
    if (result.secrets().payments().isEmpty()) {
      return Map.of();
    }
    Map<Integer, Debit> debits = new HashMap<>();
    for (Secrets.Payment payment : result.secrets().payments()) {
      for (Secrets.Leg leg : payment.legs()) {
        if (leg.isDebit() && !debits.containsKey(leg.keyIndex())) {
          Result.KeyEntry entry = result.keys().get(leg.keyIndex());
          List<Integer> guardIds =
              Objects.requireNonNull(
                  StatelessValidator.deriveGuards(
                      epoch.getContract(entry.contractId()), entry.key()));
          Source source =
              guardIds.isEmpty()
                  ? NO_SOURCE
                  : sourcesByOrganizationId.getOrDefault(guardIds.getFirst(), NO_SOURCE);
          debits.put(
              leg.keyIndex(),
              new Debit(
                  source.reservation.computeTableId(source.position, leg.keyIndex()),
                  source.reservation.balanceHeight()));
        }
      }
    }
    return debits;
  }

  /** Returns whether the arbiter counted the last debit: in its balance, or in the same table. */
  boolean followsLastDebit(@Nullable StateValue lastDebit) {
    return lastDebit == null
        || lastDebit.version() / StateValue.VERSIONS_PER_BLOCK <= balanceHeight
        || (tableId != 0 && Arrays.equals(lastDebit.value(), createWrite().value()));
  }

  Result.Write createWrite() {
    return new Result.Write(null, ByteBuffer.allocate(Long.BYTES).putLong(tableId).array());
  }
}
