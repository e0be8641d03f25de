package org.wuhollow.node;

import java.util.Locale;

/** The names of the environment variables that stand for settings and options. */
public final class SettingVariables {
  public static final String PREFIX = "WUHOLLOW_";

  private SettingVariables() {}

  /**
   * Returns {@code WUHOLLOW_FOO_BAR} for the setting {@code foo_bar} or option {@code --foo-bar}.
   */
  public static String formatName(String settingOrOption) {
    return PREFIX
        + settingOrOption.replaceFirst("^--", "").replace('-', '_').toUpperCase(Locale.ROOT);
  }
}
