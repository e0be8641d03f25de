package org.wuhollow.client.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.client.TestConfigurations;
import org.wuhollow.client.reader.TransactionContent.KeyChange;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.core.secret.EncryptionKey;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.Opening;
import org.wuhollow.core.secret.ReaderKey;
import org.wuhollow.core.secret.SecretHeader;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.RevealRequest;
import org.wuhollow.protocol.RevealResponse;
import org.wuhollow.protocol.ValidityFlag;

/** The reader is organization 1. */
class SecretRevealerTest {
  private static final NetworkConfiguration NETWORK =
      TestConfigurations.GENESIS.applyUpdate(
          TestConfigurations.signUpdate(
              TestConfigurations.GENESIS,
              next ->
                  next.getOrganizationsBuilderList()
                      .forEach(
                          member ->
                              member.addEncryptionKeys(createKey(member.getId()).getPublicKey()))));
  private static final Keyring READER = new Keyring(1, List.of(createKey(1)));
  private static final Keyring WRITER = new Keyring(3, List.of(createKey(3)));

  private int callCount;
  private int valueCount;
  private RevealRequest lastRequest;

  private final SecretRevealer revealer = new SecretRevealer(1, this::answerRequest);
  private final TransactionDecoder decoder =
      new TransactionDecoder(NETWORK, 1, 1, new RecordDecoders(() -> NETWORK));

  @Test
  void paymentsAreAdditionsToTheirAccounts() {
    assertThat(listChanges(createPayments(sealAmount(1, 700), sealAmount(1, 50))))
        .extracting(KeyChange::key, KeyChange::amount)
        .containsExactly(tuple("account/3/a", -750L), tuple("account/3/b", 750L));
  }

  @Test
  void unreadablePaymentHasNoAmount() {
    assertThat(listChanges(createPayments(sealAmount(2, 700))))
        .extracting(KeyChange::amount)
        .containsExactly(null, null);
    assertThat(callCount).isZero();
    assertThat(listChanges(createPayments(sealAmount(1, 5), sealAmount(2, 700))))
        .extracting(KeyChange::amount)
        .containsExactly(-5L, null, 5L, null);
  }

  @Test
  void sumOfPaymentsDoesNotOverflow() {
    assertThat(listChanges(createPayments(sealAmount(1, Long.MAX_VALUE), sealAmount(1, 9))))
        .extracting(KeyChange::amount)
        .containsExactly(-Long.MAX_VALUE, -9L, Long.MAX_VALUE, 9L);
  }

  @Test
  void forgedRecordsDoNotHideTheOthers() {
    ByteString secret = sealAmount(1, 42).encode();
    ByteString truncated = secret.substring(0, secret.size() - 8);
    ByteString undecryptable = truncated.concat(ByteString.copyFrom(new byte[8]));

    RevealedSecrets secrets =
        revealer.revealSecrets(NETWORK, List.of(truncated, undecryptable, secret));

    assertThat(secrets.findUnits(secret)).hasValue(42);
    assertThat(secrets.findUnits(truncated)).isEmpty();
    assertThat(secrets.findUnits(undecryptable)).isEmpty();
  }

