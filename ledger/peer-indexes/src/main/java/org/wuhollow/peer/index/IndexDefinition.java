package org.wuhollow.peer.index;

import com.google.protobuf.ByteString;
import java.util.Locale;
import java.util.function.UnaryOperator;
import org.wuhollow.contract.report.Indexer;

/**
 * One of a contract's three indexes. Only the invariants use {@code tracker}, and only the totals
 * {@code initialValues}.
 */
record IndexDefinition(
    Kind kind,
    int contractId,
    Indexer indexer,
    InvariantTracker tracker,
    UnaryOperator<ByteString> initialValues) {
  enum Kind {
    /** Starts from a scan of the state, and starts again when the log has doubled it. */
    TERMS,
    /**
     * Starts from the first block that the peer holds if {@link BlockSummary} bounds the earlier
     * ones, and otherwise from block 1.
     */
    TOTALS,
    /** Starts from a scan of the state, and starts again when its tracker cannot continue. */
    INVARIANTS
  }

  IndexBuffer createBuffer() {
    return kind == Kind.TERMS ? new TermBuffer(contractId, indexer) : new TotalBuffer(indexer);
  }

  String getDirectoryName() {
    return contractId + "-" + kind.name().toLowerCase(Locale.ROOT);
  }
}
