package org.wuhollow.system.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.audit.AuditOptions;
import org.wuhollow.audit.AuditReport;
import org.wuhollow.audit.Auditor;
import org.wuhollow.bench.preload.Preloader;
import org.wuhollow.cli.command.BundledDefinitions;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.IdentityAdministration;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.peer.recovery.PeerBackup;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.system.TestCluster;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.TlsCredential;

/**
 * Writes this release's fixtures. It runs only when named; docs/reference/storage-formats.md has
 * the command.
 */
final class FixtureGenerator {
  /** Before the date of any test run, since the time of a ledger never decreases. */
  private static final Instant START_TIME = Instant.parse("2020-01-01T00:00:00Z");

  private static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(365_000);
  private static final int DEPOSIT_COUNT = 70;
  private static final int DEPOSITS_PER_STEP = 2;

  /** Enough blocks that the first deposit leaves the duplicate index. */
  private static final int DELEGATED_ROUND_COUNT = 40;

  private static final int OPERATIONS_PER_ROUND = 10;
  private static final int INITIAL_KEY_COUNT = 1000;

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"raft, 3", "bft, 4"})
  void generateFixture(String plugin, int ordererCount) throws Exception {
    String release =
        Objects.requireNonNull(System.getProperty("fixture.release"), "set -Dfixture.release");
    var fixture = new Fixture(directory.resolve("fixture"));
    generateNetwork(fixture.getCluster(), plugin, ordererCount);
    Clock clock = Clock.offset(Clock.systemUTC(), Duration.between(Instant.now(), START_TIME));
    Hash firstDepositId;
    String holdings;
    try (var network = new FixtureNetwork(fixture, clock)) {
      network.startNodes();
      firstDepositId = commitTransactions(network, fixture.getCluster());
      commitDelegatedTransactions(network, fixture.getCluster());
      holdings = network.fetchHoldingsAt(network.getClient().getHeight());
      try (LedgerReader reader = network.openReader()) {
        Files.write(
            fixture.getProofFile(),
            reader.exportTransactionProof(firstDepositId, TestCluster.TIMEOUT));
      }
      PeerBackup.createBackup(
          fixture.getCluster().getNode(Fixture.SORTED_RUNS_PEER), fixture.getBackupDirectory());
      commitOperation(network, network.createDeposit(DEPOSIT_COUNT - 1));
      network.waitUntilAll(status -> status.height() == network.getClient().getHeight());
    }

    AuditReport audit = Auditor.audit(AuditOptions.of(fixture.getCluster().path()));
    assertThat(audit.failures()).isEmpty();
    assertThat(audit.flagCounts())
        .containsKeys("VALID", "DUPLICATE", "REJECTED", "REFERENCE_CANCELLED");
    fixture.writeExpectation(
        new Fixture.Expectation(
            audit.height(),
            audit.commitHash(),
            audit.flagCounts(),
            firstDepositId.toHex(),
            DEPOSIT_COUNT,
            holdings));
    fixture.writeArchive(
        Files.createDirectories(Fixture.ARCHIVE_DIRECTORY)
            .resolve(release + "-" + plugin + ".zip.xz"));
  }

  private void generateNetwork(ClusterDirectory cluster, String plugin, int ordererCount)
      throws IOException {
    Path workload =
        Files.writeString(
            directory.resolve("workload.yaml"),
            String.format(
                Locale.ROOT,
                "{key_count: %d, account_count: 10, client_count: 4, phases: [{duration_s: 1, rate: 1}]}",
                INITIAL_KEY_COUNT));
    NetworkGenerator.generate(
        cluster.path(),
        new NetworkSpecification()
            .setNetworkName("test-fixture")
            .setOrderingPlugin(plugin)
            .setOrdererCount(ordererCount)
            .setOrganizationCount(ordererCount)
            .setContracts(BundledDefinitions.createDefinitions())
            .setInitialStateWriter(Preloader.create(workload, null, _ -> {}))
            .setNodeSetting("log_segment_kib", 4)
            .setNodeSetting("memory_budget_mib", 768)
            .updateLimits(limits -> limits.setExpiryWindowBlocks(20)));

    cluster.getNode(Fixture.ARCHIVING_PEER).updateSettings(Map.of("archive_after_segments", 2));
    extendCertificates(cluster);
  }

  /** The validity of a root is not checked, so the roots can stay. */
  private static void extendCertificates(ClusterDirectory cluster) throws IOException {
    for (String name : cluster.listOrganizationNames()) {
      OrganizationDirectory organization = cluster.loadOrganization(name);
      organization
          .loadCertificateAuthority()
          .issueClientCredential(START_TIME, CERTIFICATE_VALIDITY)
          .write(organization.getCredentialFile());
    }
    for (String name : cluster.listNodeNames()) {
      Path file = cluster.getNode(name).getCredentialFile();
      cluster
          .loadOrganization(TlsCredential.read(file).getOrganizationName())
          .loadCertificateAuthority()
          .renewCredential(TlsCredential.read(file), START_TIME, CERTIFICATE_VALIDITY)
          .write(file);
    }
  }

  /** Commits all deposits but the last, and a configuration update. Returns the first one's ID. */
  private static Hash commitTransactions(FixtureNetwork network, ClusterDirectory cluster)
      throws IOException {
    commitOperation(
        network,
        network.createOperation("open_account", Map.of("owner", "trader1", "account", "fixture")));
    Hash firstDepositId =
        commitOperation(network, network.getDuplicator().markOperation(network.createDeposit(0)));
    network.getClient().submitConfigurationUpdate(createUpdate(cluster)).join();
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int number = 1; number < DEPOSIT_COUNT - 1; number++) {
      outcomes.add(network.getClient().submit(network.createDeposit(number)));
      if (number % DEPOSITS_PER_STEP == 0) {
        outcomes.forEach(CompletableFuture::join);
      }
    }
    assertThat(outcomes).allMatch(outcome -> outcome.join() instanceof Outcome.Committed);
    return firstDepositId;
  }

  /** Records each form of authorization, packed references, a rejection and a cancellation. */
  private static void commitDelegatedTransactions(FixtureNetwork network, ClusterDirectory cluster)
      throws IOException {
    LedgerClient client = network.getClient();
    var admin = new ClientIdentity("admin", cluster.loadOrganization(Fixture.BANK).loadAdminKey());
    var clerk = new ClientIdentity("clerk", SigningKey.generate());
    assertThat(
            new IdentityAdministration(client, admin)
                .enrollIdentity("clerk", clerk.signingKey().getVerifyingKey(), List.of("bank"))
                .join())
        .isInstanceOf(Outcome.Committed.class);
    Function<String, Operation> openings =
        account ->
            Operation.of(
                clerk, "grain", "open_account", Map.of("owner", "trader1", "account", account));
    for (int round = 0; round < DELEGATED_ROUND_COUNT; round++) {
      List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
      for (int index = 0; index < OPERATIONS_PER_ROUND; index++) {
        outcomes.add(
            client.submit(openings.apply("a" + round + "-" + index).withGeneratedReference()));
      }
      assertThat(outcomes).allMatch(outcome -> outcome.join() instanceof Outcome.Committed);
    }
    assertThat(
            client.submit(openings.apply("a0-0").withReference(Fixture.REJECTED_REFERENCE)).join())
        .isInstanceOf(Outcome.Rejected.class);
    assertThat(client.cancel(clerk, Fixture.CANCELLED_REFERENCE).join())
        .isInstanceOf(Outcome.Rejected.class);
  }

  private static Hash commitOperation(FixtureNetwork network, Operation operation) {
    Outcome outcome = network.getClient().submit(operation).join();
    assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    return ((Outcome.Committed) outcome).transactionId();
  }

  private static SignedConfigurationUpdate createUpdate(ClusterDirectory cluster)
      throws IOException {
    NetworkConfiguration genesis = cluster.loadGenesisConfiguration();
    Configuration.Builder next = genesis.getMessage().toBuilder();
    next.getLimitsBuilder().setBlockTimeoutMs(7);
    ByteString update = UpdateRules.createUpdate(genesis, next.build()).toByteString();
    var signed = SignedConfigurationUpdate.newBuilder().setUpdate(update);
    for (Organization organization : genesis.getOrganizations()) {
      SigningKey key = cluster.loadOrganization(organization.getName()).loadAdminKey();
      signed.addApprovals(
          UpdateRules.createApproval(genesis.getNetworkId(), update, organization.getId(), key));
    }
    return signed.build();
  }
}
