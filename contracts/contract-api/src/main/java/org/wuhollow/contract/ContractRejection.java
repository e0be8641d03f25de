package org.wuhollow.contract;

/** Refuses a request because of a business rule or an argument. The caller sees the message. */
public class ContractRejection extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ContractRejection(String message) {
    // A rejection is an expected outcome, so it does not pay for a stack trace.
    super(message, null, false, false);
  }
}
