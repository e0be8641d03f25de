package org.wuhollow.peer.run;

import java.nio.ByteBuffer;

/** A record of an index, whose encoding has a fixed size and starts with its key. */
public interface RunEntry<E extends RunEntry<E>> {
  /** Decodes the entry at {@code offset}. */
  @FunctionalInterface
  interface Decoder<E> {
    E readEntry(ByteBuffer records, int offset);
  }

  RunKey key();

  void write(ByteBuffer records);

  /** Returns the entry that stands for two with the same key, in either order. */
  E combineWith(E other);

  /**
   * Has a bit for each input, other than blocks, for lack of which the entry is incomplete. Its run
   * is built again once one of those inputs is present.
   */
  default long missingInputs() {
    return 0;
  }

  /** Returns false if the entry is known to come from a block outside {@code span}. */
  default boolean belongsTo(HeightSpan span) {
    return true;
  }
}
