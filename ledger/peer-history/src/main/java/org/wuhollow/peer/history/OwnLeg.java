package org.wuhollow.peer.history;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.secret.MissingKeyException;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.AccountKeys;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.ResultSecrets;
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
    for (int index = 0; index < payments.size(); index++) {
      for (Payment.Leg leg : payments.get(index).legs()) {
        ByteString stateKey = result.keys().get(leg.keyIndex()).stateKey();
        if (StateKeys.getContractId(stateKey) == contractId && environment.isOwnAccount(stateKey)) {
          legs.add(decryptLeg(environment, stateKey, result.secrets(), index, leg.isDebit()));
        }
      }
    }
    return legs;
  }

  private static OwnLeg decryptLeg(
      HistoryEnvironment environment,
      ByteString stateKey,
      ResultSecrets secrets,
      int paymentIndex,
      boolean isDebit) {
    Payment payment = secrets.payments().get(paymentIndex);
    SecretValue secret =
        payment.isPublic() ? null : secrets.values().get(payment.valueIndex()).secret();
    OptionalLong units =
        secret == null ? OptionalLong.of(payment.publicUnits()) : tryDecrypt(environment, secret);
    BigInteger amount = BigInteger.valueOf(units.orElse(0));
    return new OwnLeg(
        StateKeys.getContractKey(AccountKeys.getAccountKey(stateKey)),
        paymentIndex,
        isDebit,
        isDebit ? amount.negate() : amount,
        units.isEmpty() ? secret : null);
  }

  private static OptionalLong tryDecrypt(HistoryEnvironment environment, SecretValue secret) {
    try {
      return environment.keyring().openAmount(environment.ledger().getConfiguration(), secret);
    } catch (MissingKeyException _) {
      return OptionalLong.empty();
    }
  }
}
