package org.wuhollow.peer.report;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.peer.index.KeyChange;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.StoredBlock;

/**
 * Sums by how much the blocks above a height, under earlier contract versions, changed invariants.
 */
final class InvariantRollback extends BlockRollback {
  /** The cache weighs a rollback before its sums exist; this allows for about 4,000. */
  private static final int ESTIMATED_BYTES = 1 << 20;

  private final ContractDefinition contract;
  private final Indexer indexer;
  private final Map<String, BigInteger> changesByName = new HashMap<>();

  InvariantRollback(
      ContractDefinition contract, Indexer indexer, long currentHeight, long targetHeight) {
    super(currentHeight, targetHeight);
    this.contract = contract;
    this.indexer = indexer;
  }

  BigInteger getChange(String name) {
    return changesByName.getOrDefault(name, BigInteger.ZERO);
  }

  @Override
  int estimateBytes() {
    return ESTIMATED_BYTES;
  }

  @Override
  void undoBlock(StoredBlock block) {
    KeyChange.listChanges(block, contract, new byte[0]).forEach(this::addChange);
  }

  private void addChange(KeyChange change) {
    try {
      indexer.addInvariantChanges(
          change.toEffect(),
          (name, amount) -> changesByName.merge(name, BigInteger.valueOf(amount), BigInteger::add));
    } catch (RuntimeException _) {
      // The key's guards can endorse a result that the contract would not produce.
    }
  }
}
