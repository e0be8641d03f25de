package org.wuhollow.peer.endorse;

import com.google.common.collect.Maps;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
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

  boolean exceedsBudget() {
    return budget.isExceeded();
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
