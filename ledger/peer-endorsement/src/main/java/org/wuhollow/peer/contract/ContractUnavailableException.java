package org.wuhollow.peer.contract;

/** This peer cannot run a contract now. Another peer may be able to. */
public final class ContractUnavailableException extends RuntimeException {
  public ContractUnavailableException(String message) {
    super(message, null, false, false);
  }
}
