package org.wuhollow.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.crypto.KDF;
import javax.crypto.KeyAgreement;
import javax.crypto.Mac;
import javax.crypto.spec.HKDFParameterSpec;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.spi.SecretCipher;
import org.wuhollow.contract.spi.SecretEvaluator;

/** The encryption keys and balances of all members of a {@link TestNetwork}. */
final class TestSecrets {
  /** An encrypted amount. {@code argumentIndex} is -1 unless it is an argument. */
  record Sealed(
      int argumentIndex,
      List<Integer> readerIds,
      long units,
      ByteString argument,
      ByteString envelope)
      implements SecretCipher.Value {
    @Override
    public List<Integer> listReaderIds() {
      return readerIds;
    }

    @Override
    public OptionalLong findUnits() {
      return OptionalLong.of(units);
    }

    @Override
    public byte[] encode() {
      return argument.concat(envelope).toByteArray();
    }
  }

  final Map<String, Long> sumsByAccountKey = new TreeMap<>();
  ByteString networkId;

  private final List<KeyPair> keyPairs =
      Stream.generate(() -> TestNetwork.generateKeyPair("X25519"))
          .limit(TestNetwork.ALL_IDS.size())
          .toList();
  private final Map<ByteString, Sealed> valuesByEncoding = new HashMap<>();
  private final Random random = new Random(1);

  ByteString getPublicKey(int organizationId) {
    return ByteString.copyFrom(keyPairs.get(organizationId - 1).getPublic().getEncoded())
        .substring(12);
  }

  /** Returns the file. */
  Path storePrivateKey(Path ownerDirectory, int organizationId) throws IOException {
    byte[] encoded = keyPairs.get(organizationId - 1).getPrivate().getEncoded();
    String label = "PRIVATE KEY-----\n";
    return Files.writeString(
        Files.createDirectories(ownerDirectory.resolve("keys/encryption"))
            .resolve(organizationId + ".key"),
        "-----BEGIN "
            + label
            + Base64.getEncoder().encodeToString(encoded)
            + "\n-----END "
            + label);
  }

  /** Sums the payments of a valid transaction. */
  void applyPayments(List<SecretEvaluator.Payment> payments) {
    for (SecretEvaluator.Payment payment : payments) {
      long units =
          payment.value() == null ? payment.publicUnits() : payment.value().findUnits().getAsLong();
      if (payment.debitedKey() != null) {
        sumsByAccountKey.merge(payment.debitedKey(), -units, Long::sum);
      }
      if (payment.creditedKey() != null) {
        sumsByAccountKey.merge(payment.creditedKey(), units, Long::sum);
      }
    }
  }

  Sealed sealValue(int writerId, List<Integer> readerIds, int argumentIndex, BigDecimal amount) {
    byte[] valueKey = new byte[16];
    random.nextBytes(valueKey);
    var envelope = new Encoder();
    envelope.writeNumbers(amount.scale());
    envelope.writeList(readerIds, id -> envelope.writeNumbers(id, 0));
    envelope.writeNumbers(readerIds.indexOf(writerId));
    ByteString header = envelope.toByteString();
    ByteString commitment =
        Digest.compute(
            Digest.COMMITMENT,
            ByteString.copyFrom(valueKey),
            ByteString.copyFromUtf8(amount.stripTrailingZeros().toPlainString()));
    long units = amount.unscaledValue().longValueExact();
    envelope.writeRaw(
        applyPad(
            ByteBuffer.allocate(Long.BYTES).putLong(units).array(),
            Digest.compute(Digest.SECRET_BODY, ByteString.copyFrom(valueKey), header)
                .toByteArray()));
    readerIds.stream()
        .filter(id -> id != writerId || readerIds.size() == 1)
        .forEach(
            id ->
                envelope.writeRaw(
                    applyPad(valueKey, computePad(writerId, id, header.concat(commitment)))));
    ByteString argument = ByteString.fromHex("ff").concat(commitment);
    valuesByEncoding.put(
        argument.concat(envelope.toByteString()),
        new Sealed(-1, readerIds, units, argument, envelope.toByteString()));
    return new Sealed(argumentIndex, readerIds, units, argument, envelope.toByteString());
  }

