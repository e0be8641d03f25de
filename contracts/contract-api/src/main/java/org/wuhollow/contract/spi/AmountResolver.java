package org.wuhollow.contract.spi;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Arguments;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.SecretReader;

/** Gives the handles of one transaction their readers, values and encryptions at one endorser. */
final class AmountResolver implements SecretReader {
  private record SealedArgument(SecretAmount.Argument use, SecretCipher.Value value) {}

  private final int callerId;
  private final List<String> parameterNames;
  private final SecretCipher cipher;
  private final Map<Integer, SealedArgument> argumentsByIndex = new HashMap<>();
  private final Map<SecretAmount, SecretCipher.Value> valuesByAmount = new HashMap<>();
  private final Set<Integer> requiredIds = new TreeSet<>();

  AmountResolver(int callerId, List<String> parameterNames, SecretCipher cipher) {
    this.callerId = callerId;
    this.parameterNames = parameterNames;
    this.cipher = cipher;
  }

  /** Returns the readers of all new and all compared values. */
  Set<Integer> getRequiredIds() {
    return requiredIds;
  }

  @Override
  public Optional<BigInteger> findAmount(SecretAmount amount) {
    SecretCipher.Value value = findOperand(amount);
    if (value == null) {
      return SecretReader.super.findAmount(amount);
    }
    OptionalLong units = value.findUnits();
    return units.isEmpty() ? Optional.empty() : Optional.of(BigInteger.valueOf(units.getAsLong()));
  }

  /**
   * Returns the readers that all operands share, or null for a public amount.
   *
   * @param isCompared makes every reader of every operand a required endorser
   */
  @Nullable List<Integer> findReaderIds(SecretAmount amount, boolean isCompared) {
    if (amount instanceof SecretAmount.Product product) {
      return findReaderIds(product.operand(), isCompared);
    }
    if (amount instanceof SecretAmount.Sum sum) {
      List<Integer> left = findReaderIds(sum.left(), isCompared);
      List<Integer> right = findReaderIds(sum.right(), isCompared);
      if (left == null || right == null) {
        return left == null ? right : left;
      }
      List<Integer> shared = new ArrayList<>(left);
      shared.retainAll(right);
      return shared;
    }
    SecretCipher.Value value = findOperand(amount);
    if (value == null) {
      return null;
    }
    // Otherwise the caller could search for a rival's amount by the outcomes of comparisons.
    if (!value.listReaderIds().contains(callerId)) {
      throw new ContractRejection("the call uses an amount that the caller's member may not read");
    }
    if (isCompared) {
      requiredIds.addAll(value.listReaderIds());
    }
    return value.listReaderIds();
  }

  /** Returns null if the endorser is not among {@code readerIds}, those of {@code amount}. */
  @Nullable BigInteger evaluateAmount(SecretAmount amount, @Nullable List<Integer> readerIds) {
    return readerIds != null && !hasKeysOfAny(readerIds)
        ? null
        : findAmount(amount)
            .orElseThrow(
                () -> new ContractRejection("a secret amount does not match its commitment"));
  }

  boolean hasKeysOfAny(List<Integer> organizationIds) {
    for (int id : organizationIds) {
      if (cipher.hasKeysOf(id)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the encryption of an amount that is not public, and whose value is in range. */
  SecretCipher.Value sealAmount(
      SecretAmount amount, List<Integer> readerIds, @Nullable BigInteger units) {
    SecretCipher.Value value = findOperand(amount);
    if (value != null) {
      return value;
    }
    requiredIds.addAll(readerIds);
    value =
        valuesByAmount.computeIfAbsent(
            amount,
            unused -> cipher.sealAmount(units == null ? 0 : units.longValueExact(), readerIds));
    if (units != null && !value.findUnits().equals(OptionalLong.of(units.longValueExact()))) {
      throw new ContractRejection("an encrypted amount differs from the computed one");
    }
    return value;
  }

  SecretCipher.Value sealArgument(SecretAmount.Argument use) {
    SealedArgument sealed = argumentsByIndex.get(use.index());
    if (sealed == null) {
      sealed = new SealedArgument(use, checkAndSealArgument(use));
      argumentsByIndex.put(use.index(), sealed);
      requiredIds.addAll(use.readerIds());
    } else if (!sealed.use().equals(use)) {
      throw new IllegalStateException(
          "secret argument " + parameterNames.get(use.index()) + " is taken in two ways");
    }
    return sealed.value();
  }

  private SecretCipher.Value checkAndSealArgument(SecretAmount.Argument use) {
    String name = parameterNames.get(use.index());
    boolean isAmount = use.scale() != SecretCipher.TEXT;
    if (isAmount && cipher.hasKeysOf(callerId)) {
      var unused =
          new Arguments(List.of(name), List.of(cipher.getArgumentText(use.index())))
              .getAmount(name, use.scale(), use.minimum());
    }
    SecretCipher.Value value = cipher.sealArgument(use.index(), use.scale(), use.readerIds());
    if (isAmount
        && hasKeysOfAny(use.readerIds())
        && value.findUnits().orElse(-1) < Math.max(0, use.minimum())) {
      throw new ContractRejection(
          "argument " + name + " does not decrypt to an amount in its range");
    }
    return value;
  }

  /** Returns the encrypted value that {@code amount} names, or null if it is public or computed. */
  private SecretCipher.@Nullable Value findOperand(SecretAmount amount) {
    return switch (amount) {
      case SecretAmount.Argument argument -> sealArgument(argument);
      case SecretAmount.Stored stored ->
          valuesByAmount.computeIfAbsent(stored, unused -> cipher.decodeValue(stored.encoded()));
      default -> null;
    };
  }
}
