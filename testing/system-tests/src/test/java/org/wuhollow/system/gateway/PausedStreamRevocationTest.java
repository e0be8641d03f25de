package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Query;
import org.wuhollow.client.TokenStatus;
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
  private static final Duration OUTDATED_ANSWER_AGE = Duration.ofMillis(4_100);

  private interface Pause {
    void run() throws IOException;
  }

  /** Runs the next of {@code pauses} while the route waits for the consumer to read. */
  private record PausingResponder(
      Queue<Pause> pauses, StringBuilder body, CompletableFuture<String> completeBody)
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
      if (!pauses.isEmpty()) {
        pauses.remove().run();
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
      try (LedgerClient client = LedgerClient.open(organization.getPath())) {
        TokenStore.CreatedToken token = tokens.createGovernanceToken(Duration.ofDays(1));
        assertThat(
                readStream(
                    organization, client, token, () -> tokens.revokeToken(token.stored().id())))
            .contains("event: problem", "revoked")
            .doesNotContain("event: transaction");

        // Blocks arrive, but no look-up of the token is answered after the first.
        TokenStore.CreatedToken unconfirmed = tokens.createGovernanceToken(Duration.ofDays(1));
        assertThat(
                readStream(
                    organization,
                    silenceLaterLookups(client),
                    unconfirmed,
                    () -> Uninterruptibles.sleepUninterruptibly(OUTDATED_ANSWER_AGE),
                    () -> tokens.revokeToken(unconfirmed.stored().id())))
            .contains("whether the token is revoked", "event: problem")
            .doesNotContain("event: transaction");

        // The token stays confirmed, but each refusal of the identity outlasts the wait for it.
        assertThat(
                readStream(
                    organization,
                    refuseLaterQueriesSlowly(client),
                    tokens.createGovernanceToken(Duration.ofDays(1)),
                    () -> Uninterruptibles.sleepUninterruptibly(OUTDATED_ANSWER_AGE)))
            .containsPattern("event: problem\\n.*\\ndata: .*the identity is revoked")
            .doesNotContain("event: transaction");
      }
    }
  }

  private static LedgerClient silenceLaterLookups(LedgerClient client) {
    var isFirstLookup = new AtomicBoolean(true);
    return Reflection.newProxy(
        LedgerClient.class,
        (_, method, arguments) -> {
          if (!method.getName().equals("findTokenStatus")) {
            return method.invoke(client, arguments);
          }
          return isFirstLookup.getAndSet(false)
              ? CompletableFuture.completedFuture(new TokenStatus(false, Optional.empty()))
              : new CompletableFuture<>();
        });
  }

  /** As while another own peer is slow to state its height. */
  private static LedgerClient refuseLaterQueriesSlowly(LedgerClient client) {
    var isFirstQuery = new AtomicBoolean(true);
    Duration delay = Duration.ofSeconds(3);
    return Reflection.newProxy(
        LedgerClient.class,
        (_, method, arguments) -> {
          if (!method.getName().equals("evaluate") || isFirstQuery.getAndSet(false)) {
            return method.invoke(client, arguments);
          }
          Duration timeout = ((Query) arguments[0]).timeout();
          return CompletableFuture.supplyAsync(
              () -> {
                throw timeout.compareTo(delay) < 0
                    ? new LedgerException(ErrorCode.UNAVAILABLE, "no answer within the timeout")
                    : new LedgerException(ErrorCode.UNAUTHORIZED, "the identity is revoked");
              },
              CompletableFuture.delayedExecutor(
                  Math.min(timeout.toMillis(), delay.toMillis()), TimeUnit.MILLISECONDS));
        });
  }

  private static String readStream(
      OrganizationDirectory organization,
      LedgerClient client,
      TokenStore.CreatedToken token,
      Pause... pauses)
      throws Exception {
    var responder =
        new PausingResponder(
            new ArrayDeque<>(List.of(pauses)), new StringBuilder(), new CompletableFuture<>());
    try (LedgerClient readerClient = LedgerClient.open(organization.getPath());
        LedgerReader reader = LedgerReader.open(organization.getPath(), readerClient);
        var health = new HealthMonitor(() -> true, () -> {});
        var metrics = new GatewayMetrics(InstantSource.system())) {
      new ApiRoutes(organization, client, reader, health, metrics, new AccessLog(_ -> {}), null)
          .createRouter(new MemoryBudget(1 << 20))
          .admitRequest(
              new Request(
                  "GET",
                  "/v1/events?after=start",
                  name ->
                      name.equals("authorization") ? List.of("Bearer " + token.text()) : List.of()))
          .action()
          .handleBody(new byte[0], responder);
      return responder.completeBody().get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }
}
