package org.wuhollow.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.transport.OrganizationDirectory;

class AuthenticatorTest {
  @TempDir private Path directory;
  private Instant now = Instant.parse("2030-01-01T00:00:00Z");
  private SigningKey key = SigningKey.generate();
  private TokenStore store;
  private Authenticator authenticator;
  private TokenStore.CreatedToken token;

  @BeforeEach
  void createToken() throws IOException {
    store = new TokenStore(directory, () -> now);
    authenticator = new Authenticator(store, name -> new ClientIdentity(name, key), () -> now);
    token = store.createToken(new ClientIdentity("clerk", key), false, Duration.ofDays(1));
  }

  @Test
  void tokensEndWithTheMembershipInWhichTheyWereCreated() throws IOException {
    store.bindTokensToMembership(1);
    store.bindTokensToMembership(1);
    assertThat(store.listTokens()).hasSize(1);

    store.bindTokensToMembership(5);

    assertThatThrownBy(() -> authenticator.identifyCaller(token.text(), (_, _) -> {}))
        .isInstanceOf(Problem.class);
    store.createToken(new ClientIdentity("clerk", key), false, Duration.ofDays(1));
    store.bindTokensToMembership(1);
    store.bindTokensToMembership(5);
    assertThat(store.listTokens()).hasSize(1);
  }

  @Test
  void gatewayLeavesTheTokensOfAConfigurationDirectoryAlone() throws IOException {
    Path state = Files.createDirectory(directory.resolve("state"));
    new TokenStore(state, () -> now).bindTokensToMembership(1);
    assertThat(state).isEmptyDirectory();

    Files.createSymbolicLink(state.resolve("tokens"), directory.resolve("tokens"));
    new TokenStore(state, () -> now).bindTokensToMembership(1);
    assertThat(directory.resolve("tokens/organization-id")).doesNotExist();
  }

  @Test
  void absentSigningDeviceMakesItsIdentityUnavailable() throws IOException {
    String token =
        store.createToken(new ClientIdentity("clerk", key), false, Duration.ofDays(1)).text();
    var withoutDevice =
        new Authenticator(
            store,
            _ -> {
              throw new IOException("the module has no such token");
            },
            () -> now);

    assertThatThrownBy(() -> withoutDevice.identifyCaller(token, (_, _) -> {}))
        .isInstanceOfSatisfying(
            Problem.class,
            problem -> assertThat(problem.getCode()).isEqualTo(ProblemCode.UNAVAILABLE));
  }

  @Test
  void tokenIsValidUntilItExpires() throws IOException {
    assertThat(authenticateCaller(authenticator, "bearer " + token.text()).identity().name())
        .isEqualTo("clerk");
    now = now.plus(Duration.ofDays(1));
    assertRefused(token.text(), "expired at 2030-01-02");
  }

  @Test
  void revocationAppliesToACachedToken() throws IOException {
    authenticateCaller(authenticator, "Bearer " + token.text());
    store.revokeToken(token.stored().id());
    assertRefused(token.text(), "revoked");
    assertThat(store.listTokens()).isEmpty();
  }

  @Test
  void restoredFileDoesNotUndoARevocation() throws IOException {
    byte[] backup = Files.readAllBytes(getTokenFile());
    store.revokeIdentityTokens("clerk");
    Files.write(getTokenFile(), backup);
    assertRefused(token.text(), "revoked");
    assertThat(store.listTokens()).isEmpty();
  }

  @Test
  void cachedTokenIdNeedsItsSecret() {
    authenticateCaller(authenticator, "Bearer " + token.text());
    assertRefused("whl_" + token.stored().id() + "_" + "0".repeat(64), "unknown");
  }

  @Test
  void storedFileDoesNotGiveAccess() throws IOException {
    assertThat(Files.readString(getTokenFile()))
        .doesNotContain(token.text().substring(token.text().lastIndexOf('_') + 1));
    assertRefused("whl_" + token.stored().id() + "_" + token.stored().sha256(), "unknown");
  }

  @Test
  void mutatedTokenFileIsAcceptedRefusedOrReportedAsDamaged() throws IOException {
    int refusalCount =
        new ByteMutator(new Random(1))
            .countRefusals(
                ByteString.copyFrom(Files.readAllBytes(getTokenFile())),
                2_000,
                bytes -> {
                  Files.write(getTokenFile(), bytes.toByteArray());
                  assertThat(store.listTokens()).hasSize(1);
                  authenticateCaller(
                      new Authenticator(store, _ -> new ClientIdentity("clerk", key), () -> now),
                      "Bearer " + token.text());
                },
                IOException.class,
                UncheckedIOException.class,
                Problem.class);
    assertThat(refusalCount).isPositive();
  }

  @Test
  void otherFormatVersionIsRefused() throws IOException {
    Files.writeString(getTokenFile(), "{\"format_version\": 2}");
    assertThatThrownBy(store::listTokens).hasMessageContaining("format_version 1");
  }

  @Test
  void tokenDoesNotActAsALaterHolderOfItsName() {
    key = SigningKey.generate();
    assertRefused(token.text(), "earlier key of identity clerk");
  }

  @Test
  void tokenOfAnEarlierReleaseWorksAndIsBoundToTheCurrentKey() throws IOException {
    String boundRecord = Files.readString(getTokenFile());
    Files.writeString(getTokenFile(), boundRecord.replaceFirst("\"public_key\":\"\\w+\",", ""));
    assertThat(getTokenFile()).content().doesNotContain("public_key");
    authenticateCaller(authenticator, "Bearer " + token.text());

    OrganizationDirectory organization = OrganizationDirectory.create(directory, "bank1", now);
    organization.saveIdentityKey("clerk", key);
    store.bindTokensToKeys(organization);
    assertThat(getTokenFile()).hasContent(boundRecord);
  }

  @Test
  void adminTokenFollowsARotatedKey() throws Exception {
    String text =
        store.createToken(new ClientIdentity("admin", key), false, Duration.ofDays(1)).text();
    authenticateCaller(authenticator, "Bearer " + text);
    key = SigningKey.generate();
    Thread.sleep(TokenStore.LEASE_DURATION);
    assertThat(authenticateCaller(authenticator, "Bearer " + text).identity().signingKey())
        .isSameAs(key);
  }

  @Test
  void refusedAdminResumesWithASelectedKeyThatIsNotActive() throws IOException {
    String text =
        store.createToken(new ClientIdentity("admin", key), false, Duration.ofDays(1)).text();
    SigningKey waitingKey = SigningKey.generate();

    assertThat(
            authenticator.awaitRotatedKey(
                authenticateCaller(authenticator, "Bearer " + text), _ -> waitingKey))
        .map(caller -> caller.identity().signingKey())
        .containsSame(waitingKey);
  }

  private Path getTokenFile() {
    return directory.resolve("tokens").resolve(token.stored().id() + ".json");
  }

  private void assertRefused(String text, String expectedMessage) {
    assertThatThrownBy(() -> authenticateCaller(authenticator, "Bearer " + text))
        .isInstanceOf(Problem.class)
        .hasMessageContaining(expectedMessage);
  }

  private static Caller authenticateCaller(Authenticator authenticator, String authorization) {
    Caller caller =
        authenticator.identifyCaller(Authenticator.parseToken(authorization), (_, _) -> {});
    authenticator.checkToken(caller);
    return caller;
  }
}
