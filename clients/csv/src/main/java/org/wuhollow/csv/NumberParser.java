package org.wuhollow.csv;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the numbers of one file. Only a number such as 1,234 or 1.234 has two values. Its notation
 * is known if its column has the same mark before three digits in several numbers with one value,
 * such as 1,234.5 or 1234.500, and the file has no number in the other notation. Weaker evidence
 * could be a typing error, and would change every weight by a factor of 1,000.
 */
final class NumberParser {
  private static final Pattern MARK_BEFORE_THREE_DIGITS = Pattern.compile("[.,](?=\\d{3}(?!\\d))");
  private static final Pattern UNPADDED_START = Pattern.compile("\\+?[1-9]");
  private static final int MIN_PROOF_COUNT = 2;
  private static final int MAX_MARKS_PER_PROOF = 10;

  private record ColumnMark(String column, String mark) {}

  private final @Nullable DecimalSeparator declaredSeparator;
  private final String separatorOption;
  private final Set<DecimalSeparator> fileSeparators = EnumSet.noneOf(DecimalSeparator.class);
  private final Multiset<ColumnMark> observedMarks = HashMultiset.create();
  private final Multiset<ColumnMark> provenMarks = HashMultiset.create();

  NumberParser(ReadOptions options) {
    declaredSeparator = options.decimalSeparator();
    separatorOption = options.style().formatOption("decimal-separator");
  }

  /** Records the notation that {@code text} proves. Call it for all numbers before parsing any. */
  void observeNumber(String column, String text) {
    List<ColumnMark> marks = findMarks(column, text);
    observedMarks.addAll(marks);
    boolean isPoint = DecimalSeparator.POINT.parseNumber(text).isPresent();
    if (isPoint != DecimalSeparator.COMMA.parseNumber(text).isPresent()) {
      DecimalSeparator separator = isPoint ? DecimalSeparator.POINT : DecimalSeparator.COMMA;
      fileSeparators.add(separator);
      // 0,000 can be a padded zero with a thousands mark.
      if (UNPADDED_START.matcher(text).lookingAt()) {
        provenMarks.addAll(marks);
      }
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
                  text, declaredSeparator == null ? "" : " with the given " + separatorOption));
    }
    return values.size() == 1 ? values.getFirst() : resolveAmbiguity(column, text, values);
  }

  private static List<ColumnMark> findMarks(String column, String text) {
    return MARK_BEFORE_THREE_DIGITS
        .matcher(text)
        .results()
        .map(match -> new ColumnMark(column, match.group()))
        .distinct()
        .toList();
  }

  private boolean isProven(ColumnMark mark) {
    int proofCount = provenMarks.count(mark);
    return proofCount >= MIN_PROOF_COUNT
        && observedMarks.count(mark) <= proofCount * MAX_MARKS_PER_PROOF;
  }

  private BigDecimal resolveAmbiguity(String column, String text, List<BigDecimal> values) {
    if (fileSeparators.size() == 1 && findMarks(column, text).stream().allMatch(this::isProven)) {
      return fileSeparators.iterator().next().parseNumber(text).orElseThrow();
    }
    throw new CellException(
        column,
        "'%s' is ambiguous: %s with %s point, %s with %3$s comma"
            .formatted(
                text,
                values.getFirst().toPlainString(),
                separatorOption,
                values.getLast().toPlainString()));
  }
}
