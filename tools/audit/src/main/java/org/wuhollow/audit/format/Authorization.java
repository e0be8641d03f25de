package org.wuhollow.audit.format;

import com.google.protobuf.ByteString;

/** How a bundle entry shows that its identity requested it. */
public sealed interface Authorization {
  /** The identity signed the transaction ID. */
  record Direct(ByteString signature) implements Authorization {}

  /** The identity signed a delegation to the bundle's session key. */
  record InlineDelegation(long expiryMs, ByteString signature) implements Authorization {}

  /** The entry at {@code position}, in the form of a version, holds the delegation. */
  record RecordedDelegation(long position) implements Authorization {}
}
