package org.wuhollow.peer.run;

import java.io.IOException;

/** A source of the entries that an index lacks. */
@FunctionalInterface
public interface GapSource<E extends RunEntry<E>> {
  /**
   * Adds a run that extends the index towards the end of {@code gap}, or returns false if it cannot
   * now.
   */
  boolean fillGap(HeightSpan gap, RunDirectory<E> runs) throws IOException, InterruptedException;
}
