package org.wuhollow.cli.command;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.transaction.IdentityLimits;
import org.wuhollow.governance.ReplacedContracts;
import org.wuhollow.protocol.Configuration;
import picocli.CommandLine.Option;

/** The options that set an identity's limits. An omitted one keeps its limit. */
final class LimitOptions {
  private static final String UNLIMITED = "unlimited";

  @Option(
      names = "--functions",
      split = ",",
      paramLabel = "F",
      description =
          "The only transactions that the identity may call: functions of grain, or CONTRACT.FUNCTION. 'unlimited' lifts this limit.")
  private @Nullable List<String> functions;

  @Option(
      names = "--amount-limit",
      paramLabel = "A",
      description =
          "The largest amount of a transaction that it signs or approves, in major units of any currency, or 'unlimited'.")
  private @Nullable String amountLimit;

  @Option(
      names = "--approval-above",
      paramLabel = "A",
      description = "The amount above which a second identity must approve, or 'unlimited'.")
  private @Nullable String approvalAbove;

  boolean isAnyPresent() {
    return functions != null || amountLimit != null || approvalAbove != null;
  }

  /** Refuses a limit on amounts that a contract's code would not count. */
  void checkEnforcement(Configuration configuration) {
    List<String> causes = ReplacedContracts.describeJarsWithoutSecrets(configuration);
    if (!causes.isEmpty()
        && Stream.of(amountLimit, approvalAbove)
            .anyMatch(text -> text != null && !text.equals(UNLIMITED))) {
      throw new UsageException(
          "--amount-limit and --approval-above would not be enforced: " + causes.getFirst());
    }
  }

  /** Throws {@link IllegalArgumentException} for a malformed value. */
  IdentityLimits applyOptions(IdentityLimits current) {
    List<String> names = functions == null ? current.functions() : functions;
    return new IdentityLimits(
        List.of(UNLIMITED).equals(names) ? null : names,
        selectAmount("--amount-limit", amountLimit, current.amountLimit()),
        selectAmount("--approval-above", approvalAbove, current.approvalAbove()));
  }

  private static @Nullable BigDecimal selectAmount(
      String option, @Nullable String text, @Nullable BigDecimal current) {
    if (text == null) {
      return current;
    }
    return text.equals(UNLIMITED) ? null : IdentityLimits.parseAmount(option, text);
  }
}
