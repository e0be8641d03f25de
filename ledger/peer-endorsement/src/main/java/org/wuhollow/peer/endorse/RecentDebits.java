package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.wuhollow.core.transaction.AccountKeys;
import org.wuhollow.core.transaction.IntegerValues;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.protocol.RecentDebit;

/** Tells a client whose debit has conflicted which table is winning, from the public state. */
final class RecentDebits {
  /** About two seconds under load. An older debit is no sign of a client that uses its table. */
  private static final int MAX_AGE_BLOCKS = 64;

  private RecentDebits() {}

  static List<RecentDebit> listRecentDebits(LedgerSnapshot snapshot, TransactionResult result) {
    List<RecentDebit> debits = new ArrayList<>();
    for (KeyEntry key : result.keys()) {
      ByteString stateKey = key.stateKey();
      StateEntry entry = AccountKeys.isDebitKey(stateKey) ? snapshot.get(stateKey) : null;
      if (entry != null
          && IntegerValues.isInteger(entry.value())
          && snapshot.getHeight() - Versions.getHeight(entry.version()) <= MAX_AGE_BLOCKS) {
        debits.add(
            RecentDebit.newBuilder()
                .setArbiterId(
                    snapshot
                        .getConfiguration()
                        .getGuardRules(StateKeys.getContractId(stateKey))
                        .findArbiter(stateKey))
                .setTableId(IntegerValues.decode(entry.value()))
                .build());
      }
    }
    return debits;
  }
}
