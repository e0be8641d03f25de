package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.wuhollow.audit.TestNetwork.ALL_IDS;
import static org.wuhollow.audit.TestNetwork.BANK;
import static org.wuhollow.audit.TestNetwork.BUYER;
import static org.wuhollow.audit.TestNetwork.ELEVATOR;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.FunctionDefinition;

/** Balances and configuration updates of a network whose buyer has 500.00. */
class ConfidentialBalanceTest extends AuditTestBase {
  private static final String WITHDRAW = "withdraw_cash bank=bank account=main amount=";

  ConfidentialBalanceTest() {
    super(TestNetwork.createConfidential());
  }

  @ParameterizedTest
  @CsvSource({"200, 0", "200.01, 1"})
  void findsAnOverdraftAcrossACheckpoint(String amount, int failureCount) throws IOException {
    network.commit(BUYER, WITHDRAW + 300);
    assertThat(auditWithCheckpoint(BUYER).failures()).isEmpty();
    commitUncheckedWithdrawal(amount);

    AuditReport report = auditWithCheckpoint(BUYER);

    assertThat(report.checkpointHeight()).isEqualTo(8);
    assertThat(report.decryptedMembers()).containsExactly("buyer");
    assertThat(report.failures())
        .hasSize(failureCount)
        .allSatisfy(
            failure ->
                assertThat(failure)
                    .hasToString("block 9: transaction 0: it overdraws account/4/3/USD/main"));
  }

  @Test
  void writesOnlyTheAmountsThatAKeyBackupDecrypts() throws IOException {
    network.commit(BUYER, WITHDRAW + "120.05");
    network.commit(BANK, "deposit_cash owner=bank account=main amount=7.77");
    storePeer("only");
    Path backup = cluster.resolve("key-backup");
    network.secrets.storePrivateKey(backup, BUYER);
    Path file = cluster.resolve("amounts.jsonl");

    AuditReport report =
        Auditor.audit(
            AuditOptions.of(cluster).withKeyDirectories(List.of(backup)).withAmountsFile(file));

    assertThat(report.decryptedMembers()).containsExactly("buyer");
    assertThat(Files.readAllLines(file))
        .hasSize(2)
        .last()
        .asString()
        .contains(
            "\"organization\":\"buyer\",\"contract\":\"grain\",\"function\":\"withdraw_cash\"",
            "\"amount\":\"120.05\"",
            "{\"account\":\"account/4/3/USD/main\",\"units\":\"-12005\",\"balance_units\":\"37995\"}");
  }

  @Test
  void writesTheAmountsBeforeTheCheckpointPassesThem() throws IOException {
    storePeer("only");
    Path backup = cluster.resolve("key-backup");
    network.secrets.storePrivateKey(backup, BUYER);
    Path file = cluster.resolve("amounts.jsonl");
    List<Long> sizesAtCheckpoint = new ArrayList<>();

    Auditor.audit(
        AuditOptions.of(cluster)
            .withKeyDirectories(List.of(backup))
            .withAmountsFile(file)
            .withCheckpointDirectory(cluster.resolve("checkpoint"))
            .withProgress(
                step -> {
                  if (step.equals("writing the checkpoint")) {
                    sizesAtCheckpoint.add(file.toFile().length());
                  }
                }));

    assertThat(file).isNotEmptyFile();
    assertThat(sizesAtCheckpoint).containsExactly(Files.size(file));
  }

  @Test
  void checkpointWithoutKeysLeavesTheBalanceUnknown() throws IOException {
    assertThat(auditWithCheckpoint(ELEVATOR).failures()).isEmpty();
    network.commit(BUYER, WITHDRAW + 300);

    AuditReport report = auditWithCheckpoint(BUYER);

    assertThat(report.failures()).isEmpty();
    assertThat(report.decryptedMembers()).isEmpty();
    assertThat(report.warnings()).singleElement().asString().contains("not all amounts of buyer");
  }

  @ParameterizedTest
  @CsvSource({"-1, 0", "-2, 1"})
  void comparesABalanceIndexOnlyWithItsMembersKey(long lastSum, int failureCount)
      throws IOException {
    network.commit(BUYER, WITHDRAW + "0.01");
    Path index = storePeer("only").resolveSibling("balance-index");
    writeBalanceRun(index, 1, 6, BUYER, 50_000);
    writeBalanceRun(index, 7, 7, BANK, 50_025);
    writeBalanceRun(index, 8, 8, BUYER, lastSum);
    assertThat(runAudit().failures()).isEmpty();

    network.secrets.storePrivateKey(cluster, BANK);
    assertThat(runAudit().failures())
        .hasSize(failureCount)
        .allMatch(
            failure ->
                failure.toString().startsWith("peer only: block 8: its balance index differs"));
  }

