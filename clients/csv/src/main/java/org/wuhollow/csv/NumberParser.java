package org.wuhollow.csv;

import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Parses the numbers of one file. Only a number such as 1,234 or 1.234 has two values. Its mark
 * separates thousands if the file's other numbers prove that, and decimals only if those of the
 * same column do: one mistyped moisture must not divide every weight by 1,000.
 */
final class NumberParser {
  private final @Nullable DecimalSeparator declaredSeparator;
  private final Set<DecimalSeparator> fileSeparators = EnumSet.noneOf(DecimalSeparator.class);
  private final Map<String, DecimalSeparator> separatorsByColumn = new HashMap<>();

  NumberParser(@Nullable DecimalSeparator declaredSeparator) {
    this.declaredSeparator = declaredSeparator;
  }

  /** Records the notation that {@code text} proves. Call it for all numbers before parsing any. */
  void observeNumber(String column, String text) {
    boolean isPoint = DecimalSeparator.POINT.parseNumber(text).isPresent();
    if (isPoint != DecimalSeparator.COMMA.parseNumber(text).isPresent()) {
      DecimalSeparator separator = isPoint ? DecimalSeparator.POINT : DecimalSeparator.COMMA;
      fileSeparators.add(separator);
      separatorsByColumn.put(column, separator);
    }
  }

  BigDecimal parseNumber(String column, String text) {
    List<DecimalSeparator> candidates =
        declaredSeparator == null ? List.of(DecimalSeparator.values()) : List.of(declaredSeparator);
    List<BigDecimal> values =
        candidates.stream()
            .map(separator -> separator.parseNumber(text))
            .flatMap(Optional::stream)
            .distinct()
            .toList();
    if (values.isEmpty()) {
      throw new CellException(
          column,
          "'%s' is not a number of 0 or more in plain digits%s"
              .formatted(
                  text, declaredSeparator == null ? "" : " with the given --decimal-separator"));
    }
    return values.size() == 1 ? values.getFirst() : resolveAmbiguity(column, text, values);
  }

  private BigDecimal resolveAmbiguity(String column, String text, List<BigDecimal> values) {
    if (fileSeparators.size() == 1) {
      DecimalSeparator separator = fileSeparators.iterator().next();
      BigDecimal value = separator.parseNumber(text).orElseThrow();
      if (separatorsByColumn.containsKey(column)
          || value.compareTo(values.getFirst().max(values.getLast())) == 0) {
        return value;
      }
    }
    throw new CellException(
        column,
        "'%s' is ambiguous: %s with --decimal-separator point, %s with --decimal-separator comma"
            .formatted(text, values.getFirst().toPlainString(), values.getLast().toPlainString()));
  }
}
