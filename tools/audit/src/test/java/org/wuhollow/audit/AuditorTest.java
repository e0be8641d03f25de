package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.wuhollow.audit.TestNetwork.BANK;
import static org.wuhollow.audit.TestNetwork.BARGE;
import static org.wuhollow.audit.TestNetwork.BUYER;
import static org.wuhollow.audit.TestNetwork.ELEVATOR;
import static org.wuhollow.audit.TestNetwork.SELLER;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.SegmentDirectory;

class AuditorTest extends AuditTestBase {
  private static Path findLastSegment(Path log) throws IOException {
    try (Stream<Path> files = Files.list(log)) {
      return files
          .filter(file -> file.toString().endsWith(".log"))
          .max(Comparator.naturalOrder())
          .orElseThrow();
    }
  }

  private List<StoredBlock> replaceBlock(int height, StoredBlock block) {
    List<StoredBlock> blocks = new ArrayList<>(network.blocks);
    blocks.set(height - 1, block);
    return blocks;
  }

  private static void assertOnlyFailure(AuditReport report, String expectedStart) {
    assertThat(report.failures()).singleElement().asString().startsWith(expectedStart);
    assertThat(report.formatText()).endsWith("Audit failed.");
  }

  @Test
  void passesLaggingEmptyArchivedAndLateStartingPeers() throws IOException {
    Path archived = storePeer("archived");
    var segments = new SegmentDirectory(LocalFileSystem.INSTANCE, archived);
    segments.copy(
        1, new SegmentDirectory(LocalFileSystem.INSTANCE, archived.resolveSibling("archive")));
    segments.delete(1);
    network.commit(SELLER, "redeem_receipt" + RECEIPT);
    network.storePeer(cluster, "lagging", 1, network.blocks.subList(0, 2));
    network.storePeer(cluster, "empty", 1, List.of());
    network.storePeer(cluster, "late", 6, network.blocks.subList(5, 8));
    AuditReport report = runAudit();
    assertThat(report.failures()).isEmpty();
    assertThat(report.peerHeights())
        .isEqualTo(Map.of("archived", 7L, "lagging", 2L, "empty", 0L, "late", 8L));
    assertThat(report.flagCounts()).isEqualTo(Map.of("VALID", 8L));
    assertThat(report.warnings())
        .singleElement()
        .hasToString("peer late: holds no copy of blocks 1 to 5");
  }

  @Test
  void failsIfNoPeerHoldsTheEarlyBlocks() throws IOException {
    network.storePeer(cluster, "late", 6, network.blocks.subList(5, 7));
    assertOnlyFailure(runAudit(), "block 1: no peer here holds an intact copy");
  }

  @Test
  void namesPeerAndBlockForAChangedByteWithARecomputedChecksum() throws IOException {
    storePeer("honest");
    Path log = storePeer("altered");
    Path segment = findLastSegment(log);
    byte[] original = Files.readAllBytes(segment);
    int length = network.blocks.getLast().getSerializedSize();
    int start = original.length - length;
    for (int offset = start; offset < original.length; offset += 5) {
      byte[] changed = original.clone();
      changed[offset] ^= (byte) (1 << (offset % 8));
      CRC32C checksum = new CRC32C();
      checksum.update(ByteBuffer.allocate(12).putLong(7).putInt(length).array());
      checksum.update(changed, start, length);
      Files.write(
          segment, ByteBuffer.wrap(changed).putInt(start - 4, (int) checksum.getValue()).array());
      AuditReport report = runAudit();
      assertOnlyFailure(report, "peer altered: block 7: ");
      assertThat(report.peerHeights()).containsEntry("honest", 7L);
    }
  }

  @Test
  void namesAFlagThatEveryPeerHasWrong() throws IOException {
    StoredBlock flagged =
        network.blocks.get(2).toBuilder()
            .setFlags(ByteString.copyFrom(new byte[] {ValidityFlag.READ_CONFLICT_VALUE}))
            .build();
    network.storePeer(cluster, "only", 1, replaceBlock(3, flagged));
    assertOnlyFailure(
        runAudit(),
        "peer only: block 3: transaction 0 is flagged READ_CONFLICT, but re-validation gives VALID");
  }

  @Test
  void toleratesATornTailButNotDamageToASyncedRecord() throws IOException {
    Path segment = findLastSegment(storePeer("only"));
    byte[] original = Files.readAllBytes(segment);
    Files.write(segment, new byte[] {0, 0, 0, 2, 1, 2, 3, 4, 5, 6, 7}, StandardOpenOption.APPEND);
    assertThat(runAudit().failures()).isEmpty();
    Files.write(segment, Arrays.copyOf(original, original.length - 1));
    assertOnlyFailure(runAudit(), "peer only: block 7: its record");
    original[original.length - 1] ^= 1;
    Files.write(segment, original);
    assertOnlyFailure(runAudit(), "peer only: block 7: its record");
  }

