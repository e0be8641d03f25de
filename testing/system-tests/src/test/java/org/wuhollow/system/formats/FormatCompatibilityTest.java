package org.wuhollow.system.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Joiner;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.audit.AuditOptions;
import org.wuhollow.audit.AuditReport;
import org.wuhollow.audit.Auditor;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.ProofVerifier;
import org.wuhollow.client.reader.ReportQuery;
import org.wuhollow.client.reader.VerifiedProof;
import org.wuhollow.contract.Contract;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.governance.ClusterUpgrade;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeRole;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.recovery.PeerBackup;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.system.CommandResult;
import org.wuhollow.system.TestCluster;

/**
 * This release reads every fixture. When one fails, add a migration; never regenerate a released
 * fixture.
 */
final class FormatCompatibilityTest {
  private static final String ARCHIVES = "org.wuhollow.system.formats.Fixture#listArchives";

  @TempDir private Path directory;

  @ParameterizedTest
  @MethodSource(ARCHIVES)
  void storedFilesHaveTheExpectedContent(Path archive) throws IOException {
    Fixture fixture = Fixture.unpackArchive(archive, directory);
    Fixture.Expectation expected = fixture.readExpectation();

    AuditReport audit = Auditor.audit(AuditOptions.of(fixture.getCluster().path()));
    assertThat(audit.failures()).isEmpty();
    assertThat(audit.commitHash()).isEqualTo(expected.commitHash());
    assertThat(audit.flagCounts()).isEqualTo(expected.flagCounts());
    for (String peer :
        List.of(Fixture.SORTED_RUNS_PEER, Fixture.ROCKSDB_PEER, Fixture.ARCHIVING_PEER)) {
      // Unlike a start, this does not rebuild a state that it cannot read.
      try (Ledger ledger =
          Ledger.openExisting(fixture.createLedgerEnvironment(peer)).orElseThrow()) {
        assertThat(ledger.getFirstHeight()).isEqualTo(1);
        assertThat(ledger.getHead().commitHash().toHex()).isEqualTo(expected.commitHash());
        assertThat(ledger.getConfiguration().getNumber()).isEqualTo(1);
        assertThat(
                ledger
                    .getTransactionStatus(
                        Hash.fromHex(expected.firstDepositId()), 0, expected.height())
                    .getFlag())
            .isEqualTo(ValidityFlag.VALID);
      }
    }
    Hash networkId = fixture.getCluster().loadGenesisConfiguration().getNetworkId();
    assertThat(
            ProofVerifier.verifyProof(Files.readAllBytes(fixture.getProofFile()), networkId)
                .claim())
        .isInstanceOf(VerifiedProof.ValidTransaction.class);
  }

  @ParameterizedTest
  @MethodSource(ARCHIVES)
  void nodesStartFromTheirDataAndCommitMore(Path archive) throws Exception {
    assertNetworkContinues(Fixture.unpackArchive(archive, directory), /* hasAllBlocks= */ true);
  }

  @ParameterizedTest
  @MethodSource(ARCHIVES)
  void peersStartFromTheBackupAndFromTheSnapshot(Path archive) throws Exception {
    Fixture fixture = Fixture.unpackArchive(archive, directory);
    ClusterDirectory cluster = fixture.getCluster();
    for (NodeDefinition definition : cluster.loadGenesisConfiguration().getPeers()) {
      NodeDirectory peer = cluster.getNode(definition.getName());
      LocalFileSystem.INSTANCE.deleteRecursively(peer.getDataDirectory());
      // From rules version 2, a peer with only a snapshot rebuilds its reference index from blocks,
      // which more than a third of the organizations must hold.
      boolean usesBackup =
          cluster.loadGenesisConfiguration().getRulesVersion() == 1
              ? definition.getName().equals(Fixture.SORTED_RUNS_PEER)
              : !definition.getName().equals(Fixture.ROCKSDB_PEER);
      if (usesBackup) {
        PeerBackup.restoreBackup(fixture.getBackupDirectory(), peer);
      } else {
        Fixture.copyFiles(
            fixture.getBackupDirectory().resolve("data/snapshot"),
            peer.getDataDirectory().resolve("snapshot"));
      }
      // Without this file, no peer can replay from the genesis instead.
      Files.delete(peer.getInitialStateFile());
    }

    assertNetworkContinues(fixture, /* hasAllBlocks= */ false);
  }

