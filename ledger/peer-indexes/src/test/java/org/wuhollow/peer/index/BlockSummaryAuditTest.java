package org.wuhollow.peer.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.audit.AuditOptions;
import org.wuhollow.audit.AuditReport;
import org.wuhollow.audit.Auditor;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.LocalFileSystem;

/** Of four blocks, the third deletes a key and steps back in time. The checkpoint is at block 2. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class BlockSummaryAuditTest {
  @Parameter boolean usesCheckpoint;
  @TempDir Path peer;
  @TempDir Path checkpoint;
  private AtomicFile file;
  private long stepBackTimeMs;

  @BeforeEach
  void summarizeBlocks() throws Exception {
    var chain = new TestChain();
    Files.write(peer.resolve("genesis.bin"), chain.getGenesisBytes().toByteArray());
    file = new AtomicFile(LocalFileSystem.INSTANCE, peer.resolve("data/block-summary"));
    try (TestLedger ledger = TestLedger.openOnDisk(chain, peer.resolve("data"));
        var summarizer = new BlockSummarizer(file, ledger.get())) {
      chain.setClockOffsetMs(10_000);
      ledger.commit(new TestTransaction(1, 15).addWrite("open/a", 1));
      ledger.commit(new TestTransaction(2, 15).addWrite("open/b", 1));
      assertThat(runAudit().failures()).isEmpty();
      chain.setClockOffsetMs(0);
      assertThat(ledger.commit(new TestTransaction(3, 15).addChange("open/a", new Change.Delete())))
          .containsExactly(ValidityFlag.VALID);
      ledger.commit(new TestTransaction(4, 15).addWrite("open/c", 1));
      for (int count = 0; count < 3; count++) {
        assertThat(summarizer.extendSummary()).isTrue();
      }
      stepBackTimeMs = summarizer.getSummary().maxStepBackTimeMs();
      assertThat(stepBackTimeMs).isPositive();
    }
  }

  @Test
  void summaryOfThePeerPasses() throws IOException {
    AuditReport report = runAudit();

    assertThat(report.failures()).isEmpty();
    assertThat(report.warnings()).isEmpty();
  }

  @Test
  void summaryOfOtherBlocksPasses() throws IOException {
    file.write(new BlockSummary(3, 4, 0, Map.of()).encode());
    assertThat(runAudit().failures()).isEmpty();

    file.write(new BlockSummary(1, 2, 0, Map.of()).encode());
    assertThat(runAudit().failures()).isEmpty();
  }

  @Test
  void summaryThatOmitsADeletionFails() throws IOException {
    assertFailure(new BlockSummary(1, 4, stepBackTimeMs, Map.of()), "deletes a key");
    assertFailure(
        new BlockSummary(1, 3, stepBackTimeMs, Map.of(TestChain.CONTRACT_ID, 2L)), "deletes a key");
  }

  @Test
  void summaryThatOmitsAStepBackFails() throws IOException {
    assertFailure(
        new BlockSummary(1, 4, stepBackTimeMs - 1, Map.of(TestChain.CONTRACT_ID, 3L)),
        "steps back in time");
  }

  @Test
  void damagedSummaryGetsAWarning() throws IOException {
    Files.writeString(peer.resolve("data/block-summary"), "damaged");

    AuditReport report = runAudit();

    assertThat(report.failures()).isEmpty();
    assertThat(report.warnings()).singleElement().asString().contains("block-summary is damaged");
  }

  private void assertFailure(BlockSummary summary, String expectedMessage) throws IOException {
    file.write(summary.encode());
    assertThat(runAudit().failures())
        .singleElement()
        .asString()
        .contains("block 3: ", "block-summary", expectedMessage);
  }

  private AuditReport runAudit() throws IOException {
    AuditOptions options = AuditOptions.of(peer);
    return Auditor.audit(usesCheckpoint ? options.withCheckpointDirectory(checkpoint) : options);
  }
}
