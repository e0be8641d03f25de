package org.wuhollow.peer.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.peer.index.BlockSource;
import org.wuhollow.peer.index.ContractIndexes;
import org.wuhollow.peer.index.KeyChange;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.StoredBlock;

/**
 * Subtracts the blocks above a height from the totals of a period. Block time can step back, so the
 * index's intervals do not tell which blocks those are.
 */
final class TotalsRollback extends BlockRollback {
  private static final int SUM_BYTES = 250;

  private final ContractDefinition contract;
  private final ContractIndexes indexes;
  private final ReportProgress.TotalsTarget target;
  private final Map<String, BigInteger> sums;

  TotalsRollback(
      ContractDefinition contract,
      ContractIndexes indexes,
      ReportProgress.TotalsTarget target,
      Map<String, BigInteger> currentSums,
      long currentHeight) {
    super(currentHeight, target.height());
    this.contract = contract;
    this.indexes = indexes;
    this.target = target;
    sums = new HashMap<>(currentSums);
  }

  Map<String, BigInteger> getSums() {
    return Collections.unmodifiableMap(sums);
  }

  @Override
  int estimateBytes() {
    return SUM_BYTES * sums.size();
  }

  @Override
  void undoBlock(StoredBlock block) {
    long timeMs = BlockSource.decodeHeader(block).timeMs();
    if (timeMs < target.startMs() || timeMs >= target.endMs()) {
      return;
    }
    // This can end the request, so it precedes every change of the sums.
    List<Indexer.KeyEffect> effects =
        indexes.getIndexer().getTotalKeyPrefixes().stream()
            .flatMap(
                prefix -> KeyChange.listChanges(block, contract, prefix.getBytes(UTF_8)).stream())
            .map(change -> change.toEffect(indexes.findReplacedInteger(change)))
            .toList();
    effects.forEach(this::undoEffect);
  }

  private void undoEffect(Indexer.KeyEffect effect) {
    try {
      indexes
          .getIndexer()
          .addTotals(
              effect,
              (name, amount) ->
                  sums.computeIfPresent(
                      name, (_, sum) -> sum.subtract(BigInteger.valueOf(amount))));
    } catch (RuntimeException _) {
      // The index also leaves this change out, and logs it.
    }
  }
}
