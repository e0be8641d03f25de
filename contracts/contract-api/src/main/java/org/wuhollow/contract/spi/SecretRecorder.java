package org.wuhollow.contract.spi;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.wuhollow.contract.Arguments;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.Secrets;

/** Collects the secret steps of one simulation, and has the vault verify them at its end. */
final class SecretRecorder implements Secrets {
  static final int MAX_SCALE = 18;

  /** Changes an account's version and needs its guards, but conflicts with nothing. */
  private static final Change.Delta CREDIT_DELTA = new Change.Delta(0, 0, Long.MAX_VALUE);

  private static final Message NO_MESSAGE = reader -> "";

  private final ContractFunction function;
  private final Invocation invocation;
  private final Arguments arguments;
  private final Function<String, KeyState> keyLoader;
  private final List<SecretStep> steps = new ArrayList<>();
  private final List<Message> messages = new ArrayList<>();

  SecretRecorder(
      ContractFunction function,
      Invocation invocation,
      Arguments arguments,
      Function<String, KeyState> keyLoader) {
    this.function = function;
    this.invocation = invocation;
    this.arguments = arguments;
    this.keyLoader = keyLoader;
  }

  @Override
  public SecretAmount getAmount(
      String name, int scale, long minimum, Collection<Integer> readerIds) {
    if (scale < 0 || scale > MAX_SCALE || minimum < 0) {
      throw new IllegalArgumentException(
          "scale is "
              + scale
              + " and minimum "
              + minimum
              + ", but they must be 0 to 18 and at least 0");
    }
    var amount =
        new SecretAmount.Argument(getSecretIndex(name), scale, minimum, addCaller(readerIds));
    addStep(new SecretStep.Declaration(amount), NO_MESSAGE);
    return amount;
  }

  @Override
  public byte[] encryptArgument(String name, Collection<Integer> readerIds) {
    return invocation.secrets().encryptArgument(getSecretIndex(name), addCaller(readerIds));
  }

  @Override
  public byte[] encodeAmount(SecretAmount amount) {
    requireKind(false);
    return switch (amount) {
      case SecretAmount.Public known -> known.encode();
      case SecretAmount.Stored stored -> stored.encoded().clone();
      default -> invocation.secrets().encodeAmount(amount);
    };
  }

  @Override
  public void requireEqual(SecretAmount left, SecretAmount right, Message message) {
    addStep(new SecretStep.Comparison(left.subtract(right), false), message);
  }

  @Override
  public void requireAtLeast(SecretAmount amount, SecretAmount minimum, Message message) {
    addStep(new SecretStep.Comparison(amount.subtract(minimum), true), message);
  }

  @Override
  public boolean hasAccount(String accountKey) {
    KeyState account = keyLoader.apply(accountKey);
    if (account.peekEntry().filter(entry -> KeyState.isInteger(entry.value())).isPresent()) {
      return true;
    }
    var unused = account.readEntry();
    return false;
  }

  @Override
  public void transferAmount(
      String debitedKey, String creditedKey, SecretAmount amount, Message message) {
    addStep(
        new SecretStep.Transfer(amount, requireAccount(debitedKey), requireAccount(creditedKey)),
        message);
  }

  @Override
  public void countAmount(SecretAmount amount, int scale) {
    addStep(new SecretStep.Count(amount, scale), NO_MESSAGE);
  }

  @Override
  public void depositAmount(String creditedKey, SecretAmount amount) {
    addStep(new SecretStep.Transfer(amount, null, requireAccount(creditedKey)), NO_MESSAGE);
  }

  @Override
  public void withdrawAmount(String debitedKey, SecretAmount amount, Message message) {
    addStep(new SecretStep.Transfer(amount, requireAccount(debitedKey), null), message);
  }

  @Override
  public SecretReader forCustomer(int organizationId, String customer) {
    return getReader().forCustomer(organizationId, customer);
  }

  @Override
  public OptionalLong findUnits(byte[] encrypted) {
    return getReader().findUnits(encrypted);
  }

  @Override
  public Optional<String> findText(byte[] encrypted) {
    return getReader().findText(encrypted);
  }

