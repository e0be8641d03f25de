package org.wuhollow.peer.endorse;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.spi.BlockTimeBounds;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.ReadBudget;
import org.wuhollow.peer.ledger.LedgerSnapshot;

/** Shows the contracts of one proposal their keys of a snapshot, and charges one read budget. */
final class ProposalReads {
  private final LedgerSnapshot snapshot;
  private final ReadBudget budget;

  /** Null unless the record of a rejection may need the reads. */
  private final @Nullable SortedMap<Integer, RecordingStateReader> recordersByContractId;

  ProposalReads(LedgerSnapshot snapshot, boolean isRecorded) {
    this.snapshot = snapshot;
    budget = ReadBudget.forBlock(snapshot.getConfiguration().getLimits());
    // Validation also reads the creator's identity record.
    budget.chargeKey(0);
    recordersByContractId = isRecorded ? new TreeMap<>() : null;
  }

  NetworkConfiguration getConfiguration() {
    return snapshot.getConfiguration();
  }

  StateReader getReader(int contractId) {
    var reader = new ChargingStateReader(new SnapshotStateReader(snapshot, contractId), budget);
    return recordersByContractId == null
        ? reader
        : recordersByContractId.computeIfAbsent(contractId, _ -> new RecordingStateReader(reader));
  }

  /**
   * Returns a reader that rejects once the budget is exceeded. A transaction retains what it reads,
   * so a check at the end of each call would not bound its memory.
   */
  StateReader getLimitedReader(int contractId) {
    StateReader reader = getReader(contractId);
    return new StateReader() {
      @Override
      public @Nullable Row get(byte[] key) {
        checkBudget();
        return reader.get(key);
      }

      @Override
      public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
        checkBudget();
        return reader.scan(startKey, endKey, rowLimit);
      }
    };
  }

  /** Throws {@link ContractRejection} if the reads exceed the budget. */
  void checkBudget() {
    if (budget.isExceeded()) {
      throw new ContractRejection(
          "the transaction exceeds the read budget of a block; read fewer keys, ranges or bytes");
    }
  }

  /** Returns whether validators could also read each scanned row as a key, within one budget. */
  boolean fitsBudgetTwice() {
    ReadBudget remainder = budget.copyRemainder();
    remainder.chargeUsageOf(budget);
    return !remainder.isExceeded();
  }

  /** Returns whether {@link #buildReads} has everything that was read. */
  boolean isComplete() {
    return Objects.requireNonNull(recordersByContractId).values().stream()
        .allMatch(RecordingStateReader::isComplete);
  }

  /** Returns the reads by contract ID. */
  SortedMap<Integer, SimulationResult> buildReads(BlockTimeBounds timeBounds) {
    return new TreeMap<>(
        Maps.transformValues(
            Objects.requireNonNull(recordersByContractId),
            reader -> reader.buildReads(timeBounds)));
  }
}
