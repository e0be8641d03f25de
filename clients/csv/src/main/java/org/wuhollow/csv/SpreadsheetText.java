package org.wuhollow.csv;

import java.util.regex.Pattern;

/** Predicts which texts a spreadsheet with an English locale changes when it opens a CSV file. */
final class SpreadsheetText {
  private static final String BOOLEAN = "(true|false)";
  private static final String MONTH_PREFIX =
      "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(r?uary|ch|il|e|y|ust|t|(tem|em|o)?ber)?[ ./-]?";

  private static final Pattern INERT_TEXT =
      Pattern.compile(
          "|0|[1-9]\\d{0,10}|(?!" + BOOLEAN + "$|" + MONTH_PREFIX + "\\d)[\\p{L}\\[{].*",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  private static final Pattern CONVERTED_WORD =
      Pattern.compile(
          BOOLEAN + "|" + MONTH_PREFIX + "(\\d{1,2}[,./-])?\\d{1,4}", Pattern.CASE_INSENSITIVE);

  private SpreadsheetText() {}

  /** Returns whether {@code text} is certainly kept: a short integer, or most words. */
  static boolean isInert(String text) {
    return INERT_TEXT.matcher(text).matches();
  }

  /** Returns whether {@code word}, which starts with a letter, is read as a date or a boolean. */
  static boolean isConvertedWord(String word) {
    return CONVERTED_WORD.matcher(word).matches();
  }
}
