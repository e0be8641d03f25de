package org.wuhollow.audit.index;

import org.wuhollow.audit.format.Decoder;

/**
 * Describes one generation of a report index.
 *
 * @param height the last block that its runs include
 * @param minHeight the lowest height whose state, or for totals whose block, it includes
 * @param minTimeMs the time from which its totals are complete
 */
record IndexManifest(long height, long minHeight, long minTimeMs, int runCount) {
  /** Decodes the fields after the indexer's version. */
  static IndexManifest decode(Decoder fields) {
    long height = fields.readUvarint();
    long minHeight = fields.readUvarint();
    long minTimeMs = fields.readUvarint();
    // Two counts of postings, and two fields of earlier releases.
    for (int index = 0; index < 4; index++) {
      fields.readUvarint();
    }
    return new IndexManifest(height, minHeight, minTimeMs, fields.readInt());
  }
}
