package org.wuhollow.peer.reference;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.peer.run.EntryTable;
import org.wuhollow.peer.run.GapSource;
import org.wuhollow.peer.run.HeightSpan;
import org.wuhollow.peer.run.IndexKind;
import org.wuhollow.peer.run.RunDirectory;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.protocol.ValidityFlag;

/** Fills the heights of rules version 1 from the state, where each of its references is a key. */
final class StateKeySource implements GapSource<Holder> {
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
  public boolean fillGap(HeightSpan gap, RunDirectory<Holder> runs)
      throws IOException, InterruptedException {
    if (gap.first() > lastHeight) {
      return false;
    }
    runs.addTables(new HeightSpan(1, lastHeight), new TableIterator());
    return true;
  }

  /** No key changes after its creation, so each scan can use another snapshot. */
  private final class TableIterator implements Iterator<EntryTable<Holder>> {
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
    public EntryTable<Holder> next() {
      var table = new EntryTable<>(IndexKind.REFERENCES, Holder::read);
      while (hasNext() && table.getSize() < TABLE_HOLDERS) {
        try (LedgerSnapshot snapshot = ledger.acquireSnapshot()) {
          List<StateRow> rows = snapshot.scan(startKey, endKey, SCAN_ROWS);
          // A peer that catches up has committed later blocks since lastHeight was read.
          rows.stream()
              .map(this::convertRow)
              .filter(holder -> holder.getHeight() <= lastHeight)
              .forEach(table::addEntry);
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
          Holder.computeKey(row.stateKey().substring(prefix.size())),
          row.entry().version(),
          ValidityFlag.VALID,
          Holder.UNKNOWN_REQUEST,
          Hash.fromBytes(row.entry().value()));
    }
  }
}
