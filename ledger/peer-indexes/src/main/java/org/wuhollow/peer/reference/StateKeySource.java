package org.wuhollow.peer.reference;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.protocol.ValidityFlag;

/** Fills the heights of rules version 1 from the state, where each of its references is a key. */
final class StateKeySource implements GapSource {
  private static final int SCAN_ROWS = 1 << 12;
  private static final int TABLE_HOLDERS = 1 << 18;

  private final LedgerView ledger;
  private final int organizationId;
  private final long lastHeight;

  /** The blocks up to {@code lastHeight} are known to follow rules version 1. */
  StateKeySource(LedgerView ledger, int organizationId, long lastHeight) {
    this.ledger = ledger;
    this.organizationId = organizationId;
    this.lastHeight = lastHeight;
  }

  @Override
  public boolean fillGap(HeightSpan gap, RunDirectory runs)
      throws IOException, InterruptedException {
    if (gap.first() > lastHeight) {
      return false;
    }
    runs.addTables(new HeightSpan(1, lastHeight), new TableIterator());
    return true;
  }

  /** No key changes after its creation, so each scan can use another snapshot. */
  private final class TableIterator implements Iterator<HolderTable> {
    private final ByteString prefix =
        StateKeys.createReferenceKey(organizationId, ByteString.EMPTY);

    /** The prefix ends in a slash, which the digit 0 follows. */
    private final ByteString endKey =
        prefix.substring(0, prefix.size() - 1).concat(ByteString.copyFromUtf8("0"));

    private ByteString startKey = prefix;

    @Override
    public boolean hasNext() {
      return !startKey.equals(endKey);
    }

    @Override
    public HolderTable next() {
      var table = new HolderTable();
      while (hasNext() && table.getSize() < TABLE_HOLDERS) {
        try (LedgerSnapshot snapshot = ledger.acquireSnapshot()) {
          List<StateRow> rows = snapshot.scan(startKey, endKey, SCAN_ROWS);
          // A peer that catches up has committed later blocks since lastHeight was read.
          rows.stream()
              .map(this::convertRow)
              .filter(holder -> holder.getHeight() <= lastHeight)
              .forEach(table::addHolder);
          startKey =
              rows.size() < SCAN_ROWS
                  ? endKey
                  : StateKeys.createSuccessor(rows.getLast().stateKey());
        }
      }
      return table;
    }

    private Holder convertRow(StateRow row) {
      return new Holder(
          ReferenceKey.of(row.stateKey().substring(prefix.size())),
          row.entry().version(),
          ValidityFlag.VALID,
          Holder.UNKNOWN_REQUEST,
          Hash.fromBytes(row.entry().value()));
    }
  }
}
