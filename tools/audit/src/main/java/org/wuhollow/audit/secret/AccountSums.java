package org.wuhollow.audit.secret;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.state.StateView;

/**
 * The sum of each account's valid payments. It is unknown from the first payment that the audit
 * cannot decrypt. {@code rows} is separate from the ledger's state.
 */
record AccountSums(ReplayState rows) {
  static BigInteger readOpeningBalance(StateView state, int contractId, ByteString accountKey) {
    StateValue account = state.get(contractId, accountKey.toByteArray());
    return account != null && account.value().length == Long.BYTES
        ? new BigInteger(account.value())
        : BigInteger.ZERO;
  }

  /** Returns nothing if the sum is unknown. */
  Optional<BigInteger> findSum(int contractId, ByteString accountKey) {
    StateValue row = rows.get(contractId, accountKey.toByteArray());
    if (row == null) {
      return Optional.of(BigInteger.ZERO);
    }
    return row.value().length == 0 ? Optional.empty() : Optional.of(new BigInteger(row.value()));
  }

  /** {@code units} is null for a payment that the audit cannot decrypt. */
  void addUnits(int contractId, ByteString accountKey, @Nullable BigInteger units) {
    byte[] sum =
        findSum(contractId, accountKey)
            .map(previous -> units == null ? null : previous.add(units).toByteArray())
            .orElse(new byte[0]);
    rows.put(contractId, accountKey.toByteArray(), new StateValue(1, List.of(), sum));
  }
}
