package org.wuhollow.microbenchmarks.ledger;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.peer.validate.InvalidBlockException;

/**
 * Extends a generated ledger. Each transaction overwrites one of a million keys, so the state keeps
 * its size and only the ledger grows. Arguments: directory, transaction count, base port.
 */
public final class LedgerGenerator {
  /** The block size at 12,000 transactions a second and the default block timeout. */
  static final int BLOCK_TRANSACTIONS = 300;

  static final int KEY_COUNT = 1_000_000;

  private static final Change WRITE = new Change.Write(ByteString.copyFrom(new byte[48]), null);

  private LedgerGenerator() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    ClusterDirectory cluster =
        Files.exists(directory)
            ? new ClusterDirectory(directory)
            : GeneratedLedger.createNetwork(directory, Integer.parseInt(arguments[2]));
    try (var generated = new GeneratedLedger(cluster)) {
      extendLedger(generated, Long.parseLong(arguments[1]));
    }
  }

  /** Keys sort in the order of their numbers. */
  static ByteString createKey(long number) {
    return StateKeys.create(
        GeneratedLedger.CONTRACT_ID, "record/" + (KEY_COUNT + number % KEY_COUNT));
  }

  static void extendLedger(GeneratedLedger generated, long transactionCount)
      throws InterruptedException, InvalidBlockException {
    long number = generated.getLedger().getHeight() * BLOCK_TRANSACTIONS;
    while (number < transactionCount) {
      List<TransactionResult> results = new ArrayList<>();
      for (int i = 0; i < BLOCK_TRANSACTIONS; i++) {
        // A stride that is coprime to KEY_COUNT visits every key.
        var key = new KeyEntry(createKey(number++ * 618_031), KeyEntry.NOT_READ, WRITE);
        results.add(GeneratedLedger.createResult(List.of(key), List.of()));
      }
      generated.submitBlock(results);
    }
    generated.getLedger().awaitCommit();
  }
}
