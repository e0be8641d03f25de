package org.wuhollow.gateway.api;

import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.reader.EventSharing;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.gateway.access.Authenticator;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.access.EnrollmentChecker;
import org.wuhollow.gateway.access.ProviderTokens;
import org.wuhollow.gateway.access.Revocations;
import org.wuhollow.gateway.access.TokenStore;
import org.wuhollow.gateway.http.Endpoint;
import org.wuhollow.gateway.http.MemoryBudget;
import org.wuhollow.gateway.http.Parameters;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.RequestBodies;
import org.wuhollow.gateway.http.Responder;
import org.wuhollow.gateway.http.Response;
import org.wuhollow.gateway.http.Router;
import org.wuhollow.gateway.log.AccessLog;
import org.wuhollow.gateway.metrics.GatewayMetrics;
import org.wuhollow.gateway.metrics.HealthMonitor;
import org.wuhollow.gateway.oidc.OpenIdProvider;
import org.wuhollow.transport.OrganizationDirectory;

/** The route table. Every path under {@code /v1} needs a token. */
public final class ApiRoutes {
  /** A proposal holds the genesis and all earlier updates. */
  private static final int MAX_PROPOSAL_BODY_BYTES = 8 << 20;

  private final OrganizationDirectory organization;
  private final LedgerClient client;
  private final LedgerReader reader;
  private final HealthMonitor health;
  private final GatewayMetrics metrics;
  private final Authenticator authenticator;
  private final EnrollmentChecker enrollments;
  private final Router router = new Router();
  private final TokenRouter tokenRouter;
  private final @Nullable OpenIdProvider provider;

  public ApiRoutes(
      OrganizationDirectory organization,
      LedgerClient client,
      LedgerReader reader,
      HealthMonitor health,
      GatewayMetrics metrics,
      AccessLog log,
      @Nullable OpenIdProvider provider) {
    InstantSource clock = InstantSource.system();
    this.organization = organization;
    this.client = client;
    this.reader = reader;
    this.health = health;
    this.metrics = metrics;
    this.provider = provider;
    Authenticator.IdentityLoader identityLoader = name -> ClientIdentity.load(organization, name);
    authenticator =
        new Authenticator(
            new TokenStore(organization.getPath(), clock),
            identityLoader,
            clock,
            new Revocations(
                client::findTokenStatus,
                () -> client.getConfiguration().hasFeature(RulesFeature.AUTHORITY_VERSIONS)),
            provider == null
                ? null
                : new ProviderTokens(provider, identityLoader, organization::hasIdentityKey));
    tokenRouter = new TokenRouter(router, authenticator, log);
    enrollments = new EnrollmentChecker(client);
  }

  public Router createRouter(MemoryBudget requestMemory) throws IOException {
    new ContractCalls(
            client,
            (operation, result) ->
                reader
                    .withIdentity(operation.identity())
                    .decodeChanges(result, operation.timeout()),
            this::isUnconfined,
            authenticator,
            metrics)
        .addRoutes(tokenRouter, requestMemory);
    addReadRoutes();
    addGovernanceRoutes();
    addImportRoute();
    addPublicRoutes();
    return router;
  }

  private void addReadRoutes() {
    LedgerRoutes ledger = new LedgerRoutes(client, reader);
    addLedgerRead(
        "/v1/contracts/{contract}/reports/{name}", new ReportRoute(client, reader)::runReport);
    addLedgerRead("/v1/contracts/{contract}/state", new StateRoute(reader)::readState);
    addLedgerRead("/v1/blocks", ledger::listBlocks);
    addLedgerRead("/v1/blocks/{height}", ledger::getBlock);
    addLedgerRead("/v1/transactions/{id}", ledger::getTransaction);
    addLedgerRead("/v1/transactions/{id}/proof", ledger::exportProof);
    addLedgerRead("/v1/transactions/{id}/status", ledger::getStatus);
    addLedgerRead("/v1/references", ledger::getReference);
    NetworkRoutes network =
        new NetworkRoutes(client, reader, enrollments, metrics.getWindow(), health);
    tokenRouter.addStatusRoute("/v1/session", createBlockingRead(network::getSession));
    tokenRouter.addStatusRoute("/v1/network", createBlockingRead(network::getNetwork));
    tokenRouter.addStatusRoute("/v1/metrics", createBlockingRead(network::getMetrics));
    EventRoute events =
        new EventRoute(client, reader, authenticator, enrollments, this::checkStreamAccess);
    tokenRouter.addRoute(
        "GET",
        "/v1/events",
        (request, caller) ->
            admitRead(
                request,
                responder -> {
                  waitForMinHeight(CallOptions.parse(request), caller);
                  events.streamEvents(request, caller, responder);
                }));
  }

  private void addGovernanceRoutes() {
    var governance = new GovernanceRoutes(organization, client, this::checkAccess);
    addLedgerRead("/v1/governance", governance::getGovernance);
    addGovernanceStep("/v1/governance/draft", governance::draftProposal);
    addGovernanceStep("/v1/governance/review", governance::reviewProposal);
    addGovernanceStep("/v1/governance/approve", governance::approveProposal);
    addGovernanceStep("/v1/governance/submit", governance::submitProposal);
  }

