package org.wuhollow.contract.spi;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.SecretReader;

/**
 * Evaluates the secret steps of one call at one endorser, and skips what that endorser cannot read.
 * It runs outside an installed contract's process, and trusts nothing from there.
 */
public final class SecretEvaluator implements SecretVault {
  /**
   * A transfer that has passed its checks.
   *
   * @param value null if the amount is {@code publicUnits}
   */
  public record Payment(
      SecretCipher.@Nullable Value value,
      long publicUnits,
      @Nullable String debitedKey,
      @Nullable String creditedKey) {}

  /**
   * What the transaction needs of an account that the endorser guards.
   *
   * @param balance the account's balance before the transaction
   * @param units the largest net outflow after any step
   * @param foreignLimit the most that the caller's member may have reserved at the account, or null
   *     if that member guards it
   */
  public record Outflow(BigInteger balance, BigInteger units, @Nullable BigInteger foreignLimit) {}

  /** Exceeds every balance. */
  private static final BigInteger NO_LIMIT = BigInteger.ONE.shiftLeft(128);

  /** What a function gets instead of an encryption that failed. It never reaches a result. */
  private static final SecretAmount.Public PLACEHOLDER = new SecretAmount.Public(0);

  private final int callerId;
  private final boolean isCallerConfined;
  private final SecretCipher cipher;
  private final AmountResolver amounts;
  private final List<Payment> payments = new ArrayList<>();

  /** What the transfers so far add to the accounts whose amounts the endorser can read. */
  private final Map<String, BigInteger> changesByAccountKey;

  private final Map<String, Outflow> outflowsByAccountKey;

  /** The integer of each loaded account that its outflow and changes include. */
  private final Map<String, Long> openingBalancesByAccountKey;

  /** The readable debits so far of the accounts whose balances the caller may be unable to read. */
  private final Map<String, BigInteger> foreignDebitsByAccountKey;

  /** The least public maximum that each amount has passed, by the negation of that amount. */
  private final Map<SecretAmount, BigInteger> limitsByNegatedAmount = new HashMap<>();

  private final List<SecretStep> passedSteps = new ArrayList<>();
  private @Nullable RuntimeException failure;
  private boolean hasEncodedOutOfRange;
  private boolean hasFailedStep;

  public SecretEvaluator(int callerId, List<String> parameterNames, SecretCipher cipher) {
    this(callerId, false, parameterNames, cipher, null);
  }

  /**
   * Continues the balances and outflows of {@code previous}, an earlier call of the same contract.
   */
  public SecretEvaluator(
      int callerId,
      boolean isCallerConfined,
      List<String> parameterNames,
      SecretCipher cipher,
      @Nullable SecretEvaluator previous) {
    changesByAccountKey = previous == null ? new HashMap<>() : previous.changesByAccountKey;
    outflowsByAccountKey = previous == null ? new HashMap<>() : previous.outflowsByAccountKey;
    openingBalancesByAccountKey =
        previous == null ? new HashMap<>() : previous.openingBalancesByAccountKey;
    foreignDebitsByAccountKey =
        previous == null ? new HashMap<>() : previous.foreignDebitsByAccountKey;
    this.callerId = callerId;
    this.isCallerConfined = isCallerConfined;
    this.cipher = cipher;
    amounts = new AmountResolver(callerId, parameterNames, cipher);
  }

  /** Requires the readers, and throws the failure that the function could not observe. */
  @Override
  public SimulationResult runSimulation(Supplier<SimulationResult> simulation) {
    SimulationResult result;
    try {
      result = simulation.get();
    } catch (ContractRejection e) {
      if (failure instanceof ContractRejection && e instanceof ConditionalRejection conditional) {
        throw new ConditionalRejection(
            String.valueOf(failure.getMessage()), conditional.getConditions());
      }
      throw failure == null ? e : failure;
    }
    if (failure != null) {
      throw failure;
    }
    if (hasFailedStep) {
      throw new IllegalStateException("the function continued after a failed check");
    }
    if (hasEncodedOutOfRange) {
      throw rejectRange();
    }
    return result.withRequiredOrganizations(amounts.getRequiredIds());
  }

  public List<Payment> listPayments() {
    return payments;
  }

  /**
   * Returns what the completed call counts against its caller's limits, or nothing if this endorser
   * cannot read that.
   */
  public Optional<BigDecimal> computeAmount() {
    return CallAmounts.computeAmount(passedSteps, amounts);
  }

