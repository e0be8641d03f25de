package org.wuhollow.peer.contract;

/** This peer cannot run a contract now. Another peer may be able to. */
public sealed class ContractUnavailableException extends RuntimeException {
  /** The JAR is missing or damaged, or its process does not start. An admin must act. */
  public static final class StartFailedException extends ContractUnavailableException {
    StartFailedException(String message) {
      super(message);
    }
  }

  public ContractUnavailableException(String message) {
    super(message, null, false, false);
  }
}
