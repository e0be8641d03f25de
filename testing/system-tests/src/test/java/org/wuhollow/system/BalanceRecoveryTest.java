package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.cluster.LocalCluster;
import org.wuhollow.cli.cluster.NodeReport;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.reader.ProofVerifier;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.EncryptionKeyFiles;

/** A bank keeps its balances, history and references, however its peers recover. */
class BalanceRecoveryTest {
  private static final String BANK = "bank1";
  private static final List<String> PEERS =
      List.of("bank1-peer1", "bank1-peer2", "bank1-peer3", "bank1-peer4");
  private static final String DEPOSIT = "deposit_cash owner=trader1 account=main amount=";
  private static final String OVERDRAFT = "withdraw_cash bank=bank1 account=own amount=";
  private static final String RECEIPT = "warehouse=warehouse1 serial=1";
  private static final String HISTORY = "receipt_history " + RECEIPT;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private TestCluster cluster;
  private LocalCluster processes;
  private JsonNode firstDeposit;
  private JsonNode expectedHistory;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void bankRecoversFromTheLossOfAllDisksFromASnapshotAndFromABackup() throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster
        .startCluster(
            "--orgs 3 --peers-per-org 4 --orderers 1 --block-timeout-ms 5 --expiry-window-blocks 100"
                .split(" ", -1))
        .assertSuccess();
    processes = cluster.getProcesses();
    createLedger();
    assertBankKnowsEverything();
    assertProofsRevealNothing();
    assertProofDisclosesOnlyWhatItNames();
    assertAuditorReadsOnlyUpToTheRotation();

    recoverFromKeyBackup();
    assertBankKnowsEverything();

    recoverFromSnapshotAsOnlyRunningPeer(PEERS.getFirst());
    assertBankKnowsEverything();

    recoverFromBackup(PEERS.getFirst());
    assertBankKnowsEverything();

