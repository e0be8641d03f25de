package org.wuhollow.core.secret;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.crypto.Hash;

/**
 * One member's private encryption keys. Thread-safe.
 *
 * <p>The {@code configuration} of each method supplies the public keys, so it must be at least that
 * of the value's block. A method throws {@link MissingKeyException} if it needs a private key that
 * has not been added.
 */
public final class Keyring {
  public static final int REQUEST_TAG_BYTES = 8;
  private static final int PAIR_KEY_DOMAIN = 0x20;
  private static final int REQUEST_TAG_DOMAIN = 0x21;
  private static final int VALUE_KEY_DOMAIN = 0x24;

  /** Holds the public keys, since a discarded update can have given their numbers to others. */
  private record Derivation(
      int domain,
      ReaderKey own,
      ByteString ownPublicKey,
      ReaderKey other,
      ByteString otherPublicKey) {}

  private final int organizationId;
  private final Map<ByteString, EncryptionKey> keysByPublicKey = new ConcurrentHashMap<>();
  private final Map<Derivation, HmacKey> derivedKeys = new ConcurrentHashMap<>();

  public Keyring(int organizationId, Collection<EncryptionKey> keys) {
    this.organizationId = organizationId;
    keys.forEach(this::addKey);
  }

  public int getOrganizationId() {
    return organizationId;
  }

  /** Adds a key, which no configuration needs to list yet. */
  public void addKey(EncryptionKey key) {
    keysByPublicKey.put(key.getPublicKey(), key);
  }

  /** Returns the numbers of the member's listed keys whose private keys have not been added. */
  public List<Integer> listMissingKeyNumbers(NetworkConfiguration configuration) {
    List<ByteString> publicKeys = configuration.getEncryptionKeys(organizationId);
    return IntStream.range(0, publicKeys.size())
        .filter(number -> !keysByPublicKey.containsKey(publicKeys.get(number)))
        .boxed()
        .toList();
  }

  /** Encrypts a value whose {@code header} names this member as its writer. */
  public SecretValue sealValue(
      NetworkConfiguration configuration, SecretHeader header, Opening opening) {
    return sealValue(configuration, header, opening, 0);
  }

  /** A byte string gets the size of one with at least {@code paddedLength} bytes. */
  public SecretValue sealValue(
      NetworkConfiguration configuration, SecretHeader header, Opening opening, int paddedLength) {
    if (header.getWriter().organizationId() != organizationId) {
      throw new IllegalArgumentException("the writer of " + header + " is not " + organizationId);
    }
    var envelope = new ByteWriter();
    header.encode(envelope);
    ByteString encodedHeader = envelope.toByteString();
    Hash commitment = opening.computeCommitment();
    SecretBodies.encryptBody(
        header,
        encodedHeader,
        opening,
        paddedLength,
        configuration.hasFeature(RulesFeature.TAGGED_TEXTS),
        envelope);
    for (int i = 0; i < header.getWrapCount(); i++) {
      HmacKey pairKey =
          findDerivedKey(
              configuration, PAIR_KEY_DOMAIN, header.getWriter(), header.getWrapReader(i));
      if (pairKey == null) {
        throw new IllegalArgumentException("the configuration lacks a key of " + header);
      }
      envelope.writeRaw(applyPad(pairKey, encodedHeader, commitment, opening.valueKey()));
    }
    return new SecretValue(commitment, header, envelope.toByteString());
  }

  /** Returns nothing if this member is no reader, or the value does not match its commitment. */
  public Optional<Opening> openValue(NetworkConfiguration configuration, SecretValue value) {
    ByteString valueKey = unwrapValueKey(configuration, value);
    return valueKey == null ? Optional.empty() : value.open(valueKey);
  }

  /** Like {@link #openValue}, but returns an amount's units, and nothing for a byte string. */
  public OptionalLong openAmount(NetworkConfiguration configuration, SecretValue value) {
    ByteString valueKey = value.header().isAmount() ? unwrapValueKey(configuration, value) : null;
    return valueKey == null ? OptionalLong.empty() : value.openAmount(valueKey);
  }

  /** Returns null if this member is no reader. Only the commitment can confirm the result. */
  private @Nullable ByteString unwrapValueKey(
      NetworkConfiguration configuration, SecretValue value) {
    SecretHeader header = value.header();
    int ownIndex = header.findReaderIndex(organizationId);
    if (ownIndex < 0) {
      return null;
    }
    boolean isWriter = ownIndex == header.writerIndex();
    int wrapIndex = isWriter ? 0 : ownIndex - (ownIndex > header.writerIndex() ? 1 : 0);
    ReaderKey other = isWriter ? header.getWrapReader(wrapIndex) : header.getWriter();
    HmacKey pairKey =
        findDerivedKey(configuration, PAIR_KEY_DOMAIN, header.readers().get(ownIndex), other);
    return pairKey == null
        ? null
        : applyPad(pairKey, value.encodeHeader(), value.commitment(), value.getWrap(wrapIndex));
  }

