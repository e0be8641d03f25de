package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.audit.AuditOptions;
import org.wuhollow.audit.AuditReport;
import org.wuhollow.audit.Auditor;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.peer.fixture.RandomBlockGenerator;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.StateFileWriter;
import org.wuhollow.storage.StateRecord;

/** Audits a peer's files without its settings, which is the layout of a backup. */
class AuditCheckpointTest {
  private final TestChain chain = TestChain.createWithRulesVersion(1);
  @TempDir Path peer;
  @TempDir Path checkpoint;
  private TestLedger ledger;

  @BeforeEach
  void openLedger() throws IOException {
    Files.write(peer.resolve("genesis.bin"), chain.getGenesisBytes().toByteArray());
    ledger = TestLedger.openOnDisk(chain, peer.resolve("data"));
  }

  @AfterEach
  void closeLedger() throws IOException {
    ledger.close();
  }

  private AuditOptions createOptions() {
    return AuditOptions.of(peer).withCheckpointDirectory(checkpoint);
  }

  private void replaceLedger(TestChain otherChain) throws Exception {
    ledger.close();
    LocalFileSystem.INSTANCE.deleteRecursively(peer.resolve("data"));
    ledger = TestLedger.openOnDisk(otherChain, peer.resolve("data"));
    ledger.catchUp();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3_000, Long.MAX_VALUE})
  void successiveAuditsEqualOneFromTheGenesis(long maxPassHeapBytes) throws Exception {
    var generator = new RandomBlockGenerator(chain, maxPassHeapBytes);
    generator.disableDelegations();
    for (int round = 0; round < 12; round++) {
      long checkpointHeight = chain.getHeight();
      if (round == 2) {
        chain.appendUpdate(next -> next.setRulesVersion(2));
      }
      if (round == 6) {
        chain.appendUpdate(
            next ->
                next.setRulesVersion(3)
                    .setOrganizations(0, next.getOrganizations(0).toBuilder().addRoles("auditor")));
      }
      generator.appendBlocks(10, ledger);

      AuditReport report = Auditor.audit(createOptions().withMaxPassHeapBytes(maxPassHeapBytes));

      assertThat(report.failures()).isEmpty();
      assertThat(report.warnings()).isEmpty();
      assertThat(report.checkpointHeight()).isEqualTo(checkpointHeight);
      assertThat(report.peerHeights()).isEqualTo(Map.of("backup", chain.getHeight()));
      assertThat(report.commitHash()).isEqualTo(ledger.get().getHead().commitHash().toHex());
      String[] runNames =
          checkpoint
              .toFile()
              .list((_, name) -> !name.equals("checkpoint.bin") && !name.equals("audit.lock"));
      assertThat(runNames).hasSizeBetween(1, 3);
      assertThat(
              Files.readString(checkpoint.resolve("checkpoint.bin"), StandardCharsets.ISO_8859_1))
          .contains(runNames);
    }
    assertThat(Auditor.audit(createOptions()).flagCounts())
        .isEqualTo(Auditor.audit(AuditOptions.of(peer)).flagCounts());
  }

  @Test
  void checkpointKeepsTheSizeLimitOfACancellation() throws Exception {
    chain.appendUpdate(next -> next.setRulesVersion(3));
    chain.appendUpdate(
        next ->
            next.setLimits(
                next.getLimits().toBuilder()
                    .setMaxBundleBytes(16_384)
                    .setMaxTransactionBytes(4_096)));
    ledger.catchUp();
    Auditor.audit(createOptions());
    var cancellation =
        new TestTransaction(1, 10)
            .setArgument(ByteString.copyFrom(new byte[20_000]))
            .setResult(ByteString.EMPTY);
    assertThat(ledger.commit(cancellation)).containsExactly(ValidityFlag.CANCELLED);

    AuditReport report = Auditor.audit(createOptions());

    assertThat(report.checkpointHeight()).isEqualTo(2);
    assertThat(report.failures()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, Long.MAX_VALUE})
  void fewChangesDoNotRewriteALargeState(long firstPassHeapBytes) throws Exception {
    Path stateFile = peer.resolve("initial-state.bin");
    var genesis = TestChain.createGenesis();
    try (var writer = new StateFileWriter(LocalFileSystem.INSTANCE, stateFile)) {
      writer.add(
          new StateRecord(
              TestTransaction.createKey("open/large"),
              1,
              OrganizationSet.EMPTY,
              ByteString.copyFrom(new byte[20_000])));
      genesis.setInitialStateHash(writer.finish().toByteString());
    }
    ledger.close();
    LocalFileSystem.INSTANCE.deleteRecursively(peer.resolve("data"));
    Files.copy(stateFile, Files.createDirectory(peer.resolve("data")).resolve("initial-state.bin"));
    Files.write(peer.resolve("genesis.bin"), genesis.build().toByteArray());
    ledger =
        TestLedger.openOnDisk(
            new TestChain(genesis.build().toByteString(), TestChain::getKey), peer.resolve("data"));
    ledger.commit(new TestTransaction(1, 10).addWrite("open/a", 1));
    Auditor.audit(createOptions().withMaxPassHeapBytes(firstPassHeapBytes));
    String[] fileNames = checkpoint.toFile().list();

    for (int height = 2; height < 5; height++) {
      ledger.commit(new TestTransaction(height, 10).addDelta("open/a", 1));

      AuditReport report = Auditor.audit(createOptions());

      assertThat(report.failures()).isEmpty();
      assertThat(report.checkpointHeight()).isEqualTo(height - 1);
      assertThat(report.commitHash()).isEqualTo(ledger.get().getHead().commitHash().toHex());
      assertThat(checkpoint.toFile().list()).hasSameSizeAs(fileNames);
      assertThat(Stream.of(checkpoint.toFile().listFiles()).mapToLong(File::length).sum())
          .isLessThan(Files.size(stateFile) / 2);
    }
    // This read conflicts only if the checkpoint has kept the key.
    ledger.commit(new TestTransaction(5, 10).addRead("open/a", 0).addWrite("open/b", 1));
    assertThat(Auditor.audit(createOptions()).flagCounts()).containsEntry("READ_CONFLICT", 1L);
  }

  @Test
  void needsNoBlockBelowTheCheckpoint() throws Exception {
    chain.appendEmptyBlocks(200);
    ledger.catchUp();
    Auditor.audit(createOptions());
    ledger.commit(new TestTransaction(1, 210));
    Files.delete(peer.resolve("data/blocks/00000000000000000001.log"));

    assertThat(Auditor.audit(createOptions()).formatText())
        .startsWith("Re-validated 1 blocks after the checkpoint at block 200")
        .endsWith("Audit passed.");
    assertThat(Auditor.audit(AuditOptions.of(peer)).isPassed()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, the ledger here ends at block 1", "2, the chain forks", "3, the chain forks"})
  void ledgerThatDoesNotExtendTheCheckpointFails(int blockCount, String message) throws Exception {
    ledger.commit(new TestTransaction(1, 5));
    ledger.commit(new TestTransaction(2, 5));
    Auditor.audit(createOptions());
    TestChain fork = TestChain.createWithRulesVersion(1);
    fork.appendEmptyBlocks(blockCount);
    replaceLedger(fork);

    assertThat(Auditor.audit(createOptions()).formatText())
        .contains(message)
        .endsWith("Audit failed.");
  }

  @Test
  void failedAuditLeavesTheCheckpoint() throws Exception {
    ledger.commit(new TestTransaction(1, 5));
    Auditor.audit(createOptions());
    ledger.commit(new TestTransaction(2, 5).setIdentity("unknown"));

    assertThat(Auditor.audit(createOptions()).isPassed()).isFalse();
    assertThat(Auditor.audit(createOptions()).isPassed()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint", "state"})
  void damagedCheckpointIsRefused(String namePrefix) throws Exception {
    ledger.commit(new TestTransaction(1, 5).addWrite("open/a", 1));
    Auditor.audit(createOptions());
    Path file = checkpoint.toFile().listFiles((_, name) -> name.startsWith(namePrefix))[0].toPath();
    byte[] content = Files.readAllBytes(file);
    content[content.length - 5] ^= 1;
    Files.write(file, content);

    assertThatThrownBy(() -> Auditor.audit(createOptions()))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("cannot use the checkpoint");
  }
}
