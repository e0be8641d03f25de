package org.wuhollow.cli.command;

/** Exit codes of the commands. */
public final class ExitCodes {
  public static final int SUCCESS = 0;

  /** From {@code invoke}, it means that the operation is never applied. */
  public static final int FAILURE = 1;

  /** The request is wrong, which says nothing about earlier ones. Picocli uses this code too. */
  static final int INVALID_REQUEST = 2;

  /** The caller must repeat the command to learn the outcome. */
  static final int UNSETTLED = 3;

  private ExitCodes() {}
}
