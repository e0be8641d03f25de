package org.wuhollow.microbenchmarks.ledger;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.RangeHasher;
import org.wuhollow.core.transaction.RangeRead;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.peer.validate.InvalidBlockException;
import org.wuhollow.peer.validate.VerifiedBlock;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.LocalFileSystem;

/**
 * Times blocks that read as much state as the default limits allow, from submission to commit.
 * Arguments: a new scratch directory, base port.
 */
public final class ReadCostBenchmark {
  private static final int LARGE_VALUE_COUNT = 64;
  private static final int REPEAT_COUNT = 3;

  private final GeneratedLedger generated;

  private ReadCostBenchmark(GeneratedLedger generated) {
    this.generated = generated;
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    ClusterDirectory cluster =
        GeneratedLedger.createNetwork(directory, Integer.parseInt(arguments[1]));
    try (var generated = new GeneratedLedger(cluster)) {
      new ReadCostBenchmark(generated).measureBlocks();
    } finally {
      LocalFileSystem.INSTANCE.deleteRecursively(directory);
    }
  }

  private void measureBlocks() throws InterruptedException, InvalidBlockException {
    LedgerGenerator.extendLedger(generated, LedgerGenerator.KEY_COUNT);
    measureBlock("4 point reads", 2_000, createPointReads(4));
    measureBlock("a range of 10,000 rows", 2_000, createRangeReads(1, 10_000));
    measureBlock("5,000 ranges of one row", 16, createRangeReads(5_000, 1));
    measureBlock("12,000 point reads", 16, createPointReads(12_000));

    var write = new Change.Write(ByteString.copyFrom(new byte[250 << 10]), null);
    for (int number = 0; number < LARGE_VALUE_COUNT; number++) {
      changeKeys(number, 1, write);
    }
    measureBlock("64 point reads of 250 KiB", 2_000, createPointReads(LARGE_VALUE_COUNT));
    measureBlock("a range of 64 rows of 250 KiB", 2_000, createRangeReads(1, LARGE_VALUE_COUNT));

    for (int number = 0; number < 100_000; number += 10_000) {
      changeKeys(number, 10_000, new Change.Delete());
    }
    measureBlock("a range over 100,000 deleted keys", 2_000, createRangeReads(1, 1));
  }

  private void changeKeys(int firstNumber, int count, Change change)
      throws InterruptedException, InvalidBlockException {
    List<KeyEntry> keys =
        IntStream.range(firstNumber, firstNumber + count)
            .mapToObj(
                number ->
                    new KeyEntry(LedgerGenerator.createKey(number), KeyEntry.NOT_READ, change))
            .toList();
    generated.submitBlock(List.of(GeneratedLedger.createResult(keys, List.of())));
    generated.getLedger().awaitCommit();
  }

  private TransactionResult createPointReads(int keyCount) {
    return GeneratedLedger.createResult(
        readFirstRows(keyCount).stream()
            .map(row -> new KeyEntry(row.stateKey(), row.entry().version(), null))
            .toList(),
        List.of());
  }

  private TransactionResult createRangeReads(int rangeCount, int rowLimit) {
    RangeHasher hasher = new RangeHasher();
    readFirstRows(rowLimit).forEach(row -> hasher.addRow(row.stateKey(), row.entry().version()));
    var range = new RangeRead(ByteString.EMPTY, ByteString.EMPTY, rowLimit, hasher.finish());
    return GeneratedLedger.createResult(List.of(), Collections.nCopies(rangeCount, range));
  }

  private List<StateRow> readFirstRows(int rowCount) {
    try (LedgerSnapshot snapshot = generated.getLedger().acquireSnapshot()) {
      return snapshot.scan(
          LedgerGenerator.createKey(0),
          StateKeys.createUpperBound(GeneratedLedger.CONTRACT_ID),
          rowCount);
    }
  }

  private void measureBlock(String description, int transactionCount, TransactionResult result)
      throws InterruptedException, InvalidBlockException {
    Ledger ledger = generated.getLedger();
    List<Long> durationsMs = new ArrayList<>();
    for (int i = 0; i < REPEAT_COUNT; i++) {
      VerifiedBlock block = generated.createBlock(Collections.nCopies(transactionCount, result));
      long startNanos = System.nanoTime();
      ledger.submitBlock(block);
      ledger.awaitCommit();
      durationsMs.add((System.nanoTime() - startNanos) / 1_000_000);
    }
    ByteString flags = ledger.readBlock(ledger.getHeight()).getFlags();
    long validCount =
        IntStream.range(0, flags.size())
            .filter(i -> flags.byteAt(i) == ValidityFlag.VALID_VALUE)
            .count();
    System.out.printf(
        "%d transactions with %s: %s ms, %d valid%n",
        transactionCount, description, durationsMs, validCount);
  }
}
