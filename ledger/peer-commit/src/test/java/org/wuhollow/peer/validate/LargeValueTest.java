package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.RangeHasher;
import org.wuhollow.core.transaction.ReadBudget;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.state.ProbeBatch;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.protocol.ValidityFlag;

/** The memory that a block's validation takes must not grow with the values that it reads. */
class LargeValueTest {
  private static final int VALUE_BYTES = 200 << 10;

  /** The values that this block reads add up to 3 GB, more than the tests' heap. */
  @Test
  void validatesABlockThatReadsLargeValuesManyTimes(@TempDir Path directory) throws Exception {
    int keyCount = 30;
    var write = new Change.Write(ByteString.copyFrom(new byte[VALUE_BYTES]), null);
    TestChain chain = new TestChain();
    try (TestLedger ledger = TestLedger.openOnDisk(chain, directory)) {
      for (int key = 1; key <= keyCount; key++) {
        ledger.commit(new TestTransaction(-key, key).addChange("open/" + key, write));
      }
      List<TestTransaction> readers = new ArrayList<>();
      for (int i = 0; i < 500; i++) {
        readers.add(new TestTransaction(i, keyCount + 1));
        for (int key = 1; key <= keyCount; key++) {
          readers.getLast().addRead("open/" + key, Versions.of(key, 0));
        }
      }
      chain.appendBundles(
          List.of(
              chain.endorse(readers.subList(0, 250)).encode(),
              chain.endorse(readers.subList(250, 500)).encode()));
      ledger.catchUp();
      // Each reader costs 1 + 30 * 201 of the 32,868 units of the read budget. The sixth overdraws
      // it.
      List<ValidityFlag> flags = ledger.getFlags(chain.getHeight());
      assertThat(flags.subList(0, 6)).containsOnly(ValidityFlag.VALID);
      assertThat(flags.subList(6, 500)).containsOnly(ValidityFlag.READ_BUDGET_EXCEEDED);
    }
  }

  @Test
  void hashesARangeInBoundedPages() {
    List<StateRow> rows =
        IntStream.range(1_000, 2_000)
            .mapToObj(
                number ->
                    new StateRow(
                        TestTransaction.createKey("open/" + number),
                        new StateEntry(number, OrganizationSet.EMPTY, ByteString.EMPTY)))
            .toList();
    StateOverlay overlay = new StateOverlay();
    List<StateRow> remainingRows = new ArrayList<>(rows);
    List<StateRow> deletedRows = remainingRows.subList(50, 200);
    var deletedKeys = new ProbeBatch();
    for (StateRow row : deletedRows) {
      int index = deletedKeys.addStateKey(row.stateKey().toByteArray(), 0, row.stateKey().size());
      overlay.finishChange(
          overlay.startChange(deletedKeys, index, StateOverlay.hashKey(deletedKeys, index)));
    }
    deletedRows.clear();
    for (int rowLimit : new int[] {1, 50, 51, 64, 128, 849, 850, 10_000}) {
      RangeHasher expected = new RangeHasher();
      remainingRows.stream()
          .limit(rowLimit)
          .forEach(row -> expected.addRow(row.stateKey(), row.entry().version()));
      assertThat(
              overlay.hashRange(
                  new PagedSnapshot(rows, new ArrayList<>()),
                  TestTransaction.createKey(""),
                  TestTransaction.createKey("z"),
                  rowLimit,
                  new ReadBudget(1_000)))
          .isEqualTo(expected.finish());
    }
  }

  @Test
  void scansEachIntervalOncePerBlock() {
    StateOverlay overlay = new StateOverlay();
    var snapshot = new PagedSnapshot(List.of(), new ArrayList<>());
    for (String range : List.of("d-f", "d-f", "e-h", "a-b", "a-z", "c-y")) {
      String[] bounds = range.split("-", -1);
      overlay.hashRange(
          snapshot,
          TestTransaction.createKey(bounds[0]),
          TestTransaction.createKey(bounds[1]),
          1,
          new ReadBudget(100));
    }
    assertThat(snapshot.scannedRanges()).containsExactly("d-f", "f-h", "a-b", "b-d", "h-z");
  }

  private record PagedSnapshot(List<StateRow> rows, List<String> scannedRanges)
      implements StateSnapshot {
    @Override
    public List<StateRow> scan(ByteString startKey, ByteString endKey, int rowLimit) {
      assertThat(rowLimit).isLessThanOrEqualTo(PAGE_ROWS);
      scannedRanges.add(
          StateKeys.getContractKey(startKey).toStringUtf8()
              + "-"
              + StateKeys.getContractKey(endKey).toStringUtf8());
      return rows.stream()
          .filter(row -> StateKeys.compare(row.stateKey(), startKey) >= 0)
          .limit(rowLimit)
          .toList();
    }

    @Override
    public StateEntry get(StateKey key) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}
