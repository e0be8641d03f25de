package org.wuhollow.core.secret;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationFixture;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.X25519Points;
import org.wuhollow.protocol.Genesis;

class KeyringTest {
  private static final ByteString VALUE_KEY = ByteString.copyFromUtf8("0123456789abcdef");
  private static final NetworkConfiguration NETWORK = createNetwork();

  @Property(tries = 200, seed = "1")
  void exactlyTheReadersOpenAnAmount(
      @ForAll @LongRange(min = 0) long units,
      @ForAll @IntRange(max = 18) int scale,
      @ForAll @IntRange(min = 1, max = 31) int readerBits,
      @ForAll @IntRange(max = 4) int writerChoice) {
    List<ReaderKey> readers =
        IntStream.rangeClosed(1, 5)
            .filter(id -> ((readerBits >> (id - 1)) & 1) == 1)
            .mapToObj(id -> new ReaderKey(id, id % 2))
            .toList();
    var header = new SecretHeader(scale, readers, writerChoice % readers.size());

    SecretValue value =
        SecretValue.decode(sealValue(header, Opening.ofAmount(VALUE_KEY, units, scale)).encode());

    for (int id = 1; id <= 5; id++) {
      assertThat(createKeyring(id).openAmount(NETWORK, value))
          .isEqualTo(header.hasReader(id) ? OptionalLong.of(units) : OptionalLong.empty());
    }
    assertThat(value.encode().size())
        .isEqualTo(sealValue(header, Opening.ofAmount(VALUE_KEY, 0, scale)).encode().size());
  }

