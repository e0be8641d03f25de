package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.system.TestCluster;

/** Suspension, succession and expulsion through gateways, with the files of the commands. */
class GovernanceApiTest {
  private static final List<String> MAJORITY = List.of("warehouse1", "trader1", "bank1");

  private final Map<String, TestGateway> gateways = new HashMap<>();
  private final Map<String, String> governanceTokens = new HashMap<>();
  @TempDir Path directory;
  private TestCluster cluster;

  @Test
  void majoritySuspendsAndExpelsButCannotTakeOver() throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"));
    try (var _ = cluster;
        AutoCloseable _ = () -> gateways.values().forEach(TestGateway::close)) {
      cluster.startCluster("--orderers", "1").assertSuccess();
      var maxHeight = new AtomicLong();
      for (String member : List.of("warehouse1", "trader1", "bank1", "shipper1")) {
        gateways.put(member, new TestGateway(cluster, member, maxHeight));
        governanceTokens.put(
            member, TestGateway.createToken(cluster, "--governance --as " + member));
      }
      refuseBadRequests();
      refuseSignatureWithoutOrdering();
      ObjectNode overtaken = addApprovals(draftProposal("bank1", "suspend", "trader1"), MAJORITY);
      nameSuccessorWithAnOfflineKey();
      assertState(overtaken, "stale");
      postStep("submit", overtaken).assertProblem(400, "invalid_request", "stale");
      suspendAndReinstate();
      expelMember();
    }
  }

  private void refuseBadRequests() throws IOException {
    ObjectNode files = draftProposal("bank1", "suspend", "shipper1");
    postStep("approve", files).assertProblem(403, "forbidden", "cannot approve");
    postStep("submit", files).assertProblem(400, "invalid_request", "governance policy");
    gateways
        .get("bank1")
        .postJson(
            "/v1/governance/submit",
            files,
            TestGateway.createToken(cluster, "--read-only --as bank1"))
        .assertProblem(403, "forbidden", "read-only");
    cluster.runCommand("token create clerk --governance --as bank1").assertInvalidRequest("admin");

    files.set(
        "approvals",
        addApprovals(draftProposal("bank1", "suspend", "trader1"), MAJORITY).get("approvals"));
    postStep("review", files).assertProblem(400, "invalid_request", "not its signature");
    for (String body :
        List.of(
            "[]",
            "{}",
            "{\"proposal\": 1}",
            "{\"proposal\": \"?\"}",
            "{\"proposal\": \"AAAA\"}",
            "{\"proposal\": \"\", \"approvals\": [null]}",
            "{\"change\": \"roles\"}",
            "{\"change\": \"suspend\", \"organization\": \"nobody\"}",
            "{\"change\": \"reinstate\", \"organization\": \"trader1\"}",
            "{\"change\": \"successor\", \"organization\": \"bank1\"}")) {
      for (String step : List.of("draft", "review", "submit")) {
        postStep(step, TestGateway.parseJson(body)).assertProblem(400, "invalid_request", "");
      }
    }
  }

  /** To its gateway, a peer that is cut off from a token's revocation looks like this. */
  private void refuseSignatureWithoutOrdering() throws Exception {
    ObjectNode files = draftProposal("bank1", "suspend", "shipper1");
    cluster.signalNode("orderer1", "STOP");
    try {
      Curl.sendRequest(
              "--oauth2-bearer",
              governanceTokens.get("bank1"),
              "--header",
              "Timeout-Seconds: 3",
              "--json",
              files.toString(),
              gateways.get("bank1").getUrl() + "/v1/governance/approve")
          .assertProblem(503, "unavailable", "");
    } finally {
      cluster.signalNode("orderer1", "CONT");
    }
  }

  private void nameSuccessorWithAnOfflineKey() throws IOException {
    ObjectNode files = addApprovals(draftProposal("shipper1", "successor", "bank1"), MAJORITY);
    assertState(files, "pending");
    postStep("submit", files).assertProblem(400, "invalid_request", "lacks its approval");

    Path file = Files.write(directory.resolve("change"), files.get("proposal").binaryValue());
    cluster.runCommand("config sign --as shipper1", file.toString()).assertSuccess();
    files
        .withArrayProperty("approvals")
        .add(Files.readAllBytes(Path.of(file + ".shipper1.approval")));
    assertState(files, "approved");
    JsonNode result = postStep("submit", files).assertSuccess();
    assertThat(postStep("submit", files).assertSuccess()).isEqualTo(result);
    assertState(files, "applied");
    assertThat(readMembers().findValuesAsText("successor")).containsExactly("bank1");
  }

  private void suspendAndReinstate() throws IOException {
    String call = "open_account owner=shipper1 account=main";
    applyChange("suspend");
    assertThat(readMembers().findValuesAsText("suspended")).containsOnlyOnce("true");
    gateways.get("shipper1").submitCall(call).join().assertProblem(403, "forbidden", "suspended");
    refuseNewKeys();
    applyChange("reinstate");
    gateways.get("shipper1").commitCall(call);
  }

  /** The suspended member's successor, bank1, does not approve. */
  private void refuseNewKeys() throws IOException {
    Path file = directory.resolve("takeover");
    cluster
        .runCommand("config propose rotate-keys --admin --as shipper1 --out " + file)
        .assertSuccess();
    ObjectNode files = Json.createObject().put("proposal", Files.readAllBytes(file));
    postStep("submit", addApprovals(files, List.of("warehouse1", "trader1")))
        .assertProblem(400, "invalid_request", "changes shipper1 and lacks its approval");
  }

  private void expelMember() {
    applyChange("suspend");
    applyChange("remove-organization");
    assertThat(readMembers().findValuesAsText("name"))
        .containsExactlyInAnyOrderElementsOf(MAJORITY);
    gateways.get("bank1").commitCall("open_account owner=trader1 account=main");
  }

  private void applyChange(String change) {
    postStep("submit", addApprovals(draftProposal("trader1", change, "shipper1"), MAJORITY))
        .assertSuccess();
  }

  private ObjectNode draftProposal(String member, String change, String organization) {
    TestGateway gateway = gateways.get(member);
    JsonNode body = Json.createObject().put("change", change).put("organization", organization);
    return retainFiles(gateway.postJson("/v1/governance/draft", body, gateway.getToken()));
  }

  private ObjectNode addApprovals(ObjectNode files, List<String> members) {
    ObjectNode approved = files;
    for (String member : members) {
      approved =
          retainFiles(
              gateways
                  .get(member)
                  .postJson("/v1/governance/approve", approved, governanceTokens.get(member)));
    }
    return approved;
  }

  private void assertState(JsonNode files, String expectedState) {
    assertThat(postStep("review", files).assertSuccess().path("state").asText())
        .isEqualTo(expectedState);
  }

  /** Uses an ordinary token of the admin. */
  private TestGateway.Answer postStep(String step, JsonNode body) {
    TestGateway gateway = gateways.get("bank1");
    return gateway.postJson("/v1/governance/" + step, body, gateway.getToken());
  }

  private JsonNode readMembers() {
    return gateways.get("trader1").readPath("/v1/governance").path("members");
  }

  private static ObjectNode retainFiles(TestGateway.Answer answer) {
    return ((ObjectNode) answer.assertSuccess()).retain("proposal", "approvals");
  }
}
