package org.wuhollow.core.config;

/**
 * What each rules version introduces. A node uses a feature only once the configuration has that
 * version, since nodes of the previous release can be running until then. docs/upgrade.md lists
 * those of the newest version.
 */
public enum RulesFeature {
  SUSPENSIONS(2),

  /** Also guards that only a majority satisfies, and functions that suspended members can call. */
  OVERRIDABLE_GUARDS(4),

  /** A header is valid only with the signatures of a quorum, not with f + 1. */
  QUORUM_HEADERS(3),

  /** Encryption keys and secret parameters in the configuration, and secrets in results. */
  SECRETS(4);

  private final int rulesVersion;

  RulesFeature(int rulesVersion) {
    this.rulesVersion = rulesVersion;
  }

  /** Returns the first version that has the feature. */
  public int getRulesVersion() {
    return rulesVersion;
  }

  public boolean isActiveUnder(int activeRulesVersion) {
    return activeRulesVersion >= rulesVersion;
  }
}
