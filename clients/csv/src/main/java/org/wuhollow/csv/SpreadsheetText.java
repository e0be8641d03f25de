package org.wuhollow.csv;

import java.util.Set;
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

  /** Month names of English, German, Dutch, French, Spanish, Portuguese and Italian locales. */
  private static final String SHORT_MONTH =
      "(janv?|jän|ene|gen|feb|févr|fev|mars?|mär|mrz|mrt|apr|avr|abr|may|mai|mei|mag|jun|juin|giu|jul|juil|lug|aug|août|ago|sept?|set|oct|okt|out|ott|nov|dec|déc|dez|dic)\\.?";

  /** A spreadsheet writes no month in capitals, so codes such as OUT-2001 and 2-SET are safe. */
  private static final Pattern CONVERSION_RESULT =
      Pattern.compile(
          String.join(
              "|",
              "\\d{1,2}(-|\\. ?)(?=\\p{L}\\p{Ll})(?iu:" + SHORT_MONTH + ")([- ]\\d{2,4})?",
              "(Jan|Feb|Mar|Mrz|Apr|May|Mai|Jun|Jul|Aug|Sept?|Oct|Okt|Nov|Dec|Dez)[- ](19|20)?\\d{2}",
              "\\d{1,2}[./]\\d{1,2}[./](19|20)\\d{2}",
              "\\d([.,]\\d+)?E[+-]\\d{2,3}",
              "#(N/A|NV|#+|[A-Z/0]+[!?])"));

  /** The ledger itself refuses an account, a site or a member that does not exist. */
  private static final Set<String> IDENTIFIER_COLUMNS =
      Set.of("ticket", "grade", "customer", "to_customer", "buyer_customer");

  private SpreadsheetText() {}

  /**
   * Throws {@link CellException} if an identifier is what a spreadsheet makes of another text. The
   * original is lost, so a ticket could be issued twice, or for a customer that does not exist.
   */
  static void checkIdentifier(String column, String cell) {
    if (IDENTIFIER_COLUMNS.contains(column) && CONVERSION_RESULT.matcher(cell).matches()) {
      throw new CellException(
          column,
          "'"
              + cell
              + "' is how a spreadsheet rewrites a text as a date, a number or an error; format the column as text, and enter the value again");
    }
  }

  /** Returns whether {@code text} is certainly kept: a short integer, or most words. */
  static boolean isInert(String text) {
    return INERT_TEXT.matcher(text).matches();
  }

  /** Returns whether {@code word}, which starts with a letter, is read as a date or a boolean. */
  static boolean isConvertedWord(String word) {
    return CONVERTED_WORD.matcher(word).matches();
  }
}