  /**
   * Returns a cipher that stands for all endorsers, and adds the secret arguments to {@code draft}.
   */
  SecretCipher createCipher(TestNetwork.Draft draft) {
    return new SecretCipher() {
      @Override
      public boolean hasKeysOf(int organizationId) {
        return true;
      }

      @Override
      public SecretReader getCallerReader() {
        return SecretReader.NONE;
      }

      @Override
      public String getArgumentText(int index) {
        return draft.arguments.get(index);
      }

      @Override
      public Value decodeValue(byte[] encoded) {
        return valuesByEncoding.get(ByteString.copyFrom(encoded));
      }

      @Override
      public Value sealArgument(int index, int scale, List<Integer> readerIds) {
        draft.secretArguments.add(
            sealValue(
                draft.creatorId,
                readerIds,
                index,
                new BigDecimal(getArgumentText(index)).setScale(scale)));
        return draft.secretArguments.getLast();
      }

      @Override
      public Value sealAmount(long units, List<Integer> readerIds) {
        return sealValue(draft.creatorId, readerIds, -1, BigDecimal.valueOf(units));
      }

      @Override
      public List<Integer> listGuardIds(String accountKey, boolean isDebited) {
        return Stream.of(accountKey.split("/", -1)).skip(1).limit(2).map(Integer::valueOf).toList();
      }

      @Override
      public Balance getBalance(String accountKey) {
        return new Balance(
            BigInteger.valueOf(sumsByAccountKey.getOrDefault(accountKey, 0L)),
            OptionalLong.empty());
      }
    };
  }

  /** Writes the section of secrets of a result. */
  static void writeSecrets(TestNetwork.Draft draft, Encoder result) {
    List<Sealed> values =
        Stream.concat(
                draft.secretArguments.stream(),
                draft.payments.stream().map(payment -> (Sealed) payment.value()))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    result.writeList(
        values,
        value -> {
          result.writeNumbers(value.argumentIndex + 1);
          result.writeRaw(value.argumentIndex < 0 ? value.argument.substring(1) : ByteString.EMPTY);
          result.writeBytes(value.envelope.toByteArray());
        });
    List<String> keys = draft.keys.stream().map(access -> new String(access.key(), UTF_8)).toList();
    result.writeList(
        draft.payments,
        payment -> {
          result.writeNumbers(
              payment.value() == null
                  ? new long[] {0, payment.publicUnits()}
                  : new long[] {values.indexOf((Sealed) payment.value()) + 1});
          List<Integer> legs = new ArrayList<>();
          if (payment.debitedKey() != null) {
            legs.add(
                2 * keys.indexOf(payment.debitedKey().replace("account/", "account-debit/")) + 1);
          }
          if (payment.creditedKey() != null) {
            legs.add(2 * keys.indexOf(payment.creditedKey()));
          }
          result.writeList(legs, leg -> result.writeNumbers(leg));
        });
    result.writeBytes(new byte[0]);
  }

  private byte[] computePad(int writerId, int readerId, ByteString message) {
    var info = new Encoder();
    info.writeNumbers(0x20, Math.min(writerId, readerId), 0, Math.max(writerId, readerId), 0);
    try {
      KeyAgreement agreement = KeyAgreement.getInstance("X25519");
      agreement.init(keyPairs.get(writerId - 1).getPrivate());
      agreement.doPhase(keyPairs.get(readerId - 1).getPublic(), true);
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(
          KDF.getInstance("HKDF-SHA256")
              .deriveKey(
                  mac.getAlgorithm(),
                  HKDFParameterSpec.ofExtract()
                      .addIKM(agreement.generateSecret())
                      .addSalt(networkId.toByteArray())
                      .thenExpand(info.toByteString().toByteArray(), 32)));
      return mac.doFinal(message.toByteArray());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static ByteString applyPad(byte[] input, byte[] pad) {
    for (int index = 0; index < input.length; index++) {
      pad[index] ^= input[index];
    }
    return ByteString.copyFrom(pad, 0, input.length);
  }
}
