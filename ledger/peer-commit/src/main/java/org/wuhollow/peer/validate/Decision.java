package org.wuhollow.peer.validate;

import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.ValidityFlag;

/**
 * The final verdict of a transaction ID, and the position of the copy that received it.
 *
 * @param takenReference null unless the transaction took a reference under rules version 2
 */
public record Decision(
    Hash transactionId,
    long height,
    int index,
    ValidityFlag flag,
    int subject,
    @Nullable ReferenceId takenReference) {
  /** Returns the height and the index in the form of a version. */
  long position() {
    return Versions.of(height, index);
  }
}
