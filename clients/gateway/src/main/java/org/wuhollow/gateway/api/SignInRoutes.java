package org.wuhollow.gateway.api;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.gateway.http.ConcurrencyLimit;
import org.wuhollow.gateway.http.Endpoint;
import org.wuhollow.gateway.http.Parameters;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.Response;
import org.wuhollow.gateway.http.Router;
import org.wuhollow.gateway.log.AccessEntry;
import org.wuhollow.gateway.log.AccessLog;
import org.wuhollow.gateway.oidc.OpenIdProvider;

/**
 * The console's sign-in with an authorization code and PKCE. The browser keeps all state of that,
 * so each step can reach another gateway.
 */
final class SignInRoutes {
  private static final String SCHEME = "Grant ";

  /** No other grant is forwarded, since the gateway adds its client secret. */
  private static final Map<String, List<String>> FIELDS_BY_GRANT_TYPE =
      Map.of(
          "authorization_code",
          List.of("code", "code_verifier", "redirect_uri"),
          "refresh_token",
          List.of("refresh_token"));

  private final OpenIdProvider provider;
  private final AccessLog log;
  private final ConcurrencyLimit limit =
      new ConcurrencyLimit("sign-ins", 16, Duration.ofSeconds(5));

  private SignInRoutes(OpenIdProvider provider, AccessLog log) {
    this.log = log;
    this.provider = provider;
  }

  static void addRoutes(Router router, @Nullable OpenIdProvider provider, AccessLog log) {
    router.addRoute(
        "GET",
        "/sign-in",
        _ ->
            Endpoint.Admission.ofResponse(
                Response.ofJson(provider == null ? Map.of() : provider.describeSignIn())));
    if (provider != null) {
      router.addRoute("POST", "/sign-in/token", new SignInRoutes(provider, log)::admitGrant);
    }
  }

  /** The grant is in a header, because the server buffers no body for a caller without a token. */
  private Endpoint.Admission admitGrant(Request request) {
    AccessEntry entry = log.trackRequest(request);
    String header = Objects.requireNonNullElse(request.findHeader("authorization"), "");
    Parameters fields =
        Parameters.parseAll(header.startsWith(SCHEME) ? header.substring(SCHEME.length()) : null);
    String type = fields.findText("grant_type").orElse("");
    List<String> names = FIELDS_BY_GRANT_TYPE.get(type);
    if (names == null) {
      throw Problem.ofInvalidRequest("grant_type must be authorization_code or refresh_token");
    }
    Map<String, String> grant = new HashMap<>(Map.of("grant_type", type));
    names.forEach(name -> grant.put(name, fields.getText(name)));
    return Endpoint.Admission.withoutBody(
            exchange ->
                BlockingCalls.startCall(
                    responder ->
                        responder.sendResponse(
                            Response.ofJson(
                                limit.callWithPermit(() -> provider.redeemGrant(grant, entry)))),
                    exchange))
        .asPublic();
  }
}
