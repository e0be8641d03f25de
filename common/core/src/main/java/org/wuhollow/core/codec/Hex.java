package org.wuhollow.core.codec;

import java.util.HexFormat;

/** Parses hexadecimal user input. */
public final class Hex {
  private Hex() {}

  public static byte[] parse(String fieldName, String hex) {
    try {
      return HexFormat.of().parseHex(hex);
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException(fieldName + " is not hexadecimal: " + e.getMessage());
    }
  }
}
