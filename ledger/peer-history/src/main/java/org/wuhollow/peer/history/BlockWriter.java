package org.wuhollow.peer.history;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.CallsByKey;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.ExecutedCall;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.KeyView;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.ResultView;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.StoredBlock;

/** Writes what consecutive blocks did to one contract to one batch. */
final class BlockWriter {
  private record Transaction(ProposalView proposal, TransactionResult result, long version) {}

  private final List<Transaction> transactions = new ArrayList<>();
  private final StoreBatch batch;
  private final HistoryEnvironment environment;
  private final int contractId;
  private final RowWriter rows;
  private final PastState pastState;
  private final PostingWriter postings;
  private final ResultView resultView = new ResultView();

  BlockWriter(
      HistoryEnvironment environment,
      int contractId,
      StoreBatch batch,
      RowWriter rows,
      PastState pastState,
      Map<ByteString, StoredPosting> lastPostings) {
    this.batch = batch;
    this.environment = environment;
    this.contractId = contractId;
    this.rows = rows;
    this.pastState = pastState;
    postings = new PostingWriter(environment, contractId, batch, lastPostings);
  }

  /** A block whose time steps back must be the first of its batch. */
  static void writeTime(StoreBatch batch, StoreHead previous, BlockHeader header) {
    long version = Versions.of(header.height(), 0);
    byte[] timeKey = StoreKeys.createTimeKey(header.timeMs());
    if (header.timeMs() < previous.timeMs()) {
      var reader =
          TemporalReader.afterBlock(batch.getSnapshot(), previous.height(), previous.height());
      try (TemporalCursor laterTimes = reader.openCursor(new byte[] {StoreKeys.TIME}, timeKey)) {
        for (var entry = laterTimes.readNext(); entry != null; entry = laterTimes.readNext()) {
          batch.closeEntry(entry, version);
        }
      }
    }
    batch.replaceEntry(
        header.timeMs() > previous.timeMs() ? null : batch.findOpenEntry(timeKey),
        new TemporalEntry(timeKey, version, new byte[0]));
    batch.putValue(
        StoreKeys.createNumberKey(StoreKeys.BLOCK_TIME, header.height()),
        Longs.toByteArray(header.timeMs()));
  }

  void addBlock(StoredBlock block, long height) {
    for (StoredTransaction stored : StoredTransaction.decodeAll(block)) {
      BundleEntry.Transaction transaction = stored.findValidEntry();
      if (transaction == null) {
        continue;
      }
      ProposalView proposal = ProposalView.parse(transaction.proposal());
      resultView.readResult(
          proposal, new ByteReader(transaction.result()), NetworkConfiguration.RULES_VERSION);
      if (changesContract()) {
        transactions.add(
            new Transaction(proposal, resultView.toResult(), Versions.of(height, stored.index())));
      }
    }
  }

  /** Call it after the last block. */
  void writeTransactions() {
    List<KeyEntry> replacedEntries = new ArrayList<>();
    for (Transaction transaction : transactions) {
      for (KeyEntry entry : transaction.result().keys()) {
        if (isOwnChange(entry) && changesRow(entry) && entry.readVersion() != Versions.ABSENT) {
          replacedEntries.add(entry);
        }
      }
    }
    List<byte[]> unknownKeys = new ArrayList<>();
    pastState.findRows(
        replacedEntries,
        row -> batch.cacheOpenEntry(row.encode()),
        entry ->
            unknownKeys.add(
                StoreKeys.createKey(StoreKeys.ROW, StateKeys.getContractKey(entry.stateKey()))));
    batch.prefetchOpenEntries(unknownKeys);
    transactions.forEach(each -> writeTransaction(each.proposal(), each.result(), each.version()));
    rows.runIndexer();
  }

  private boolean isOwnChange(KeyEntry entry) {
    return entry.change() != null
        && StateKeys.getContractId(entry.stateKey()) == contractId
        && !environment.isDebitKey(entry.stateKey());
  }

  /** A credit is a delta of 0, which must not cost a new row. */
  private static boolean changesRow(KeyEntry entry) {
    return !(entry.change() instanceof Change.Add add && CallDeltas.sumDeltas(add.deltas()) == 0);
  }

  private boolean changesContract() {
    for (int index = 0; index < resultView.keyCount(); index++) {
      KeyView key = resultView.getKey(index);
      if (key.isChanged() && key.getContractId() == contractId) {
        return true;
      }
    }
    return false;
  }

