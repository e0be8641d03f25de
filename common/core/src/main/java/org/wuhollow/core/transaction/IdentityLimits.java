package org.wuhollow.core.transaction;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.ContractDefinition;

/**
 * What a client identity may do. A null component restricts nothing. Amounts are in major units, of
 * whichever currency a transaction uses. Methods throw {@link IllegalArgumentException} for
 * malformed values.
 *
 * @param functions the allowed transaction functions, each {@code CONTRACT.FUNCTION} or the name of
 *     a grain function
 * @param amountLimit the largest amount of a transaction, with or without an approval
 * @param approvalAbove the largest amount of a transaction without an approval
 */
public record IdentityLimits(
    @Nullable List<String> functions,
    @Nullable BigDecimal amountLimit,
    @Nullable BigDecimal approvalAbove) {
  public static final IdentityLimits NONE = new IdentityLimits(null, null, null);

  /** The text of {@link #NONE}. */
  public static final String NONE_TEXT = "none";

  /** The encrypted text always has this size, which therefore reveals nothing. */
  public static final int MAX_TEXT_BYTES = 1_020;

  private static final String DEFAULT_CONTRACT_PREFIX = "grain.";
  private static final Pattern AMOUNT = Pattern.compile("[0-9]{1,19}(\\.[0-9]{1,18})?");
  private static final Pattern FUNCTION = Pattern.compile("[\\w-]+(\\.[\\w-]+)?");

  public IdentityLimits {
    if (functions != null) {
      functions = functions.stream().map(IdentityLimits::shortenName).distinct().sorted().toList();
    }
    if (amountLimit != null && approvalAbove != null && approvalAbove.compareTo(amountLimit) >= 0) {
      throw new IllegalArgumentException(
          "approval_above is %s, but must be below amount_limit, %s"
              .formatted(approvalAbove.toPlainString(), amountLimit.toPlainString()));
    }
  }

  /** Parses the result of {@link #formatText}. */
  public static IdentityLimits parseText(String text) {
    if (text.length() > MAX_TEXT_BYTES) {
      throw new IllegalArgumentException(
          "limits has " + text.length() + " characters; the maximum is " + MAX_TEXT_BYTES);
    }
    IdentityLimits limits = NONE;
    if (text.equals(NONE_TEXT)) {
      return limits;
    }
    Set<String> names = new HashSet<>();
    for (String field : text.split(" ", -1)) {
      String[] parts = field.split("=", 2);
      String name = parts.length == 2 && names.add(parts[0]) ? parts[0] : "";
      limits =
          switch (name) {
            case "functions" -> limits.withFunctions(Arrays.asList(parts[1].split(",", -1)));
            case "amount_limit" -> limits.withAmountLimit(parseAmount(name, parts[1]));
            case "approval_above" -> limits.withApprovalAbove(parseAmount(name, parts[1]));
            default ->
                throw new IllegalArgumentException(
                    "limits must be 'none', or any of functions=F,... amount_limit=A approval_above=A, once each and separated by spaces");
          };
    }
    return limits;
  }

  public static BigDecimal parseAmount(String name, String text) {
    if (!AMOUNT.matcher(text).matches()) {
      throw new IllegalArgumentException(
          name + " must be an amount in major units such as 25000.00, but is '" + text + "'");
    }
    return new BigDecimal(text);
  }

  public IdentityLimits withFunctions(@Nullable Collection<String> names) {
    return new IdentityLimits(
        names == null ? null : List.copyOf(names), amountLimit, approvalAbove);
  }

  public IdentityLimits withAmountLimit(@Nullable BigDecimal amount) {
    return new IdentityLimits(functions, amount, approvalAbove);
  }

  public IdentityLimits withApprovalAbove(@Nullable BigDecimal amount) {
    return new IdentityLimits(functions, amountLimit, amount);
  }

  public boolean allowsFunction(String contract, String function) {
    return functions == null || functions.contains(shortenName(contract + "." + function));
  }

  /** Throws unless each of the functions is a transaction of a contract of the network. */
  public void checkFunctions(NetworkConfiguration configuration) {
    for (String name : functions == null ? List.<String>of() : functions) {
      String[] parts = (name.contains(".") ? name : DEFAULT_CONTRACT_PREFIX + name).split("\\.", 2);
      ContractDefinition contract = configuration.findContract(parts[0]);
      if (contract == null
          || contract.getFunctionsList().stream()
              .noneMatch(
                  function -> function.getName().equals(parts[1]) && !function.getIsQuery())) {
        throw new IllegalArgumentException(
            "functions names %s, but no contract %s has a transaction %s"
                .formatted(name, parts[0], parts[1]));
      }
    }
  }

  /** Returns the argument {@code limits} of {@code identity.enroll}. */
  public String formatText() {
    List<String> fields = new ArrayList<>();
    if (functions != null) {
      fields.add("functions=" + String.join(",", functions));
    }
    if (amountLimit != null) {
      fields.add("amount_limit=" + amountLimit.toPlainString());
    }
    if (approvalAbove != null) {
      fields.add("approval_above=" + approvalAbove.toPlainString());
    }
    return fields.isEmpty() ? NONE_TEXT : String.join(" ", fields);
  }

  private static String shortenName(String name) {
    if (!FUNCTION.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "each of functions must be FUNCTION or CONTRACT.FUNCTION, but one is '" + name + "'");
    }
    return name.startsWith(DEFAULT_CONTRACT_PREFIX)
        ? name.substring(DEFAULT_CONTRACT_PREFIX.length())
        : name;
  }
}
