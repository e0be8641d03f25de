package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.client.ApprovalRequest;
import org.wuhollow.client.Approvals;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.peer.endorse.ExpiringRequests;
import org.wuhollow.system.CommandResult;
import org.wuhollow.system.TestCluster;
import org.wuhollow.transport.OrganizationDirectory;

/** trader1 has two peers and two gateways. Its clerk needs an approval above 100. */
class IdentityLimitsTest {
  private static final String PAY =
      "transfer_cash bank=bank1 account=main to=warehouse1 to_account=main amount=";
  private static final String LIST_PATH = "/v1/contracts/identity/queries/list_approvals";
  private static final String AMOUNT_LIMIT = "7731942058816.43";
  private static final String DECLINED_AMOUNT = "5528173940612.87";

  @TempDir Path directory;
  private final AtomicLong maxHeight = new AtomicLong();
  private TestCluster cluster;
  private TestGateway bank;
  private TestGateway clerk;
  private TestGateway manager;

  @Test
  void limitsAndApprovalsHoldThroughEveryInterface() throws Exception {
    try (var started = new TestCluster(directory.resolve("cluster"))) {
      cluster = started;
      cluster.startCluster("--peers-per-org", "2").assertSuccess();
      try (var bankGateway = new TestGateway(cluster, "bank1", maxHeight);
          var first = new TestGateway(cluster, "trader1", maxHeight);
          var second = new TestGateway(cluster, "trader1", maxHeight)) {
        bank = bankGateway;
        bank.commitCall("open_account owner=trader1 account=main");
        bank.commitCall("open_account owner=warehouse1 account=main");
        bank.commitCall("deposit_cash owner=trader1 account=main amount=9000000000000");
        enrollIdentity(
            "clerk --functions transfer_cash --approval-above 100 --amount-limit " + AMOUNT_LIMIT);
        enrollIdentity("manager --approval-above 100 --amount-limit 1000");
        clerk = first.withToken(createToken("clerk"));
        manager = second.withToken(createToken("manager"));
        decideThroughGateways();
        decideThroughCommands();
        importPayments();
        approveOnceAcrossFailover();
        withdrawAuthorityInFlight();
        reuseRequestedReference();
        renewExpiredRequest();
        changeLimits();
        listTokensAfterSignOut();
        assertRivalLearnsNothing();
        cluster.assertConsistent();
      }
    }
  }

  private void decideThroughGateways() {
    clerk.commitCall(PAY + "100");
    submitCall("withdraw_cash bank=bank1 account=main amount=1", "w")
        .assertProblem(403, "not_permitted", "may not call grain.withdraw_cash");
    submitCall(PAY + "8000000000000", "large").assertProblem(403, "not_permitted", "amount_limit");
    String id = requestApproval("200", "approved");
    assertThat(requestApproval("200", "approved")).isEqualTo(id);
    String declinedId = requestApproval(DECLINED_AMOUNT, "declined");
    assertThat(listPendingIds()).containsExactlyInAnyOrder(id, declinedId);
    assertReceivedAmount("100.00");

    postDecision(clerk, id, "approve").assertProblem(403, "not_permitted", "its own request");
    postDecision(manager, declinedId, "approve")
        .assertProblem(403, "not_permitted", "amount_limit");
    JsonNode commit = postDecision(manager, id, "approve").assertSuccess();
    postDecision(manager, declinedId, "decline").assertSuccess();

    assertThat(submitCall(PAY + "200", "approved").assertSuccess().path("transaction_id"))
        .isEqualTo(commit.path("transaction_id"));
    assertThat(postDecision(manager, id, "decline").assertSuccess().path("outcome").asText())
        .isEqualTo("committed");
    submitCall(PAY + DECLINED_AMOUNT, "declined").assertProblem(422, "cancelled", "");
    postDecision(manager, declinedId, "approve").assertProblem(422, "cancelled", "");
    assertThat(listPendingIds()).isEmpty();
    assertReceivedAmount("300.00");
  }

