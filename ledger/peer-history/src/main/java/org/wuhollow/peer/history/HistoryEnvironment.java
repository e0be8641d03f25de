package org.wuhollow.peer.history;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.transaction.AccountKeys;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.peer.ledger.PaymentSums;

/**
 * What the history takes from its peer.
 *
 * @param blocks those of {@code ledger}
 * @param archivedHeight supplies that of the last block that the operator can take offline
 * @param isBackfillPending whether the peer is fetching blocks below its first, as after a snapshot
 * @param paymentSums supplies the payments below the start of a history that lacks blocks
 * @param maxLagBlocks a history that starts further behind also imports the current state
 */
public record HistoryEnvironment(
    Ledger ledger,
    BlockSource blocks,
    LongSupplier archivedHeight,
    BooleanSupplier isBackfillPending,
    Path directory,
    Path initialStateFile,
    Keyring keyring,
    PaymentSums paymentSums,
    IndexerResolver indexers,
    long offHeapBudgetBytes,
    long maxLagBlocks) {
  /** At the peak, importing the state takes less time than following this many blocks. */
  public static final long DEFAULT_MAX_LAG_BLOCKS = 50_000;

  /** Finds the indexer of a contract. It is called from that contract's own thread. */
  @FunctionalInterface
  public interface IndexerResolver {
    BatchIndexer getIndexer(NetworkConfiguration configuration, int contractId);
  }

  /** Returns whether the peer's member gets the payments of that key. */
  boolean isOwnAccount(ByteString stateKey) {
    OrganizationSet guards = deriveGuards(stateKey);
    return guards != null && guards.contains(keyring.getOrganizationId());
  }

  /** The history omits these: validators give them a value that the result does not state. */
  boolean isDebitKey(ByteString stateKey) {
    return AccountKeys.isDebitKey(stateKey)
        && deriveGuards(AccountKeys.getAccountKey(stateKey)) != null;
  }

  /** Updates keep all guard rules, so the latest serve for every block. */
  private @Nullable OrganizationSet deriveGuards(ByteString stateKey) {
    return ledger
        .getConfiguration()
        .getGuardRules(StateKeys.getContractId(stateKey))
        .deriveGuards(stateKey);
  }
}
