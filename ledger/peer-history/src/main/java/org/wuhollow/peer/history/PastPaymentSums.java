package org.wuhollow.peer.history;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.peer.ledger.IndexNotReadyException;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.StoredBlock;

/**
 * Finds an account's payment sum at a height that a store has. The peer knows only the present
 * sums, so for a store that lags this subtracts the payments of the later blocks. It reads each of
 * those once for all accounts. Thread-safe.
 */
final class PastPaymentSums {
  /** The caller then retries, so that a long lag holds no report thread. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);

  /** An account's credits less its debits in all blocks up to {@code height}. */
  record Sum(long height, BigInteger units) {}

  private final HistoryEnvironment environment;
  private final int contractId;

  // The payments in the blocks above lowHeight, and up to highHeight.
  private final Map<ByteString, BigInteger> unitsByAccount = new HashMap<>();
  private final Set<ByteString> undecryptedAccounts = new HashSet<>();
  private long lowHeight;
  private long highHeight;

  PastPaymentSums(HistoryEnvironment environment, int contractId) {
    this.environment = environment;
    this.contractId = contractId;
  }

  /** Returns a sum at or below {@code storeHeight}, or nothing if the peer cannot tell it. */
  Optional<Sum> findSum(LedgerSnapshot state, long storeHeight, ByteString stateKey) {
    return state.getHeight() > storeHeight
        ? subtractLaterPayments(storeHeight, stateKey)
        : environment
            .paymentSums()
            .findSum(state, stateKey)
            .map(units -> new Sum(state.getHeight(), units));
  }

  /** Takes its own snapshot, since that of a reader can be below {@link #highHeight}. */
  private synchronized Optional<Sum> subtractLaterPayments(long storeHeight, ByteString stateKey) {
    if (storeHeight < lowHeight || storeHeight >= highHeight) {
      unitsByAccount.clear();
      undecryptedAccounts.clear();
      lowHeight = storeHeight;
      highHeight = storeHeight;
    }
    try (LedgerSnapshot state = environment.ledger().acquireSnapshot()) {
      long startNanos = System.nanoTime();
      while (highHeight < state.getHeight()) {
        if (System.nanoTime() - startNanos > READ_TIMEOUT.toNanos()) {
          throw new IndexNotReadyException(
              "summing the payments up to height "
                  + state.getHeight()
                  + ": at height "
                  + highHeight);
        }
        listLegs(environment.blocks().readBlock(highHeight + 1)).forEach(this::addLeg);
        highHeight++;
      }
      ByteString account = StateKeys.getContractKey(stateKey);
      BigInteger laterUnits = unitsByAccount.getOrDefault(account, BigInteger.ZERO);
      return environment
          .paymentSums()
          .findSum(state, stateKey)
          .filter(_ -> !undecryptedAccounts.contains(account))
          .map(units -> new Sum(lowHeight, units.subtract(laterUnits)));
    }
  }

  private List<OwnLeg> listLegs(StoredBlock block) {
    List<OwnLeg> legs = new ArrayList<>();
    for (StoredTransaction stored : StoredTransaction.decodeAll(block)) {
      BundleEntry.Transaction entry = stored.findValidEntry();
      if (entry != null && !entry.isCancellation()) {
        TransactionResult result =
            TransactionResult.decode(Proposal.decode(entry.proposal()), entry.result());
        legs.addAll(OwnLeg.listLegs(environment, contractId, result));
      }
    }
    return legs;
  }

  private void addLeg(OwnLeg leg) {
    unitsByAccount.merge(leg.account(), leg.units(), BigInteger::add);
    if (leg.undecrypted() != null) {
      undecryptedAccounts.add(leg.account());
    }
  }
}
