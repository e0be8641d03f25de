package org.wuhollow.audit.secret;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.crypto.KDF;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.HKDFParameterSpec;
import org.wuhollow.audit.format.Amount;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.FieldWriter;
import org.wuhollow.audit.format.RecordStream;
import org.wuhollow.audit.format.SecretValue;
import org.wuhollow.audit.format.SecretValue.Reader;
import org.wuhollow.audit.format.Secrets;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Organization;

/** Decrypts the secrets of the members whose private keys are in a directory. Thread-safe. */
public final class SecretOpener {
  private static final int PAIR_KEY_DOMAIN = 0x20;
  private static final String HMAC = "HmacSHA256";

  private record Pair(Reader own, Reader other) {}

  private final ByteString networkId;
  private final PrivateKeys privateKeys;

  /** Includes former members, whose values stay readable. */
  private final Map<Reader, ByteString> publicKeys = new ConcurrentHashMap<>();

  private final Map<Pair, Optional<SecretKey>> pairKeys = new ConcurrentHashMap<>();

  /** {@code directory} is a cluster's, a member's or a peer's, and need not hold any key. */
  public SecretOpener(ByteString networkId, Path directory) {
    this(networkId, directory, List.of());
  }

  /** Also uses the key backups {@code keyDirectories}. */
  public SecretOpener(ByteString networkId, Path directory, List<Path> keyDirectories) {
    this.networkId = networkId;
    privateKeys = new PrivateKeys(directory, keyDirectories);
  }

  /** Call this with every configuration, before its blocks. */
  public void addPublicKeys(Configuration configuration) {
    if (configuration.getRulesVersion() < Secrets.MIN_RULES_VERSION) {
      return;
    }
    for (Organization member : configuration.getOrganizationsList()) {
      for (int number = 0; number < member.getEncryptionKeysCount(); number++) {
        publicKeys.put(new Reader(member.getId(), number), member.getEncryptionKeys(number));
      }
    }
  }

  /** Returns a byte string or an amount's canonical text, if the key of any reader opens it. */
  public Optional<ByteString> findPlaintext(SecretValue value) {
    for (Reader reader : value.readers()) {
      Optional<ByteString> plaintext = findPlaintext(value, reader);
      if (plaintext.isPresent()) {
        return plaintext;
      }
    }
    return Optional.empty();
  }

  /** Returns nothing for a secret that is no amount, or that no key here opens. */
  public Optional<Long> findUnits(Amount amount) {
    return switch (amount) {
      case Amount.Public(long units) -> Optional.of(units);
      case Amount.Malformed _ -> Optional.empty();
      case SecretValue value ->
          findPlaintext(value)
              .filter(_ -> value.isAmount())
              .map(
                  text ->
                      new BigDecimal(text.toStringUtf8())
                          .movePointRight(value.type())
                          .longValueExact());
    };
  }

  /** Decrypts as a peer of {@code reader} does: the writer uses the first wrap. */
  Optional<ByteString> findPlaintext(SecretValue value, Reader reader) {
    if (!hasPrivateKey(reader)) {
      return Optional.empty();
    }
    List<Reader> recipients = new ArrayList<>(value.readers());
    if (recipients.size() > 1) {
      recipients.remove(value.writer());
    }
    boolean isWriter = reader.equals(value.writer());
    int wrapIndex = isWriter ? 0 : recipients.indexOf(reader);
    return findPairKey(new Pair(reader, isWriter ? recipients.getFirst() : value.writer()))
        .flatMap(
            pairKey -> Plaintexts.decryptBody(value, unwrapValueKey(value, wrapIndex, pairKey)));
  }

  boolean isListed(Reader reader) {
    return publicKeys.containsKey(reader);
  }

  boolean hasPrivateKey(Reader reader) {
    return privateKeys.hasKey(publicKeys.getOrDefault(reader, ByteString.EMPTY));
  }

  List<String> getReadErrors() {
    return privateKeys.getReadErrors();
  }

  void savePublicKeys(DataOutputStream output) throws IOException {
    RecordStream.writeEntries(
        output,
        publicKeys,
        (reader, key) -> writeReader(new FieldWriter(), reader).writeBytes(key));
  }

  void loadPublicKeys(DataInputStream input) throws IOException {
    RecordStream.readEntries(
        input,
        entry ->
            publicKeys.put(
                new Reader(entry.readInt(), entry.readInt()),
                ByteString.copyFrom(entry.readBytes())));
  }

  private Optional<SecretKey> findPairKey(Pair pair) {
    ByteString ownKey = publicKeys.get(pair.own);
    ByteString otherKey = publicKeys.get(pair.other);
    return ownKey == null || otherKey == null
        ? Optional.empty()
        : pairKeys.computeIfAbsent(
            pair,
            _ ->
                privateKeys
                    .findSharedSecret(ownKey, otherKey)
                    .map(secret -> derivePairKey(pair, secret)));
  }

  private SecretKey derivePairKey(Pair pair, byte[] sharedSecret) {
    FieldWriter info = new FieldWriter().writeUvarint(PAIR_KEY_DOMAIN);
    Stream.of(pair.own, pair.other)
        .sorted(Comparator.comparingInt(Reader::organizationId))
        .forEachOrdered(reader -> writeReader(info, reader));
    try {
      return KDF.getInstance("HKDF-SHA256")
          .deriveKey(
              HMAC,
              HKDFParameterSpec.ofExtract()
                  .addIKM(sharedSecret)
                  .addSalt(networkId.toByteArray())
                  .thenExpand(info.toByteString().toByteArray(), Digest.BYTES));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks HKDF-SHA256", e);
    }
  }

  private static ByteString unwrapValueKey(SecretValue value, int wrapIndex, SecretKey pairKey) {
    byte[] pad;
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(pairKey);
      pad = mac.doFinal(value.header().concat(value.commitment()).toByteArray());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + HMAC, e);
    }
    for (int index = 0; index < SecretValue.VALUE_KEY_BYTES; index++) {
      pad[index] ^= value.wraps().byteAt(wrapIndex * SecretValue.VALUE_KEY_BYTES + index);
    }
    return ByteString.copyFrom(pad, 0, SecretValue.VALUE_KEY_BYTES);
  }

  private static FieldWriter writeReader(FieldWriter writer, Reader reader) {
    return writer.writeUvarint(reader.organizationId()).writeUvarint(reader.keyNumber());
  }
}
