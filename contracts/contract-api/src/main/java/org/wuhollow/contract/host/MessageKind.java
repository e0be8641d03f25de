package org.wuhollow.contract.host;

/**
 * The first byte of a message. Both ends load these classes from the peer's own release, so the
 * format needs no version.
 */
public enum MessageKind {
  /** From the child, once it has loaded the contract. */
  DESCRIPTOR,
  /** From the peer, before the first invocation and after each change. */
  ORGANIZATIONS,
  /** From the peer. The child reads state until it sends RESULT, REJECTION or a failure. */
  INVOCATION,
  /** From the child. The peer answers with a list of at most one row. */
  GET,
  /** From the child. The peer answers with a list of rows. */
  SCAN,
  /** From the child, as are the next five. {@link VaultServer} answers them. */
  ENCODE_AMOUNT,
  ENCRYPT_ARGUMENT,
  VERIFY_STEPS,
  FIND_AMOUNT,
  FIND_TEXT,
  FIND_BALANCE,
  RESULT,
  /** A RESULT with the conditions of the rejection follows. */
  REJECTION,
  FAILURE,
  /** An Error ended the call. It can leave a class uninitialized, so the child is replaced. */
  FATAL_FAILURE
}