  private void addGovernanceStep(String path, BiFunction<byte[], Caller, Object> step) {
    tokenRouter.addRoute(
        "POST",
        path,
        (request, caller) -> admitStep(request, caller, MAX_PROPOSAL_BODY_BYTES, step));
  }

  private void addImportRoute() {
    var imports = new ImportPlanRoute(client, reader);
    BiFunction<byte[], Caller, Object> step =
        (body, caller) -> {
          Object plan = imports.planImport(body, caller);
          checkAccess(caller);
          return plan;
        };
    tokenRouter.addRoute(
        "POST",
        "/v1/import-plans",
        (request, caller) -> admitStep(request, caller, ImportPlanRoute.MAX_BODY_BYTES, step));
  }

  private Endpoint.Admission admitStep(
      Request request, Caller caller, int maxBodyBytes, BiFunction<byte[], Caller, Object> step) {
    Parameters.parse(request);
    RequestBodies.checkMediaType(request);
    CallOptions options = CallOptions.parse(request);
    return new Endpoint.Admission(
        maxBodyBytes,
        (body, exchange) ->
            BlockingCalls.startTimedCall(
                responder -> {
                  waitForMinHeight(options, caller);
                  responder.sendResponse(Response.ofJson(step.apply(body, caller)));
                },
                exchange,
                options.getTimeout(LedgerReader.DEFAULT_TIMEOUT)));
  }

  private void addPublicRoutes() throws IOException {
    OpenApiDocument openApi = new OpenApiDocument(reader::fetchApiAnnotations);
    addPublicRead("/openapi.json", () -> openApi.getResponse(client.getConfiguration()));
    addPublicRead("/metrics", metrics::scrapeMetrics);
    Response liveness = Response.ofJson(Map.of("state", "live"));
    // The second path of each pair is that of peers and orderers.
    for (String path : List.of("/healthz", "/health/live")) {
      router.addRoute("GET", path, _ -> Endpoint.Admission.ofResponse(liveness));
    }
    for (String path : List.of("/readyz", "/health/ready")) {
      router.addRoute("GET", path, _ -> Endpoint.Admission.ofResponse(describeReadiness()));
    }
    SignInRoutes.addRoutes(router, provider, tokenRouter.log());
    ConsoleFiles.addRoutes(router);
  }

  private Response describeReadiness() {
    return health
        .findUnreadyReason()
        .map(reason -> new Problem(ProblemCode.UNAVAILABLE, reason).toResponse())
        .orElseGet(() -> Response.ofJson(Map.of("state", "ready")));
  }

  private void addPublicRead(String path, Supplier<Response> route) {
    Consumer<Responder> action = responder -> responder.sendResponse(route.get());
    router.addRoute(
        "GET",
        path,
        _ ->
            Endpoint.Admission.withoutBody(responder -> BlockingCalls.startCall(action, responder))
                .asPublic());
  }

  /** The route runs once the client has reached the request's Min-Height. */
  private void addLedgerRead(String pattern, BiFunction<Request, Caller, Object> route) {
    tokenRouter.addRoute(
        "GET",
        pattern,
        createBlockingRead(
            (request, caller) -> {
              waitForMinHeight(CallOptions.parse(request), caller);
              Object result =
                  enrollments.trackRefusal(caller.identity(), () -> route.apply(request, caller));
              authenticator.confirmToken(caller);
              return result;
            }));
  }

  /** {@code route} returns a {@link Response}, or a JSON document. */
  private BiFunction<Request, Caller, Endpoint.Admission> createBlockingRead(
      BiFunction<Request, Caller, Object> route) {
    return (request, caller) ->
        admitRead(
            request,
            responder -> {
              Object result = route.apply(request, caller);
              // The route can have waited for a height above a revocation.
              authenticator.checkToken(caller);
              responder.sendResponse(
                  result instanceof Response response ? response : Response.ofJson(result));
            });
  }

  private static Endpoint.Admission admitRead(Request request, Consumer<Responder> action) {
    Duration timeout = CallOptions.parse(request).getTimeout(LedgerReader.DEFAULT_TIMEOUT);
    return Endpoint.Admission.withoutBody(
        responder -> BlockingCalls.startTimedCall(action, responder, timeout));
  }

  /** Also refuses an identity or a token that is revoked by then. */
  private void waitForMinHeight(CallOptions options, Caller caller) {
    enrollments.checkEnrollment(
        caller.identity(), options.minHeight(), options.getTimeout(LedgerReader.DEFAULT_TIMEOUT));
    authenticator.confirmToken(caller);
  }

  /**
   * A stream has no end for which a stopping gateway could wait. It gets the secrets that other
   * streams have revealed only while its identity is known not to be confined to a customer.
   */
  private EventSharing checkStreamAccess(Caller caller) {
    if (health.hasEndedService()) {
      throw Problem.ofShutdown();
    }
    authenticator.checkToken(caller);
    return isUnconfined(caller) ? EventSharing.ALL_CONTENTS : EventSharing.PUBLIC_CONTENTS;
  }

  /** Returns false while the identity's roles are unknown. */
  private boolean isUnconfined(Caller caller) {
    return enrollments
        .findRoles(caller.identity())
        .filter(roles -> org.wuhollow.contract.Caller.findCustomer(roles).isEmpty())
        .isPresent();
  }

  private void checkAccess(Caller caller) {
    authenticator.checkToken(caller);
    enrollments.checkNotRefused(caller.identity());
  }
}
