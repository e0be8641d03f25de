package org.wuhollow.peer.reference;

import java.io.IOException;

/** A source of the holders that an index lacks. */
@FunctionalInterface
interface GapSource {
  /**
   * Adds a run that extends the index towards the end of {@code gap}, or returns false if it cannot
   * now.
   */
  boolean fillGap(HeightSpan gap, RunDirectory runs) throws IOException, InterruptedException;
}
