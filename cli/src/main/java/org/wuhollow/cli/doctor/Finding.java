package org.wuhollow.cli.doctor;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The result of one check of one node or directory. */
public record Finding(Severity severity, String subject, String check, String message) {
  public enum Severity {
    OK,
    WARNING,
    ERROR;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public String formatLine() {
    return "%s: %s: %s: %s".formatted(severity, subject, check, message);
  }
}