  @ParameterizedTest
  @CsvSource({
    "22362.50, 2236250",
    "0022362.5, 2236250",
    "100, 10000",
    "100.00, 10000",
    "00.0, 0",
    "0.05, 5"
  })
  void commitmentToTextEqualsCommitmentToItsUnits(String text, long units) {
    assertThat(new Opening(VALUE_KEY, ByteString.copyFromUtf8(text)).computeCommitment())
        .isEqualTo(Opening.ofAmount(VALUE_KEY, units, 2).computeCommitment())
        .isNotEqualTo(Opening.ofAmount(VALUE_KEY, units + 1, 2).computeCommitment());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, SecretHeader.BYTE_STRING})
  void noAlteredBitYieldsAPlaintext(int type) {
    var header = new SecretHeader(type, List.of(new ReaderKey(1, 0), new ReaderKey(2, 0)), 0);
    var opening = new Opening(VALUE_KEY, ByteString.copyFromUtf8("12.5"));
    SecretValue value = sealValue(header, opening);
    Keyring keyring = createKeyring(2);
    assertThat(keyring.openValue(NETWORK, value)).contains(opening);

    for (int bit = 0; bit < value.encode().size() * Byte.SIZE; bit++) {
      byte[] altered = value.encode().toByteArray();
      altered[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(tryDecode(altered).flatMap(copy -> keyring.openValue(NETWORK, copy)))
          .as("bit %d", bit)
          .isEmpty();
    }
  }

  @Test
  void textCannotBeAlteredToAnEqualNumber() {
    var header = new SecretHeader(SecretHeader.BYTE_STRING, List.of(new ReaderKey(1, 0)), 0);
    byte[] encoded =
        sealValue(header, new Opening(VALUE_KEY, ByteString.copyFromUtf8("4711")))
            .encode()
            .toByteArray();
    int textOffset = encoded.length - Opening.VALUE_KEY_BYTES - 64 + Integer.BYTES;
    encoded[textOffset - 1] ^= 4 ^ 6;
    encoded[textOffset + 4] ^= (byte) '.';
    encoded[textOffset + 5] ^= (byte) '0';

    assertThat(createKeyring(1).openValue(NETWORK, tryDecode(encoded).orElseThrow())).isEmpty();
    encoded[textOffset - Integer.BYTES] ^= Byte.MIN_VALUE;
    assertThat(createKeyring(1).openValue(NETWORK, tryDecode(encoded).orElseThrow())).isEmpty();
  }

  @Test
  void onlyTheRecipientUnwrapsUnchangedKeys() {
    List<EncryptionKey> keys = List.of(EncryptionKey.generate(), EncryptionKey.generate());
    EncryptionKey recipient = EncryptionKey.generate();
    byte[] info = {1};
    byte[] wrapped = EncryptionKey.wrapKeys(keys, recipient.getPublicKey(), info);

    assertThat(recipient.unwrapKeys(wrapped, info))
        .extracting(EncryptionKey::getPublicKey)
        .containsExactly(keys.getFirst().getPublicKey(), keys.getLast().getPublicKey());
    assertThatThrownBy(() -> keys.getFirst().unwrapKeys(wrapped, info))
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> recipient.unwrapKeys(wrapped, new byte[] {2}))
        .isInstanceOf(MalformedDataException.class);
    for (int index = 0; index < wrapped.length; index++) {
      byte[] changed = wrapped.clone();
      changed[index] ^= 1;
      byte[] truncated = Arrays.copyOf(wrapped, index);
      assertThatThrownBy(() -> recipient.unwrapKeys(changed, info))
          .isInstanceOf(MalformedDataException.class);
      assertThatThrownBy(() -> recipient.unwrapKeys(truncated, info))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void copyWithAnAddedReaderOpensForNobody() {
    var header = new SecretHeader(2, List.of(new ReaderKey(1, 0), new ReaderKey(2, 0)), 0);
    SecretValue value = sealValue(header, Opening.ofAmount(VALUE_KEY, 700, 2));
    var envelope = new ByteWriter();
    new SecretHeader(2, List.of(new ReaderKey(1, 0), new ReaderKey(2, 0), new ReaderKey(3, 0)), 0)
        .encode(envelope);
    envelope
        .writeRaw(value.envelope().substring(value.encodeHeader().size()))
        .writeRaw(value.getWrap(0));

    SecretValue copy = SecretValue.fromEnvelope(value.commitment(), envelope.toByteString());

    for (int id = 1; id <= 3; id++) {
      assertThat(createKeyring(id).openValue(NETWORK, copy)).isEmpty();
    }
  }

  @Test
  void byteStringKeepsItsSpellingAndIsPadded() {
    var header = new SecretHeader(SecretHeader.BYTE_STRING, List.of(new ReaderKey(3, 1)), 0);
    var opening = new Opening(VALUE_KEY, ByteString.copyFromUtf8("007"));

    SecretValue value = sealValue(header, opening);

    assertThat(value.open(VALUE_KEY)).contains(opening);
    assertThat(value.envelope().size())
        .isEqualTo(
            sealValue(header, new Opening(VALUE_KEY, ByteString.copyFromUtf8("x".repeat(44))))
                .envelope()
                .size());
  }

  @Test
  void missingPrivateKeyIsReportedUntilItIsAdded() {
    var header = new SecretHeader(0, List.of(new ReaderKey(1, 0), new ReaderKey(2, 1)), 0);
    SecretValue value = sealValue(header, Opening.ofAmount(VALUE_KEY, 9, 0));
    var keyring = new Keyring(2, List.of(createKey(2, 0)));

    assertThat(keyring.listMissingKeyNumbers(NETWORK)).containsExactly(1);
    assertThatThrownBy(() -> keyring.openValue(NETWORK, value))
        .isInstanceOf(MissingKeyException.class)
        .hasMessageContaining("key 1 of member2");
    keyring.addKey(createKey(2, 1));
    assertThat(keyring.openAmount(NETWORK, value)).hasValue(9);
  }

  @Test
  void pointOfSmallOrderIsNoPublicKey() {
    assertThat(X25519Points.isPublicKey(ByteString.copyFrom(new byte[32]))).isFalse();
    assertThat(X25519Points.isPublicKey(EncryptionKey.generate().getPublicKey())).isTrue();
  }

  private static Optional<SecretValue> tryDecode(byte[] encoded) {
    try {
      return Optional.of(SecretValue.decode(ByteString.copyFrom(encoded)));
    } catch (MalformedDataException e) {
      return Optional.empty();
    }
  }

  private static SecretValue sealValue(SecretHeader header, Opening opening) {
    return createKeyring(header.getWriter().organizationId()).sealValue(NETWORK, header, opening);
  }

  private static Keyring createKeyring(int id) {
    return new Keyring(id, List.of(createKey(id, 0), createKey(id, 1)));
  }

  private static EncryptionKey createKey(int id, int number) {
    return EncryptionKey.fromSeed(new Hash(id, number, 0, 0).toByteArray());
  }

  private static NetworkConfiguration createNetwork() {
    Genesis.Builder genesis = ConfigurationFixture.createNetwork().getGenesis().toBuilder();
    for (var member : genesis.getConfigurationBuilder().getOrganizationsBuilderList()) {
      member
          .clearEncryptionKeys()
          .addEncryptionKeys(createKey(member.getId(), 0).getPublicKey())
          .addEncryptionKeys(createKey(member.getId(), 1).getPublicKey());
    }
    return NetworkConfiguration.fromGenesis(genesis.build().toByteString());
  }
}
