package org.wuhollow.gateway.api;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.time.InstantSource;
import java.util.Objects;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.gateway.access.Authenticator;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.access.EnrollmentChecker;
import org.wuhollow.gateway.access.TokenStore;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.metrics.MetricsWindow;
import org.wuhollow.transport.OrganizationDirectory;

/** The route table. Every path under {@code /v1} needs a token. */
public final class ApiRoutes {
  private static final String CALLER_ATTRIBUTE = "caller";

  private interface Route {
    Object handleRequest(Context context, Caller caller);
  }

  private final LedgerClient client;
  private final Authenticator authenticator;
  private final EnrollmentChecker enrollments;
  private final OpenApiDocument openApi = new OpenApiDocument();
  private final ContractRoutes contracts;
  private final LedgerRoutes ledger;
  private final NetworkRoutes network;
  private final EventRoute events;

  public ApiRoutes(OrganizationDirectory organization, LedgerClient client, LedgerReader reader) {
    InstantSource clock = InstantSource.system();
    MetricsWindow metrics = new MetricsWindow(clock);
    this.client = client;
    authenticator =
        new Authenticator(
            new TokenStore(organization.getPath(), clock),
            name -> new ClientIdentity(name, organization.loadIdentityKey(name)),
            clock);
    enrollments = new EnrollmentChecker(client);
    ledger = new LedgerRoutes(client, reader);
    contracts = new ContractRoutes(client, reader, ledger, metrics);
    network = new NetworkRoutes(client, reader, enrollments, metrics);
    events = new EventRoute(reader, this::checkAccess);
  }

  public void registerRoutes(RoutesConfig routes) {
    routes.get(
        "/openapi.json",
        context ->
            context
                .contentType("application/json")
                .result(openApi.encodeDocument(client.getConfiguration())));
    routes.before(
        "/v1/*",
        context ->
            context
                .header("Cache-Control", "no-store")
                .attribute(
                    CALLER_ATTRIBUTE,
                    authenticator.authenticateCaller(context.header("Authorization"))));

    String contractPath = "/v1/contracts/{contract}";
    routes.post(contractPath + "/transactions/{name}", serveSigned(contracts::submitTransaction));
    routes.get(contractPath + "/queries/{name}", serveSigned(contracts::evaluateQuery));
    routes.get(contractPath + "/reports/{name}", serveUnsigned(contracts::runReport));
    routes.get("/v1/blocks", serveUnsigned(ledger::listBlocks));
    routes.get("/v1/blocks/{height}", serveUnsigned(ledger::getBlock));
    routes.get("/v1/transactions/{id}", serveUnsigned(ledger::getTransaction));
    routes.get("/v1/transactions/{id}/status", serveUnsigned(ledger::getStatus));
    routes.get("/v1/references", serveUnsigned(ledger::getReference));
    routes.get("/v1/session", serveUnsigned(network::getSession));
    routes.get("/v1/network", serveUnsigned(network::getNetwork));
    routes.get("/v1/metrics", serveUnsigned(network::getMetrics));
    routes.get("/v1/events", context -> events.streamEvents(context, getCaller(context)));
  }

  /** For a call that the caller's identity signs, and whose enrollment a peer thus checks. */
  private static Handler serveSigned(Route route) {
    return context ->
        context
            .contentType("application/json")
            .result(Json.encode(route.handleRequest(context, getCaller(context))));
  }

  private Handler serveUnsigned(Route route) {
    return serveSigned(
        (context, caller) -> {
          enrollments.checkEnrollment(caller.identity());
          return route.handleRequest(context, caller);
        });
  }

  private void checkAccess(Caller caller) {
    authenticator.checkToken(caller);
    enrollments.checkEnrollment(caller.identity());
  }

  private static Caller getCaller(Context context) {
    return Objects.requireNonNull(
        context.attribute(CALLER_ATTRIBUTE), "the route is not under /v1");
  }
}
