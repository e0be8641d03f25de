package org.wuhollow.cli.command;

import com.google.common.base.Throwables;

/** A command whose exit code 1 states an outcome on the ledger, which most exceptions do not. */
interface OutcomeCommand {
  /** {@code defaultExitCode} is what any other command returns after {@code failure}. */
  default int getErrorExitCode(Throwable failure, int defaultExitCode) {
    boolean isResultLost =
        Throwables.getCausalChain(failure).stream().anyMatch(OutputException.class::isInstance);
    return isResultLost || ExitCodes.isTransient(failure) ? ExitCodes.UNSETTLED : defaultExitCode;
  }
}
