package org.wuhollow.client.reader;

import java.util.Optional;
import org.wuhollow.core.crypto.Hash;

/** The valid transaction that has a reference, if there is one up to {@code height}. */
public record ReferenceStatus(long height, Optional<Commit> commit) {
  /** Transaction {@code index} of block {@code height}. */
  public record Commit(Hash transactionId, long height, int index) {}
}
