package org.wuhollow.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.QueryResult;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.gateway.access.Authenticator;
import org.wuhollow.gateway.access.EnrollmentChecker;
import org.wuhollow.gateway.access.TokenStore;
import org.wuhollow.gateway.http.Endpoint;
import org.wuhollow.gateway.http.MemoryBudget;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.Responder;
import org.wuhollow.gateway.http.Response;
import org.wuhollow.gateway.http.Router;
import org.wuhollow.gateway.log.AccessLog;
import org.wuhollow.gateway.metrics.GatewayMetrics;

/** Drives the routes without a server, over a client whose calls the test completes. */
class RevocationTest {
  private static final ClientIdentity CLERK = new ClientIdentity("clerk", SigningKey.generate());
  private static final QueryResult RESULT = new QueryResult(ByteString.copyFromUtf8("{}"), 1);

  @TempDir private Path directory;
  private Instant now = Instant.parse("2030-01-01T00:00:00Z");
  private final Router router = new Router();
  private final List<AttemptListener> submissionListeners = new ArrayList<>();
  private final List<Integer> statuses = new ArrayList<>();
  private final GatewayMetrics metrics = new GatewayMetrics(() -> now);
  private CompletableFuture<QueryResult> queryResult = new CompletableFuture<>();
  private final LedgerClient client =
      createProxy(
          LedgerClient.class,
          (_, method, arguments) -> {
            if (method.getName().equals("getHeight")) {
              return 1L;
            } else if (method.getName().equals("evaluate")) {
              return queryResult;
            }
            submissionListeners.add(
                arguments[0] instanceof Operation operation
                    ? operation.listener()
                    : (AttemptListener) arguments[arguments.length - 1]);
            return new CompletableFuture<Outcome>();
          });
  private final Responder responder =
      createProxy(
          Responder.class,
          (_, _, arguments) ->
              arguments[0] instanceof Response response && statuses.add(response.status()));
  private TokenStore store;
  private TokenStore.CreatedToken token;

  @BeforeEach
  void addRoutes() throws IOException {
    store = new TokenStore(directory, () -> now);
    token = store.createToken(CLERK, false, Duration.ofDays(1));
    var authenticator = new Authenticator(store, _ -> CLERK, () -> now);
    new ContractCalls(client, (_, _) -> List.of(), authenticator, metrics)
        .addRoutes(
            new TokenRouter(router, authenticator, new AccessLog(_ -> {})),
            new MemoryBudget(1 << 20));
  }

  @AfterEach
  void closeMetrics() {
    metrics.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bodyAfterRevocationOrExpiryIsRefused(boolean isExpired) throws IOException {
    Endpoint.Action action = admitRequest("POST", "/v1/batch");
    if (isExpired) {
      now = now.plus(Duration.ofDays(1));
    } else {
      store.revokeToken(token.stored().id());
    }
    byte[] body = "[{\"contract\": \"c\", \"transaction\": \"t\"}]".getBytes(UTF_8);
    assertThatThrownBy(() -> action.handleBody(body, responder))
        .hasMessageContaining(isExpired ? "expired" : "revoked");
    assertThat(submissionListeners).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/contracts/c/transactions/t", "/v1/references/cancel?key=k"})
  void waitingTransactionLosesItsAuthorization(String target) throws IOException {
    admitRequest("POST", target).handleBody("{}".getBytes(UTF_8), responder);
    assertThat(submissionListeners.getFirst().isAuthorized()).isTrue();
    assertThat(submissionListeners.getFirst().getTokenId()).isEqualTo(token.stored().id());
    store.revokeToken(token.stored().id());
    assertThat(submissionListeners.getFirst().isAuthorized()).isFalse();
  }

  @Test
  void waitingQueryGetsNoResultAfterRevocation() throws IOException {
    admitRequest("GET", "/v1/contracts/c/queries/q").handleBody(new byte[0], responder);
    store.revokeToken(token.stored().id());
    queryResult.complete(RESULT);
    assertThat(statuses).containsExactly(401);
  }

  @Test
  void enrollmentThatNoPeerConfirmsAllowsNoLedgerRead() throws InterruptedException {
    var enrollments = new EnrollmentChecker(client);
    queryResult.complete(RESULT);
    enrollments.checkEnrollment(CLERK, 0, Duration.ofSeconds(1));
    queryResult =
        CompletableFuture.failedFuture(
            new LedgerException(ErrorCode.UNAVAILABLE, "no peer has answered"));
    Thread.sleep(Duration.ofMillis(2_100));

    assertThatThrownBy(() -> enrollments.checkEnrollment(CLERK, 0, Duration.ofSeconds(1)))
        .hasMessageContaining("no peer has answered");
    assertThat(enrollments.findRoles(CLERK)).isPresent();
  }

  private Endpoint.Action admitRequest(String method, String target) {
    Map<String, List<String>> headers =
        Map.of(
            "authorization",
            List.of("Bearer " + token.text()),
            "content-type",
            List.of("application/json"));
    return router
        .admitRequest(new Request(method, target, name -> headers.getOrDefault(name, List.of())))
        .action();
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
