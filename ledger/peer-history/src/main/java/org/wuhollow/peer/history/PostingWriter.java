package org.wuhollow.peer.history;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.secret.MissingKeyException;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.AccountKeys;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;

/** Writes the postings of one contract's accounts that the peer's member guards to one batch. */
final class PostingWriter {
  private final HistoryEnvironment environment;
  private final int contractId;
  private final StoreBatch batch;
  private final Map<ByteString, StoredPosting> lastPostings;

  /** {@code lastPostings} caches those of the snapshot by account, and gets the new ones. */
  PostingWriter(
      HistoryEnvironment environment,
      int contractId,
      StoreBatch batch,
      Map<ByteString, StoredPosting> lastPostings) {
    this.lastPostings = lastPostings;
    this.environment = environment;
    this.contractId = contractId;
    this.batch = batch;
  }

  void addPublicChange(ByteString stateKey, long version, BigInteger units) {
    if (units.signum() != 0 && environment.isOwnAccount(stateKey)) {
      addPosting(
          StateKeys.getContractKey(stateKey), version, StoredPosting.PUBLIC_CHANGE, units, false);
    }
  }

  void addPayments(TransactionResult result, long version) {
    List<Payment> payments = result.secrets().payments();
    for (int index = 0; index < payments.size(); index++) {
      for (Payment.Leg leg : payments.get(index).legs()) {
        ByteString stateKey = result.keys().get(leg.keyIndex()).stateKey();
        if (StateKeys.getContractId(stateKey) == contractId && environment.isOwnAccount(stateKey)) {
          addLeg(
              StateKeys.getContractKey(AccountKeys.getAccountKey(stateKey)),
              version,
              result.secrets(),
              index,
              leg.isDebit());
        }
      }
    }
  }

  /** Keeps the ciphertext of an amount that does not decrypt, since its key can still arrive. */
  private void addLeg(
      ByteString account, long version, ResultSecrets secrets, int paymentIndex, boolean isDebit) {
    Payment payment = secrets.payments().get(paymentIndex);
    SecretValue secret =
        payment.isPublic() ? null : secrets.values().get(payment.valueIndex()).secret();
    OptionalLong units =
        secret == null ? OptionalLong.of(payment.publicUnits()) : tryDecrypt(secret);
    BigInteger amount = BigInteger.valueOf(units.orElse(0));
    StoredPosting posting =
        addPosting(
            account, version, paymentIndex, isDebit ? amount.negate() : amount, units.isEmpty());
    if (secret != null && units.isEmpty()) {
      batch.putValue(
          posting.createKey(StoreKeys.UNDECRYPTED, account),
          new ByteWriter().writeByte(isDebit ? 1 : 0).writeRaw(secret.encode()).toByteArray());
    }
  }

  private StoredPosting addPosting(
      ByteString account, long version, int paymentIndex, BigInteger units, boolean isUndecrypted) {
    StoredPosting last =
        lastPostings.computeIfAbsent(
            account, _ -> StoredPosting.findLast(batch.getSnapshot(), account, version));
    var posting =
        new StoredPosting(
            version,
            last.version() == version ? last.sequence() + 1 : 0,
            paymentIndex,
            units,
            paymentIndex == StoredPosting.PUBLIC_CHANGE
                ? last.paymentSum()
                : last.paymentSum().add(units),
            last.hasUndecrypted() || isUndecrypted);
    lastPostings.put(account, posting);
    batch.putValue(posting.createKey(StoreKeys.POSTING, account), posting.encodeValue());
    return posting;
  }

  private OptionalLong tryDecrypt(SecretValue secret) {
    try {
      return environment.keyring().openAmount(environment.ledger().getConfiguration(), secret);
    } catch (MissingKeyException _) {
      return OptionalLong.empty();
    }
  }
}
