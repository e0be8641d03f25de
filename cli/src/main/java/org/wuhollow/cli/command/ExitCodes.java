package org.wuhollow.cli.command;

/** Exit codes of the commands. Picocli itself exits with 2 on a usage error. */
final class ExitCodes {
  static final int SUCCESS = 0;
  static final int FAILURE = 1;

  /** A transaction has no final status yet. */
  static final int UNRESOLVED = 3;

  private ExitCodes() {}
}
