package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.spi.Call;
import org.wuhollow.contract.spi.SecretEvaluator;
import org.wuhollow.contract.spi.SecretVault;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.StateKeys;

/** Evaluates the secret steps of each call of a transaction, on balances that continue. */
final class TransactionVaults implements CallVaults {
  /**
   * What remains of one completed call. Its steps can take megabytes, and are not retained.
   *
   * @param amount empty if it is unreadable or not counted
   */
  record CallPayments(
      int contractId, List<SecretEvaluator.Payment> payments, Optional<BigDecimal> amount) {}

  private final TransactionCipher cipher;
  private final int callerId;
  private final boolean isCallerConfined;
  private final boolean countsAmount;
  private final SortedMap<Integer, SecretEvaluator> lastEvaluatorsByContractId = new TreeMap<>();
  private final List<CallPayments> callPayments = new ArrayList<>(1);
  private int paymentCount;

  /** {@code countsAmount} says that {@link #computeAmount} will be called. */
  TransactionVaults(
      TransactionCipher cipher, int callerId, boolean isCallerConfined, boolean countsAmount) {
    this.countsAmount = countsAmount;
    this.cipher = cipher;
    this.callerId = callerId;
    this.isCallerConfined = isCallerConfined;
  }

  @Override
  public SecretVault createVault(Call call) {
    if (call.target().isQuery()) {
      // What a query reveals would differ between the endorsers.
      return SecretVault.NONE;
    }
    return lastEvaluatorsByContractId.compute(
        call.target().contractId(),
        (_, previous) ->
            new SecretEvaluator(
                callerId,
                isCallerConfined,
                call.target().parameterNames(),
                cipher.forCall(call),
                previous));
  }

  @Override
  public void completeCall(Call call, SecretVault vault) {
    if (vault instanceof SecretEvaluator evaluator) {
      callPayments.add(
          new CallPayments(
              call.target().contractId(),
              evaluator.listPayments(),
              countsAmount ? evaluator.computeAmount() : Optional.empty()));
      paymentCount += evaluator.listPayments().size();
    }
  }

  @Override
  public int getPaymentCount() {
    return paymentCount;
  }

  @Override
  public Optional<byte[]> findSealedArgument(int argumentIndex) {
    return cipher.findArgument(argumentIndex).map(value -> value.secret().encode().toByteArray());
  }

  /** Returns one entry per transaction function, in the order of their completion. */
  List<CallPayments> listCallPayments() {
    return callPayments;
  }

  /** Returns the sum of the amounts of all completed calls, unless one is unreadable. */
  Optional<BigDecimal> computeAmount() {
    BigDecimal sum = BigDecimal.ZERO;
    for (CallPayments call : callPayments) {
      Optional<BigDecimal> amount = call.amount();
      if (amount.isEmpty()) {
        return amount;
      }
      sum = sum.add(amount.get());
    }
    return Optional.of(sum);
  }

  boolean hasReadBalance() {
    return lastEvaluatorsByContractId.values().stream()
        .anyMatch(evaluator -> !evaluator.getOutflowsByAccountKey().isEmpty());
  }

  /** Returns the outflows that the peer of {@code endorserId} must reserve, in key order. */
  List<Reservations.Outflow> selectArbitratedOutflows(
      List<KeyEntry> keys, int endorserId, NetworkConfiguration configuration) {
    List<Reservations.Outflow> selected = new ArrayList<>(0);
    lastEvaluatorsByContractId.forEach(
        (contractId, evaluator) ->
            evaluator
                .getOutflowsByAccountKey()
                .forEach(
                    (accountKey, outflow) -> {
                      ByteString debitKey =
                          StateKeys.create(contractId, GuardRule.toDebitKey(accountKey));
                      if (configuration.getGuardRules(contractId).findArbiter(debitKey)
                          == endorserId) {
                        int keyIndex = ResultConverter.findChangedKey(keys, debitKey);
                        selected.add(
                            new Reservations.Outflow(
                                debitKey,
                                keyIndex,
                                outflow.balance(),
                                outflow.units(),
                                outflow.foreignLimit()));
                      }
                    }));
    selected.sort(Comparator.comparingInt(Reservations.Outflow::keyIndex));
    return selected;
  }
}
