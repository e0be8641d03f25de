package org.wuhollow.audit;

import static org.wuhollow.audit.format.BadDataException.require;
import static org.wuhollow.audit.state.StateValue.VERSIONS_PER_BLOCK;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.state.PaymentSums;

/**
 * Checks that the postings of each account in a history store add up to the replay's payments
 * between two heights, as far as the audit can decrypt those. The replay has an account's sum only
 * at its current height, so each method reads the store at once.
 */
final class PostingComparison {
  private final HistoryStore store;
  private final int contractId;

  /** The replay's sum less the store's at the first height, unless that is 0. */
  private final Map<ByteString, BigInteger> offsetsByAccount = new HashMap<>();

  private @Nullable Exception failure;

  PostingComparison(HistoryStore store, int contractId) {
    this.store = store;
    this.contractId = contractId;
  }

  void startComparison(PaymentSums sums, long height) {
    visitOffsets(
        sums,
        height,
        (account, offset) -> {
          if (offset.signum() != 0) {
            offsetsByAccount.put(account, offset);
          }
        });
  }

  void endComparison(PaymentSums sums, long height) {
    visitOffsets(
        sums,
        height,
        (account, offset) ->
            require(
                offset.equals(offsetsByAccount.getOrDefault(account, BigInteger.ZERO)),
                "the postings of an account differ from its re-validated payments"));
    offsetsByAccount.clear();
  }

  void throwFailure() throws RocksDBException {
    if (failure instanceof RocksDBException damage) {
      throw damage;
    }
    if (failure instanceof BadDataException mismatch) {
      throw mismatch;
    }
  }

  private void visitOffsets(
      PaymentSums sums, long height, BiConsumer<ByteString, BigInteger> visitor) {
    try {
      store.visitPaymentSums(
          (height + 1) * VERSIONS_PER_BLOCK,
          (account, storedSum) ->
              sums.findSum(contractId, account)
                  .ifPresent(sum -> visitor.accept(account, sum.subtract(storedSum))));
    } catch (RocksDBException | BadDataException e) {
      failure = failure == null ? e : failure;
    }
  }
}
