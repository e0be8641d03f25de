package org.wuhollow.contract.spi;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The net effect of a transaction on one key. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Change {
  /** Writes a value; {@code guards} is ascending, or null to keep the stored guards. */
  record Write(byte[] value, @Nullable List<Integer> guards) implements Change {}

  /** Removes the value and the stored guards. */
  record Delete() implements Change {}

  /** Applies at least one delta, in order. */
  record Add(List<Delta> deltas) implements Change {}

  /** An addition whose sum must stay within inclusive bounds. */
  record Delta(long amount, long minimum, long maximum) {}
}
