package org.wuhollow.peer.validate;

import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import org.wuhollow.core.crypto.Hash;

/** The decisions and commit hashes of committed blocks. */
public interface DecisionSource {
  /** Returns false also if the block at {@code height} is not at hand. */
  boolean hasCommitHash(long height, Hash commitHash);

  /** Passes each decision at a selected index, and its expiry height, to {@code consumer}. */
  void readDecisions(long height, IntPredicate isSelected, ObjLongConsumer<Decision> consumer);
}
