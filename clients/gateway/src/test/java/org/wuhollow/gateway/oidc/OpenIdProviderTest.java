package org.wuhollow.gateway.oidc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.gateway.http.Problem;

/** The provider also publishes a key on a curve that the gateway lacks, and a null endpoint. */
final class OpenIdProviderTest {
  private static final String UNSUPPORTED_KEY =
      "{\"kty\": \"EC\", \"crv\": \"BP-256\", \"kid\": \"other\", \"x\": \"AQ\", \"y\": \"AQ\"}";

  private HttpServer server;
  private String issuer;
  private OpenIdProvider provider;
  private volatile RSAKey key;
  private volatile String tokenResponse;

  @BeforeEach
  void startProvider() throws Exception {
    rotateKey();
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    issuer = "http://127.0.0.1:" + server.getAddress().getPort();
    serveDocument(
        "/.well-known/openid-configuration",
        () ->
            """
            {"issuer": "%1$s", "authorization_endpoint": "%1$s/sign-in", "token_endpoint": "%1$s/token",
             "jwks_uri": "%1$s/keys", "end_session_endpoint": null}
            """
                .formatted(issuer));
    serveDocument(
        "/keys", () -> "{\"keys\": [" + UNSUPPORTED_KEY + ", " + key.toPublicJWK() + "]}");
    serveDocument("/token", () -> tokenResponse);
    server.start();
    var rule = new AccessRule("sub", "clerk", null, AccessRule.Access.TRANSACT);
    provider =
        new OpenIdProvider(
            new OidcSettings(issuer, "console", null, null, null, "openid", "sub", List.of(rule)));
    waitUntilAccepted(signToken("JWT"));
  }

  @AfterEach
  void stopProvider() {
    provider.close();
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"jwt", "application/jwt", "at+jwt", "application/AT+JWT"})
  void acceptsEachSpellingOfATokensType(String type) throws Exception {
    assertThat(provider.verifyToken(signToken(type), (_, _) -> {}).name()).isEqualTo("clerk");
    assertThatThrownBy(() -> provider.verifyToken(signToken("logout+jwt"), (_, _) -> {}))
        .isInstanceOf(Problem.class);
  }

  @Test
  void followsARotationUnderTheSameKeyId() throws Exception {
    String earlierToken = signToken("JWT");
    rotateKey();
    String idToken = signToken("JWT");
    tokenResponse = "{\"id_token\": \"" + idToken + "\"}";

    assertThat(provider.redeemGrant(Map.of(), (_, _) -> {}).path("token").asText())
        .isEqualTo(idToken);
    assertThatThrownBy(() -> provider.verifyToken(earlierToken, (_, _) -> {}))
        .isInstanceOf(Problem.class);

    rotateKey();
    waitUntilAccepted(signToken("JWT"));
  }

  @Test
  void renewsASessionWithAnAccessTokenAlone() throws Exception {
    tokenResponse = "{\"access_token\": \"" + signToken("at+jwt") + "\"}";

    assertThatCode(() -> provider.redeemGrant(Map.of("grant_type", "refresh_token"), (_, _) -> {}))
        .doesNotThrowAnyException();
  }

  @Test
  void accessTokenStartsNoSessionAndAnOpaqueOneRenewsNone() throws Exception {
    tokenResponse = "{\"access_token\": \"" + signToken("at+jwt") + "\"}";
    assertThatThrownBy(
            () -> provider.redeemGrant(Map.of("grant_type", "authorization_code"), (_, _) -> {}))
        .hasMessageContaining("no ID token");

    tokenResponse = "{\"access_token\": \"opaque\"}";
    assertThatThrownBy(
            () -> provider.redeemGrant(Map.of("grant_type", "refresh_token"), (_, _) -> {}))
        .hasMessageContaining("only an access token");
  }

  private void rotateKey() throws JOSEException {
    key = new RSAKeyGenerator(2048).keyID("constant").generate();
  }

  private String signToken(String type) throws Exception {
    var token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.RS256)
                .keyID(key.getKeyID())
                .type(new JOSEObjectType(type))
                .build(),
            JWTClaimsSet.parse(
                Map.of(
                    "iss",
                    issuer,
                    "aud",
                    "console",
                    "sub",
                    "clerk",
                    "exp",
                    Instant.now().getEpochSecond() + 600)));
    token.sign(new RSASSASigner(key));
    return token.serialize();
  }

  /** Ends well before the periodic refresh of 5 minutes. */
  private void waitUntilAccepted(String token) throws InterruptedException {
    for (int attempt = 0; ; attempt++) {
      try {
        var _ = provider.verifyToken(token, (_, _) -> {});
        return;
      } catch (Problem e) {
        assertThat(attempt).as(e.getMessage()).isLessThan(1_200);
        Thread.sleep(50);
      }
    }
  }

  private void serveDocument(String path, Supplier<String> document) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(document.get().getBytes(UTF_8));
          }
        });
  }
}
