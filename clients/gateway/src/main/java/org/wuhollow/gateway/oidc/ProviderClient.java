package org.wuhollow.gateway.oidc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.text.ParseException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.gateway.http.Json;

/** Makes the blocking HTTP requests to an OpenID provider. Thread-safe. */
final class ProviderClient implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProviderClient.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_RESPONSE_BYTES = 1 << 20;

  /** The discovery document, with the keys to which it points. */
  record Metadata(
      URI authorizationEndpoint,
      URI tokenEndpoint,
      @Nullable URI endSessionEndpoint,
      JWKSet keys) {}

  private final OidcSettings settings;
  private final @Nullable String clientSecret;
  private final HttpClient http;

  ProviderClient(OidcSettings settings) throws IOException {
    this.settings = settings;
    clientSecret =
        settings.clientSecretFile() == null
            ? null
            : readSecret(Path.of(settings.clientSecretFile()));
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (settings.certificateFile() != null) {
      builder.sslContext(createTlsContext(Path.of(settings.certificateFile())));
    }
    http = builder.build();
  }

  Metadata fetchMetadata() throws IOException {
    URI uri =
        URI.create(settings.issuer().replaceFirst("/$", "") + "/.well-known/openid-configuration");
    JsonNode document = Json.MAPPER.readTree(fetchDocument(uri));
    String issuer = document.path("issuer").asText();
    if (!issuer.equals(settings.issuer())) {
      throw new IOException(
          uri + " names the issuer '" + issuer + "', not '" + settings.issuer() + "'");
    }
    try {
      return new Metadata(
          parseEndpoint(document, "authorization_endpoint"),
          parseEndpoint(document, "token_endpoint"),
          !document.path("end_session_endpoint").asText("").isEmpty()
              ? parseEndpoint(document, "end_session_endpoint")
              : null,
          parseKeys(fetchDocument(parseEndpoint(document, "jwks_uri"))));
    } catch (IllegalArgumentException e) {
      throw new IOException("the provider's metadata is invalid: " + e.getMessage(), e);
    }
  }

  /** Returns the token endpoint's answer, which has the member {@code error} if it refuses. */
  JsonNode redeemGrant(URI tokenEndpoint, Map<String, String> grant) throws IOException {
    Map<String, String> form = new HashMap<>(grant);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(tokenEndpoint)
            .header("Content-Type", "application/x-www-form-urlencoded");
    if (clientSecret == null) {
      form.put("client_id", settings.clientId());
    } else {
      String credentials = encodeValue(settings.clientId()) + ":" + encodeValue(clientSecret);
      request.header(
          "Authorization",
          "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)));
    }
    String body =
        form.entrySet().stream()
            .map(field -> field.getKey() + "=" + encodeValue(field.getValue()))
            .collect(Collectors.joining("&"));
    HttpResponse<String> response =
        sendRequest(request.POST(HttpRequest.BodyPublishers.ofString(body)).build());
    if (response.statusCode() >= 500) {
      throw new IOException(tokenEndpoint + " answered " + response.statusCode());
    }
    return Json.MAPPER.readTree(response.body());
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private String fetchDocument(URI uri) throws IOException {
    HttpResponse<String> response = sendRequest(HttpRequest.newBuilder(uri).build());
    if (response.statusCode() != 200) {
      throw new IOException(uri + " answered " + response.statusCode());
    }
    return response.body();
  }

  private HttpResponse<String> sendRequest(HttpRequest request) throws IOException {
    var response =
        http.sendAsync(
            request,
            HttpResponse.BodyHandlers.limiting(
                HttpResponse.BodyHandlers.ofString(), MAX_RESPONSE_BYTES));
    try {
      return response.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw new IOException("the request to " + request.uri() + " failed: " + e.getCause(), e);
    } catch (TimeoutException | InterruptedException e) {
      response.cancel(true);
      throw new IOException(
          request.uri() + " did not answer within " + TIMEOUT.toSeconds() + " s", e);
    }
  }

  /** RFC 7517 says to ignore a key of an unsupported kind, which must not block the others. */
  private static JWKSet parseKeys(String text) throws IOException {
    List<JWK> keys = new ArrayList<>();
    for (JsonNode key : Json.MAPPER.readTree(text).required("keys")) {
      try {
        keys.add(JWK.parse(key.toString()));
      } catch (ParseException | IllegalArgumentException | IllegalStateException e) {
        LOGGER.debug("Ignoring the provider's key {}: {}", key.path("kid"), e.getMessage());
      }
    }
    return new JWKSet(keys);
  }

  private static URI parseEndpoint(JsonNode document, String name) {
    return OidcSettings.checkEndpoint(name, URI.create(document.path(name).asText()));
  }

  private static String encodeValue(String value) {
    return URLEncoder.encode(value, UTF_8);
  }

  /** RFC 6749 allows no other characters. */
  private static String readSecret(Path file) throws IOException {
    String secret = Files.readString(file, ISO_8859_1).strip();
    if (!secret.matches("[ -~]+")) {
      throw new IOException(
          file + " must hold one line of printable ASCII, without a byte order mark");
    }
    return secret;
  }

  private static SSLContext createTlsContext(Path certificateFile) throws IOException {
    try (InputStream input = Files.newInputStream(certificateFile)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry(Integer.toString(store.size()), certificate);
      }
      if (store.size() == 0) {
        throw new CertificateException("it is empty");
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException(
          certificateFile + " does not hold PEM certificates: " + e.getMessage(), e);
    }
  }
}
