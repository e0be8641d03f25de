package org.wuhollow.peer.balance;

import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.run.EntryTable;
import org.wuhollow.peer.run.IndexKind;
import org.wuhollow.peer.run.StoredBlockSource;
import org.wuhollow.protocol.StoredBlock;

/**
 * The sums of single blocks: those of the latest from memory, and others from the block log. One
 * thread adds; any reads.
 */
final class BlockSums {
  private static final int MAX_RETAINED_BLOCKS = 512;
  private static final int MAX_RETAINED_SUMS = 1 << 15;

  private final Ledger ledger;
  private final PaymentDecoder decoder;
  private final Map<Long, EntryTable<AccountSum>> retainedTables = new ConcurrentHashMap<>();
  private int retainedSumCount;

  BlockSums(Ledger ledger, PaymentDecoder decoder) {
    this.ledger = ledger;
    this.decoder = decoder;
  }

  static EntryTable<AccountSum> createTable() {
    return new EntryTable<>(IndexKind.BALANCES, AccountSum::read);
  }

  /** Heights must be consecutive, and {@code sums} must not change afterwards. */
  void retainSums(long height, EntryTable<AccountSum> sums) {
    while (retainedTables.size() >= MAX_RETAINED_BLOCKS || retainedSumCount > MAX_RETAINED_SUMS) {
      retainedSumCount -=
          Objects.requireNonNull(retainedTables.remove(height - retainedTables.size())).getSize();
    }
    retainedTables.put(height, sums);
    retainedSumCount += sums.getSize();
  }

  /** Returns nothing if the block is needed and offline. The caller must not change the table. */
  Optional<EntryTable<AccountSum>> findSums(long height) {
    EntryTable<AccountSum> retained = retainedTables.get(height);
    if (retained != null && !decoder.canDecryptMore(retained.getMissingInputs())) {
      return Optional.of(retained);
    }
    EntryTable<AccountSum> sums = createTable();
    if (height > getLastHeightWithoutPayments()) {
      StoredBlock block = StoredBlockSource.findBlock(ledger, height).orElse(null);
      if (block == null) {
        return Optional.empty();
      }
      decoder.sumPayments(block, sums);
    }
    return Optional.of(sums);
  }

  long getLastHeightWithoutPayments() {
    return ledger.getLastHeightBelowRules(ResultSecrets.MIN_RULES_VERSION);
  }
}
