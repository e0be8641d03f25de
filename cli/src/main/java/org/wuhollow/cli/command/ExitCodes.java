package org.wuhollow.cli.command;

import com.google.common.base.Throwables;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;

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

  /** Returns whether a cause of {@code failure} is a call that got no answer from the ledger. */
  static boolean isTransient(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(cause -> cause instanceof LedgerException e && isTransient(e.getCode()));
  }

  private static boolean isTransient(ErrorCode code) {
    return switch (code) {
      case REJECTED, INVALID_REQUEST, UNAUTHORIZED, NOT_PERMITTED, REFERENCE_REUSED -> false;
      default -> true;
    };
  }
}
