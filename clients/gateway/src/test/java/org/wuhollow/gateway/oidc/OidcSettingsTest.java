package org.wuhollow.gateway.oidc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.gateway.http.Json;

@SuppressWarnings("NullAway.Init") // JUnit injects the directory.
final class OidcSettingsTest {
  private static final String VALID =
      "{issuer: 'https://id.example', client_id: c, rules: [{claim: /realm/roles, value: desk}]}";

  @TempDir private Path directory;

  @Test
  void givesReadOnlyAccessByDefaultAndFindsNestedClaims() throws IOException {
    AccessRule rule = loadSettings(VALID).rules().getFirst();

    assertThat(rule.access()).isEqualTo(AccessRule.Access.READ_ONLY);
    assertThat(
            rule.matchesClaims(Json.MAPPER.readTree("{\"realm\": {\"roles\": [\"a\", \"desk\"]}}")))
        .isTrue();
    assertThat(rule.matchesClaims(Json.MAPPER.readTree("{\"realm\": {\"roles\": \"desk2\"}}")))
        .isFalse();
  }

  @Test
  void matchesOnlyAVerifiedAddress() throws IOException {
    var rule = new AccessRule("email", "a@b", null, AccessRule.Access.TRANSACT);

    assertThat(rule.matchesClaims(Json.MAPPER.readTree("{\"email\": \"a@b\"}"))).isFalse();
    assertThat(
            rule.matchesClaims(
                Json.MAPPER.readTree("{\"email\": \"a@b\", \"email_verified\": true}")))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "https: | http: | must be an https URL",
        "client_id: c | audience: c | client_id is required",
        "client_id: c | client_id: c, secret: s | the setting secret is not one of",
        "client_id: c | client_id: c, client_id: d | Duplicate field",
        ", value: desk | , identity: x | a rule's value is required",
        "value: desk | value: desk, access: governance | requires identity: admin",
        "value: desk | value: desk, access: all | must be read_only, transact or governance",
        "value: desk | value: desk, access: 1 | access is '1'",
        "value: desk | value: desk, identity: a b | 'a b' cannot be the name of an identity",
        "rules: [ | rules: [null, | rules has an empty entry",
        "{claim: /realm/roles, value: desk} | '' | rules is required"
      })
  void namesTheCauseOfAnInvalidFile(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> loadSettings(VALID.replace(original, replacement)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("oidc.yaml")
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "---\n# Only a comment\n"})
  void refusesAFileWithoutSettings(String text) {
    assertThatThrownBy(() -> loadSettings(text)).hasMessageEndingWith("oidc.yaml has no settings");
  }

  @ParameterizedTest
  @CsvSource({
    "certificate_file, '', does not hold PEM certificates",
    "client_secret_file, '', must hold one line of printable ASCII",
    "client_secret_file, \ufeffsecret, without a byte order mark"
  })
  void refusesAnUnusableCredentialFile(String setting, String content, String expectedMessage)
      throws IOException {
    Path file = Files.writeString(directory.resolve("credential"), content);
    OidcSettings settings =
        loadSettings(VALID.replace("client_id: c", "client_id: c, " + setting + ": credential"));

    assertThatThrownBy(() -> new ProviderClient(settings).close())
        .hasMessageContainingAll(file.toString(), expectedMessage);
  }

  private OidcSettings loadSettings(String text) throws IOException {
    return OidcSettings.load(Files.writeString(directory.resolve("oidc.yaml"), text));
  }
}