  private void decideThroughCommands() throws IOException {
    String id =
        cluster
            .invokeGrain("trader1", PAY + "300", "--identity", "clerk")
            .assertUnsettled("wuhollow approval approve")
            .parseJson()
            .path("approval_id")
            .asText();

    assertThat(runAsManager("approval list").assertSuccess().output()).contains(id, "300.00");
    recordHeight(runAsManager("approval approve --json " + id).assertSuccess());
    JsonNode request = runAsManager("approval show --json " + id).assertSuccess().parseJson();
    assertThat(request.path("status").asText()).isEqualTo("approved");
    assertThat(request.path("decided_by").asText()).isEqualTo("manager");
    runAsManager("approval decline " + id).assertFailure("has committed");
    assertReceivedAmount("600.00");
  }

  private void importPayments() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("payments.csv"),
            """
            reference,bank,account,to,to_account,amount
            row-1,bank1,main,warehouse1,main,10
            row-2,bank1,main,warehouse1,main,390
            """);
    String command = "import payments --json --as trader1 --identity clerk";

    JsonNode first =
        cluster.runCommand(command, file.toString()).assertUnsettled("row 3").parseJson();
    assertThat(first.path("imported_count").asInt()).isEqualTo(1);
    assertThat(first.path("errors")).isEmpty();
    assertThat(first.path("approvals").findValuesAsText("row")).containsExactly("3");
    String id = first.path("approvals").get(0).path("approval_id").asText();
    cluster
        .getProcesses()
        .waitUntilCaughtUp(cluster.getDirectory().listNodeNames(), TestCluster.TIMEOUT);
    cluster.runCommand(command, file.toString()).assertUnsettled(id);
    Path changedFile =
        Files.writeString(
            directory.resolve("changed.csv"), Files.readString(file).replace("390", "190"));
    cluster
        .runCommand(command, changedFile.toString())
        .assertFailure("row 3", "approval decline " + id);
    assertThat(listPendingIds()).containsExactly(id);
    assertThat(runAsManager("approval list").output()).contains("\"row-2\"");
    recordHeight(runAsManager("approval approve --json " + id).assertSuccess());

    assertThat(
            cluster
                .runCommand(command, file.toString())
                .assertSuccess()
                .parseJson()
                .path("present_count")
                .asInt())
        .isEqualTo(2);
    assertReceivedAmount("1000.00");
  }

  /** Each operation is below the threshold, and their sum above it. */
  private void approveOnceAcrossFailover() throws Exception {
    OrganizationDirectory trader = cluster.getDirectory().loadOrganization("trader1");
    Operation payment =
        Operation.of(
            ClientIdentity.load(trader, "clerk"),
            "grain",
            "transfer_cash",
            Map.of(
                "bank",
                "bank1",
                "account",
                "main",
                "to",
                "warehouse1",
                "to_account",
                "main",
                "amount",
                "60"));
    Operation deal =
        Operation.ofAll(List.of(payment, payment))
            .withReference("deal")
            .withTimeout(TestCluster.TIMEOUT);
    try (LedgerClient client = LedgerClient.open(trader.getPath());
        LedgerClient other = LedgerClient.open(trader.getPath())) {
      String id = ((Outcome.Refused) client.submit(deal).join()).findApprovalId().orElseThrow();
      maxHeight.accumulateAndGet(client.getHeight(), Math::max);
      cluster.runCommand("cluster stop trader1-peer1 trader1-peer2").assertSuccess();
      cluster.startCluster().assertSuccess();
      assertThat(listPendingIds()).containsExactly(id);
      ClientIdentity approver = ClientIdentity.load(trader, "manager");
      ApprovalRequest request =
          new Approvals(client, approver).listPendingRequests().join().getFirst();

      List<CompletableFuture<Outcome>> approvals = new ArrayList<>();
      for (LedgerClient each : List.of(client, other)) {
        for (String name : List.of("manager", "admin")) {
          approvals.add(
              each.submit(
                  request
                      .createApproval(ClientIdentity.load(trader, name))
                      .withMinHeight(maxHeight.get())
                      .withTimeout(TestCluster.TIMEOUT)));
        }
      }
      cluster.signalNode("trader1-peer1", "KILL");

      List<Outcome> outcomes = approvals.stream().map(CompletableFuture::join).toList();
      assertThat(outcomes)
          .allMatch(
              outcome ->
                  outcome instanceof Outcome.Committed
                      || outcome instanceof Outcome.AlreadyCommitted);
      assertThat(outcomes).filteredOn(Outcome.Committed.class::isInstance).hasSize(1);
      var repeats = new Approvals(client, approver);
      assertThat(
              List.of(
                  client.submit(deal).join(),
                  repeats.approveRequest(id).join(),
                  repeats.declineRequest(id).join()))
          .hasOnlyElementsOfType(Outcome.AlreadyCommitted.class);
      maxHeight.accumulateAndGet(client.getHeight(), Math::max);
    }
    assertReceivedAmount("1120.00");
    cluster.startCluster().assertSuccess();
  }

  /**
   * {@code client} holds each endorsed transaction until {@code other} has changed its authority.
   * That blocks its event loop, and the next client gets another loop.
   */
  private void withdrawAuthorityInFlight() throws Exception {
    OrganizationDirectory trader = cluster.getDirectory().loadOrganization("trader1");
    try (LedgerClient client = LedgerClient.open(trader.getPath());
        LedgerClient other = LedgerClient.open(trader.getPath())) {
      var races = new AuthorityRaces(trader, client, other);
      races.assertChangeInvalidatesApproval();
      races.assertRevocationStopsToken();
      races.assertConcurrentChangeOfLimitsIsKept();
      races.assertLargeRequestIsStored();
      maxHeight.accumulateAndGet(Math.max(client.getHeight(), other.getHeight()), Math::max);
    }
    assertReceivedAmount("1120.00");
  }

  private void reuseRequestedReference() {
    String id = requestApproval("2000", "corrected");
    submitCall(PAY + "200", "corrected").assertProblem(422, "idempotency_key_reused", id);

    submitCall(PAY + "20", "corrected").assertSuccess();
    postDecision(manager, id, "decline")
        .assertProblem(422, "idempotency_key_reused", "never applied");
  }

  private void renewExpiredRequest() throws Exception {
    String id = fileExpiredRequest("300", "late");
    assertThat(
            manager
                .readPath("/v1/contracts/identity/queries/get_approval?id=" + id)
                .at("/result/status")
                .asText())
        .isEqualTo("expired");

    postDecision(manager, id, "approve").assertProblem(403, "not_permitted", "expired");
    assertThat(listPendingIds()).doesNotContain(id);
    assertReceivedAmount("1140.00");

    assertThat(requestApproval("300", "late")).isEqualTo(id);
    postDecision(manager, id, "approve").assertSuccess();
    submitCall(PAY + "300", "late").assertSuccess();
    assertReceivedAmount("1440.00");
  }

  /** Returns once a request has been stored and has expired, which otherwise takes 72 hours. */
  private String fileExpiredRequest(String amount, String reference) throws Exception {
    Path trader = cluster.getDirectory().getOrganizationPath("trader1");
    Operation payment =
        Operation.of(
                ClientIdentity.load(trader, "clerk"),
                "grain",
                "transfer_cash",
                Splitter.on(' ')
                    .withKeyValueSeparator('=')
                    .split(PAY.substring(PAY.indexOf(' ') + 1) + amount))
            .withReference(reference)
            .withMinHeight(maxHeight.get());
    try (LedgerClient client = LedgerClient.open(trader)) {
      // A request that expires before its filing is executed is rejected, so the lifetime grows.
      for (int lifetimeSeconds = 2; ; lifetimeSeconds *= 2) {
        Instant expiry = Instant.now().plusSeconds(lifetimeSeconds);
        var filing = ExpiringRequests.createFiling(trader, client, payment, amount + ".00", expiry);
        Outcome outcome = client.submit(filing.operation()).join();
        if (outcome instanceof Outcome.Committed committed) {
          maxHeight.accumulateAndGet(committed.height(), Math::max);
          Thread.sleep(Duration.between(Instant.now(), expiry).plusMillis(100));
          return filing.requestId();
        }
        assertThat(outcome.toString()).contains("the request has expired");
      }
    }
  }

  /** A sign-out changes no file of the directory. */
  private void listTokensAfterSignOut() {
    assertThat(cluster.runCommand("token list --as trader1").assertSuccess().output())
        .contains("clerk", "manager");
    clerk.postJson("/v1/session/revoke", Json.createObject(), clerk.getToken()).assertSuccess();
    assertThat(cluster.runCommand("token list --as trader1").assertSuccess().output())
        .contains("manager")
        .doesNotContain("clerk");
  }

  private void changeLimits() throws IOException {
    String id = requestApproval("150", "before-change");

    enrollIdentity("clerk --approval-above 20");
    postDecision(manager, id, "approve").assertProblem(403, "not_permitted", "void");
    requestApproval("21", "lowered");
    enrollIdentity("clerk --approval-above unlimited");
    clerk.commitCall(PAY + "5000");
    assertThat(readLimits(manager))
        .isEqualTo("functions=transfer_cash amount_limit=" + AMOUNT_LIMIT);
  }

  private void assertRivalLearnsNothing() throws IOException {
    assertThat(readLimits(bank)).isEmpty();
    assertThat(bank.readPath(LIST_PATH).path("result").path("approvals")).isEmpty();
    String events =
        cluster
            .runCommand("events --as bank1 --after start --to-height " + maxHeight)
            .assertSuccess()
            .output();
    assertThat(events)
        .contains("request_approval")
        .doesNotContain(AMOUNT_LIMIT, DECLINED_AMOUNT, "before-change");
  }

  private void enrollIdentity(String nameAndLimits) throws IOException {
    recordHeight(
        cluster
            .runCommand("identity enroll --json --roles trader --as trader1 " + nameAndLimits)
            .assertSuccess());
  }

  private void recordHeight(CommandResult result) throws IOException {
    maxHeight.accumulateAndGet(result.parseJson().path("height").asLong(), Math::max);
  }

  private String createToken(String identity) {
    return cluster
        .runCommand("token create --as trader1 " + identity)
        .assertSuccess()
        .output()
        .strip();
  }

  private CommandResult runAsManager(String command) {
    return cluster.runCommand(command + " --as trader1 --identity manager");
  }

  private TestGateway.Answer submitCall(String call, String key) {
    return clerk.submitCall(call, "Idempotency-Key", key).join();
  }

  private String requestApproval(String amount, String key) {
    TestGateway.Answer answer = submitCall(PAY + amount, key);
    answer.assertProblem(428, "approval_required", "exceeds approval_above");
    // A query's answer has the height of the stored request, which the other gateway then awaits.
    clerk.readPath(LIST_PATH);
    return answer.body().path("approval_id").asText();
  }

  private static TestGateway.Answer postDecision(TestGateway gateway, String id, String decision) {
    return gateway.postJson(
        "/v1/approvals/" + id + "/" + decision, Json.createObject(), gateway.getToken());
  }

  private List<String> listPendingIds() {
    return manager.readPath(LIST_PATH).findValuesAsText("id");
  }

  private static String readLimits(TestGateway gateway) {
    return gateway
        .readPath("/v1/contracts/identity/queries/get_identity?name=clerk&organization=trader1")
        .path("result")
        .path("limits")
        .asText();
  }

  private void assertReceivedAmount(String expected) {
    assertThat(
            bank.readGrain("queries/get_account?bank=bank1&owner=warehouse1&account=main")
                .path("result")
                .path("balance")
                .asText())
        .isEqualTo(expected);
  }
}