    String withdrawal = "withdraw_cash bank=bank1 account=main amount=";
    cluster.invokeGrain("trader1", withdrawal + "1357.42").assertFailure("insufficient funds");
    commit("trader1", withdrawal + "1357.41");
    startPeers(PEERS);
    cluster.assertConsistent();
  }

  /** Leaves payments under both of the bank's keys. */
  private void createLedger() throws Exception {
    commit(BANK, "open_account owner=trader1 account=main");
    commit(BANK, "open_account owner=warehouse1 account=main");
    commit(BANK, "open_account owner=bank1 account=own");
    firstDeposit = commit(BANK, DEPOSIT + "1000.07 --reference first");
    cluster.invokeGrain(BANK, OVERDRAFT + "31.41 --reference overdraft").assertFailure("31.41");
    commit("warehouse1", "register_site site=ames location=x license=y");
    commit(
        "warehouse1",
        "issue_receipt site=ames ticket=T1 serial=1 owner=warehouse1 commodity=corn grade=2 gross=1000");
    commit(
        "warehouse1", "offer_trade buyer=trader1 price=642.77 bank=bank1 account=main " + RECEIPT);
    wrapKeysForAuditor();
    rotateKey();
    commit(BANK, DEPOSIT + "1000.11");
    commit(
        "trader1",
        "settle_trade price=642.77 account=main quantity=1000 unit=lb commodity=corn grade=2 site=ames "
            + RECEIPT);
    processes.waitUntilCaughtUp(processes.listNodeNames(), TestCluster.TIMEOUT);
    expectedHistory = runReport(BANK, HISTORY);
    assertThat(expectedHistory)
        .as("the bank reads the settlement's price, but not the offer's")
        .extracting(row -> row.at("/arguments/price").toString())
        .containsExactly("\"642.77\"", "null", "");
    assertThat(runReport("trader1", HISTORY).at("/1/arguments/price").asText()).isEqualTo("642.77");
  }

  private void wrapKeysForAuditor() throws IOException {
    Path bundles = directory.resolve("public");
    CommandResult.runCommand(
            List.of(
                "member",
                "init",
                "auditor",
                "--roles",
                "auditor",
                "--dir",
                directory.resolve("auditor").toString(),
                "--public",
                bundles.toString()))
        .assertSuccess();
    cluster
        .runCommand(
            "member wrap-keys --as bank1 --for-bundle",
            bundles.resolve("auditor.member.json").toString(),
            "--output",
            directory.resolve("wrapped.json").toString())
        .assertSuccess();
  }

  /** The auditor is no member, and gets its blocks from a backup, which holds no key. */
  private void assertAuditorReadsOnlyUpToTheRotation() throws IOException {
    String keys = directory.resolve("auditor-keys").toString();
    String blocks = directory.resolve("auditor-blocks").toString();
    Path amounts = directory.resolve("amounts.jsonl");
    CommandResult.runCommand(
            List.of(
                "member",
                "unwrap-keys",
                directory.resolve("wrapped.json").toString(),
                "--dir",
                directory.resolve("auditor").toString(),
                "--to",
                keys))
        .assertSuccess();
    CommandResult.runCommand(
            List.of("backup", "--dir", getNode(PEERS.getFirst()).path().toString(), "--to", blocks))
        .assertSuccess();
    CommandResult.runCommand(
            List.of(
                "audit", "--dir", blocks, "--keys", keys, "--write-amounts", amounts.toString()))
        .assertSuccess();
    assertThat(Files.readAllLines(amounts))
        .singleElement()
        .asString()
        .contains("\"amount\":\"1000.07\"", "\"balance_units\":\"100007\"");
  }

  private void rotateKey() throws IOException {
    Path member = cluster.getDirectory().getOrganizationPath(BANK);
    String proposal = directory.resolve("rotation").toString();
    CommandResult.runCommand(
            List.of(
                "config",
                "propose",
                "rotate-keys",
                "--encryption",
                "--dir",
                member.toString(),
                "--out",
                proposal))
        .assertSuccess();
    for (String peer : PEERS) {
      EncryptionKeyFiles.copyKeys(member, getNode(peer).path());
    }
    cluster.runCommand("config sign --as bank1", proposal).assertSuccess();
    cluster.runCommand("config sign --as trader1", proposal).assertSuccess();
    cluster.runCommand("config submit --as bank1", proposal).assertSuccess();
  }

  private void recoverFromKeyBackup() throws Exception {
    String backup = directory.resolve("key-backup").toString();
    cluster.runCommand("member backup-keys --as bank1 --to", backup).assertSuccess();
    LocalFileSystem.INSTANCE.deleteRecursively(
        cluster.getDirectory().getOrganizationPath(BANK).resolve(EncryptionKeyFiles.SUBDIRECTORY));
    for (String peer : PEERS) {
      eraseData(peer);
      LocalFileSystem.INSTANCE.deleteRecursively(
          getNode(peer).path().resolve(EncryptionKeyFiles.SUBDIRECTORY));
    }
    // This peer replays the ledger before the keys return, and the others afterwards.
    String earlyPeer = PEERS.getFirst();
    processes.startNodes(List.of(earlyPeer));
    waitForStatus(earlyPeer, details -> !details.path("undecrypted_payment_heights").isEmpty());
    cluster.runCommand("member restore-keys --as bank1 --from", backup).assertSuccess();
    waitForStatus(
        earlyPeer, details -> details.path("undecrypted_payment_heights").toString().equals("[]"));
    assertBankKnowsEverything();
    startPeers(PEERS);
    processes.killNodes(List.of(earlyPeer));
  }

  private void recoverFromSnapshotAsOnlyRunningPeer(String peer) throws Exception {
    // The snapshot brings the blocks of the expiry window, which must exclude the payments.
    Path trader = cluster.getDirectory().getOrganizationPath("trader1");
    try (LedgerClient client = LedgerClient.open(trader)) {
      ClientIdentity admin = ClientIdentity.load(trader, ClientIdentity.ADMIN_NAME);
      for (int i = 0; i < 110; i++) {
        client.cancel(admin, "unused" + i, TestCluster.TIMEOUT).join();
      }
    }
    eraseData(peer);
    Path settings = getNode(peer).path().resolve("node.yaml");
    Files.writeString(
        settings,
        Files.readString(settings).replaceFirst("catch_up_mode: .*", "catch_up_mode: snapshot"));
    startPeers(List.of(peer));
    processes.killNodes(PEERS.stream().filter(other -> !other.equals(peer)).toList());
    assertThat(getNode(peer).getLogDirectory().resolve("node.log"))
        .content()
        .contains("Installed the snapshot");
  }

  private void recoverFromBackup(String peer) throws Exception {
    waitForStatus(peer, details -> details.path("first_height").asLong() == 1);
    String node = getNode(peer).path().toString();
    Path backup = directory.resolve("backup");
    CommandResult.runCommand(List.of("backup", "--dir", node, "--to", backup.toString()))
        .assertSuccess();
    assertThat(backup.resolve("data/balance-index")).isNotEmptyDirectory();
    eraseData(peer);
    CommandResult.runCommand(List.of("restore", "--dir", node, "--from", backup.toString()))
        .assertSuccess();
    startPeers(List.of(peer));
  }

  private void assertBankKnowsEverything() throws IOException {
    assertThat(listBalances("accounts"))
        .containsExactlyInAnyOrder("trader1 1357.41", "warehouse1 642.77", "bank1 0.00");
    assertThat(listBalances("accounts --height " + firstDeposit.required("height")))
        .containsExactlyInAnyOrder("trader1 1000.07", "warehouse1 0.00", "bank1 0.00");
    assertThat(runReport(BANK, HISTORY)).isEqualTo(expectedHistory);
    assertThat(commit(BANK, DEPOSIT + "1000.07 --reference first").required("transaction_id"))
        .isEqualTo(firstDeposit.required("transaction_id"));
    cluster
        .invokeGrain(BANK, DEPOSIT + "1000.08 --reference first")
        .assertInvalidRequest("reference");
    cluster
        .invokeGrain(BANK, OVERDRAFT + "31.41 --reference overdraft")
        .assertFailure("insufficient funds", "31.41");
  }

  /** Members with different keys sign one statement, so that statement has no amount. */
  private void assertProofsRevealNothing() throws IOException {
    long offerHeight = expectedHistory.at("/1/height").asLong();
    for (String subject :
        List.of(
            "--receipt warehouse1/1 --height " + offerHeight,
            "--transaction " + expectedHistory.at("/0/transaction_id").asText(),
            "--transaction " + expectedHistory.at("/1/transaction_id").asText(),
            "--transaction " + firstDeposit.required("transaction_id").asText())) {
      Path proof = directory.resolve("proof");
      cluster
          .runCommand("proof export --as bank1 " + subject + " --output", proof.toString())
          .assertSuccess();
      assertThat(proof).content(StandardCharsets.ISO_8859_1).doesNotContain("642.77", "1000.07");
      Files.delete(proof);
    }
  }

  private void assertProofDisclosesOnlyWhatItNames() throws IOException {
    String id =
        commit(
                "trader1",
                "request_loan bank=bank1 loan=L1 account=main receipts=warehouse1/1 principal=912.34 interest=56.78 maturity=2100-01-01T00:00:00Z")
            .required("transaction_id")
            .asText();
    Path file = directory.resolve("loan.proof");
    String export =
        "proof export --json --transaction " + id + " --output " + file + " --disclose ";
    cluster.runCommand(export + "principal --as warehouse1").assertFailure("it can disclose []");
    JsonNode exported =
        cluster.runCommand(export + "principal --as bank1").assertSuccess().parseJson();

    CommandResult verified =
        CommandResult.runCommand(
                List.of(
                    "proof",
                    "verify",
                    "--json",
                    file.toString(),
                    "--genesis-hash",
                    exported.required("genesis_hash").asText()))
            .assertSuccess();
    assertThat(verified.parseJson().at("/transaction/arguments/principal").asText())
        .isEqualTo("912.34");
    assertThat(verified.parseJson().at("/transaction/arguments/interest").isNull()).isTrue();
    assertThat(verified.parseJson().required("disclosures").toString())
        .contains("912.34")
        .doesNotContain("56.78");

    byte[] bytes = Files.readAllBytes(file);
    int checksumOffset = bytes.length - Integer.BYTES;
    // The last bytes are the value key's, and before those the secret's.
    for (int offset : List.of(checksumOffset - 1, checksumOffset - 17)) {
      byte[] forged = bytes.clone();
      forged[offset] ^= 1;
      var checksum = new CRC32C();
      checksum.update(forged, 0, checksumOffset);
      ByteBuffer.wrap(forged).putInt(checksumOffset, (int) checksum.getValue());
      assertThatThrownBy(
              () ->
                  ProofVerifier.verifyProof(
                      forged, Hash.fromHex(exported.required("genesis_hash").asText())))
          .hasMessageContaining(
              offset == checksumOffset - 1
                  ? "does not open its commitment"
                  : "not in its transaction");
    }

    Files.delete(file);
    String terms = exported.at("/transaction/changes/0/key").asText();
    assertThat(
            cluster
                .runCommand(export + terms + " --as trader1")
                .assertSuccess()
                .parseJson()
                .required("disclosures")
                .toString())
        .contains(terms, "912.34", "56.78");
  }

  private List<String> listBalances(String call) throws IOException {
    return runReport(BANK, call)
        .valueStream()
        .map(row -> row.required("owner").asText() + " " + row.required("balance").asText())
        .toList();
  }

  private JsonNode runReport(String organization, String call) throws IOException {
    return cluster
        .runCommand("report --json --timeout-s 120 --as " + organization + " grain " + call)
        .assertSuccess()
        .parseJson()
        .findValue("rows");
  }

  private JsonNode commit(String organization, String call) throws IOException {
    return cluster.invokeGrain(organization, call).assertSuccess().parseJson();
  }

  private NodeDirectory getNode(String peer) {
    return cluster.getDirectory().getNode(peer);
  }

  private void eraseData(String peer) throws Exception {
    processes.killNodes(List.of(peer));
    LocalFileSystem.INSTANCE.deleteRecursively(getNode(peer).getDataDirectory());
  }

  private void startPeers(List<String> peers) throws Exception {
    processes.startNodes(peers);
    processes.waitUntilReady(peers, TestCluster.TIMEOUT, _ -> {});
  }

  private void waitForStatus(String peer, Predicate<JsonNode> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    while (true) {
      NodeReport report = processes.fetchStatus(List.of(peer)).getFirst();
      if (condition.test(report.details())) {
        return;
      }
      assertThat(deadlineNanos - System.nanoTime())
          .as("remaining timeout of %s", report)
          .isPositive();
      Thread.sleep(200);
    }
  }
}
