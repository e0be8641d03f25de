package org.wuhollow.core.secret;

import com.google.protobuf.ByteString;

/**
 * The canonical text of an amount, which has no sign and no redundant zero or point. A client
 * commits to it without knowing the scale, and a reader derives it from the units.
 */
final class DecimalText {
  private static final int MAX_DECIMAL_BYTES = 64;

  /** The digits of a {@code long}, and a point. */
  private static final int MAX_AMOUNT_BYTES = 20;

  private DecimalText() {}

  /** Returns any text other than a plain decimal unchanged. */
  static ByteString canonicalizeText(ByteString text) {
    int end = text.size();
    if (end == 0 || end > MAX_DECIMAL_BYTES) {
      return text;
    }
    int pointIndex = end;
    for (int i = 0; i < end; i++) {
      byte character = text.byteAt(i);
      if (character == '.' && pointIndex == end && i > 0 && i < end - 1) {
        pointIndex = i;
      } else if (character < '0' || character > '9') {
        return text;
      }
    }
    int start = 0;
    while (start < pointIndex - 1 && text.byteAt(start) == '0') {
      start++;
    }
    while (end > pointIndex && (end - 1 == pointIndex || text.byteAt(end - 1) == '0')) {
      end--;
    }
    return text.substring(start, end);
  }

  /** {@code units} is at least 0, and {@code scale} at most {@link SecretHeader#MAX_SCALE}. */
  static ByteString formatUnits(long units, int scale) {
    if (units < 0) {
      throw new IllegalArgumentException("units is negative");
    }
    long rest = units;
    int decimalCount = scale;
    while (decimalCount > 0 && rest % 10 == 0) {
      rest /= 10;
      decimalCount--;
    }
    byte[] text = new byte[MAX_AMOUNT_BYTES];
    int start = text.length;
    for (int digitCount = 0; rest > 0 || digitCount <= decimalCount; digitCount++) {
      if (digitCount == decimalCount && digitCount > 0) {
        text[--start] = '.';
      }
      text[--start] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    return ByteString.copyFrom(text, start, text.length - start);
  }
}
