package org.wuhollow.client.reader;

import java.util.Optional;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.ValidityFlag;

/**
 * What holds a reference at {@code height}.
 *
 * @param commit present if a valid transaction holds it
 * @param flag the holder's, which can also be a recorded rejection or a cancellation
 */
public record ReferenceStatus(long height, Optional<Commit> commit, Optional<ValidityFlag> flag) {
  /** Transaction {@code index} of block {@code height}. */
  public record Commit(Hash transactionId, long height, int index) {}
}
