package org.wuhollow.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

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
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.QueryResult;
import org.wuhollow.client.TokenStatus;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.gateway.access.Authenticator;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.access.EnrollmentChecker;
import org.wuhollow.gateway.access.Revocations;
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
  private final BlockingQueue<Integer> statuses = new LinkedBlockingQueue<>();
  private final CountDownLatch firstLookup = new CountDownLatch(1);
  private final BlockingQueue<Duration> timeouts = new LinkedBlockingQueue<>();
  private final List<Object> cancellationArguments = new ArrayList<>();
  private final StringBuilder logText = new StringBuilder();
  private final AccessLog log = new AccessLog(logText::append);
  private volatile CompletableFuture<Optional<Outcome.Settled>> revocation =
      CompletableFuture.completedFuture(Optional.empty());
  private volatile Optional<Duration> validity = Optional.empty();
  private volatile boolean hasPeerChecks = true;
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
            } else if (method.getName().equals("cancel")) {
              cancellationArguments.addAll(List.of(arguments));
            }
            if (arguments[0] instanceof Operation operation) {
              timeouts.add(operation.timeout());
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
    var authenticator =
        new Authenticator(
            store,
            _ -> CLERK,
            () -> now,
            new Revocations(
                (_, _) -> {
                  firstLookup.countDown();
                  return revocation.thenApply(
                      outcome -> new TokenStatus(outcome.isPresent(), validity));
                },
                () -> hasPeerChecks),
            null);
    new ContractCalls(client, (_, _) -> List.of(), _ -> false, authenticator, metrics)
        .addRoutes(new TokenRouter(router, authenticator, log), new MemoryBudget(1 << 20));
  }

  @AfterEach
  void closeMetrics() {
    metrics.close();
    log.close();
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

  /** The peer that ends an outage can answer a waiting query before the token's look-up. */
  @Test
  void queryAfterAnOutageWaitsForTheTokensLookUp() throws Exception {
    admitRequest("GET", "/v1/contracts/c/queries/q").handleBody(new byte[0], responder);
    revocation = new CompletableFuture<>();
    Thread.sleep(Duration.ofMillis(4_100));

    queryResult.complete(RESULT);
    revocation.complete(Optional.of(new Outcome.Rejected("", 1, true, 0)));

    assertThat(statuses.poll(1, TimeUnit.MINUTES)).isEqualTo(401);
  }

  @Test
  void waitForTheTokenCountsTowardsATransactionsTimeout() throws Exception {
    var lookup = new CompletableFuture<Optional<Outcome.Settled>>();
    revocation = lookup;
    admitRequest("POST", "/v1/contracts/c/transactions/t")
        .handleBody("{}".getBytes(UTF_8), responder);
    firstLookup.await();
    Thread.sleep(Duration.ofSeconds(2));

    lookup.complete(Optional.empty());

    assertThat(timeouts.poll(1, TimeUnit.MINUTES)).isLessThan(Operation.DEFAULT_TIMEOUT);
  }

  /** The answer of a peer that was cut off must not cover the data of one that was not. */
  @Test
  void answerOnATokenExpiresWithThePeersLease() throws Exception {
    validity = Optional.of(Duration.ofMillis(300));
    admitRequest("GET", "/v1/contracts/c/queries/q").handleBody(new byte[0], responder);
    Thread.sleep(Duration.ofMillis(100));
    revocation = new CompletableFuture<>();
    Thread.sleep(Duration.ofMillis(400));

    queryResult.complete(RESULT);
    revocation.complete(Optional.of(new Outcome.Rejected("", 1, true, 0)));

    assertThat(statuses.poll(1, TimeUnit.MINUTES)).isEqualTo(401);
  }

  /** A peer of release 0.4.0 would execute the transaction when its pause ends. */
  @Test
  void transactionStartsOnNoOldAnswerWhilePeersDoNotCheckTokens() throws Exception {
    hasPeerChecks = false;
    admitRequest("GET", "/v1/contracts/c/queries/q").handleBody(new byte[0], responder);
    revocation = new CompletableFuture<>();
    Thread.sleep(Duration.ofMillis(4_100));

    admitRequest("POST", "/v1/contracts/c/transactions/t")
        .handleBody("{}".getBytes(UTF_8), responder);
    Thread.sleep(Duration.ofMillis(2_500));
    revocation.complete(Optional.of(new Outcome.Rejected("", 1, true, 0)));

    assertThat(statuses.poll(1, TimeUnit.MINUTES)).isEqualTo(401);
    assertThat(submissionListeners).isEmpty();
  }

  /** Before rules version 5, validators accept a cancellation under a revoked token. */
  @Test
  void approvalLooksUpItsTokenAfterTheOrderedCancellation() {
    List<String> methodNames = new ArrayList<>();
    var settled = new Outcome.Rejected("", 1, true, 0);
    LedgerClient ledger =
        createProxy(
            LedgerClient.class,
            (_, method, _) -> {
              methodNames.add(method.getName());
              return CompletableFuture.completedFuture(
                  method.getName().equals("cancel") ? settled : Optional.of(settled));
            });
    var caller = new Caller(token.stored().id(), Instant.MAX, false, true, CLERK, null);

    assertThatThrownBy(() -> GovernanceRoutes.confirmTokenInLedger(ledger, caller))
        .hasMessageContaining("revoked");
    assertThat(methodNames).containsExactly("cancel", "findOutcome");
  }

  @Test
  void cancellationWaitsForItsMinHeight() {
    admitRequest("POST", "/v1/references/cancel?key=k").handleBody(new byte[0], responder);

    assertThat(cancellationArguments).contains(7L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /v1/contracts/c/transactions/t | {}
          /v1/references/cancel?key=k    | {}
          /v1/batch                      | [{"contract": "c", "transaction": "t"}]
          """)
  void transactionIsLoggedBeforeItsResponse(String target, String body) {
    admitRequest("POST", target).handleBody(body.getBytes(UTF_8), responder);
    var id = new Hash(1, 2, 3, 4);

    submissionListeners.getFirst().onSubmit(id, 10);
    log.close();

    assertThat(logText.toString().lines().filter(line -> line.contains("submitted")))
        .singleElement(STRING)
        .contains(token.stored().id(), "idempotency_key", id.toHex())
        .doesNotContain("status");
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
            "min-height",
            List.of("7"),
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
