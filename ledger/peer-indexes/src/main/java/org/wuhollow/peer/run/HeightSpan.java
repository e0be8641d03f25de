package org.wuhollow.peer.run;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An inclusive range of heights. */
public record HeightSpan(long first, long last) {
  private static final Pattern FILE_NAME = Pattern.compile("0(0[0-9]{18})-0(0[0-9]{18})\\.run");

  public static Optional<HeightSpan> parseFileName(String name) {
    Matcher matcher = FILE_NAME.matcher(name);
    return matcher.matches()
        ? Optional.of(
            new HeightSpan(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2))))
        : Optional.empty();
  }

  public String toFileName() {
    return String.format(Locale.ROOT, "%020d-%020d.run", first, last);
  }

  public boolean contains(long height) {
    return height >= first && height <= last;
  }

  boolean overlaps(HeightSpan other) {
    return other.first <= last && other.last >= first;
  }

  /** Returns the smallest span that contains both. */
  HeightSpan extendTo(HeightSpan other) {
    return new HeightSpan(Math.min(first, other.first), Math.max(last, other.last));
  }

  public boolean contains(HeightSpan other) {
    return other.first >= first && other.last <= last;
  }
}
