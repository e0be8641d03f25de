package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.bench.load.TransactionDuplicator;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.IdentityAdministration;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.Query;
import org.wuhollow.client.QueryResult;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.ValidityFlag;

/** The SDK against real nodes. The client belongs to a bank that keeps its own accounts. */
class SdkTest {
  private static final String BANK = "bank1";

  @TempDir private static Path directory;
  private static TestCluster cluster;
  private static final TransactionDuplicator duplicator = new TransactionDuplicator();
  private static LedgerClient client;
  private static ClientIdentity admin;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster(directory);
    cluster.startCluster("--orgs", "4", "--peers-per-org", "2").assertSuccess();
    client = duplicator.openClient(getOrganizationDirectory(BANK));
    admin = ClientIdentity.load(getOrganizationDirectory(BANK), ClientIdentity.ADMIN_NAME);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    if (client != null) {
      client.close();
    }
  }

  @Test
  void enrollsAndRevokesIdentity() {
    IdentityAdministration identities = new IdentityAdministration(client, admin);
    ClientIdentity teller = new ClientIdentity("teller", SigningKey.generate());
    awaitCommit(
        identities.enrollIdentity(
            "teller", teller.signingKey().getVerifyingKey(), List.of("bank")));
    assertThat(identities.listIdentities().join().getText()).contains("teller");
    awaitCommit(client.submit(createOpening(teller, "opened")));
    awaitCommit(identities.revokeIdentity("teller"));
    assertThat(client.submit(createOpening(teller, "refused")).join())
        .isInstanceOfSatisfying(
            Outcome.Failed.class,
            failed -> assertThat(failed.code()).isEqualTo(ErrorCode.UNAUTHORIZED));
  }

  @Test
  void appliesReferenceAndDuplicateOnce() throws IOException {
    awaitCommit(client.submit(createOpening(admin, "once")));
    Operation deposit = duplicator.markOperation(createDeposit("once").withReference("slip-1"));
    Outcome.Committed committed = awaitCommit(client.submit(deposit));
    assertThat(client.submit(deposit).join())
        .isEqualTo(
            new Outcome.AlreadyCommitted(
                committed.transactionId(),
                committed.height(),
                committed.index(),
                committed.returnValue(),
                0));
    assertThat(client.getStatus(committed.transactionId(), 0).join().getFlag())
        .isEqualTo(ValidityFlag.VALID);
    waitUntilDuplicateIsCommitted(committed);
    assertThat(readBalance("once")).isEqualTo("1.00");
  }

  @Test
  void statusCommandExplainsAFlag() throws Exception {
    awaitCommit(client.submit(createOpening(admin, "empty")));
    var submittedId = new CompletableFuture<Hash>();
    Operation withdrawal =
        createOperation(
                admin, "withdraw_cash", Map.of("bank", BANK, "account", "empty", "amount", "1"))
            .withReference("overdraft")
            .withListener(
                new AttemptListener() {
                  @Override
                  public void onSubmit(Hash transactionId, long expiryHeight) {
                    submittedId.complete(transactionId);
                  }
                });
    assertThat(client.submit(withdrawal).join()).isInstanceOf(Outcome.Rejected.class);
    cluster
        .getProcesses()
        .waitUntilCaughtUp(cluster.getProcesses().listNodeNames(), TestCluster.TIMEOUT);
    assertThat(
            cluster
                .runCommand("status --as bank1", submittedId.resultNow().toHex())
                .assertSuccess()
                .output())
        .contains("REJECTED", "insufficient funds in account");
  }

  private static void waitUntilDuplicateIsCommitted(Outcome.Committed original) throws IOException {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    try (LedgerReader reader = LedgerReader.open(getOrganizationDirectory(BANK), client)) {
      while (LongStream.rangeClosed(original.height(), reader.fetchHeight())
          .mapToObj(reader::findBlock)
          .flatMap(Optional::stream)
          .flatMap(block -> block.transactions().stream())
          .filter(transaction -> transaction.flag() == ValidityFlag.DUPLICATE)
          .noneMatch(copy -> copy.content().orElseThrow().id().equals(original.transactionId()))) {
        assertThat(System.nanoTime() - deadlineNanos).isNegative();
      }
    }
  }

  @Test
  void recordedRejectionAndCancellationOutlastTheirCause() throws IOException {
    Operation deposit = createDeposit("late").withReference("slip-2");
    var rejected = (Outcome.Rejected) client.submit(deposit).join();
    var cancelled = (Outcome.Rejected) client.cancel(admin, "slip-3").join();
    awaitCommit(client.submit(createOpening(admin, "late")));

    var expected = new Outcome.Rejected(rejected.message(), rejected.height(), false, 0);
    assertThat(client.submit(deposit).join()).isEqualTo(expected);
    assertThat(client.findOutcome(admin, "slip-2").join()).contains(expected);
    assertThat(client.findOutcome(admin, "slip-4").join()).isEmpty();
    assertThat(client.submit(deposit.withReference("slip-3")).join())
        .isEqualTo(new Outcome.Rejected(cancelled.message(), cancelled.height(), true, 0));
    var reused =
        (Outcome.Failed) client.submit(createDeposit("other").withReference("slip-2")).join();
    assertThat(reused.code()).isEqualTo(ErrorCode.REFERENCE_REUSED);
    try (LedgerClient newClient = LedgerClient.open(getOrganizationDirectory(BANK))) {
      assertThat(
              newClient.simulate(deposit.withMinHeight(client.getHeight())).join().result().keys())
          .isNotEmpty();
      newClient.connect().join();
    }
    assertThat(readBalance("late")).isEqualTo("0.00");
  }

  @Test
  void revocationEndsADelegation() throws IOException {
    IdentityAdministration identities = new IdentityAdministration(client, admin);
    ClientIdentity cashier = new ClientIdentity("cashier", SigningKey.generate());
    awaitCommit(
        identities.enrollIdentity(
            "cashier", cashier.signingKey().getVerifyingKey(), List.of("bank")));
    awaitCommit(client.submit(createOpening(admin, "till")));
    Operation deposit = createOperation(cashier, "deposit_cash", createDeposit("till").arguments());
    Supplier<List<CompletableFuture<Outcome>>> submitBundle =
        () -> Stream.generate(() -> client.submit(deposit)).limit(50).toList();
    // Signed directly, then under an inline delegation, then under a recorded one.
    for (int count = 0; count < 3; count++) {
      submitBundle.get().forEach(SdkTest::awaitCommit);
    }
    awaitCommit(identities.revokeIdentity("cashier"));
    assertThat(submitBundle.get().stream().map(CompletableFuture::join))
        .hasOnlyElementsOfType(Outcome.Failed.class);
    assertThat(readBalance("till")).isEqualTo("150.00");
  }

  @Test
  void rejectsOverdraftsOfAnAccountThatChangesInEveryBlock() throws Exception {
    awaitCommit(client.submit(createOpening(admin, "hot")));
    Operation overdraft =
        createOperation(
            admin, "withdraw_cash", Map.of("bank", BANK, "account", "hot", "amount", "9000000"));
    List<CompletableFuture<Outcome>> deposits = new ArrayList<>();
    for (int count = 0; count < 5; count++) {
      CompletableFuture<Outcome> outcome = client.submit(overdraft);
      while (!outcome.isDone()) {
        deposits.removeIf(CompletableFuture::isDone);
        if (deposits.size() < 20) {
          deposits.add(client.submit(createDeposit("hot")));
        }
        Thread.sleep(5);
      }
      assertThat(outcome.join()).isInstanceOf(Outcome.Rejected.class);
    }
    deposits.forEach(CompletableFuture::join);
  }

  @Test
  void rejectsWithdrawalsPastBound() throws IOException {
    awaitCommit(client.submit(createOpening(admin, "small")));
    awaitCommit(client.submit(createDeposit("small")));
    List<CompletableFuture<Outcome>> futures = new ArrayList<>();
    for (int count = 0; count < 10; count++) {
      Map<String, String> arguments = Map.of("bank", BANK, "account", "small", "amount", "0.30");
      futures.add(client.submit(createOperation(admin, "withdraw_cash", arguments)));
    }
    List<Outcome> outcomes = futures.stream().map(CompletableFuture::join).toList();
    assertThat(outcomes).filteredOn(Outcome.Committed.class::isInstance).hasSize(3);
    assertThat(outcomes).filteredOn(Outcome.Rejected.class::isInstance).hasSize(7);
    assertThat(readBalance("small")).isEqualTo("0.10");
  }

  @Test
  void appliesEachDepositOnceWhileNodesAreKilled() throws Exception {
    awaitCommit(client.submit(createOpening(admin, "busy")));
    List<String> victims = List.of(BANK + "-peer1", cluster.findLeader(), "trader1-peer1");
    List<CompletableFuture<Outcome>> futures = new ArrayList<>();
    for (String victim : victims) {
      for (int count = 0; count < 100; count++) {
        futures.add(client.submit(createDeposit("busy")));
        Thread.sleep(5);
      }
      cluster.signalNode(victim, "KILL");
    }
    futures.add(client.submit(createDeposit("busy")));
    List<Outcome> outcomes = futures.stream().map(CompletableFuture::join).toList();
    // A slow machine can overload its peers, and a refusal must then have no effect.
    assertThat(outcomes)
        .allMatch(
            outcome ->
                outcome instanceof Outcome.Committed
                    || (outcome instanceof Outcome.Refused refused
                        && refused.code() == ErrorCode.OVERLOADED));
    awaitCommit(client.submit(createDeposit("busy")));
    long commitCount = 1 + outcomes.stream().filter(Outcome.Committed.class::isInstance).count();
    assertThat(readBalance("busy")).isEqualTo(commitCount + ".00");
    cluster.startCluster().assertSuccess();
  }

  @Test
  void submitsAndFollowsConfigurationUpdate() throws IOException {
    NetworkConfiguration current = client.refreshConfiguration().join();
    Configuration.Builder next = current.getMessage().toBuilder();
    next.getLimitsBuilder().setMaxBundleTransactions(100);
    ByteString update = UpdateRules.createUpdate(current, next.build()).toByteString();
    var signedUpdate = SignedConfigurationUpdate.newBuilder().setUpdate(update);
    for (Organization organization : current.getOrganizations()) {
      SigningKey key =
          ClientIdentity.load(
                  getOrganizationDirectory(organization.getName()), ClientIdentity.ADMIN_NAME)
              .signingKey();
      signedUpdate.addApprovals(
          UpdateRules.createApproval(current.getNetworkId(), update, organization.getId(), key));
    }
    long height = client.submitConfigurationUpdate(signedUpdate.build()).join();
    awaitCommit(client.submit(createOpening(admin, "later").withMinHeight(height)));
    assertThat(client.getConfiguration().getLimits().getMaxBundleTransactions()).isEqualTo(100);
  }

  private static Path getOrganizationDirectory(String name) {
    return directory.resolve("organizations").resolve(name);
  }

  private static Operation createOperation(
      ClientIdentity identity, String function, Map<String, String> arguments) {
    return Operation.of(identity, "grain", function, arguments).withTimeout(TestCluster.TIMEOUT);
  }

  private static Operation createOpening(ClientIdentity identity, String account) {
    return createOperation(identity, "open_account", Map.of("owner", BANK, "account", account));
  }

  private static Operation createDeposit(String account) {
    return createOperation(
        admin, "deposit_cash", Map.of("owner", BANK, "account", account, "amount", "1"));
  }

  private static Outcome.Committed awaitCommit(CompletableFuture<Outcome> future) {
    Outcome outcome = future.join();
    assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    return (Outcome.Committed) outcome;
  }

  private static String readBalance(String account) throws IOException {
    Map<String, String> arguments = Map.of("bank", BANK, "owner", BANK, "account", account);
    QueryResult result =
        client
            .evaluate(
                Query.of(admin, "grain", "get_account", arguments).withTimeout(TestCluster.TIMEOUT))
            .join();
    return new ObjectMapper().readTree(result.getText()).get("balance").asText();
  }
}
