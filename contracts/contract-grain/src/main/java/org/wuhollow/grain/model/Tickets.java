package org.wuhollow.grain.model;

/** Decides when two spellings name the same scale ticket. */
public final class Tickets {
  private Tickets() {}

  /**
   * Removes what a person or a spreadsheet changes in retyping: lower case, the leading zeros of a
   * number, the trailing zeros of a decimal fraction, and separators. Between two numbers, one '-'
   * remains. "t-007" becomes "T7", "12.0" becomes "12", and "26_001" becomes "26-1".
   */
  public static String canonicalize(String ticket) {
    String text = stripFractionZeros(ticket);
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

  private static String stripFractionZeros(String ticket) {
    int pointIndex = findNumberEnd(ticket, 0);
    if (!ticket.startsWith(".", pointIndex)
        || findNumberEnd(ticket, pointIndex + 1) < ticket.length()) {
      return ticket;
    }
    int endIndex = ticket.length();
    while (ticket.charAt(endIndex - 1) == '0') {
      endIndex--;
    }
    return ticket.substring(0, endIndex);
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
