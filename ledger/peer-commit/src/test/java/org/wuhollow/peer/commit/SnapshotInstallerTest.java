package org.wuhollow.peer.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.TransactionStatus.State;
import org.wuhollow.protocol.ValidityFlag;

/** Installs a snapshot above a gap, into a ledger that holds the first two blocks. */
class SnapshotInstallerTest {
  private final TestChain chain = new TestChain();
  private final TestTransaction skipped = new TestTransaction(1, 10).addDelta("open/a", 5);
  private final TestTransaction unexpired = new TestTransaction(2, 70).addDelta("open/a", 7);
  private TestLedger source;
  private TestLedger target;

  @BeforeEach
  void installSnapshot() throws Exception {
    source = TestLedger.openInMemory(chain);
    target = TestLedger.openInMemory(chain);
    source.commit(new TestTransaction(0, 1).addWrite("open/a", 0));
    chain.appendEmptyBlocks(1);
    target.catchUp();
    source.commit(skipped);
    chain.appendWindowUpdate(25);
    chain.appendEmptyBlocks(50);
    chain.appendTransactions(unexpired);
    var pin = source.get().requestSnapshotAt(chain.getHeight());
    chain.appendEmptyBlocks(5);
    source.catchUp();

    try (LedgerSnapshot snapshot = pin.get()) {
      assertThat(snapshot.getHeight()).isEqualTo(55);
      target.installSnapshot(source.get(), snapshot);
    }
  }

  @AfterEach
  void closeLedgers() throws IOException {
    source.close();
    target.close();
    assertThat(target.getFatalErrors()).isEmpty();
  }

  @Test
  void resubmittedTransactionIsADuplicateAndKeepsItsStatus() throws Exception {
    assertThat(target.commit(unexpired)).containsExactly(ValidityFlag.DUPLICATE);
    source.catchUp();

    assertThat(target.readInteger("open/a")).isEqualTo(12);
    assertThat(target.getStatus(unexpired)).isEqualTo(source.getStatus(unexpired));
    assertThat(target.get().getHead().commitHash()).isEqualTo(source.get().getHead().commitHash());
  }

  @Test
  void statusInTheGapIsUnknownUntilItIsBackfilled() throws Exception {
    TestTransaction neverOrdered = new TestTransaction(3, 10);
    BlockLog log = target.get().getBlockLog();
    long lastMissingHeight = log.getFirstHeight() - 1;
    assertThat(lastMissingHeight).isEqualTo(30);
    assertThat(target.getStatus(skipped).getState()).isEqualTo(State.UNKNOWN);
    assertThat(target.getStatus(neverOrdered).getState()).isEqualTo(State.UNKNOWN);
    SegmentStore store = log.getSegmentStore();
    assertThat(store.getManifest().findSegment(2).orElseThrow().state())
        .isEqualTo(Segment.State.ONLINE);
    assertThat(store.getManifest().findSegment(3))
        .contains(new Segment(3, 30, Segment.State.MISSING, 0));

    store.writeSegment(
        3,
        lastMissingHeight,
        writer -> {
          while (writer.getNextIndex() <= lastMissingHeight) {
            writer.append(source.get().readBlock(writer.getNextIndex()).toByteArray());
          }
        });
    assertThat(store.attachSegment()).isPresent();
    assertThat(store.attachSegment()).isPresent();
    assertThat(log.getFirstHeight()).isEqualTo(1);
    target.get().indexBackfilledBlocks(1, lastMissingHeight);

    assertThat(target.getStatus(skipped)).isEqualTo(source.getStatus(skipped));
    assertThat(target.getStatus(neverOrdered).getState()).isEqualTo(State.EXPIRED);
  }

  @Test
  void lostStateIsNotRebuiltAcrossTheGap() throws Exception {
    target.close();

    assertThatThrownBy(() -> Ledger.rebuild(target.createEnvironment()))
        .isInstanceOf(IncompleteLogException.class);
  }
}
