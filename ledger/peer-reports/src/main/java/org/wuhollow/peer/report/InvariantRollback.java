package org.wuhollow.peer.report;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.contract.spi.StateReader.Row;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.peer.index.BlockSource;
import org.wuhollow.peer.index.IndexNotReadyException;
import org.wuhollow.peer.index.InvariantAmounts;
import org.wuhollow.peer.index.KeyChange;
import org.wuhollow.protocol.ContractDefinition;

/**
 * Sums by how much the blocks between a height and the start of the index changed the invariants.
 * Each replaced value costs a block read, so a request can end within a block.
 */
final class InvariantRollback {
  private static final long MAX_REQUEST_NANOS = Duration.ofMillis(500).toNanos();

  private final ContractDefinition contract;
  private final InvariantAmounts amounts;
  private final long targetHeight;
  private final Map<String, BigInteger> changesByName = new HashMap<>();
  private long height;
  private int changeIndex;

  InvariantRollback(
      ContractDefinition contract, Indexer indexer, long startHeight, long targetHeight) {
    this.contract = contract;
    this.targetHeight = targetHeight;
    amounts = new InvariantAmounts(indexer);
    height = startHeight;
  }

  /** Throws {@link IndexNotReadyException} if the pass must continue in the next request. */
  BigInteger computeChange(
      String name, BlockSource blocks, HistoricalState state, RangeSet<Long> unchangedHeights) {
    long startNanos = System.nanoTime();
    BooleanSupplier isBudgetSpent = () -> System.nanoTime() - startNanos > MAX_REQUEST_NANOS;
    while (height > targetHeight) {
      if (isBudgetSpent.getAsBoolean()) {
        throw new IndexNotReadyException("reading the history of sums: at height " + height);
      }
      Range<Long> unchanged = unchangedHeights.rangeContaining(height);
      if (unchanged != null && changeIndex == 0) {
        height = unchanged.lowerEndpoint();
      } else {
        addChanges(
            amounts.streamChanges(blocks.readBlock(height), contract).toList(),
            state,
            isBudgetSpent);
      }
    }
    return changesByName.getOrDefault(name, BigInteger.ZERO);
  }

  /** Adds one of the block's changes at least, so that every request makes progress. */
  private void addChanges(
      List<KeyChange> changes, HistoricalState state, BooleanSupplier isBudgetSpent) {
    while (changeIndex < changes.size()) {
      addChange(changes.get(changeIndex), state);
      changeIndex++;
      if (isBudgetSpent.getAsBoolean()) {
        return;
      }
    }
    changeIndex = 0;
    height--;
  }

  private void addChange(KeyChange change, HistoricalState state) {
    ByteString key = change.entry().stateKey();
    if (change.entry().change() instanceof Change.Add) {
      InvariantAmounts.addDifference(
          changesByName,
          Map.of(),
          amounts.computeAmounts(key, IntegerValues.encode(change.sumDeltas()), List.of()));
      return;
    }
    Row replaced = state.findReplacedRow(change);
    List<Integer> guards = replaced == null ? List.of() : replaced.guards();
    InvariantAmounts.addDifference(
        changesByName,
        replaced == null ? Map.of() : amounts.computeAmounts(key, replaced.value(), guards),
        change.entry().change() instanceof Change.Write write
            ? amounts.computeAmounts(
                key,
                write.value().toByteArray(),
                write.guards() == null ? guards : write.guards().toList())
            : Map.of());
  }
}
