package org.wuhollow.cli.command;

import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * Escapes the characters by which another member's text could start a line or control a terminal.
 * The escapes are those of JSON, so a JSON document keeps its value.
 */
final class ControlCharacters {
  private static final String CHARACTERS =
      "\\p{Cc}\\p{Cs}\\p{Zl}\\p{Zp}\\x{202a}-\\x{202e}\\x{2066}-\\x{2069}";
  private static final Pattern IN_LINE = Pattern.compile("[" + CHARACTERS + "&&[^\\t]]");
  private static final Pattern IN_LINES = Pattern.compile("[" + CHARACTERS + "&&[^\\t\\n]]");

  private ControlCharacters() {}

  static String escapeLine(String line) {
    return escapeMatches(IN_LINE, line);
  }

  /** Keeps the line feeds of {@code text}. */
  static String escapeLines(String text) {
    return escapeMatches(IN_LINES, text);
  }

  private static String escapeMatches(Pattern pattern, String text) {
    return pattern
        .matcher(text)
        .replaceAll(match -> "\\\\u" + HexFormat.of().toHexDigits(match.group().charAt(0)));
  }
}
