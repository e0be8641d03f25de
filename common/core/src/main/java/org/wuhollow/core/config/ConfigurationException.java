package org.wuhollow.core.config;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;

/** A genesis, configuration or update breaks a rule. The message is for users. */
public final class ConfigurationException extends RuntimeException {
  public ConfigurationException(String message) {
    super(message);
  }

  @FormatMethod
  static void require(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new ConfigurationException(String.format(Locale.ROOT, format, arguments));
    }
  }
}
