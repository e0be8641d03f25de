package org.wuhollow.grain.model;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Decides when two spellings name the same scale ticket. */
public final class Tickets {
  private static final int MAX_LENGTH = 32;

  /** A ticket whose only number is a decimal one, at its end. */
  private static final Pattern DECIMAL = Pattern.compile("[^0-9]*[0-9]+\\.([0-9]*?)0*");

  private Tickets() {}

  /**
   * A point is a separator to a person, and a decimal point to a spreadsheet, so this is not
   * transitive: "26.10" is both "26-10" and "26.1", which differ. It is not "26.01".
   */
  public static boolean isSameTicket(String first, String second) {
    if (canonicalizeSeparators(first).equals(canonicalizeSeparators(second))) {
      return true;
    }
    Matcher firstDecimal = DECIMAL.matcher(first);
    Matcher secondDecimal = DECIMAL.matcher(second);
    return canonicalize(first).equals(canonicalize(second))
        && (!firstDecimal.matches()
            || !secondDecimal.matches()
            || firstDecimal.group(1).equals(secondDecimal.group(1)));
  }

  /**
   * Removes what a person or a spreadsheet changes in retyping: lower case, the leading zeros of a
   * number, the trailing zeros of a decimal fraction, and separators. Between two numbers, one '-'
   * remains. "t-007" becomes "T7", "12.0" becomes "12", and "26_001" becomes "26-1".
   */
  public static String canonicalize(String ticket) {
    return canonicalizeSeparators(stripFractionZeros(ticket));
  }

  /** As {@link #canonicalize}, but takes every point for a separator: "26.10" becomes "26-10". */
  public static String canonicalizeSeparators(String text) {
    StringBuilder canonical = new StringBuilder(text.length());
    int index = 0;
    while (index < text.length()) {
      int numberEnd = findNumberEnd(text, index);
      if (numberEnd == index) {
        char character = text.charAt(index++);
        if (character != '-' && character != '.' && character != '_') {
          canonical.append(Character.toUpperCase(character));
        }
        continue;
      }
      while (index < numberEnd - 1 && text.charAt(index) == '0') {
        index++;
      }
      if (!canonical.isEmpty() && isDigit(canonical.charAt(canonical.length() - 1))) {
        canonical.append('-');
      }
      canonical.append(text, index, numberEnd);
      index = numberEnd;
    }
    return canonical.toString();
  }

  /** Returns the canonical forms of all spellings that are the same as {@code ticket}. */
  public static List<String> listCanonicalForms(String ticket) {
    String separated = canonicalizeSeparators(ticket);
    return Stream.of(canonicalize(ticket), separated, canonicalize(separated.replace('-', '.')))
        .distinct()
        .toList();
  }

  /**
   * Returns the further forms that contract version 2 gave to such spellings. It kept the trailing
   * zeros of a decimal number after letters or a separator, so "T12.0" became "T12-0", and it read
   * ".50" as "5".
   */
  public static List<String> listVersionTwoForms(String ticket) {
    String canonical = canonicalize(ticket);
    if (canonical.endsWith("0") && findNumberEnd(canonical, 0) == canonical.length()) {
      return List.of(canonical.replaceFirst("0+$", ""), canonical + "-0");
    }
    int separatorIndex = canonical.indexOf('-');
    if (canonical.isEmpty() || separatorIndex != canonical.lastIndexOf('-')) {

      return List.of();
    }
    return separatorIndex < 0
        ? List.of(canonical + "-0")
        : Stream.iterate(canonical + "0", form -> form.length() <= MAX_LENGTH, form -> form + "0")
            .toList();
  }

  private static String stripFractionZeros(String ticket) {
    if (ticket.indexOf('.') < 0) {
      return ticket;
    }
    Matcher decimal = DECIMAL.matcher(ticket);
    return decimal.matches() ? ticket.substring(0, decimal.end(1)) : ticket;
  }

  private static int findNumberEnd(String text, int startIndex) {
    int index = startIndex;
    while (index < text.length() && isDigit(text.charAt(index))) {
      index++;
    }
    return index;
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }
}
