package org.wuhollow.contract.host;

/**
 * The first byte of a message. Both ends load these classes from the peer's own release, so the
 * format needs no version.
 *
 * <p>The two ends send frames alternately. A frame has one message for each unfinished call of the
 * current batch, in the order of the calls.
 */
public enum MessageKind {
  /** From the child, once it has loaded the contract. */
  DESCRIPTOR,
  /** From the peer: a number of calls. The first message of each follows in the same frame. */
  BATCH,
  /** From the peer. The child sends requests until it sends RESULT, REJECTION or a failure. */
  FUNCTION,
  /** A request of the child. The response has a list of at most one row. */
  GET,
  /** A request of the child. The response has a list of rows. */
  SCAN,
  /** A request of the child, as are the next five. {@link VaultProxy} sends them. */
  ENCODE_AMOUNT,
  ENCRYPT_ARGUMENT,
  VERIFY_STEPS,
  FIND_AMOUNT,
  FIND_TEXT,
  FIND_BALANCE,
  /** A request of the child: a {@link RemoteMethod} of a report's source. */
  REPORT_SOURCE,
  /** A request of the child to run a function of another contract. */
  CONTRACT_CALL,
  /** From the peer, like FUNCTION, as is the next. */
  REPORT,
  EFFECTS_CHECK,
  /** From the peer: a method of {@link ContractInspector}. */
  INSPECTION,
  /** From the peer, before the response to a request. The child ends it by RESPONSE or FAILURE. */
  CALLBACK,
  /** For a request or a callback that succeeded. */
  RESPONSE,
  RESULT,
  /** From the peer, for a request that failed. From the child, the conditions follow the text. */
  REJECTION,
  FAILURE,
  /** An Error ended the call. It can leave a class uninitialized, so the child is replaced. */
  FATAL_FAILURE
}
