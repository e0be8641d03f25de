package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.gateway.access.TokenStore;
import org.wuhollow.gateway.api.ApiRoutes;
import org.wuhollow.gateway.http.MemoryBudget;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.Responder;
import org.wuhollow.gateway.http.Response;
import org.wuhollow.gateway.log.AccessLog;
import org.wuhollow.gateway.metrics.GatewayMetrics;
import org.wuhollow.gateway.metrics.HealthMonitor;
import org.wuhollow.system.TestCluster;
import org.wuhollow.transport.OrganizationDirectory;

/** The event route on a real cluster, without the HTTP server. */
class PausedStreamRevocationTest {
  /** Revokes the token while the route waits for the consumer to read. */
  private record RevokingResponder(
      TokenStore tokens, String tokenId, StringBuilder body, CompletableFuture<String> completeBody)
      implements Responder {
    @Override
    public void sendResponse(Response response) {
      completeBody.complete(response.body().toStringUtf8());
    }

    @Override
    public void startStream(String contentType) {}

    @Override
    public void writeChunk(ByteString chunk) {
      body.append(chunk.toStringUtf8());
    }

    @Override
    public void awaitWrites() throws IOException {
      if (!tokens.listTokens().isEmpty()) {
        tokens.revokeToken(tokenId);
      }
    }

    @Override
    public void endStream() {
      completeBody.complete(body.toString());
    }
  }

  @Test
  void tokenRevokedDuringAPauseGetsNoFurtherEvent(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory)) {
      cluster.startCluster("--orgs", "3").assertSuccess();
      cluster.invokeGrain("bank1", "open_account owner=trader1 account=main").assertSuccess();
      OrganizationDirectory organization = cluster.getDirectory().loadOrganization("bank1");
      var tokens = new TokenStore(organization.getPath(), InstantSource.system());
      TokenStore.CreatedToken token = tokens.createGovernanceToken(Duration.ofDays(1));
      var responder =
          new RevokingResponder(
              tokens, token.stored().id(), new StringBuilder(), new CompletableFuture<>());
      try (LedgerClient client = LedgerClient.open(organization.getPath());
          LedgerReader reader = LedgerReader.open(organization.getPath(), client);
          var health = new HealthMonitor(() -> true, () -> {});
          var metrics = new GatewayMetrics(InstantSource.system())) {
        new ApiRoutes(organization, client, reader, health, metrics, new AccessLog(_ -> {}), null)
            .createRouter(new MemoryBudget(1 << 20))
            .admitRequest(
                new Request(
                    "GET",
                    "/v1/events?after=start",
                    name ->
                        name.equals("authorization")
                            ? List.of("Bearer " + token.text())
                            : List.of()))
            .action()
            .handleBody(new byte[0], responder);

        assertThat(responder.completeBody())
            .succeedsWithin(TestCluster.TIMEOUT)
            .asString()
            .contains("event: problem", "revoked")
            .doesNotContain("event: transaction");
      }
    }
  }
}