  @ParameterizedTest
  @MethodSource(ARCHIVES)
  void reportsAndProofsSurviveAnUpgradeOfTheContractByAJar(Path archive) throws Exception {
    Fixture fixture = Fixture.unpackArchive(archive, directory);
    try (var network = new FixtureNetwork(fixture, Clock.systemUTC())) {
      network.startNodes();
      NetworkConfiguration current = network.getClient().refreshConfiguration().join();
      Configuration.Builder next = current.getMessage().toBuilder();
      next.getContractsBuilder(1)
          .setVersion(DeclaredContract.VERSION)
          .setCodeHash(installDeclaredContract(fixture, next.getContracts(1)));
      ByteString update = UpdateRules.createUpdate(current, next.build()).toByteString();
      SignedConfigurationUpdate.Builder signed =
          SignedConfigurationUpdate.newBuilder().setUpdate(update);
      for (Organization member : current.getOrganizations()) {
        signed.addApprovals(
            UpdateRules.createApproval(
                current.getNetworkId(),
                update,
                member.getId(),
                fixture.getCluster().loadOrganization(member.getName()).loadAdminKey()));
      }
      long height = network.getClient().submitConfigurationUpdate(signed.build()).join();
      network.waitUntilAll(status -> status.height() >= height);
      assertReportsAndReceiptProof(fixture, network);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {Fixture.SORTED_RUNS_PEER, Fixture.ROCKSDB_PEER})
  void convertsTheStateOfAPeerThatLacksTheFirstBlocks(String peer) throws IOException {
    Fixture fixture = Fixture.unpackArchive(Fixture.listArchives().getFirst(), directory);
    LedgerEnvironment environment = fixture.createLedgerEnvironment(peer);
    Files.delete(environment.getBlockDirectory().resolve("00000000000000000001.log"));
    Files.delete(environment.initialStateFile());

    try (Ledger converted = Ledger.openExisting(environment).orElseThrow();
        Ledger replayed = Ledger.rebuild(fixture.createLedgerEnvironment(Fixture.ARCHIVING_PEER));
        LedgerSnapshot actual = converted.acquireSnapshot();
        LedgerSnapshot expected = replayed.acquireSnapshot()) {
      assertThat(converted.getFirstHeight()).isGreaterThan(1);
      ByteString endKey = StateKeys.createUpperBound(0xff);
      assertThat(actual.scan(ByteString.EMPTY, endKey, 100_000))
          .isNotEmpty()
          .isEqualTo(expected.scan(ByteString.EMPTY, endKey, 100_000));
    }
  }

  @Test
  void refusesABlockLogAndAnInitialStateOfALaterVersion() throws IOException {
    Fixture fixture = Fixture.unpackArchive(Fixture.listArchives().getLast(), directory);
    LedgerEnvironment environment = fixture.createLedgerEnvironment(Fixture.SORTED_RUNS_PEER);
    Path segment =
        Fixture.listFiles(environment.getBlockDirectory()).stream()
            .filter(file -> file.toString().endsWith(".log"))
            .toList()
            .getLast();

    for (Path file : List.of(environment.initialStateFile(), segment)) {
      byte[] content = ByteBuffer.wrap(Files.readAllBytes(file)).putInt(4, 99).array();
      Files.write(file, content);
      assertThatThrownBy(() -> Ledger.rebuild(environment))
          .isInstanceOf(IOException.class)
          .hasMessageContainingAll(file.toString(), "later release", "version is 99");
      assertThat(file).hasBinaryContent(content);
    }
  }

  @Test
  void refusesASnapshotAndABackupOfALaterVersion() throws IOException {
    Fixture fixture = Fixture.unpackArchive(Fixture.listArchives().getLast(), directory);
    Path backup = fixture.getBackupDirectory();
    NodeDirectory peer = fixture.getCluster().getNode(Fixture.SORTED_RUNS_PEER);
    new AtomicFile(LocalFileSystem.INSTANCE, peer.getDataDirectory().resolve("snapshot/manifest"))
        .write(SnapshotManifest.newBuilder().setFormatVersion(99).build().toByteArray());
    Files.move(backup.resolve("backup-complete-1"), backup.resolve("backup-complete-99"));

    try (var network = new FixtureNetwork(fixture, Clock.systemUTC())) {
      assertThatThrownBy(network::startNodes)
          .isInstanceOf(UnsupportedVersionException.class)
          .hasMessageContaining("snapshot is 99");
    }
    assertThatThrownBy(() -> PeerBackup.restoreBackup(backup, peer))
        .isInstanceOf(UnsupportedVersionException.class)
        .hasMessageContaining("backup is 99");
  }

  private static void assertNetworkContinues(Fixture fixture, boolean hasAllBlocks)
      throws Exception {
    Fixture.Expectation expected = fixture.readExpectation();
    try (var network = new FixtureNetwork(fixture, Clock.systemUTC())) {
      network.startNodes();
      network.waitUntilAll(status -> status.height() == expected.height());
      assertThat(network.getStatus(Fixture.ROCKSDB_PEER).commitHash())
          .isEqualTo(expected.commitHash());
      assertThat(network.fetchHoldings()).isEqualTo(expected.holdings());

      assertThat(network.fetchBalance()).isEqualTo(expected.depositCount() + ".00");

      int rulesVersion = fixture.getCluster().loadGenesisConfiguration().getRulesVersion();
      boolean needsUpgrade = rulesVersion < NetworkConfiguration.RULES_VERSION;
      long upgradedHeight = expected.height() + (needsUpgrade ? 1 : 0);
      ClusterUpgrade.activateRelease(fixture.getCluster(), _ -> {});
      network.waitUntilAll(status -> status.height() >= upgradedHeight);
      assertThat(network.fetchHoldings()).isEqualTo(expected.holdings());
      LedgerClient client = network.getClient();
      NetworkConfiguration upgraded = client.refreshConfiguration().join();
      assertThat(client.submit(network.createDeposit(0)).join())
          .isInstanceOf(Outcome.AlreadyCommitted.class);
      assertThat(client.submit(network.createDeposit(expected.depositCount())).join())
          .isInstanceOf(Outcome.Committed.class);
      assertThat(network.fetchBalance()).isEqualTo((expected.depositCount() + 1) + ".00");
      network.waitUntilAll(status -> status.height() > upgradedHeight);
      if (rulesVersion > 1) {
        Operation deposit = network.createDeposit(0);
        assertThat(client.submit(deposit.withReference(Fixture.CANCELLED_REFERENCE)).join())
            .isInstanceOf(Outcome.Rejected.class);
        assertThat(client.findOutcome(deposit.identity(), Fixture.REJECTED_REFERENCE).join())
            .containsInstanceOf(Outcome.Rejected.class);
      }
      assertThat(upgraded.getRulesVersion()).isEqualTo(NetworkConfiguration.RULES_VERSION);
      assertReportsAndReceiptProof(fixture, network);
      if (hasAllBlocks) {
        try (LedgerReader reader = network.openReader()) {
          var _ =
              ProofVerifier.verifyProof(
                  reader.exportTransactionProof(
                      Hash.fromHex(expected.firstDepositId()), TestCluster.TIMEOUT),
                  upgraded.getNetworkId());
        }
      }
    }
    assertThat(Auditor.audit(AuditOptions.of(fixture.getCluster().path())).failures()).isEmpty();
  }

  private static void assertReportsAndReceiptProof(Fixture fixture, FixtureNetwork network)
      throws IOException {
    String holdings = network.fetchHoldings();
    assertThat(holdings).isEqualTo(fixture.readExpectation().holdings());
    JsonNode receipt = new ObjectMapper().readTree(holdings).at("/rows/0");
    var query =
        ReportQuery.of(
            "grain",
            "receipt",
            Map.of(
                "warehouse",
                receipt.path("warehouse").asText(),
                "serial",
                receipt.path("serial").asText()));
    try (LedgerReader reader = network.openReader()) {
      var _ =
          ProofVerifier.verifyProof(
              reader.exportReportProof(query),
              fixture.getCluster().loadGenesisConfiguration().getNetworkId());
    }
  }

  private static String formatParameters(FunctionDefinition function) {
    return IntStream.range(0, function.getParameterNamesCount())
        .mapToObj(
            index ->
                function.getParameterNames(index)
                    + (function.getSecretParametersList().contains(index) ? "*" : ""))
        .collect(Collectors.joining(" "));
  }

  /** Returns the hash of the JAR. */
  private ByteString installDeclaredContract(Fixture fixture, ContractDefinition definition)
      throws IOException {
    var text = new StringBuilder();
    definition
        .getGuardRulesList()
        .forEach(
            rule ->
                text.append(
                    "rule %s %s\n"
                        .formatted(
                            rule.getKeyType(),
                            Joiner.on(' ').join(rule.getOrganizationSegmentsList()))));
    definition
        .getFunctionsList()
        .forEach(
            function ->
                text.append(
                    "%s %s %s\n"
                        .formatted(
                            function.getIsQuery()
                                ? "query"
                                : function.getAllowsSuspended() ? "suspended" : "transaction",
                            function.getName(),
                            formatParameters(function))));
    Path file = directory.resolve("declared.jar");
    String classEntry = DeclaredContract.class.getName().replace('.', '/') + ".class";
    try (var jar = new JarOutputStream(Files.newOutputStream(file));
        InputStream input = DeclaredContract.class.getResourceAsStream("/" + classEntry)) {
      jar.putNextEntry(new JarEntry("META-INF/services/" + Contract.class.getName()));
      jar.write(DeclaredContract.class.getName().getBytes(UTF_8));
      jar.putNextEntry(new JarEntry(DeclaredContract.RESOURCE_NAME));
      jar.write(text.toString().getBytes(UTF_8));
      jar.putNextEntry(new JarEntry(classEntry));
      input.transferTo(jar);
    }
    for (String name : fixture.getCluster().listNodeNames()) {
      NodeDirectory node = fixture.getCluster().getNode(name);
      if (node.loadSettings().role() == NodeRole.PEER) {
        CommandResult.runCommand(
                List.of("contract", "install", file.toString(), "--dir", node.path().toString()))
            .assertSuccess();
      }
    }
    return ByteString.copyFrom(Hashing.sha256().hashBytes(Files.readAllBytes(file)).asBytes());
  }
}
