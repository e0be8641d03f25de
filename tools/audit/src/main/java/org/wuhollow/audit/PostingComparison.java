package org.wuhollow.audit;

import static org.wuhollow.audit.format.BadDataException.require;
import static org.wuhollow.audit.state.StateValue.VERSIONS_PER_BLOCK;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.wuhollow.audit.format.Amount;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.SecretValue;

/**
 * Looks up each posting of the replay in a history store, and then requires that the store has no
 * other in those blocks. An amount that the audit cannot decrypt is not compared.
 */
final class PostingComparison {
  private static final String MISMATCH =
      "the postings of an account differ from its re-validated payments and changes";

  private final HistoryStore store;
  private final int contractId;
  private final LongAdder postingCount = new LongAdder();
  private final LongAdder ciphertextCount = new LongAdder();
  private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();

  PostingComparison(HistoryStore store, int contractId) {
    this.store = store;
    this.contractId = contractId;
  }

  /** {@code organizationId} is that of the store's peer, or 0 if it is unknown. Thread-safe. */
  void comparePostings(List<ExpectedPosting> postings, int organizationId) {
    try {
      for (ExpectedPosting expected : postings) {
        if (expected.contractId() != contractId) {
          continue;
        }
        // A store that was built later also applies the guard rules that were added since.
        List<Integer> guardIds = organizationId == 0 ? null : expected.guardIds();
        if (guardIds == null || guardIds.contains(organizationId)) {
          HistoryStore.Posting stored =
              store.findPosting(expected.account(), expected.version(), expected.sequence());
          require(stored == null ? guardIds == null : matchesPosting(stored, expected), MISMATCH);
          postingCount.add(stored == null ? 0 : 1);
          ciphertextCount.add(stored == null || stored.ciphertext() == null ? 0 : 1);
        }
      }
    } catch (RocksDBException | BadDataException e) {
      failure.compareAndSet(null, e);
    }
  }

  /** The compared blocks are those above {@code firstHeight}, which is -1 for the store's base. */
  void finishComparison(long firstHeight, long lastHeight) throws RocksDBException {
    HistoryStore.PostingCounts counts =
        store.countPostings(
            (firstHeight + 1) * VERSIONS_PER_BLOCK, (lastHeight + 1) * VERSIONS_PER_BLOCK);
    if (failure.get() instanceof RocksDBException damage) {
      throw damage;
    }
    if (failure.get() instanceof BadDataException mismatch) {
      throw mismatch;
    }
    require(
        counts.equals(new HistoryStore.PostingCounts(postingCount.sum(), ciphertextCount.sum())),
        MISMATCH);
  }

  private static boolean matchesPosting(HistoryStore.Posting stored, ExpectedPosting expected) {
    if (stored.paymentIndex() != expected.paymentIndex()) {
      return false;
    }
    byte[] ciphertext = stored.ciphertext();
    if (ciphertext == null) {
      return expected.units().get().map(stored.units()::equals).orElse(true);
    }
    // A peer omits the ciphertext of a value with impossibly many readers.
    return expected.amount() instanceof SecretValue secret
        && stored.units().signum() == 0
        && stored.hasUndecrypted()
        && ciphertext.length > 0
        && ciphertext[0] == (expected.isDebit() ? 1 : 0)
        && (ciphertext.length == 1 || secret.equals(decodeCiphertext(ciphertext)));
  }

  private static Amount decodeCiphertext(byte[] ciphertext) {
    return SecretValue.decodeStored(Arrays.copyOfRange(ciphertext, 1, ciphertext.length));
  }
}
