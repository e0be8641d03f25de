package org.wuhollow.csv;

import java.math.BigDecimal;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A notation of numbers. The other mark, a space or an apostrophe separates thousands. */
public enum DecimalSeparator {
  POINT('.', ','),
  COMMA(',', '.');

  private final Pattern pattern;

  DecimalSeparator(char decimalMark, char groupingMark) {
    pattern =
        Pattern.compile(
            "\\+?(?=.*\\d)(?<integer>\\d{0,20}|(?!0\\D)\\d{1,3}(?<mark>[%s\\h'’])\\d{3}(?:\\k<mark>\\d{3}){0,5})(?:[%s](?<fraction>\\d{0,20}))?"
                .formatted(groupingMark, decimalMark));
  }

  /** Returns the value of {@code text}, if it is a non-negative number in this notation. */
  Optional<BigDecimal> parseNumber(String text) {
    Matcher matcher = pattern.matcher(text);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    StringBuilder digits = new StringBuilder("0");
    matcher.group("integer").chars().filter(Character::isDigit).forEach(digits::appendCodePoint);
    if (matcher.group("fraction") != null) {
      digits.append('.').append(matcher.group("fraction"));
    }
    return Optional.of(new BigDecimal(digits.toString()).stripTrailingZeros());
  }
}