  @Test
  void comparesPeersOnOtherHostsThroughASummary(@TempDir Path otherHost) throws IOException {
    storePeer("local");
    network.storePeer(otherHost, "equal", 1, network.blocks);
    network.storePeer(
        otherHost,
        "diverged",
        1,
        replaceBlock(
            4,
            network.blocks.get(3).toBuilder()
                .setCommitHash(network.blocks.getFirst().getCommitHash())
                .build()));
    Path summary = otherHost.resolve("summary.json");
    Auditor.writeSummary(otherHost, summary);
    AuditOptions options = AuditOptions.of(cluster).withSummaryFiles(List.of(summary));
    AuditReport report = Auditor.audit(options);
    assertOnlyFailure(report, "peer diverged: block 4: ");
    assertThat(report.peerHeights()).containsEntry("equal", 7L);
    Files.writeString(summary, "{}");
    assertThatThrownBy(() -> Auditor.audit(options))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("is not an audit summary");
  }

  @Test
  void comparesSummariesWithEachOtherAboveTheLocalLedger(@TempDir Path otherHost)
      throws IOException {
    network.storePeer(cluster, "local", 1, network.blocks.subList(0, 2));
    network.storePeer(otherHost, "equal", 1, network.blocks);
    network.storePeer(
        otherHost,
        "diverged",
        1,
        replaceBlock(
            4,
            network.blocks.get(3).toBuilder()
                .setCommitHash(network.blocks.getFirst().getCommitHash())
                .build()));
    Path summary = otherHost.resolve("summary.json");
    Auditor.writeSummary(otherHost, summary);

    AuditReport report = Auditor.audit(AuditOptions.of(cluster).withSummaryFiles(List.of(summary)));

    assertThat(report.failures())
        .map(Object::toString)
        .satisfiesExactlyInAnyOrder(
            failure -> assertThat(failure).startsWith("block 4: the ledger forks"),
            failure -> assertThat(failure).startsWith("peer equal: block 3: this and later"),
            failure -> assertThat(failure).startsWith("peer diverged: block 3: this and later"));
    assertThat(report.formatText()).endsWith("Audit failed.");
  }

  @Test
  void findsAValidTransactionThatItsClientDidNotSign() throws IOException {
    TestNetwork.Draft draft = network.simulate(SELLER, "redeem_receipt" + RECEIPT);
    draft.clientKeyId = BUYER;
    assertThat(network.commit(draft)).containsExactly(ValidityFlag.VALID);
    storePeer("only");
    assertOnlyFailure(
        runAudit(),
        "block 8: transaction 0: organization 2 endorsed it, but its identity admin did not sign it");
  }

  @Test
  void flagsConflictsDuplicatesAndOverdrafts() {
    TestNetwork.Draft transfer = network.simulate(SELLER, "transfer_receipt to=buyer" + RECEIPT);
    String withdrawal = "withdraw_cash bank=bank account=main amount=300";
    assertThat(
            network.commit(
                transfer,
                transfer,
                network.simulate(SELLER, "redeem_receipt" + RECEIPT),
                network.simulate(BUYER, withdrawal),
                network.simulate(BUYER, withdrawal)))
        .containsExactly(
            ValidityFlag.VALID,
            ValidityFlag.DUPLICATE,
            ValidityFlag.READ_CONFLICT,
            ValidityFlag.VALID,
            ValidityFlag.DELTA_OUT_OF_BOUNDS);
  }

  @Test
  void followsOnlyApprovedConfigurationUpdates() throws IOException {
    Configuration.Builder configuration = network.genesis.getConfiguration().toBuilder();
    configuration
        .getOrganizationsBuilder(BARGE - 1)
        .setRecoveryKey(configuration.getOrganizations(0).getAdminKeys(0));
    assertThatThrownBy(() -> network.commitUpdate(configuration, ELEVATOR, BARGE))
        .hasMessageContaining("governance policy");
    assertThatThrownBy(() -> network.commitUpdate(configuration, ELEVATOR, SELLER, BUYER, BANK))
        .hasMessageContaining("changes barge without the approval");
    network.commitUpdate(configuration, ELEVATOR, SELLER, BARGE);
    network.commit(SELLER, "redeem_receipt" + RECEIPT);
    storePeer("only");
    AuditReport report = runAudit();
    assertThat(report.failures()).isEmpty();
    assertThat(report.height()).isEqualTo(9);
  }

  @Test
  void refusesADirectoryWithoutAGenesis() {
    assertThatThrownBy(this::runAudit)
        .isInstanceOf(IOException.class)
        .hasMessageContaining("genesis.bin does not exist");
  }
}
