package org.wuhollow.cli.command;

/** A command whose exit code 1 states an outcome on the ledger, which most exceptions do not. */
interface OutcomeCommand {
  /** {@code defaultExitCode} is what any other command returns after {@code failure}. */
  int getErrorExitCode(Throwable failure, int defaultExitCode);
}
