package org.wuhollow.gateway.oidc;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The file that {@code --oidc-config} names. Its paths are relative to it.
 *
 * @param audience that of access tokens for the API, besides {@code clientId}
 * @param certificateFile the authorities of the provider's certificate, instead of the JDK's
 */
public record OidcSettings(
    String issuer,
    String clientId,
    @Nullable String clientSecretFile,
    @Nullable String audience,
    @Nullable String certificateFile,
    String scope,
    String userClaim,
    List<AccessRule> rules) {
  private static final YAMLMapper YAML =
      YAMLMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .build();

  public OidcSettings {
    requireSetting(issuer, "issuer");
    requireSetting(clientId, "client_id");
    requireSetting(rules, "rules");
    if (rules.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("rules has an empty entry");
    }
    checkEndpoint("issuer", URI.create(issuer));
    scope = Objects.requireNonNullElse(scope, "openid profile email");
    userClaim = Objects.requireNonNullElse(userClaim, "sub");
    rules = List.copyOf(rules);
  }

  public static OidcSettings load(Path file) throws IOException {
    try {
      byte[] content = Files.readAllBytes(file);
      if (YAML.readTree(content).isEmpty()) {
        throw new IOException(file + " has no settings");
      }
      // The tree has lost the text of numbers, such as the leading zeros of a rule's value.
      OidcSettings read = YAML.readValue(content, OidcSettings.class);
      return new OidcSettings(
          read.issuer,
          read.clientId,
          resolvePath(file, read.clientSecretFile),
          read.audience,
          resolvePath(file, read.certificateFile),
          read.scope,
          read.userClaim,
          read.rules);
    } catch (UnrecognizedPropertyException e) {
      throw new IOException(
          file
              + ": the setting "
              + e.getPropertyName()
              + " is not one of "
              + e.getKnownPropertyIds(),
          e);
    } catch (JsonProcessingException e) {
      String cause =
          e.getCause() instanceof IllegalArgumentException invalid
              ? invalid.getMessage()
              : e.getOriginalMessage();
      throw new IOException(file + ": " + cause, e);
    }
  }

  static void requireSetting(@Nullable Object value, String name) {
    if (value == null || value.equals("") || value.equals(List.of())) {
      throw new IllegalArgumentException(name + " is required");
    }
  }

  /** Whoever can change the provider's keys in transit can sign in as anyone. */
  static URI checkEndpoint(String name, URI uri) {
    String host = Objects.requireNonNullElse(uri.getHost(), "");
    boolean isLoopback =
        host.equals("localhost")
            || (InetAddresses.isUriInetAddress(host)
                && InetAddresses.forUriString(host).isLoopbackAddress());
    if (host.isEmpty()
        || !("https".equals(uri.getScheme()) || (isLoopback && "http".equals(uri.getScheme())))) {
      throw new IllegalArgumentException(name + " is '" + uri + "', but must be an https URL");
    }
    return uri;
  }

  private static @Nullable String resolvePath(Path file, @Nullable String path) {
    return path == null ? null : file.toAbsolutePath().resolveSibling(path).toString();
  }
}