  /**
   * Returns the tag by which the member recognizes a repeat of a request with secret arguments.
   *
   * @param keyNumber that of a listed key of the member
   * @param requestHash that of the proposal with its plain arguments
   */
  public ByteString computeRequestTag(
      NetworkConfiguration configuration, int keyNumber, ByteString reference, Hash requestHash) {
    var message = new ByteWriter().writeBytes(reference);
    requestHash.encode(message);
    return computeMemberMac(
        configuration, REQUEST_TAG_DOMAIN, keyNumber, message, REQUEST_TAG_BYTES);
  }

  /**
   * Returns the value key of a value that a peer computes. All the member's peers derive the same
   * one, so that their results are equal, and no two plaintexts or transactions share it.
   *
   * @param valueIndex tells the values of one transaction apart
   */
  public ByteString deriveValueKey(
      NetworkConfiguration configuration,
      Hash transactionId,
      int valueIndex,
      SecretHeader header,
      ByteString plaintext) {
    var message = new ByteWriter().writeUvarint(valueIndex).writeBytes(plaintext);
    transactionId.encode(message);
    header.encode(message);
    return computeMemberMac(
        configuration,
        VALUE_KEY_DOMAIN,
        header.getWriter().keyNumber(),
        message,
        Opening.VALUE_KEY_BYTES);
  }

  private ByteString computeMemberMac(
      NetworkConfiguration configuration,
      int domain,
      int keyNumber,
      ByteWriter message,
      int length) {
    var own = new ReaderKey(organizationId, keyNumber);
    HmacKey key = findDerivedKey(configuration, domain, own, own);
    if (key == null) {
      throw new IllegalArgumentException("the configuration does not list " + own);
    }
    return unsafeWrap(key.computeMac(message, length));
  }

  /** Returns null if the configuration lacks one of the public keys. */
  private @Nullable HmacKey findDerivedKey(
      NetworkConfiguration configuration, int domain, ReaderKey own, ReaderKey other) {
    List<ByteString> ownKeys = configuration.getEncryptionKeys(organizationId);
    List<ByteString> otherKeys = configuration.getEncryptionKeys(other.organizationId());
    if (own.keyNumber() >= ownKeys.size() || other.keyNumber() >= otherKeys.size()) {
      return null;
    }
    var derivation =
        new Derivation(
            domain, own, ownKeys.get(own.keyNumber()), other, otherKeys.get(other.keyNumber()));
    HmacKey cached = derivedKeys.get(derivation);
    return cached != null
        ? cached
        : derivedKeys.computeIfAbsent(derivation, absent -> deriveKey(configuration, absent));
  }

  private HmacKey deriveKey(NetworkConfiguration configuration, Derivation derivation) {
    EncryptionKey privateKey = keysByPublicKey.get(derivation.ownPublicKey());
    if (privateKey == null) {
      throw new MissingKeyException(
          configuration.getOrganizationName(organizationId), derivation.own().keyNumber());
    }
    var info = new ByteWriter().writeByte(derivation.domain());
    boolean isOwnFirst = organizationId <= derivation.other().organizationId();
    (isOwnFirst ? derivation.own() : derivation.other()).encode(info);
    if (derivation.domain() == PAIR_KEY_DOMAIN) {
      (isOwnFirst ? derivation.other() : derivation.own()).encode(info);
    }
    return new HmacKey(
        privateKey.computeSharedSecret(derivation.otherPublicKey()),
        configuration.getNetworkId(),
        info);
  }

  /**
   * Wraps or unwraps a value key. The pad depends on the header, so a copy of the value with other
   * readers yields a wrong key, and on the commitment, so no two value keys share a pad.
   */
  private static ByteString applyPad(
      HmacKey pairKey, ByteString encodedHeader, Hash commitment, ByteString input) {
    var message = new ByteWriter(encodedHeader.size() + Hash.BYTES).writeRaw(encodedHeader);
    commitment.encode(message);
    byte[] output = pairKey.computeMac(message, Opening.VALUE_KEY_BYTES);
    for (int i = 0; i < output.length; i++) {
      output[i] ^= input.byteAt(i);
    }
    return unsafeWrap(output);
  }
}