  @ParameterizedTest
  @CsvSource({"50026, 0", "50025, 1"})
  void comparesARunThatBeginsBelowTheCheckpoint(long lastSum, int failureCount) throws IOException {
    assertThat(auditWithCheckpoint(BANK).failures()).isEmpty();
    network.commit(BANK, "deposit_cash owner=bank account=main amount=0.01");
    Path index = storePeer("only").resolveSibling("balance-index");
    writeBalanceRun(index, 1, 6, BUYER, 50_000);
    writeBalanceRun(index, 7, 8, BANK, lastSum);
    network.secrets.storePrivateKey(cluster, BANK);

    assertThat(
            Auditor.audit(
                    AuditOptions.of(cluster).withCheckpointDirectory(cluster.resolve("checkpoint")))
                .failures())
        .hasSize(failureCount);
  }

  @Test
  void summaryDependsOnNoBalanceButRecordsDamage() throws IOException {
    Path index = storePeer("only").resolveSibling("balance-index");
    network.secrets.storePrivateKey(cluster, BANK);
    String withoutIndex = writeSummary();
    Path run = writeBalanceRun(index, 1, 6, BUYER, 50_000);
    assertThat(writeSummary()).isEqualTo(withoutIndex);

    Files.write(run, new byte[RunFiles.PAGE_BYTES]);
    assertThat(writeSummary()).contains("page 0 fails its checksum");
  }

  @Test
  void refusesAnUpdateThatReplacesAKey() {
    assertRefused(
        next ->
            next.getOrganizationsBuilder(0).setEncryptionKeys(0, ByteString.copyFrom(new byte[32])),
        "drops or replaces");
  }

  @Test
  void refusesAnUpdateThatCopiesAKey() {
    assertRefused(
        next ->
            next.getOrganizationsBuilder(0).addEncryptionKeys(network.secrets.getPublicKey(BANK)),
        "listed twice");
  }

  @Test
  void refusesAnUpdateThatMakesAParameterPublic() {
    assertRefused(
        next ->
            next.getContractsBuilder(0)
                .setVersion(99)
                .getFunctionsBuilderList()
                .forEach(FunctionDefinition.Builder::clearSecretParameters),
        "makes a secret parameter of deposit_cash public");
  }

  private String writeSummary() throws IOException {
    Auditor.writeSummary(cluster, cluster.resolve("summary.json"));
    return Files.readString(cluster.resolve("summary.json"));
  }

  private static Path writeBalanceRun(
      Path index, long firstHeight, long lastHeight, int ownerId, long sum) throws IOException {
    ByteString hash =
        Digest.compute(
            Digest.ACCOUNT, ByteString.copyFromUtf8("\1account/4/" + ownerId + "/USD/main"));
    ByteBuffer entry = ByteBuffer.allocate(48);
    entry.put(hash.toByteArray(), 0, 24).putLong(sum >> 63).putLong(sum);
    return RunFiles.writeRun(
        Files.createDirectories(index),
        "WHBL",
        firstHeight,
        lastHeight,
        1,
        word -> 1L << ((entry.getLong(8) >>> (6 * word)) & 63),
        entry.array());
  }

  private void assertRefused(Consumer<Configuration.Builder> change, String expectedMessage) {
    Configuration.Builder next = network.genesis.getConfiguration().toBuilder();
    change.accept(next);
    assertThatThrownBy(() -> network.commitUpdate(next, ALL_IDS.toArray(Integer[]::new)))
        .hasMessageContaining(expectedMessage);
  }

  private void commitUncheckedWithdrawal(String amount) {
    network.secrets.sumsByAccountKey.put("account/4/3/USD/main", Long.MAX_VALUE);
    network.commit(BUYER, WITHDRAW + amount);
  }

  /** Audits on a new host with one member's key, in passes of one block. */
  private AuditReport auditWithCheckpoint(int organizationId) throws IOException {
    Path host = Files.createTempDirectory(cluster, "host");
    network.storePeer(host, "only", 1, network.blocks);
    network.secrets.storePrivateKey(host, organizationId);
    return Auditor.audit(
        AuditOptions.of(host)
            .withCheckpointDirectory(cluster.resolve("checkpoint"))
            .withMaxPassHeapBytes(1));
  }
}
