package org.wuhollow.contract;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The named text arguments of an invocation. Accessors reject a bad value with its name. */
public final class Arguments {
  private static final int MAX_NUMBER_LENGTH = 40;
  private static final int MAX_BYTES_PER_CHAR = 3;

  private final List<String> parameterNames;
  private final List<? extends @Nullable String> values;
  private final Set<String> secretNames;

  /** Takes {@code values} in parameter order. A null or a missing trailing value is omitted. */
  public Arguments(List<String> parameterNames, List<? extends @Nullable String> values) {
    this(parameterNames, values, Set.of());
  }

  /** Of the arguments in {@code secretNames}, only the presence can be read. */
  public Arguments(
      List<String> parameterNames,
      List<? extends @Nullable String> values,
      Set<String> secretNames) {
    if (values.size() > parameterNames.size()) {
      throw new ContractRejection(
          String.format(
              Locale.ROOT,
              "got %d arguments, but the parameters are %s",
              values.size(),
              parameterNames));
    }
    this.parameterNames = parameterNames;
    this.values = values;
    this.secretNames = secretNames;
  }

  public boolean isPresent(String name) {
    return findRawValue(name) != null;
  }

  public List<String> getParameterNames() {
    return Collections.unmodifiableList(parameterNames);
  }

  public Optional<String> findText(String name) {
    return Optional.ofNullable(findValue(name));
  }

  private @Nullable String findValue(String name) {
    if (secretNames.contains(name)) {
      throw new IllegalArgumentException(
          "parameter " + name + " is secret; take it from getSecrets()");
    }
    return findRawValue(name);
  }

  private @Nullable String findRawValue(String name) {
    int index = findIndex(name);
    if (index < 0) {
      throw new IllegalArgumentException(name + " is not among the parameters " + parameterNames);
    }
    return index < values.size() ? values.get(index) : null;
  }

  // Names are nearly always literals, which need no comparison of their characters.
  @SuppressWarnings("ReferenceEquality")
  private int findIndex(String name) {
    for (int index = 0; index < parameterNames.size(); index++) {
      if (parameterNames.get(index) == name) {
        return index;
      }
    }
    return parameterNames.indexOf(name);
  }

  public String getText(String name) {
    String text = findValue(name);
    if (text == null) {
      throw new ContractRejection("argument " + name + " is required");
    }
    return text;
  }

  /** Returns a required argument of at most {@code maxBytes} bytes of UTF-8. */
  public String getText(String name, int maxBytes) {
    String text = getText(name);
    if (text.length() <= maxBytes / MAX_BYTES_PER_CHAR) {
      return text;
    }
    int length = text.getBytes(UTF_8).length;
    if (length > maxBytes) {
      throw new ContractRejection(
          "argument " + name + " has " + length + " bytes, but the limit is " + maxBytes);
    }
    return text;
  }

  public long getLong(String name, long minimum, long maximum) {
    return getDecimal(name, 0, minimum, maximum);
  }

  /**
   * Returns a decimal number times 10^{@code scale}, and never rounds: "12.5" at scale 2 is 1250.
   * The inclusive bounds apply to the scaled value.
   */
  public long getDecimal(String name, int scale, long minimum, long maximum) {
    String text = getText(name, MAX_NUMBER_LENGTH);
    if (!isDecimal(text)) {
      throw rejectNumber(name, scale, minimum, maximum);
    }
    long value;
    try {
      value = parseScaled(text, scale);
    } catch (ArithmeticException e) {
      throw rejectNumber(name, scale, minimum, maximum);
    }
    if (value < minimum || value > maximum) {
      throw rejectNumber(name, scale, minimum, maximum);
    }
    return value;
  }

  /**
   * Like {@link #getDecimal} without a maximum, but also rejects zeros beyond {@code scale}
   * decimals, because "5.000" can mean five thousand.
   */
  public long getAmount(String name, int scale, long minimum) {
    long units = getDecimal(name, scale, minimum, Long.MAX_VALUE);
    String text = getText(name);
    if (text.contains(".") && text.length() - text.indexOf('.') - 1 > scale) {
      throw rejectNumber(name, scale, minimum, Long.MAX_VALUE);
    }
    return units;
  }

  /** Returns a time given as milliseconds since 1970, or in ISO 8601 with an offset. */
  public long getTimeMs(String name) {
    String text = getText(name, MAX_NUMBER_LENGTH);
    if (isDecimal(text)) {
      return getLong(name, 0, Long.MAX_VALUE);
    }
    try {
      return Instant.parse(text).toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new ContractRejection(
          "argument "
              + name
              + " is '"
              + text
              + "', but must be a time such as 2030-11-30T17:00:00Z, or milliseconds since 1970");
    }
  }

  /** Returns whether {@code text} matches {@code -?[0-9]+(\.[0-9]+)?}. */
  private static boolean isDecimal(String text) {
    int digitCount = 0;
    boolean hasPoint = false;
    for (int index = text.startsWith("-") ? 1 : 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character >= '0' && character <= '9') {
        digitCount++;
      } else if (character == '.' && !hasPoint && digitCount > 0) {
        hasPoint = true;
        digitCount = 0;
      } else {
        return false;
      }
    }
    return digitCount > 0;
  }

  /** Throws {@link ArithmeticException} if the result overflows or would be rounded. */
  private static long parseScaled(String decimal, int scale) {
    int sign = decimal.startsWith("-") ? -1 : 1;
    int pointIndex = decimal.indexOf('.') < 0 ? decimal.length() : decimal.indexOf('.');
    int endIndex = pointIndex + (scale < 0 ? scale : scale + 1);
    long value = 0;
    for (int index = sign < 0 ? 1 : 0; index < Math.max(endIndex, decimal.length()); index++) {
      if (index == pointIndex) {
        continue;
      }
      int digit = index < decimal.length() ? decimal.charAt(index) - '0' : 0;
      if (index < endIndex) {
        value = Math.addExact(Math.multiplyExact(value, 10), (long) sign * digit);
      } else if (digit != 0) {
        throw new ArithmeticException(decimal + " has more than " + scale + " decimals");
      }
    }
    return value;
  }

  private ContractRejection rejectNumber(String name, int scale, long minimum, long maximum) {
    String text = getText(name);
    String lowest = BigDecimal.valueOf(minimum, scale).toPlainString();
    BigDecimal highest = BigDecimal.valueOf(maximum, scale);
    String range = "from " + lowest + " to " + highest.toPlainString();
    // The limit of a 64-bit integer means nothing to a user.
    if (maximum == Long.MAX_VALUE) {
      range =
          isDecimal(text) && new BigDecimal(text).compareTo(highest) > 0
              ? "that is not so large"
              : "of at least " + lowest;
    }
    return new ContractRejection(
        "argument %s is '%s', but must be %s %s"
            .formatted(
                name,
                text,
                scale == 0
                    ? "an integer"
                    : "a number with at most " + scale + " decimals after a '.',",
                range));
  }
}
