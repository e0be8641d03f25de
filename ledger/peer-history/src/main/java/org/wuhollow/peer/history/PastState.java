package org.wuhollow.peer.history;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.transaction.IntegerValues;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateEntry;

/**
 * The ledger's state at a height that a store has reached, as a cache of the rows that later
 * transactions replace. Its look-ups cost a fifth of the store's. A row is the right one if it has
 * the version that a valid transaction read, so the state still serves a store that has fallen
 * behind. Not thread-safe.
 */
final class PastState implements AutoCloseable {
  private @Nullable LedgerSnapshot snapshot;

  /** Takes ownership of {@code next}. */
  void replaceSnapshot(LedgerSnapshot next) {
    close();
    snapshot = next;
  }

  /** Passes the rows that {@code entries} read, and the entries whose row is not known. */
  void findRows(
      List<KeyEntry> entries, Consumer<HistoryRow> rowConsumer, Consumer<KeyEntry> missConsumer) {
    if (snapshot == null) {
      entries.forEach(missConsumer);
      return;
    }
    @Nullable StateEntry[] stored = snapshot.getAll(Lists.transform(entries, KeyEntry::stateKey));
    for (int index = 0; index < stored.length; index++) {
      KeyEntry entry = entries.get(index);
      StateEntry row = stored[index];
      if (row != null && row.version() == entry.readVersion() && isAlsoInHistory(entry, row)) {
        rowConsumer.accept(
            new HistoryRow(
                StateKeys.getContractKey(entry.stateKey()),
                row.version(),
                row.storedGuards(),
                row.value()));
      } else {
        missConsumer.accept(entry);
      }
    }
  }

  /**
   * A delta of 0 gives an integer a new version only in the state. Validators write keys of the
   * identity contract that no result states.
   */
  private static boolean isAlsoInHistory(KeyEntry entry, StateEntry row) {
    return !IntegerValues.isInteger(row.value())
        && StateKeys.getContractId(entry.stateKey()) != StateKeys.IDENTITY_CONTRACT_ID;
  }

  /** Frees the state's files and memory. Another snapshot can follow. */
  @Override
  public void close() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }
}
