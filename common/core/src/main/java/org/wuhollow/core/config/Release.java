package org.wuhollow.core.config;

/**
 * A release, and the rules versions under which it commits transactions. A release's bundled
 * contracts need its highest rules version, so that version also states which of them it has.
 */
public record Release(String name, int minRulesVersion, int maxRulesVersion) {
  public static final Release CURRENT =
      new Release(
          "0.5.0",
          NetworkConfiguration.MIN_ENDORSED_RULES_VERSION,
          NetworkConfiguration.RULES_VERSION);

  /** Assumed for a node or client that reports no release, as none did before 0.4.0. */
  public static final Release UNREPORTED = new Release("0.3.0", 3, 3);

  public boolean canValidate(int rulesVersion) {
    return rulesVersion <= maxRulesVersion;
  }
}
