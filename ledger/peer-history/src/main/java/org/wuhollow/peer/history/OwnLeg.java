package org.wuhollow.peer.history;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.secret.MissingKeyException;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.AccountKeys;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;

/**
 * A payment's debit or credit of an account that the peer's member guards.
 *
 * @param account the key within its contract
 * @param units negative for a debit, and 0 if {@code undecrypted} is not null
 */
record OwnLeg(
    ByteString account,
    int paymentIndex,
    boolean isDebit,
    BigInteger units,
    @Nullable SecretValue undecrypted) {
  static List<OwnLeg> listLegs(
      HistoryEnvironment environment, int contractId, TransactionResult result) {
    List<OwnLeg> legs = new ArrayList<>();
    List<Payment> payments = result.secrets().payments();
    // Many legs can name one key, and many payments one value, at a byte each.
    Map<Integer, Optional<ByteString>> accountsByKeyIndex = new HashMap<>();
    Map<Integer, OptionalLong> unitsByValueIndex = new HashMap<>();
    Function<Integer, Optional<ByteString>> accountFinder =
        index -> findOwnAccount(environment, contractId, result.keys().get(index).stateKey());
    for (int index = 0; index < payments.size(); index++) {
      Payment payment = payments.get(index);
      SecretValue secret =
          payment.isPublic() ? null : result.secrets().values().get(payment.valueIndex()).secret();
      for (Payment.Leg leg : payment.legs()) {
        Optional<ByteString> account =
            accountsByKeyIndex.computeIfAbsent(leg.keyIndex(), accountFinder);
        if (account.isPresent()) {
          OptionalLong units =
              secret == null
                  ? OptionalLong.of(payment.publicUnits())
                  : unitsByValueIndex.computeIfAbsent(
                      payment.valueIndex(), _ -> tryDecrypt(environment, secret));
          BigInteger amount = BigInteger.valueOf(units.orElse(0));
          legs.add(
              new OwnLeg(
                  account.get(),
                  index,
                  leg.isDebit(),
                  leg.isDebit() ? amount.negate() : amount,
                  units.isEmpty() ? secret : null));
        }
      }
    }
    return legs;
  }

  private static Optional<ByteString> findOwnAccount(
      HistoryEnvironment environment, int contractId, ByteString stateKey) {
    return StateKeys.getContractId(stateKey) == contractId && environment.isOwnAccount(stateKey)
        ? Optional.of(StateKeys.getContractKey(AccountKeys.getAccountKey(stateKey)))
        : Optional.empty();
  }

  private static OptionalLong tryDecrypt(HistoryEnvironment environment, SecretValue secret) {
    try {
      return environment.keyring().openAmount(environment.ledger().getConfiguration(), secret);
    } catch (MissingKeyException _) {
      return OptionalLong.empty();
    }
  }
}
