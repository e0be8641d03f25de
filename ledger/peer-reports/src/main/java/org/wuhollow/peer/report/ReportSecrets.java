package org.wuhollow.peer.report;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongFunction;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.balance.SumsAtHeight;
import org.wuhollow.peer.endorse.MemberSecrets;
import org.wuhollow.peer.index.HistoryUnavailableException;

/**
 * What a report reveals to the peer's own member. An attestation never uses it, since any member
 * can ask for one, and all peers must give the same.
 */
public record ReportSecrets(Keyring keyring, LongFunction<SumsAtHeight> sumsFactory) {
  private static final Duration BLOCK_READ_TIMEOUT = Duration.ofMillis(500);

  /** Returns a reader whose balances are those at the height of {@code state}. */
  SecretReader createReader(
      NetworkConfiguration configuration, HistoricalState state, ReportProgress progress) {
    return MemberSecrets.createReader(
        keyring,
        configuration,
        state.getContractId(),
        stateKey -> findBalance(state, progress, stateKey));
  }

  Optional<String> findText(NetworkConfiguration configuration, SecretValue value) {
    return keyring.openValue(configuration, value).map(opening -> opening.text().toStringUtf8());
  }

  private Optional<BigInteger> findBalance(
      HistoricalState state, ReportProgress progress, ByteString stateKey) {
    ByteString key = StateKeys.getContractKey(stateKey);
    StateReader.Row row = state.get(key.toByteArray());
    if (row == null || !IntegerRollback.isInteger(row)) {
      return Optional.empty();
    }
    BigInteger sum =
        progress
            .getPaymentSums(() -> sumsFactory.apply(state.getHeight()))
            .findSum(stateKey, BLOCK_READ_TIMEOUT)
            .orElseThrow(
                () ->
                    new HistoryUnavailableException(
                        MemberSecrets.describeUnknownBalance(stateKey)));
    return Optional.of(sum.add(BigInteger.valueOf(IntegerValues.decode(row.value()))));
  }
}