  @Override
  public Optional<BigInteger> findBalance(String accountKey) {
    return getReader().findBalance(accountKey);
  }

  /** Lets the vault name a malformed argument instead of a later reason for a rejection. */
  void verifyArguments() {
    List<SecretStep> declarations =
        steps.stream().filter(SecretStep.Declaration.class::isInstance).toList();
    if (!declarations.isEmpty()) {
      var unused = invocation.secrets().verifySteps(declarations);
    }
  }

  /** Rejects if a step fails, and otherwise changes the keys of the transfers. */
  void finishSteps() {
    if (steps.isEmpty()) {
      return;
    }
    steps.replaceAll(this::addOpeningBalance);
    int verdict = invocation.secrets().verifySteps(steps);
    for (SecretStep step : steps) {
      if (step instanceof SecretStep.Transfer transfer) {
        if (verdict == SecretVault.PASSED) {
          changeKeys(transfer);
        } else if (transfer.debitedKey() != null) {
          // A later credit must invalidate the rejection's record. Every debited account is read,
          // so that the record does not show which step failed.
          var unused = keyLoader.apply(transfer.debitedKey()).readEntry();
        }
      }
    }
    if (verdict != SecretVault.PASSED) {
      throw new ContractRejection(
          verdict == SecretVault.REFUSED
              ? "a check of secret amounts fails"
              : messages.get(verdict).formatMessage(getCallerReader()));
    }
  }

  private SecretStep addOpeningBalance(SecretStep step) {
    if (!(step instanceof SecretStep.Transfer transfer) || transfer.debitedKey() == null) {
      return step;
    }
    long openingBalance =
        keyLoader
            .apply(transfer.debitedKey())
            .peekEntry()
            .filter(entry -> KeyState.isInteger(entry.value()))
            .map(entry -> IntegerValues.decode(entry.value()))
            .orElse(0L);
    return new SecretStep.Transfer(
        transfer.amount(), transfer.debitedKey(), transfer.creditedKey(), openingBalance);
  }

  private void changeKeys(SecretStep.Transfer transfer) {
    if (transfer.debitedKey() != null) {
      // Validators replace the value, and check the bank's reservation instead of a read.
      keyLoader.apply(GuardRule.toDebitKey(transfer.debitedKey())).write(new byte[0], null);
    }
    if (transfer.creditedKey() != null) {
      KeyState account = keyLoader.apply(transfer.creditedKey());
      if (!account.isChanged()) {
        account.add(CREDIT_DELTA);
      }
    }
  }

  private String requireAccount(String accountKey) {
    if (!hasAccount(accountKey)) {
      throw new ContractRejection("account " + accountKey + " does not exist");
    }
    return accountKey;
  }

  private void addStep(SecretStep step, Message message) {
    requireKind(false);
    steps.add(step);
    messages.add(message);
  }

  private int getSecretIndex(String name) {
    if (!function.secretParameterNames().contains(name)) {
      throw new IllegalArgumentException(name + " is not a secret parameter of " + function.name());
    }
    if (!arguments.isPresent(name)) {
      throw new ContractRejection("argument " + name + " is required");
    }
    return function.parameterNames().indexOf(name);
  }

  private List<Integer> addCaller(Collection<Integer> readerIds) {
    List<Integer> ids = new ArrayList<>(readerIds.size() + 1);
    ids.add(invocation.caller().organization().id());
    for (int id : readerIds) {
      int index = Collections.binarySearch(ids, id);
      if (index < 0) {
        ids.add(-index - 1, id);
      }
    }
    return List.copyOf(ids);
  }

  private SecretReader getReader() {
    requireKind(true);
    return getCallerReader();
  }

  private SecretReader getCallerReader() {
    return ConfinedReader.confineReader(invocation.secrets().getReader(), invocation.caller());
  }

  private void requireKind(boolean isQuery) {
    if (function.isQuery() != isQuery) {
      throw new IllegalStateException(
          isQuery
              ? "transaction " + function.name() + " may not read a secret"
              : "query " + function.name() + " may only read");
    }
  }
}