  @Test
  void largeBlockTakesOneCallPer4096Secrets() {
    ByteString proposal =
        new Proposal(3, "admin", 1, 0, List.of(), ByteString.EMPTY, 0, 9).encode();
    List<SecretValue> amounts =
        IntStream.range(0, 5_000).mapToObj(units -> sealAmount(1, units)).toList();
    List<StoredTransaction> transactions =
        IntStream.range(0, amounts.size())
            .mapToObj(
                index ->
                    new StoredTransaction(
                        index,
                        ValidityFlag.VALID,
                        new BundleEntry.Transaction(
                            ByteString.copyFrom(new byte[Proposal.SALT_BYTES]),
                            proposal,
                            ByteString.copyFrom(new byte[VerifyingKey.SIGNATURE_BYTES]),
                            createPayments(amounts.get(index)).encode())))
            .toList();

    Map<Integer, RevealedSecrets> secrets = decoder.revealSecrets(transactions, revealer);

    assertThat(callCount).isEqualTo(2);
    for (int index = 0; index < amounts.size(); index++) {
      assertThat(
              secrets
                  .getOrDefault(index, RevealedSecrets.NONE)
                  .findUnits(amounts.get(index).encode()))
          .hasValue(index);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "3, VALID, true",
    "1, VALID, false",
    "1, READ_CONFLICT, false",
    "1, ENDORSEMENT_MISSING, true"
  })
  void missingKeyMayFailOnlyWhatTheReaderEndorsed(
      int requiredId, ValidityFlag flag, boolean isOptional) {
    TransactionResult result =
        new TransactionResult(
                1,
                0,
                OrganizationSet.of(3, requiredId),
                List.of(),
                List.of(),
                List.of(),
                ByteString.EMPTY)
            .withSecrets(
                new ResultSecrets(
                    List.of(
                        new ResultSecrets.Value(ResultSecrets.Value.NO_ARGUMENT, sealAmount(1, 5))),
                    List.of(),
                    ByteString.EMPTY));
    var entry =
        new BundleEntry.Transaction(
            ByteString.copyFrom(new byte[Proposal.SALT_BYTES]),
            new Proposal(3, "admin", 1, 0, List.of(), ByteString.EMPTY, 0, 9).encode(),
            ByteString.copyFrom(new byte[VerifyingKey.SIGNATURE_BYTES]),
            result.encode());

    var _ = decoder.revealSecrets(List.of(new StoredTransaction(0, flag, entry)), revealer);

    assertThat(lastRequest.getOptionalIndexesList()).isEqualTo(isOptional ? List.of(0) : List.of());
  }

  @Test
  void otherPeersSupplyTheValueKeysThatTheFirstLacks() {
    ByteString first = ByteString.copyFromUtf8("first");
    ByteString second = ByteString.copyFromUtf8("second");

    RevealResponse merged =
        SecretRevealer.mergeResponses(
            RevealResponse.newBuilder().addValueKeys(first).addValueKeys(ByteString.EMPTY).build(),
            List.of(
                RevealResponse.newBuilder()
                    .addValueKeys(ByteString.EMPTY)
                    .addValueKeys(second)
                    .build()));

    assertThat(merged.getValueKeysList()).containsExactly(first, second);
  }

  private List<KeyChange> listChanges(TransactionResult result) {
    return decoder.decodeChanges(result, revealer);
  }

  private RevealResponse answerRequest(RevealRequest request) {
    callCount++;
    lastRequest = request;
    return RevealResponse.newBuilder()
        .addAllValueKeys(
            Lists.transform(
                request.getSecretsList(),
                secret ->
                    READER
                        .openValue(NETWORK, SecretValue.decode(secret))
                        .map(Opening::valueKey)
                        .orElse(ByteString.EMPTY)))
        .build();
  }

  private SecretValue sealAmount(int readerId, long units) {
    ByteString valueKey =
        new Hash(++valueCount, 0, 0, 0).toByteString().substring(0, Opening.VALUE_KEY_BYTES);
    return WRITER.sealValue(
        NETWORK,
        new SecretHeader(2, List.of(new ReaderKey(readerId, 0), new ReaderKey(3, 0)), 1),
        Opening.ofAmount(valueKey, units, 2));
  }

  /** Pays each amount from account a to account b. */
  private static TransactionResult createPayments(SecretValue... amounts) {
    var credit =
        new KeyEntry(
            StateKeys.create(1, "account/3/b"),
            KeyEntry.NOT_READ,
            new Change.Add(List.of(new Delta(0, 0, Long.MAX_VALUE))));
    return createResult(createWrite("account-debit/3/a", ByteString.EMPTY), credit)
        .withSecrets(
            new ResultSecrets(
                Stream.of(amounts)
                    .map(amount -> new ResultSecrets.Value(ResultSecrets.Value.NO_ARGUMENT, amount))
                    .toList(),
                IntStream.range(0, amounts.length)
                    .mapToObj(
                        index ->
                            new Payment(
                                index,
                                0,
                                List.of(new Payment.Leg(0, true), new Payment.Leg(1, false))))
                    .toList(),
                ByteString.EMPTY));
  }

  private static KeyEntry createWrite(String key, ByteString value) {
    return new KeyEntry(StateKeys.create(1, key), KeyEntry.NOT_READ, new Change.Write(value, null));
  }

  private static TransactionResult createResult(KeyEntry... keys) {
    return new TransactionResult(
        1, 0, OrganizationSet.of(3), List.of(keys), List.of(), List.of(), ByteString.EMPTY);
  }

  private static EncryptionKey createKey(int organizationId) {
    return EncryptionKey.fromSeed(new Hash(organizationId, 0, 0, 0).toByteArray());
  }
}
