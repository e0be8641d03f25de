package org.wuhollow.node;

import org.slf4j.LoggerFactory;

/** Receives an error after which the node must not continue, such as a failed write. */
public interface FatalErrorHandler {
  int EXIT_CODE = 70;

  /**
   * Logs the cause and halts. Shutdown hooks do not run, because they could write state that the
   * error has made inconsistent.
   */
  FatalErrorHandler HALT =
      cause -> {
        try {
          LoggerFactory.getLogger(FatalErrorHandler.class)
              .error("The node stops: {}", FailureText.describeFailure(cause), cause);
        } finally {
          Runtime.getRuntime().halt(EXIT_CODE);
        }
      };

  void handleFatalError(Throwable cause);
}
