package org.wuhollow.node;

import org.slf4j.LoggerFactory;

/** Receives an error after which the node must not continue, such as a failed write. */
public interface FatalErrorHandler {
  int EXIT_CODE = 70;

  /** Starts the log message with the cause. Other threads can log after it, until the halt. */
  String MESSAGE_PREFIX = "The node stops: ";

  /**
   * Logs the cause and halts. Shutdown hooks do not run, because they could write state that the
   * error has made inconsistent.
   */
  FatalErrorHandler HALT =
      cause -> {
        try {
          LoggerFactory.getLogger(FatalErrorHandler.class)
              .error(MESSAGE_PREFIX + "{}", FailureText.describeNodeFailure(cause), cause);
        } finally {
          Runtime.getRuntime().halt(EXIT_CODE);
        }
      };

  void handleFatalError(Throwable cause);
}