  private void writeTransaction(ProposalView proposal, TransactionResult result, long version) {
    // Shared by all keys with totals. Most transactions have none.
    CallsByKey calls = null;
    byte[] returnValue = {};
    for (int index = 0; index < result.keys().size(); index++) {
      KeyEntry entry = result.keys().get(index);
      Change change = entry.change();
      if (change == null || !isOwnChange(entry)) {
        continue;
      }
      ByteString key = StateKeys.getContractKey(entry.stateKey());
      HistoryRow replaced = null;
      if (changesRow(entry)) {
        RowWriter.StoredRow stored =
            entry.readVersion() == Versions.ABSENT ? null : rows.findRow(key);
        replaced = stored == null ? null : stored.row();
        HistoryRow row = applyChange(key, replaced, change, version);
        rows.replaceRow(key, stored, row, version);
        postings.addPublicChange(
            entry.stateKey(), version, getIntegerOrZero(row).subtract(getIntegerOrZero(replaced)));
      }
      if (rows.hasTotals(key)) {
        if (calls == null) {
          calls = new CallsByKey(result.listCalls(proposal));
          returnValue = result.returnValue().toByteArray();
        }
        listEffects(entry, index, calls, returnValue, replaced)
            .forEach(effect -> rows.addEffect(effect, Versions.getHeight(version)));
      }
    }
    if (!result.secrets().payments().isEmpty()) {
      postings.addPayments(result, version);
    }
  }

  private static @Nullable HistoryRow applyChange(
      ByteString key, @Nullable HistoryRow replaced, Change change, long version) {
    OrganizationSet guards = replaced == null ? OrganizationSet.EMPTY : replaced.guards();
    return switch (change) {
      case Change.Delete _ -> null;
      case Change.Write write ->
          new HistoryRow(
              key, version, Objects.requireNonNullElse(write.guards(), guards), write.value());
      case Change.Add add -> {
        long integer =
            Objects.requireNonNull(replaced, "a valid delta has no row")
                .findInteger()
                .orElseThrow();
        yield new HistoryRow(
            key,
            version,
            guards,
            ByteString.copyFrom(
                IntegerValues.encode(integer + CallDeltas.sumDeltas(add.deltas()))));
      }
    };
  }

  /** Returns one effect for each function call that changed the key. */
  private List<Indexer.KeyEffect> listEffects(
      KeyEntry entry,
      int keyIndex,
      CallsByKey calls,
      byte[] returnValue,
      @Nullable HistoryRow replaced) {
    String key = StateKeys.getContractKey(entry.stateKey()).toStringUtf8();
    List<Indexer.KeyEffect> effects = new ArrayList<>();
    if (!(entry.change() instanceof Change.Add add)) {
      ByteString before = replaced == null ? null : replaced.value();
      for (CallsByKey.Interim interim : calls.listInterims(keyIndex)) {
        ByteString after = interim.write() == null ? null : interim.write().value();
        effects.add(describeWrite(interim.call(), key, before, after, returnValue));
        before = after;
      }
      effects.add(
          describeWrite(
              calls.findLastChanging(keyIndex),
              key,
              before,
              entry.change() instanceof Change.Write write ? write.value() : null,
              returnValue));
      return effects;
    }
    CallDeltas.visitSums(
        add,
        calls,
        keyIndex,
        (call, sum) ->
            effects.add(
                new Indexer.KeyEffect(
                    getFunctionName(call),
                    key,
                    null,
                    sum,
                    returnValue,
                    false,
                    OptionalLong.empty())));
    return effects;
  }

  /** {@code before} and {@code after} are null for an absent key. */
  private Indexer.KeyEffect describeWrite(
      @Nullable ExecutedCall call,
      String key,
      @Nullable ByteString before,
      @Nullable ByteString after,
      byte[] returnValue) {
    return new Indexer.KeyEffect(
        getFunctionName(call),
        key,
        after == null ? null : after.toByteArray(),
        0,
        returnValue,
        before != null,
        before == null || before.size() != Long.BYTES
            ? OptionalLong.empty()
            : OptionalLong.of(IntegerValues.decode(before.toByteArray())));
  }

  private String getFunctionName(@Nullable ExecutedCall call) {
    FunctionDefinition function =
        call == null || call.function().contractId() != contractId
            ? null
            : call.function().findDefinition(environment.ledger().getConfiguration());
    return function == null ? "" : function.getName();
  }

  private static BigInteger getIntegerOrZero(@Nullable HistoryRow row) {
    return row == null ? BigInteger.ZERO : BigInteger.valueOf(row.findInteger().orElse(0));
  }
}
