package org.wuhollow.contract.report;

/** The terms from {@code startTerm} up to but excluding {@code endTerm}, in UTF-8 byte order. */
public record TermRange(String startTerm, String endTerm) {
  /** Omits the terms that continue {@code prefix} with the noncharacter U+10FFFF. */
  public static TermRange ofPrefix(String prefix) {
    return new TermRange(prefix, prefix + Character.toString(Character.MAX_CODE_POINT));
  }
}
