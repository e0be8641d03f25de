package org.wuhollow.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.X509EncodedKeySpec;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.codec.MalformedDataException;

/** Pins the set of accepted signatures, and that ACCP and the JDK agree on it. */
class Ed25519EdgeCaseTest {
  private static final BigInteger GROUP_ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
  private static final BigInteger FIELD_PRIME =
      BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  private static final byte[] SEED = new byte[32];
  private static final Hash NETWORK_ID = new Hash(1, 2, 3, 4);
  private static final ByteString PAYLOAD = ByteString.copyFromUtf8("payload");
  private static final ByteString IDENTITY_POINT = encodeScalar(BigInteger.ONE);

  private final SigningKey key = SigningKey.fromSeed(SEED);

  @Test
  void usesAccp() {
    assertThat(Ed25519Provider.getName()).isEqualTo("AmazonCorrettoCryptoProvider");
  }

  @Test
  void bindsDomainAndNetwork() {
    ByteString signature = key.sign(SignatureDomain.PROPOSAL, NETWORK_ID, PAYLOAD);
    assertThat(
            key.getVerifyingKey().verify(SignatureDomain.PROPOSAL, NETWORK_ID, PAYLOAD, signature))
        .isTrue();
    assertThat(key.getVerifyingKey().verify(SignatureDomain.READER, NETWORK_ID, PAYLOAD, signature))
        .isFalse();
    assertThat(
            key.getVerifyingKey()
                .verify(SignatureDomain.PROPOSAL, new Hash(0, 0, 0, 0), PAYLOAD, signature))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {512 << 10, (512 << 10) + 1, 1 << 20, 5 << 20})
  void signsPayloadsAboveTheMessageLimitOfAccp(int sizeBytes) {
    ByteString payload = ByteString.copyFrom(new byte[sizeBytes]);
    ByteString signature = key.sign(SignatureDomain.SNAPSHOT, NETWORK_ID, payload);
    Predicate<ByteString> isSigned =
        bytes ->
            key.getVerifyingKey().verify(SignatureDomain.SNAPSHOT, NETWORK_ID, bytes, signature);

    assertThat(isSigned)
        .accepts(payload)
        .rejects(payload.concat(PAYLOAD), Hash.compute(HashDomain.PAYLOAD, payload).toByteString());
  }

  @Test
  void acceptsIdentityRAndRefusesItsNonCanonicalEncoding() throws Exception {
    assertAcceptance(signWithNonce(IDENTITY_POINT, BigInteger.ZERO), true);
    assertAcceptance(
        signWithNonce(encodeScalar(FIELD_PRIME.add(BigInteger.ONE)), BigInteger.ZERO), false);
    assertAcceptance(
        signWithNonce(encodeScalar(BigInteger.ONE.setBit(255)), BigInteger.ZERO), false);
  }

  @Test
  void refusesSmallAndMixedOrderR() throws Exception {
    assertAcceptance(
        signWithNonce(encodeScalar(FIELD_PRIME.subtract(BigInteger.ONE)), BigInteger.ZERO), false);
    ByteString publicKey = key.getVerifyingKey().getBytes();
    assertAcceptance(signWithNonce(publicKey, getSecretScalar()), true);
    assertAcceptance(signWithNonce(addOrderTwoPoint(publicKey), getSecretScalar()), false);
  }

  @Test
  void refusesNonCanonicalS() throws Exception {
    ByteString signature = key.sign(SignatureDomain.PROPOSAL, NETWORK_ID, PAYLOAD);
    assertAcceptance(signature, true);
    assertAcceptance(
        signature
            .substring(0, 32)
            .concat(encodeScalar(decodeScalar(signature.substring(32)).add(GROUP_ORDER))),
        false);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0000000000000000000000000000000000000000000000000000000000000000",
        "0100000000000000000000000000000000000000000000000000000000000000",
        "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"
      })
  void refusesEveryEncodingOfASmallOrderPublicKey(String yHex) {
    for (int signBit : new int[] {0, 0x80}) {
      byte[] encoded = ByteString.fromHex(yHex).toByteArray();
      encoded[31] |= (byte) signBit;
      assertThatThrownBy(() -> VerifyingKey.fromBytes(ByteString.copyFrom(encoded)))
          .isInstanceOf(MalformedDataException.class);
      assertThatThrownBy(() -> VerifyingKey.fromEnrolledBytes(ByteString.copyFrom(encoded)))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void refusesMixedOrderPublicKey() {
    assertThatThrownBy(
            () -> VerifyingKey.fromBytes(addOrderTwoPoint(key.getVerifyingKey().getBytes())))
        .isInstanceOf(MalformedDataException.class);
  }

  private void assertAcceptance(ByteString signature, boolean expected) throws Exception {
    assertThat(
            key.getVerifyingKey().verify(SignatureDomain.PROPOSAL, NETWORK_ID, PAYLOAD, signature))
        .isEqualTo(expected);
    assertThat(verifyWithJdk(signature)).isEqualTo(expected);
  }

  private boolean verifyWithJdk(ByteString signature) throws Exception {
    byte[] encodedKey =
        ByteString.fromHex("302a300506032b6570032100")
            .concat(key.getVerifyingKey().getBytes())
            .toByteArray();
    Signature verifier = Signature.getInstance("Ed25519", "SunEC");
    verifier.initVerify(
        KeyFactory.getInstance("Ed25519", "SunEC")
            .generatePublic(new X509EncodedKeySpec(encodedKey)));
    verifier.update(SignatureDomain.PROPOSAL.createMessage(NETWORK_ID, PAYLOAD));
    try {
      return verifier.verify(signature.toByteArray());
    } catch (SignatureException e) {
      return false;
    }
  }

  /** Returns (R, nonce + challenge * secret), which holds up to the torsion component of R. */
  private ByteString signWithNonce(ByteString pointR, BigInteger nonce) throws Exception {
    ByteString input =
        pointR
            .concat(key.getVerifyingKey().getBytes())
            .concat(
                ByteString.copyFrom(SignatureDomain.PROPOSAL.createMessage(NETWORK_ID, PAYLOAD)));
    BigInteger challenge =
        decodeScalar(
            ByteString.copyFrom(MessageDigest.getInstance("SHA-512").digest(input.toByteArray())));
    return pointR.concat(
        encodeScalar(nonce.add(challenge.multiply(getSecretScalar())).mod(GROUP_ORDER)));
  }

  private static BigInteger getSecretScalar() throws Exception {
    BigInteger hash =
        decodeScalar(ByteString.copyFrom(MessageDigest.getInstance("SHA-512").digest(SEED), 0, 32));
    return hash.shiftRight(3).shiftLeft(3).clearBit(255).setBit(254);
  }

  /** Adding (0, -1) negates both coordinates. */
  private static ByteString addOrderTwoPoint(ByteString point) {
    BigInteger encoded = decodeScalar(point);
    BigInteger negatedY = FIELD_PRIME.subtract(encoded.clearBit(255));
    return encodeScalar(encoded.testBit(255) ? negatedY : negatedY.setBit(255));
  }

  private static BigInteger decodeScalar(ByteString littleEndian) {
    BigInteger value = BigInteger.ZERO;
    for (int i = littleEndian.size() - 1; i >= 0; i--) {
      value = value.shiftLeft(8).add(BigInteger.valueOf(littleEndian.byteAt(i) & 0xff));
    }
    return value;
  }

  private static ByteString encodeScalar(BigInteger value) {
    byte[] bytes = new byte[32];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = value.shiftRight(8 * i).byteValue();
    }
    return ByteString.copyFrom(bytes);
  }
}
