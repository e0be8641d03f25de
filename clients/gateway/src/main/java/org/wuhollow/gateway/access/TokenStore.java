package org.wuhollow.gateway.access;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.protocol.Organization;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.PublicFiles;
import org.wuhollow.transport.UpdatesFile;

/** An organization's tokens, one file each, so that commands and gateways need no lock. */
public final class TokenStore {
  /** How long a gateway accepts a token after it has last checked the token's file. */
  static final Duration LEASE_DURATION = Duration.ofMillis(250);

  private static final String PREFIX = "whl_";
  private static final int ID_BYTES = 8;
  private static final int SECRET_BYTES = 32;
  private static final Pattern ID = Pattern.compile("[0-9a-f]{16}");
  private static final Pattern TOKEN = Pattern.compile(PREFIX + "(" + ID + ")_[0-9a-f]{64}");
  private static final String FILE_SUFFIX = ".json";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A new token, whose {@code text} cannot be recovered later. */
  public record CreatedToken(String text, TokenRecord stored) {}

  private final Path directory;
  private final InstantSource clock;

  public TokenStore(Path organizationDirectory, InstantSource clock) {
    this.directory = organizationDirectory.resolve("tokens");
    this.clock = clock;
  }

  public CreatedToken createToken(ClientIdentity identity, boolean isReadOnly, Duration validity)
      throws IOException {
    return storeToken(
        identity.name(),
        identity.name().equals(ClientIdentity.ADMIN_NAME) ? "" : formatPublicKey(identity),
        isReadOnly,
        false,
        validity);
  }

  /** Creates a token of the admin that can also approve proposals, which no other token can. */
  public CreatedToken createGovernanceToken(Duration validity) throws IOException {
    return storeToken(ClientIdentity.ADMIN_NAME, "", false, true, validity);
  }

  private CreatedToken storeToken(
      String identity, String publicKey, boolean isReadOnly, boolean mayApprove, Duration validity)
      throws IOException {
    String id = generateHex(ID_BYTES);
    String text = PREFIX + id + "_" + generateHex(SECRET_BYTES);
    Instant now = clock.instant().truncatedTo(ChronoUnit.SECONDS);
    TokenRecord stored =
        new TokenRecord(
            TokenRecord.FORMAT_VERSION,
            id,
            identity,
            publicKey,
            isReadOnly,
            mayApprove,
            now.toString(),
            now.plus(validity).toString(),
            computeHash(text));
    writeRecord(stored);
    return new CreatedToken(text, stored);
  }

  public void createDirectory() throws IOException {
    Files.createDirectories(directory);
  }

  private void writeRecord(TokenRecord stored) throws IOException {
    Path temporaryFile = Files.createTempFile(Files.createDirectories(directory), ".", ".tmp");
    Files.write(temporaryFile, Json.encode(stored), StandardOpenOption.SYNC);
    Files.move(temporaryFile, getFile(stored.id()), StandardCopyOption.ATOMIC_MOVE);
    PublicFiles.forceToDisk(directory);
  }

  /** Binds each token that an earlier release wrote to the key that its identity has now. */
  public void bindTokensToKeys(OrganizationDirectory organization) throws IOException {
    for (TokenRecord token : listTokens()) {
      String name = token.identity();
      if (token.publicKey().isEmpty()
          && !name.equals(ClientIdentity.ADMIN_NAME)
          && organization.hasIdentityKey(name)) {
        String publicKey =
            formatPublicKey(new ClientIdentity(name, organization.loadIdentityKey(name)));
        writeRecord(
            new TokenRecord(
                token.formatVersion(),
                token.id(),
                name,
                publicKey,
                token.readOnly(),
                token.governance(),
                token.created(),
                token.expires(),
                token.sha256()));
      }
    }
  }

  /**
   * Revokes all tokens if the member has left and was admitted again. The ledger keeps revocations
   * under the member's ID, so those of other directories have ended with its former one.
   */
  public void bindTokensToMembership(OrganizationDirectory organization) throws IOException {
    Organization member =
        UpdatesFile.readConfiguration(organization.getPath())
            .findOrganization(organization.getName());
    if (member != null) {
      bindTokensToMembership(member.getId());
    }
  }

