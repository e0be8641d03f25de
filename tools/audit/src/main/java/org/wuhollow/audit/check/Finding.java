package org.wuhollow.audit.check;

import org.jspecify.annotations.Nullable;

/**
 * A failed check, or a warning.
 *
 * @param peer the peer whose copy is at fault, or null if the ledger itself is
 * @param height the block, or null if the finding concerns no single block
 */
public record Finding(@Nullable String peer, @Nullable Long height, String message) {
  /** Returns one line. A message can quote keys that another member chose. */
  @Override
  public String toString() {
    String text =
        (peer == null ? "" : "peer " + peer + ": ")
            + (height == null ? "" : "block " + height + ": ")
            + message;
    return text.replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}]", " ");
  }
}
