package org.wuhollow.audit;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Amount;
import org.wuhollow.audit.format.Result;
import org.wuhollow.audit.format.Secrets;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.validate.AppliedChange;
import org.wuhollow.audit.validate.StatelessValidator;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.ContractDefinition;

/**
 * A posting that the history of each of {@code guardIds} must have.
 *
 * @param guardIds null if the key has no guard rule yet
 * @param sequence its index among the account's postings of the transaction
 * @param paymentIndex -1 for a public change, which has no {@code amount}
 * @param units decrypts on demand, and supplies nothing if the audit lacks the key
 */
record ExpectedPosting(
    int contractId,
    ByteString account,
    @Nullable List<Integer> guardIds,
    long version,
    int sequence,
    int paymentIndex,
    boolean isDebit,
    @Nullable Amount amount,
    Supplier<Optional<BigInteger>> units) {

  private record Account(int contractId, ByteString key) {}

  /** Returns the public changes of integers, and then the legs of the payments. */
  static List<ExpectedPosting> listPostings(
      ValidatedTransaction validated,
      Map<Integer, ContractDefinition> contractsById,
      Function<Amount, Optional<Long>> amountOpener) {
    List<ExpectedPosting> postings = new ArrayList<>();
    Map<Account, Integer> countsByAccount = new HashMap<>();
    for (AppliedChange change : validated.changes()) {
      BigInteger units = getInteger(change.after()).subtract(getInteger(change.before()));
      if (units.signum() != 0 && HistoryStore.hasRowsOf(change.contractId(), change.key())) {
        var account = new Account(change.contractId(), ByteString.copyFrom(change.key()));
        countsByAccount.put(account, 1);
        postings.add(
            new ExpectedPosting(
                account.contractId(),
                account.key(),
                deriveGuards(contractsById, change.contractId(), change.key()).orElse(null),
                validated.getPosition(),
                0,
                -1,
                false,
                null,
                () -> Optional.of(units)));
      }
    }
    if (!validated.verdict().isValid()) {
      return postings;
    }
    Result result =
        Objects.requireNonNull(Objects.requireNonNull(validated.transaction()).result());
    List<Secrets.Payment> payments = result.secrets().payments();
    Map<Integer, Optional<List<Integer>>> guardsByKeyIndex = new HashMap<>();
    var unitsByAmount = new IdentityHashMap<Amount, Supplier<Optional<BigInteger>>>();
    for (int index = 0; index < payments.size(); index++) {
      Amount amount = payments.get(index).amount();
      Supplier<Optional<BigInteger>> units =
          unitsByAmount.computeIfAbsent(amount, _ -> createDecrypter(amount, amountOpener));
      for (Secrets.Leg leg : payments.get(index).legs()) {
        Result.KeyEntry entry = result.keys().get(leg.keyIndex());
        var account = new Account(entry.contractId(), leg.accountKey());
        postings.add(
            new ExpectedPosting(
                account.contractId(),
                account.key(),
                guardsByKeyIndex
                    .computeIfAbsent(
                        leg.keyIndex(),
                        _ -> deriveGuards(contractsById, entry.contractId(), entry.key()))
                    .orElse(null),
                validated.getPosition(),
                countsByAccount.merge(account, 1, Integer::sum) - 1,
                index,
                leg.isDebit(),
                amount,
                leg.isDebit() ? () -> units.get().map(BigInteger::negate) : units));
      }
    }
    return postings;
  }

  private static Supplier<Optional<BigInteger>> createDecrypter(
      Amount amount, Function<Amount, Optional<Long>> amountOpener) {
    var units = Suppliers.memoize(() -> amountOpener.apply(amount));
    return () -> Objects.requireNonNull(units.get()).map(BigInteger::valueOf);
  }

  private static Optional<List<Integer>> deriveGuards(
      Map<Integer, ContractDefinition> contractsById, int contractId, byte[] key) {
    return Optional.ofNullable(contractsById.get(contractId))
        .map(contract -> StatelessValidator.deriveGuards(contract, key));
  }

  private static BigInteger getInteger(@Nullable StateValue row) {
    return row != null && row.value().length == Long.BYTES
        ? new BigInteger(row.value())
        : BigInteger.ZERO;
  }
}
