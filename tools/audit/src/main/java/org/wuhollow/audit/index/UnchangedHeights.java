package org.wuhollow.audit.index;

import static org.wuhollow.audit.format.BadDataException.require;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.wuhollow.audit.format.Decoder;

/** The heights at which, by a peer's invariant monitor, a block changed no invariant. */
final class UnchangedHeights {
  /** A range excludes its lower bound. */
  private final NavigableMap<Long, Long> upperBoundsByLowerBound = new TreeMap<>();

  /** Decodes the fields after the indexer's version. */
  UnchangedHeights(Decoder fields) {
    for (long previousBound = 0; fields.hasRemaining(); ) {
      long lowerBound = fields.readUvarint();
      long upperBound = fields.readUvarint();
      require(
          previousBound <= lowerBound && lowerBound < upperBound, "the ranges are not ascending");
      upperBoundsByLowerBound.put(lowerBound, upperBound);
      previousBound = upperBound;
    }
  }

  boolean contains(long height) {
    Map.Entry<Long, Long> range = upperBoundsByLowerBound.lowerEntry(height);
    return range != null && height <= range.getValue();
  }
}
