package org.wuhollow.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.wuhollow.audit.state.StateValue.VERSIONS_PER_BLOCK;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.Result;
import org.wuhollow.audit.model.HistoryIndexer;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.AppliedChange;
import org.wuhollow.audit.validate.CallView;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.ContractDefinition;

/**
 * Sums hashes of the replay's terms and sums, as {@link StoredIndexSum} does for a store. A term
 * counts as a row does in {@link HistoryStoreComparison}. A change of a sum adds its amount times a
 * hash of its name and height, so it does not matter how a block's changes are grouped.
 */
final class HistoryIndexHashes {
  static final byte[] NO_KEY = {};

  private static final int MAX_CACHED_NAME_COUNT = 1 << 18;

  private HistoryIndexHashes() {}

  /** Returns the sum for the rows of one contract at the first height. */
  static long hashState(HistoryIndexer indexer, StateView state, int contractId) {
    var sum = new LongAdder();
    // Millions of rows add to the same few thousand names.
    Map<String, Long> hashesByName = new ConcurrentHashMap<>();
    ToLongFunction<String> nameHasher =
        name -> {
          Long hash = hashesByName.get(name);
          if (hash == null) {
            hash = hashInvariantName(name, 0);
            if (hashesByName.size() < MAX_CACHED_NAME_COUNT) {
              hashesByName.put(name, hash);
            }
          }
          return hash;
        };
    state.forEachRowInParallel(
        contractId, (key, row) -> sum.add(hashRow(indexer, key, row, 0, nameHasher)));
    return sum.sum();
  }

  /** Returns the sum for a row that starts or ends at {@code version}. */
  static long hashRow(HistoryIndexer indexer, byte[] key, @Nullable StateValue row, long version) {
    return row == null
        ? 0
        : hashRow(indexer, key, row, version, name -> hashInvariantName(name, getHeight(version)));
  }

  private static long hashRow(
      HistoryIndexer indexer,
      byte[] key,
      StateValue row,
      long version,
      ToLongFunction<String> nameHasher) {
    long[] sum = {0};
    indexer.indexRow(
        key,
        row.value(),
        row.guards(),
        term -> sum[0] += hashName(HistoryStore.TERM, term.getBytes(UTF_8), key, version),
        (name, amount) -> sum[0] += amount * nameHasher.applyAsLong(name));
    return sum[0];
  }

  private static long hashInvariantName(String name, long height) {
    return hashName(HistoryStore.INVARIANT, name.getBytes(UTF_8), NO_KEY, height);
  }

  static long hashTotals(
      HistoryIndexer indexer,
      ContractDefinition contract,
      ValidatedTransaction validated,
      StateView stateAfter) {
    var sum = new AtomicLong();
    Transaction whole = validated.transaction();
    if (whole == null || whole.result() == null) {
      return 0;
    }
    for (CallView call : CallView.splitCalls(validated, stateAfter)) {
      Transaction transaction = call.validated().transaction();
      if (transaction == null || transaction.result() == null) {
        continue;
      }
      int functionId = transaction.proposal().functionId();
      String function =
          transaction.proposal().contractId() == contract.getId()
                  && functionId < contract.getFunctionsCount()
              ? contract.getFunctions(functionId).getName()
              : "";
      List<Result.KeyEntry> entries =
          transaction.result().keys().stream().filter(entry -> entry.change() != null).toList();
      List<AppliedChange> changes = call.validated().changes();
      for (int index = 0; index < Math.min(entries.size(), changes.size()); index++) {
        AppliedChange change = changes.get(index);
        if (change.contractId() == contract.getId()) {
          indexer.indexChange(
              function,
              change.key(),
              change.before() == null ? null : change.before().value(),
              change.after() == null ? null : change.after().value(),
              entries.get(index).change() instanceof Result.Add,
              whole.result().returnValue(),
              (name, amount) ->
                  sum.addAndGet(
                      amount
                          * hashName(
                              HistoryStore.TOTAL,
                              name.getBytes(UTF_8),
                              NO_KEY,
                              validated.height())));
        }
      }
    }
    return sum.get();
  }

  static long getHeight(long version) {
    return (version - 1) / VERSIONS_PER_BLOCK;
  }

  /** The result is odd, so that no amount other than 0 has the product 0. */
  static long hashName(byte space, byte[] name, byte[] key, long position) {
    var digest = new Digest(Digest.AUDIT_SUMMARY);
    digest.addUvarint(space);
    digest.addUvarint(position);
    digest.addBytes(name);
    digest.addBytes(key);
    return digest.finish().asReadOnlyByteBuffer().getLong() | 1;
  }
}
