package org.wuhollow.gateway.oidc;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.BadJWSException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import java.io.IOException;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;

/**
 * Verifies a provider's tokens with its last known keys, which a thread of its own refreshes. So no
 * request waits for the provider, and its outage ends no session. Thread-safe.
 */
public final class OpenIdProvider implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(OpenIdProvider.class);
  private static final Duration REFRESH_INTERVAL = Duration.ofMinutes(5);

  /** Tokens with invented key IDs cause no more requests to the provider than this allows. */
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofSeconds(2);

  private static final int TOKEN_ID_DIGITS = 16;

  /** The bearer of a valid token, and what the first matching rule gives it. */
  public record User(
      String tokenId, Instant expiry, String name, String identity, AccessRule.Access access) {}

  private final OidcSettings settings;
  private final ProviderClient client;
  private final ScheduledExecutorService refresher =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("oidc-keys").daemon().factory());
  private volatile ProviderClient.@Nullable Metadata metadata;
  private volatile String failure = "its keys have not arrived yet";
  private volatile boolean hasSeenUnknownKey;
  private long refreshNanos;

  /** The provider need not be reachable yet. */
  public OpenIdProvider(OidcSettings settings) throws IOException {
    this.settings = settings;
    client = new ProviderClient(settings);
    var _ =
        refresher.scheduleWithFixedDelay(
            this::refreshIfDue, 0, MIN_REFRESH_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Throws {@link Problem}. It never blocks. */
  public User verifyToken(String token, BearerListener listener) {
    try {
      SignedJWT jwt = SignedJWT.parse(token);
      JWTClaimsSet claims = createProcessor(jwt).process(jwt, null);
      // A signature has several encodings, so a revocation must not depend on it.
      String tokenId =
          Hashing.sha256()
              .hashBytes(jwt.getSigningInput())
              .toString()
              .substring(0, TOKEN_ID_DIGITS);
      return applyRules(
          tokenId,
          claims.getExpirationTime().toInstant(),
          Json.MAPPER.valueToTree(claims.toJSONObject()),
          listener);
    } catch (ParseException e) {
      throw new Problem(ProblemCode.UNAUTHENTICATED, "the token is unknown, and is no signed JWT");
    } catch (BadJOSEException | JOSEException e) {
      // A provider can replace a key and keep its ID.
      if (e instanceof BadJWSException) {
        hasSeenUnknownKey = true;
      }
      throw new Problem(ProblemCode.UNAUTHENTICATED, "the token is not valid: " + e.getMessage());
    }
  }

  /** Returns what a browser needs to start and end a sign-in. */
  public ObjectNode describeSignIn() {
    ProviderClient.Metadata current = getMetadata();
    ObjectNode json =
        Json.createObject()
            .put("authorization_endpoint", current.authorizationEndpoint().toString())
            .put("client_id", settings.clientId())
            .put("scope", settings.scope());
    return current.endSessionEndpoint() == null
        ? json
        : json.put("end_session_endpoint", current.endSessionEndpoint().toString());
  }

  /** Blocks. Returns the session's token and any refresh token for a code or a refresh token. */
  public ObjectNode redeemGrant(Map<String, String> grant, BearerListener listener) {
    try {
      JsonNode answer = client.redeemGrant(getMetadata().tokenEndpoint(), grant);
      String token = selectToken(answer, grant);
      if (!isSignedByKnownKey(SignedJWT.parse(token))) {
        metadata = client.fetchMetadata();
      }
      Duration lifetime = Duration.between(Instant.now(), verifyToken(token, listener).expiry());
      return Json.createObject()
          .put("token", token)
          .put("expires_in", lifetime.toSeconds())
          .put("refresh_token", answer.path("refresh_token").textValue());
    } catch (IOException | ParseException e) {
      throw createOutageProblem(String.valueOf(e.getMessage()));
    }
  }

  /** A refresh need not yield an ID token. Its access token then serves, if that is signed. */
  private static String selectToken(JsonNode answer, Map<String, String> grant) {
    if (answer.path("id_token").isTextual()) {
      return answer.path("id_token").asText();
    }
    String accessToken = answer.path("access_token").asText();
    if ("refresh_token".equals(grant.get("grant_type")) && isSignedJwt(accessToken)) {
      return accessToken;
    }
    String cause =
        accessToken.isEmpty()
            ? (answer.path("error").asText() + " " + answer.path("error_description").asText())
            : "its answer has only an access token that cannot replace one";
    throw new Problem(
        ProblemCode.UNAUTHENTICATED, "the OpenID provider issued no ID token: " + cause.strip());
  }

  private static boolean isSignedJwt(String token) {
    try {
      return SignedJWT.parse(token) != null;
    } catch (ParseException e) {
      return false;
    }
  }

  @Override
  public void close() {
    refresher.shutdownNow();
    client.close();
  }

  private DefaultJWTProcessor<SecurityContext> createProcessor(SignedJWT jwt) {
    if (!hasKey(jwt)) {
      hasSeenUnknownKey = true;
      // After a rotation, the next refresh brings the key.
      throw new Problem(
          ProblemCode.UNAVAILABLE,
          "the token's signing key is not among the OpenID provider's known keys; repeat the request if it is new");
    }
    Set<JWSAlgorithm> algorithms = new HashSet<>(JWSAlgorithm.Family.RSA);
    algorithms.addAll(JWSAlgorithm.Family.EC);
    Set<String> audiences = new HashSet<>();
    audiences.add(settings.clientId());
    audiences.add(Objects.requireNonNullElse(settings.audience(), settings.clientId()));
    var processor = new DefaultJWTProcessor<SecurityContext>();
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("application/jwt"),
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(algorithms, new ImmutableJWKSet<>(getMetadata().keys())));
    // The claim events marks a provider's notice of a logout, which has the same audience.
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            audiences,
            new JWTClaimsSet.Builder().issuer(settings.issuer()).build(),
            Set.of("sub", "exp"),
            Set.of("events")));
    return processor;
  }

  private boolean isSignedByKnownKey(SignedJWT jwt) {
    try {
      return hasKey(jwt) && createProcessor(jwt).process(jwt, null) != null;
    } catch (BadJOSEException | JOSEException e) {
      return e instanceof BadJWTException;
    }
  }

  private boolean hasKey(SignedJWT jwt) {
    String keyId = jwt.getHeader().getKeyID();
    return keyId == null || getMetadata().keys().getKeyByKeyId(keyId) != null;
  }

  private User applyRules(
      String tokenId, Instant expiry, JsonNode claims, BearerListener listener) {
    String name = AccessRule.findClaim(claims, settings.userClaim()).textValue();
    listener.recordBearer(tokenId, name);
    if (name == null) {
      throw new Problem(
          ProblemCode.FORBIDDEN,
          "the token lacks the claim " + settings.userClaim() + ", or states it as unverified");
    }
    AccessRule rule =
        settings.rules().stream()
            .filter(candidate -> candidate.matchesClaims(claims))
            .findFirst()
            .orElseThrow(
                () ->
                    new Problem(
                        ProblemCode.FORBIDDEN, "no rule of the gateway admits the user " + name));
    if (rule.identity() == null && name.equalsIgnoreCase(ClientIdentity.ADMIN_NAME)) {
      throw new Problem(
          ProblemCode.FORBIDDEN, "only a rule with 'identity: admin' gives a user that identity");
    }
    return new User(
        tokenId, expiry, name, Objects.requireNonNullElse(rule.identity(), name), rule.access());
  }

  private ProviderClient.Metadata getMetadata() {
    ProviderClient.Metadata current = metadata;
    if (current == null) {
      throw createOutageProblem(failure);
    }
    return current;
  }

  private void refreshIfDue() {
    if (metadata != null
        && !hasSeenUnknownKey
        && System.nanoTime() - refreshNanos < REFRESH_INTERVAL.toNanos()) {
      return;
    }
    hasSeenUnknownKey = false;
    try {
      metadata = client.fetchMetadata();
      refreshNanos = System.nanoTime();
    } catch (IOException | RuntimeException e) {
      failure = String.valueOf(e.getMessage());
      LOGGER.warn("Cannot refresh the OpenID provider's keys: {}", failure);
    }
  }

  private static Problem createOutageProblem(String cause) {
    return new Problem(ProblemCode.UNAVAILABLE, "the OpenID provider is unavailable: " + cause);
  }
}