  public Map<String, Outflow> getOutflowsByAccountKey() {
    return outflowsByAccountKey;
  }

  /** Returns whether the transaction pays, or needs the endorsement of a secret's reader. */
  public boolean hasSecretEffects() {
    return !payments.isEmpty() || !amounts.getRequiredIds().isEmpty();
  }

  @Override
  public SecretReader getReader() {
    return hasFailedStep ? new FailedStepReader() : SecretReader.NONE;
  }

  @Override
  public byte[] encodeAmount(SecretAmount amount) {
    return deferFailure(() -> sealForStorage(amount), PLACEHOLDER.encode());
  }

  @Override
  public byte[] encryptArgument(int index, List<Integer> readerIds) {
    var use = new SecretAmount.Argument(index, SecretCipher.TEXT, 0, readerIds);
    return deferFailure(() -> amounts.sealArgument(use).encode(), PLACEHOLDER.encode());
  }

  @Override
  public int verifySteps(List<SecretStep> steps) {
    return deferFailure(() -> findFailedStep(steps), REFUSED);
  }

  private <T> T deferFailure(Supplier<T> operation, T substitute) {
    try {
      return failure == null ? operation.get() : substitute;
    } catch (RuntimeException e) {
      failure = e;
      return substitute;
    }
  }

  private byte[] sealForStorage(SecretAmount amount) {
    List<Integer> readerIds = amounts.findReaderIds(amount, false);
    BigInteger units = amounts.evaluateAmount(amount, readerIds);
    if (isOutOfRange(units)) {
      // Reported last, because the function's own check of this amount has a better message.
      hasEncodedOutOfRange = true;
      return PLACEHOLDER.encode();
    }
    return readerIds == null
        ? new SecretAmount.Public(Objects.requireNonNull(units).longValueExact()).encode()
        : amounts.sealAmount(amount, readerIds, units).encode();
  }

  private int findFailedStep(List<SecretStep> steps) {
    for (int i = 0; i < steps.size(); i++) {
      if (!evaluateStep(steps.get(i))) {
        if (!cipher.hasKeysOf(callerId)) {
          throw new ContractRejection("a check of secret amounts fails");
        }
        hasFailedStep = true;
        return i;
      }
    }
    if (hasEncodedOutOfRange) {
      throw rejectRange();
    }
    passedSteps.addAll(steps);
    return PASSED;
  }

  private boolean evaluateStep(SecretStep step) {
    return switch (step) {
      case SecretStep.Declaration declaration -> {
        var unused = amounts.findReaderIds(declaration.amount(), false);
        yield true;
      }
      case SecretStep.Comparison(SecretAmount difference, boolean allowsExcess) -> {
        BigInteger units =
            amounts.evaluateAmount(difference, amounts.findReaderIds(difference, true));
        if (allowsExcess
            && difference
                instanceof SecretAmount.Sum(SecretAmount.Public limit, SecretAmount rest)) {
          limitsByNegatedAmount.merge(rest, BigInteger.valueOf(limit.units()), BigInteger::min);
        }
        yield units == null || units.signum() == 0 || (allowsExcess && units.signum() > 0);
      }
      case SecretStep.Count count -> true;
      case SecretStep.Transfer transfer -> evaluateTransfer(transfer);
    };
  }

  private boolean evaluateTransfer(SecretStep.Transfer transfer) {
    List<Integer> readerIds = amounts.findReaderIds(transfer.amount(), false);
    BigInteger units = amounts.evaluateAmount(transfer.amount(), readerIds);
    if (isOutOfRange(units)) {
      throw rejectRange();
    }
    String debitedKey = transfer.debitedKey();
    if (debitedKey != null) {
      List<Integer> guardIds = getReadingGuardIds(debitedKey, true, readerIds);
      BigInteger limit = guardIds.contains(callerId) ? null : getLimit(transfer.amount());
      // A confined caller must not learn the balances that its member guards either.
      if (units != null && (limit != null || isCallerConfined)) {
        checkForeignTotal(debitedKey, units, getLimit(transfer.amount()));
      }
      if (units != null && amounts.hasKeysOfAny(guardIds)) {
        updateOpeningBalance(debitedKey, transfer.openingBalance());
        if (computeBalance(debitedKey).compareTo(units) < 0) {
          if (!guardIds.contains(callerId) && !cipher.hasKeysOf(callerId)) {
            throw new FundsUnavailableException(debitedKey);
          }
          return false;
        }
        BigInteger change = changesByAccountKey.merge(debitedKey, units.negate(), BigInteger::add);
        Outflow outflow = loadOutflow(debitedKey);
        outflowsByAccountKey.put(
            debitedKey,
            new Outflow(outflow.balance(), outflow.units().max(change.negate()), limit));
      }
    }
    if (transfer.creditedKey() != null) {
      var unused = getReadingGuardIds(transfer.creditedKey(), false, readerIds);
      if (units != null) {
        changesByAccountKey.merge(transfer.creditedKey(), units, BigInteger::add);
      }
    }
    payments.add(
        new Payment(
            readerIds == null ? null : amounts.sealAmount(transfer.amount(), readerIds, units),
            readerIds == null ? Objects.requireNonNull(units).longValueExact() : 0,
            debitedKey,
            transfer.creditedKey()));
    return true;
  }

