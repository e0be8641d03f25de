package org.wuhollow.contract.spi;

/** Bounds the length of a contract's message. */
public final class RejectionMessages {
  private static final String MARKER = "...";

  private RejectionMessages() {}

  /**
   * Returns {@code message} if it has at most {@code maxLength} chars, and otherwise a prefix and
   * "...". The prefix never ends in a number, whose first digits would be a false amount.
   */
  public static String truncateMessage(String message, int maxLength) {
    if (message.length() <= maxLength) {
      return message;
    }
    int endIndex = Math.max(0, maxLength - MARKER.length());
    while (endIndex > 0 && canBeIncomplete(message.charAt(endIndex - 1))) {
      endIndex--;
    }
    return message.substring(0, endIndex) + MARKER;
  }

  private static boolean canBeIncomplete(char last) {
    return Character.isDigit(last) || last == '.' || last == ',' || Character.isHighSurrogate(last);
  }
}
