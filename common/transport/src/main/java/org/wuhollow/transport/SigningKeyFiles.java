package org.wuhollow.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.bouncycastle.util.io.pem.PemObject;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.transport.pkcs11.Pkcs11Signer;
import org.wuhollow.transport.pkcs11.Pkcs11Uri;

/**
 * Stores Ed25519 keys. A file holds PKCS #8 in PEM, as {@code openssl genpkey -algorithm ed25519}
 * writes it, or the URI of a key in a PKCS #11 device.
 */
public final class SigningKeyFiles {
  private SigningKeyFiles() {}

  public static SigningKey readKey(Path file) throws IOException {
    Optional<Pkcs11Uri> uri = findDeviceUri(file);
    try {
      return uri.isPresent()
          ? new SigningKey(Pkcs11Signer.openKey(uri.get()))
          : SigningKey.fromPkcs8(PemFiles.readSections(file, PemFiles.PRIVATE_KEY).getFirst());
    } catch (MalformedDataException e) {
      throw new IOException(file + " holds no Ed25519 private key: " + e.getMessage(), e);
    }
  }

  /** Needs no device for a key that {@link #generateKey} created. */
  public static VerifyingKey readVerifyingKey(Path file) throws IOException {
    Optional<Pkcs11Uri> uri = findDeviceUri(file);
    return uri.isPresent()
        ? Pkcs11Signer.readPublicKey(uri.get())
        : readKey(file).getVerifyingKey();
  }

  /** Returns empty if {@code file} holds the key itself. */
  public static Optional<Pkcs11Uri> findDeviceUri(Path file) throws IOException {
    String text = new String(Files.readAllBytes(file), UTF_8).strip();
    if (!text.startsWith(Pkcs11Uri.SCHEME)) {
      return Optional.empty();
    }
    try {
      return Optional.of(Pkcs11Uri.parse(text));
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  public static boolean isInToken(Path file, Pkcs11Uri token) throws IOException {
    return findDeviceUri(file).filter(token::hasSameToken).isPresent();
  }

  /** Creates {@code file} for a new key, which is in {@code token} unless that is null. */
  public static void generateKey(Path file, @Nullable Pkcs11Uri token) throws IOException {
    if (token == null) {
      writeKey(file, SigningKey.generate());
    } else if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    } else {
      Pkcs11Uri key = Pkcs11Signer.generateKey(token, "wuhollow " + file.getFileName());
      PemFiles.writeBytes(file, false, (key + "\n").getBytes(UTF_8));
    }
  }

  /** Creates {@code file} with mode 0600. Fails if it exists, since a key cannot be recovered. */
  public static void writeKey(Path file, SigningKey key) throws IOException {
    PemFiles.writeSections(file, false, new PemObject(PemFiles.PRIVATE_KEY, key.toPkcs8()));
  }
}
