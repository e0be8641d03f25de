package org.wuhollow.orderer;

/** The answer to a submitted configuration update. */
public sealed interface ConfigurationUpdateOutcome {
  /** The update is in the final block at {@code height}. */
  record Installed(long height) implements ConfigurationUpdateOutcome {}

  /** The update can never be installed. */
  record Refused(String reason) implements ConfigurationUpdateOutcome {}

  /** This orderer cannot take the update now; another one may. */
  record Unavailable(String reason) implements ConfigurationUpdateOutcome {}
}
