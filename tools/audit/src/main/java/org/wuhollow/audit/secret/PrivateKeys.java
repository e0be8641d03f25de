package org.wuhollow.audit.secret;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import javax.crypto.KeyAgreement;

/**
 * The X25519 private keys in a cluster's, a member's or a peer's directory, and in key backups.
 * Immutable.
 */
final class PrivateKeys {
  private static final String ALGORITHM = "X25519";
  private static final ByteString X509_PREFIX = ByteString.fromHex("302a300506032b656e032100");
  private static final ByteString BASE_POINT = ByteString.fromHex("09" + "00".repeat(31));

  private final Map<ByteString, PrivateKey> keysByPublicKey = new HashMap<>();
  private final List<String> readErrors = new ArrayList<>();

  /** Skips what it cannot read, since an auditor need not have access to any key. */
  PrivateKeys(Path directory, List<Path> keyDirectories) {
    List<Path> ownerDirectories = new ArrayList<>(List.of(directory));
    ownerDirectories.addAll(keyDirectories);
    ownerDirectories.addAll(listChildren(directory.resolve("organizations")));
    ownerDirectories.addAll(listChildren(directory.resolve("nodes")));
    for (Path ownerDirectory : ownerDirectories) {
      listChildren(ownerDirectory.resolve("keys/encryption")).stream()
          .filter(file -> file.toString().endsWith(".key"))
          .forEach(this::addKey);
    }
  }

  List<String> getReadErrors() {
    return readErrors;
  }

  boolean hasKey(ByteString publicKey) {
    return keysByPublicKey.containsKey(publicKey);
  }

  /** Returns nothing without the private key, or if {@code otherPublicKey} is invalid. */
  Optional<byte[]> findSharedSecret(ByteString ownPublicKey, ByteString otherPublicKey) {
    PrivateKey key = keysByPublicKey.get(ownPublicKey);
    try {
      return key == null ? Optional.empty() : Optional.of(multiplyPoint(key, otherPublicKey));
    } catch (GeneralSecurityException _) {
      return Optional.empty();
    }
  }

  private List<Path> listChildren(Path directory) {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> children = Files.list(directory)) {
      return children.sorted().toList();
    } catch (IOException e) {
      readErrors.add(directory + " cannot be searched for encryption keys: " + e);
      return List.of();
    }
  }

  private void addKey(Path file) {
    try {
      byte[] encoded =
          Base64.getMimeDecoder()
              .decode(Files.readString(file).replaceAll("-----[A-Z ]+-----", ""));
      PrivateKey key =
          KeyFactory.getInstance(ALGORITHM).generatePrivate(new PKCS8EncodedKeySpec(encoded));
      keysByPublicKey.put(ByteString.copyFrom(multiplyPoint(key, BASE_POINT)), key);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      readErrors.add(file + " cannot be read as an X25519 private key: " + e);
    }
  }

  private static byte[] multiplyPoint(PrivateKey key, ByteString point)
      throws GeneralSecurityException {
    var encodedPoint = new X509EncodedKeySpec(X509_PREFIX.concat(point).toByteArray());
    KeyAgreement agreement = KeyAgreement.getInstance(ALGORITHM);
    agreement.init(key);
    agreement.doPhase(
        KeyFactory.getInstance(ALGORITHM).generatePublic(encodedPoint), /* lastPhase= */ true);
    return agreement.generateSecret();
  }
}
