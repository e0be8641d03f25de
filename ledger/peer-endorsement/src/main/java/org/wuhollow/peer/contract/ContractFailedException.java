package org.wuhollow.peer.contract;

/** An installed contract threw, exited, or exceeded a limit. */
public final class ContractFailedException extends RuntimeException {
  public ContractFailedException(String message) {
    super(message, null, false, false);
  }
}
