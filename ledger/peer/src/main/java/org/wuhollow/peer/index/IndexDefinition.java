package org.wuhollow.peer.index;

import java.util.Locale;
import org.wuhollow.contract.report.Indexer;

/** One of a contract's three indexes. */
record IndexDefinition(Kind kind, int contractId, Indexer indexer) {
  enum Kind {
    /** Starts from a scan of the state, and starts again when the log has doubled it. */
    TERMS,
    /** Starts from the first block that the peer holds. */
    TOTALS,
    /** Is one scan of the state, and does not follow the blocks. */
    INVARIANTS
  }

  boolean followsBlocks() {
    return kind != Kind.INVARIANTS;
  }

  IndexBuffer createBuffer() {
    return kind == Kind.TERMS
        ? new TermBuffer(contractId, indexer)
        : new TotalBuffer(contractId, indexer);
  }

  String getDirectoryName() {
    return contractId + "-" + kind.name().toLowerCase(Locale.ROOT);
  }
}
