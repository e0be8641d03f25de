package org.wuhollow.peer.report;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Optional;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.core.transaction.IntegerValues;
import org.wuhollow.peer.history.HistoryView;

/**
 * For a height before the contract's first payment, at which an account's public integer is its
 * balance.
 */
record PublicBalanceReader(HistoryView view) implements SecretReader {
  @Override
  public Optional<BigInteger> findBalance(String accountKey) {
    return Optional.ofNullable(view.findRow(ByteString.copyFromUtf8(accountKey)))
        .filter(row -> row.value().size() == Long.BYTES)
        .map(row -> BigInteger.valueOf(IntegerValues.decode(row.value())));
  }
}
