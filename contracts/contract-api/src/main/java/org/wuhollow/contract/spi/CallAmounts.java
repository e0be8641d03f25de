package org.wuhollow.contract.spi;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.SecretReader;

/** Computes the amount of one call, which counts against its caller's limits. */
final class CallAmounts {
  /** The marker and the commitment precede an encrypted amount's number of decimals. */
  private static final int STORED_SCALE_OFFSET = 33;

  private CallAmounts() {}

  /**
   * Returns the largest amount that the call counts. If it counts none, returns the sum of its
   * transfers or that of its secret amount arguments, whichever is larger. Returns nothing if
   * {@code reader} cannot read one of them.
   */
  static Optional<BigDecimal> computeAmount(List<SecretStep> steps, SecretReader reader) {
    boolean hasCount = steps.stream().anyMatch(SecretStep.Count.class::isInstance);
    BigDecimal largest = BigDecimal.ZERO;
    BigDecimal transferSum = BigDecimal.ZERO;
    BigDecimal argumentSum = BigDecimal.ZERO;
    for (SecretStep step : steps) {
      SecretStep.Count count =
          switch (step) {
            case SecretStep.Count explicit -> explicit;
            case SecretStep.Transfer transfer when !hasCount -> inferCount(transfer.amount());
            case SecretStep.Declaration argument when !hasCount -> inferCount(argument.amount());
            default -> null;
          };
      if (count == null) {
        continue;
      }
      Optional<BigInteger> units = reader.findAmount(count.amount());
      if (units.isEmpty()) {
        return Optional.empty();
      }
      var amount = new BigDecimal(units.get().abs(), count.scale());
      switch (step) {
        case SecretStep.Transfer transfer -> transferSum = transferSum.add(amount);
        case SecretStep.Declaration argument -> argumentSum = argumentSum.add(amount);
        default -> largest = largest.max(amount);
      }
    }
    return Optional.of(largest.max(transferSum).max(argumentSum));
  }

  private static SecretStep.Count inferCount(SecretAmount amount) {
    return new SecretStep.Count(amount, inferScale(amount));
  }

  /** Where the decimals are unknown, 0 overstates the amount instead of understating it. */
  private static int inferScale(SecretAmount amount) {
    return switch (amount) {
      case SecretAmount.Argument argument -> argument.scale();
      case SecretAmount.Stored stored -> Math.max(0, stored.encoded()[STORED_SCALE_OFFSET]);
      case SecretAmount.Sum sum -> Math.min(inferScale(sum.left()), inferScale(sum.right()));
      default -> 0;
    };
  }
}
