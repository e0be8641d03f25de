package org.wuhollow.peer.endorse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;

class SnapshotStateReaderTest {
  @Test
  void scansAcrossPagesUpToTheByteLimit() throws Exception {
    int fittingCount = 128;
    byte[] value = new byte[SnapshotStateReader.MAX_SCAN_VALUE_BYTES / fittingCount];
    var write = new Change.Write(ByteString.copyFrom(value), null);
    try (TestLedger ledger = TestLedger.openInMemory(new TestChain())) {
      for (int i = 1; i <= fittingCount + 1; i++) {
        ledger.commit(new TestTransaction(i, i).addChange("open/" + i, write));
      }
      try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
        var reader = new SnapshotStateReader(snapshot, TestChain.CONTRACT_ID);
        assertThat(reader.scan(new byte[0], new byte[0], fittingCount))
            .extracting(row -> row.version())
            .hasSize(fittingCount)
            .doesNotHaveDuplicates();
        assertThatThrownBy(() -> reader.scan(new byte[0], new byte[0], fittingCount + 1))
            .isInstanceOf(ContractRejection.class)
            .hasMessageContaining("scan fewer rows");
      }
    }
  }
}