  private BigInteger getLimit(SecretAmount amount) {
    return limitsByNegatedAmount.getOrDefault(
        amount.multiply(BigDecimal.ONE.negate(), BigDecimal.ONE), NO_LIMIT);
  }

  /** Otherwise many debits in one transaction could test a balance above their limit. */
  private void checkForeignTotal(String accountKey, BigInteger units, BigInteger limit) {
    if (foreignDebitsByAccountKey.merge(accountKey, units, BigInteger::add).compareTo(limit) > 0) {
      throw new ContractRejection(
          "the transaction's debits of " + accountKey + " together exceed their limit");
    }
  }

  /** A guard that could not read a payment would lose track of its account's balance. */
  private List<Integer> getReadingGuardIds(
      String accountKey, boolean isDebited, @Nullable List<Integer> readerIds) {
    List<Integer> guardIds = cipher.listGuardIds(accountKey, isDebited);
    if (guardIds.isEmpty() || (readerIds != null && !readerIds.containsAll(guardIds))) {
      throw new ContractRejection(
          "account " + accountKey + " must have guards, and all must be readers of its payment");
    }
    return guardIds;
  }

  private BigInteger computeBalance(String accountKey) {
    return loadOutflow(accountKey)
        .balance()
        .add(changesByAccountKey.getOrDefault(accountKey, BigInteger.ZERO));
  }

  /**
   * Counts the transaction's change of an account's integer like a payment. The outflow keeps the
   * snapshot's balance, against which concurrent debits are reserved.
   */
  private void updateOpeningBalance(String accountKey, long openingBalance) {
    var unused = loadOutflow(accountKey);
    Long previous = openingBalancesByAccountKey.replace(accountKey, openingBalance);
    if (previous != null && previous != openingBalance) {
      changesByAccountKey.merge(
          accountKey,
          BigInteger.valueOf(openingBalance).subtract(BigInteger.valueOf(previous)),
          BigInteger::add);
    }
  }

  private Outflow loadOutflow(String accountKey) {
    return outflowsByAccountKey.computeIfAbsent(
        accountKey,
        key -> {
          SecretCipher.Balance balance = cipher.getBalance(key);
          balance.openingBalance().ifPresent(units -> openingBalancesByAccountKey.put(key, units));
          return new Outflow(balance.units(), BigInteger.ZERO, null);
        });
  }

  private static boolean isOutOfRange(@Nullable BigInteger units) {
    return units != null && (units.signum() < 0 || units.bitLength() >= Long.SIZE);
  }

  private static ContractRejection rejectRange() {
    return new ContractRejection(
        "overflow: a computed amount is negative or does not fit in 64 bits");
  }

  /** What the caller's member may read, at the failed step. */
  private final class FailedStepReader implements SecretReader {
    @Override
    public Optional<BigInteger> findAmount(SecretAmount amount) {
      return amount instanceof SecretAmount.Argument
          ? amounts.findAmount(amount)
          : SecretReader.super.findAmount(amount);
    }

    @Override
    public OptionalLong findUnits(byte[] encrypted) {
      return cipher.getCallerReader().findUnits(encrypted);
    }

    @Override
    public Optional<String> findText(byte[] encrypted) {
      return cipher.getCallerReader().findText(encrypted);
    }

    @Override
    public Optional<BigInteger> findBalance(String accountKey) {
      return cipher.listGuardIds(accountKey, false).contains(callerId)
          ? Optional.of(computeBalance(accountKey))
          : Optional.empty();
    }
  }
}