  void bindTokensToMembership(int organizationId) throws IOException {
    Path file = directory.resolve("organization-id");
    int boundId = Files.exists(file) ? Integer.parseInt(Files.readString(file).strip()) : 0;
    if (organizationId <= boundId) {
      return;
    }
    if (boundId != 0) {
      revokeTokens(listTokens().stream().map(TokenRecord::id).toList());
    } else if (!Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)
        || !Files.isWritable(directory)) {
      // The tokens of a configuration directory are bound where they are created.
      return;
    }
    PublicFiles.writeFile(file, (organizationId + "\n").getBytes(StandardCharsets.US_ASCII));
  }

  static String formatPublicKey(ClientIdentity identity) {
    return HexFormat.of()
        .formatHex(identity.signingKey().getVerifyingKey().getBytes().toByteArray());
  }

  /** Returns once no gateway on this directory accepts the token any more. */
  public void revokeToken(String id) throws IOException {
    if (!ID.matcher(id).matches()
        || !(Files.exists(getFile(id)) || Files.exists(getTombstone(id)))) {
      throw new IllegalArgumentException(
          "no token has that ID; 'wuhollow token list' shows the IDs");
    }
    revokeTokens(Files.exists(getFile(id)) ? List.of(id) : List.of());
  }

  /** Returns the identity of a token of this directory, also of a revoked one. */
  public Optional<String> findIdentity(String id) throws IOException {
    for (Path file : isId(id) ? List.of(getFile(id), getTombstone(id)) : List.<Path>of()) {
      if (Files.exists(file)) {
        return Optional.ofNullable(
            Json.MAPPER.readTree(Files.readAllBytes(file)).path("identity").textValue());
      }
    }
    return Optional.empty();
  }

  public static boolean isId(String text) {
    return ID.matcher(text).matches();
  }

  static boolean hasPrefix(String text) {
    return text.startsWith(PREFIX);
  }

  static Optional<String> findId(String text) {
    return TOKEN.matcher(text).matches() ? Optional.of(extractId(text)) : Optional.empty();
  }

  /** Revokes all tokens of {@code identity}, so that enrolling its name again restores none. */
  public void revokeIdentityTokens(String identity) throws IOException {
    revokeTokens(
        listTokens().stream()
            .filter(token -> token.identity().equals(identity))
            .map(TokenRecord::id)
            .toList());
  }

  public List<TokenRecord> listTokens() throws IOException {
    List<TokenRecord> tokens = new ArrayList<>();
    if (Files.isDirectory(directory)) {
      try (var files = Files.newDirectoryStream(directory, "*" + FILE_SUFFIX)) {
        for (Path file : files) {
          tokens.add(readRecord(file));
        }
      }
    }
    tokens.removeIf(token -> Files.exists(getTombstone(token.id())));
    tokens.sort(Comparator.comparing(TokenRecord::created).thenComparing(TokenRecord::id));
    return tokens;
  }

  /** Returns empty unless {@code text} is a stored token, which may have expired. */
  Optional<TokenRecord> findToken(String text) throws IOException {
    Matcher matcher = TOKEN.matcher(text);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    try {
      return Optional.of(readRecord(getFile(matcher.group(1))))
          .filter(
              stored ->
                  MessageDigest.isEqual(
                      stored.sha256().getBytes(StandardCharsets.US_ASCII),
                      computeHash(text).getBytes(StandardCharsets.US_ASCII)));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  boolean isRevoked(String id) {
    return !Files.exists(getFile(id)) || Files.exists(getTombstone(id));
  }

  /** Returns the ID that {@code text} has if it is a token. */
  static String extractId(String text) {
    int endIndex = PREFIX.length() + 2 * ID_BYTES;
    return text.length() < endIndex ? "" : text.substring(PREFIX.length(), endIndex);
  }

  /** Revokes existing tokens, and waits for the gateways only once. */
  public void revokeTokens(List<String> ids) throws IOException {
    if (ids.isEmpty()) {
      return;
    }
    for (String id : ids) {
      // A tombstone keeps a token revoked when a backup or a copy brings its file back.
      Files.move(getFile(id), getTombstone(id), StandardCopyOption.ATOMIC_MOVE);
    }
    PublicFiles.forceToDisk(directory);
    try {
      Thread.sleep(LEASE_DURATION);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Path getTombstone(String id) {
    return directory.resolve(id + ".revoked");
  }

  private static String computeHash(String text) {
    try {
      return HexFormat.of()
          .formatHex(
              MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  private static TokenRecord readRecord(Path file) throws IOException {
    try {
      JsonNode json = Json.MAPPER.readTree(Files.readAllBytes(file));
      if (json.path("format_version").asInt() != TokenRecord.FORMAT_VERSION) {
        throw new IOException(
            String.format(
                Locale.ROOT,
                "%s does not have format_version %d; delete it, or use the release that wrote it",
                file,
                TokenRecord.FORMAT_VERSION));
      }
      ((ObjectNode) json).putIfAbsent("governance", BooleanNode.FALSE);
      ((ObjectNode) json).putIfAbsent("public_key", TextNode.valueOf(""));
      TokenRecord stored =
          Json.MAPPER
              .readerFor(TokenRecord.class)
              .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
              .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
              .readValue(json);
      var _ = Instant.parse(stored.expires());
      if (!file.getFileName().toString().equals(stored.id() + FILE_SUFFIX)) {
        throw new IOException(
            file + " holds the token " + stored.id() + "; delete it and create another token");
      }
      return stored;
    } catch (JsonProcessingException | DateTimeParseException e) {
      throw new IOException(file + " is damaged; delete it and create another token", e);
    }
  }

  private static String generateHex(int byteCount) {
    byte[] bytes = new byte[byteCount];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private Path getFile(String id) {
    return directory.resolve(id + FILE_SUFFIX);
  }
}
