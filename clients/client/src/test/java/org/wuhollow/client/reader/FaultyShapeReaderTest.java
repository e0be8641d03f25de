package org.wuhollow.client.reader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.wuhollow.client.TestConfigurations;
import org.wuhollow.client.reader.TransactionContent.KeyChange;
import org.wuhollow.client.reader.TransactionDecoder.PublicTransaction;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.core.secret.EncryptionKey;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.protocol.RevealResponse;
import org.wuhollow.protocol.Statement;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.testsupport.Allocations;
import org.wuhollow.testsupport.FaultyShape;

/** Member 1 reads the results of the faulty member 3, and can decrypt all their secrets. */
class FaultyShapeReaderTest {
  private static final int SEED_COUNT = 3;
  private static final int MAX_ALLOCATION_RATIO = 250;
  private static final NetworkConfiguration NETWORK =
      TestConfigurations.GENESIS.applyUpdate(
          TestConfigurations.signUpdate(
              TestConfigurations.GENESIS,
              next ->
                  next.getOrganizationsBuilder(0)
                      .addEncryptionKeys(
                          EncryptionKey.fromSeed(new Hash(1, 0, 0, 0).toByteArray())
                              .getPublicKey())));

  private final TransactionDecoder decoder =
      new TransactionDecoder(NETWORK, 1, 1, new RecordDecoders(() -> NETWORK));
  private final SecretRevealer revealer =
      new SecretRevealer(
          1,
          request ->
              RevealResponse.newBuilder()
                  .addAllValueKeys(
                      Collections.nCopies(request.getSecretsCount(), FaultyShape.VALUE_KEY))
                  .build());

  @ParameterizedTest
  @EnumSource
  void contentIsInProportionToTheBytes(FaultyShape shape) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      BundleEntry.Transaction entry = createEntry(shape, seed);
      int byteCount = entry.result().size();

      assertThat(Allocations.measureBytes(() -> decodeContent(entry)) / byteCount)
          .as("seed %d", seed)
          .isLessThan(MAX_ALLOCATION_RATIO);
      assertThat(decodeContent(entry).changes().stream().mapToLong(c -> c.key().length()).sum())
          .isLessThan(byteCount);
    }
  }

  @ParameterizedTest
  @EnumSource
  void disclosuresAreInProportionToTheBytes(FaultyShape shape) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      BundleEntry.Transaction entry = createEntry(shape, seed);
      RevealedSecrets secrets = decodeContent(entry).secrets();
      Statement.ValidTransaction transaction =
          Statement.ValidTransaction.newBuilder()
              .setProposal(entry.proposal())
              .setResult(entry.result())
              .build();

      long allocatedBytes =
          Allocations.measureBytes(
              () -> new Disclosures(NETWORK, transaction, secrets).verifyPlaintexts());

      assertThat(allocatedBytes / entry.result().size())
          .as("seed %d", seed)
          .isLessThan(MAX_ALLOCATION_RATIO);
    }
  }

  @Test
  void sumThatWouldTakeTooManyChangesHasNoAmount() {
    assertThat(decodeContent(createEntry(FaultyShape.REPEATED_LEGS, 0)).changes())
        .filteredOn(change -> change.kind() == KeyChange.Kind.ADD)
        .extracting(KeyChange::amount)
        .containsExactly((Long) null);
  }

  @Test
  void secretArgumentIsShownForOneCallOnly() {
    assertThat(
            decodeContent(createEntry(FaultyShape.CALLS_OF_SHARED_ARGUMENT, 0))
                .operations()
                .stream()
                .map(OperationContent::arguments)
                .map(Map::values)
                .flatMap(values -> values.stream().filter(Objects::nonNull)))
        .containsExactly("1");
  }

  private TransactionContent decodeContent(BundleEntry.Transaction entry) {
    List<PublicTransaction> transactions =
        decoder.decodePublic(List.of(new StoredTransaction(0, ValidityFlag.VALID, entry)));
    RevealedSecrets secrets =
        revealer.revealTransactions(NETWORK, List.of(transactions.getFirst().secrets()));
    return decoder.revealContents(transactions, secrets).getFirst();
  }

  private static BundleEntry.Transaction createEntry(FaultyShape shape, long seed) {
    var builder = new FaultyShape.Builder(1, 1, "counter/", OrganizationSet.of(3), seed);
    return new BundleEntry.Transaction(
        ByteString.copyFrom(new byte[Proposal.SALT_BYTES]),
        new Proposal(3, "admin", 1, 0, builder.listArguments(), ByteString.EMPTY, 0, 9).encode(),
        ByteString.copyFrom(new byte[VerifyingKey.SIGNATURE_BYTES]),
        builder.buildResult(shape).encode());
  }
}
