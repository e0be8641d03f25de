package org.wuhollow.core.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationFixture;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.MerkleTree;
import org.wuhollow.core.crypto.SignatureDomain;

class EncodingTest {
  private static final ByteString TEXT = ByteString.copyFromUtf8("text");
  private static final Hash HASH = new Hash(1, 2, 3, 4);
  private static final ByteString SIGNATURE = ByteString.copyFrom(new byte[64]);
  private static final Proposal PROPOSAL =
      new Proposal(
          300,
          "clerk@a",
          1,
          2,
          List.of(Optional.empty(), Optional.of(ByteString.EMPTY), Optional.of(TEXT)),
          TEXT,
          5,
          Long.MAX_VALUE);
  private static final TransactionResult RESULT =
      new TransactionResult(
          1,
          7,
          OrganizationSet.of(1, 300),
          List.of(
              new KeyEntry(StateKeys.create(1, "a"), 0, null),
              new KeyEntry(
                  StateKeys.create(1, "b"), 9, new Change.Write(TEXT, OrganizationSet.of(2))),
              new KeyEntry(
                  StateKeys.create(1, "c"), KeyEntry.NOT_READ, new Change.Write(TEXT, null)),
              new KeyEntry(StateKeys.create(1, "d"), 1, new Change.Delete()),
              new KeyEntry(
                  StateKeys.create(1, "e"),
                  KeyEntry.NOT_READ,
                  new Change.Add(
                      List.of(
                          new Delta(-5, Long.MIN_VALUE, Long.MAX_VALUE), new Delta(1, 0, -1))))),
          List.of(new RangeRead(TEXT, ByteString.EMPTY, 10, HASH)),
          List.of(new Event(TEXT, TEXT)),
          TEXT);
  private static final Bundle BUNDLE =
      new Bundle(
          List.of(
              new BundleEntry.BareHash(HASH),
              new BundleEntry.Transaction(
                  ByteString.copyFrom(new byte[16]),
                  PROPOSAL.encode(),
                  SIGNATURE,
                  RESULT.encode())),
          List.of(
              new Endorsement(
                  4,
                  BitSet.valueOf(new long[] {3}),
                  new MerkleTree(List.of(HASH, HASH, HASH)).createProof(2),
                  SIGNATURE)));

  @Test
  void roundTrips() {
    assertThat(Proposal.decode(PROPOSAL.encode())).isEqualTo(PROPOSAL);
    assertThat(TransactionResult.decode(PROPOSAL, RESULT.encode())).isEqualTo(RESULT);
    assertThat(Bundle.decode(BUNDLE.encode())).isEqualTo(BUNDLE);
  }

  @Test
  void acceptsOnlyCanonicalMutations() {
    assertCanonical(PROPOSAL.encode(), bytes -> Proposal.decode(bytes).encode());
    assertCanonical(RESULT.encode(), bytes -> TransactionResult.decode(PROPOSAL, bytes).encode());
    assertCanonical(BUNDLE.encode(), bytes -> Bundle.decode(bytes).encode());
  }

  @Test
  void packsOnlyLowercaseUuidsAndOnlyUnderRulesVersion2() {
    String uuid = "0f8fad5b-d9cb-469f-a165-70867728950e";
    Proposal packed = createProposal(uuid, 7, TEXT);
    Proposal uppercase = createProposal(uuid.toUpperCase(Locale.ROOT), 7, TEXT);
    Proposal version1 = createProposal(uuid, Proposal.UNCHECKED, TEXT);
    assertThat(uppercase.encode().size() - packed.encode().size()).isEqualTo(19);
    assertThat(Proposal.decode(packed.encode(), 2)).isEqualTo(packed);
    assertThat(Proposal.decode(uppercase.encode(), 2)).isEqualTo(uppercase);
    assertThat(Proposal.decode(version1.encode(), 1)).isEqualTo(version1);
    assertThatThrownBy(() -> Proposal.decode(packed.encode(), 1))
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> Proposal.decode(version1.encode(), 2))
        .isInstanceOf(MalformedDataException.class);
    assertCanonical(packed.encode(), bytes -> Proposal.decode(bytes).encode());
  }

  @Test
  void storesAnArgumentInsideAValueOnce() {
    ByteString memo = ByteString.copyFromUtf8("m".repeat(1000));
    Proposal proposal = createProposal("r", 0, memo);
    Change write = new Change.Write(TEXT.concat(memo).concat(TEXT), null);
    TransactionResult result =
        new TransactionResult(
            1,
            1,
            OrganizationSet.of(1),
            List.of(
                new KeyEntry(StateKeys.create(1, "a"), 0, write),
                new KeyEntry(StateKeys.create(1, "b"), 0, write)),
            List.of(),
            List.of(),
            TEXT);
    ByteString encoded = result.encode(proposal.arguments());
    assertThat(encoded.size()).isBetween(1000, 1100);
    assertThat(TransactionResult.decode(proposal, encoded)).isEqualTo(result);
    assertThatThrownBy(() -> TransactionResult.decode(proposal, encoded, 1))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void trailersRoundTripOnlyUnderRulesVersion2() {
    for (TransactionResult result :
        List.of(
            TransactionResult.createRecord(ResultKind.REJECTION, 1, 2, "no such receipt"),
            new TransactionResult(
                1,
                1,
                OrganizationSet.of(1),
                List.of(),
                List.of(),
                List.of(),
                TEXT,
                ResultKind.EXECUTION,
                new TimeBounds(3, 4)))) {
      assertThat(TransactionResult.decode(PROPOSAL, result.encode())).isEqualTo(result);
      assertThatThrownBy(() -> TransactionResult.decode(PROPOSAL, result.encode(), 1))
          .isInstanceOf(MalformedDataException.class);
      assertCanonical(result.encode(), bytes -> TransactionResult.decode(PROPOSAL, bytes).encode());
    }
  }

  @Test
  void sessionDigestSurvivesDroppedEntries() {
    List<BundleEntry> entries =
        List.of(
            createDelegatedEntry(1, new Authorization.InlineDelegation(9, SIGNATURE)),
            createDelegatedEntry(2, new Authorization.RecordedDelegation(70_000)),
            createDelegatedEntry(3, new Authorization.RecordedDelegation(70_001)));
    List<Hash> ids = new Bundle(entries, List.of()).computeDelegatedIds(HASH);
    SessionSignature session = SessionSignature.sign(ConfigurationFixture.createKey(1), HASH, ids);
    Bundle whole = new Bundle(entries, List.of(), session);
    SessionSignature middleOnly =
        session
            .retainIds(ids, id -> !id.equals(ids.get(0)))
            .retainIds(ids.subList(1, 3), ids.get(1)::equals);
    Bundle part = Bundle.decode(new Bundle(entries.subList(1, 2), List.of(), middleOnly).encode());
    assertThat(part.computeSessionDigest(HASH)).isEqualTo(whole.computeSessionDigest(HASH));
    assertThat(new Bundle(entries.reversed(), List.of(), session).computeSessionDigest(HASH))
        .isNotEqualTo(whole.computeSessionDigest(HASH));
    assertThat(Bundle.decode(whole.encode())).isEqualTo(whole);
    assertThatThrownBy(() -> Bundle.decode(new Bundle(entries, List.of()).encode()))
        .isInstanceOf(MalformedDataException.class);
    assertCanonical(part.encode(), bytes -> Bundle.decode(bytes).encode());
  }

  private static BundleEntry createDelegatedEntry(int checkedHeight, Authorization authorization) {
    return new BundleEntry.Transaction(
        ByteString.copyFrom(new byte[16]),
        createProposal("r", checkedHeight, TEXT).encode(),
        authorization,
        TEXT);
  }

  private static Proposal createProposal(
      String reference, long checkedHeight, ByteString argument) {
    return new Proposal(
        1,
        "clerk",
        1,
        0,
        List.of(Optional.of(argument)),
        ByteString.copyFromUtf8(reference),
        5,
        100,
        checkedHeight);
  }

  @Test
  void detectsDeltaOverflow() {
    assertThat(new Delta(1, Long.MIN_VALUE, Long.MAX_VALUE).isWithinBounds(Long.MAX_VALUE))
        .isFalse();
    assertThat(new Delta(-1, Long.MIN_VALUE, Long.MAX_VALUE).isWithinBounds(Long.MIN_VALUE))
        .isFalse();
    assertThat(new Delta(-5, 0, 0).isWithinBounds(5)).isTrue();
  }

  @Test
  void refusesBadSignatureOfCachedRoot() {
    NetworkConfiguration network = ConfigurationFixture.createNetwork();
    EndorsementVerifier verifier = new EndorsementVerifier();
    ByteString signature =
        ConfigurationFixture.createKey(1)
            .sign(SignatureDomain.ENDORSEMENT_ROOT, network.getNetworkId(), HASH);
    assertThat(verifier.verifyRoot(network, 1, HASH, signature)).isTrue();
    assertThat(verifier.verifyRoot(network, 1, HASH, signature)).isTrue();
    assertThat(verifier.getVerificationCount()).isEqualTo(1);
    assertThat(verifier.verifyRoot(network, 1, HASH, SIGNATURE)).isFalse();
    assertThat(verifier.verifyRoot(network, 2, HASH, signature)).isFalse();
  }

  private static void assertCanonical(
      ByteString original, Function<ByteString, ByteString> reencode) {
    Random random = new Random(1);
    int refusedCount = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = Arrays.copyOf(original.toByteArray(), original.size() + random.nextInt(3) - 1);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
      ByteString mutated = ByteString.copyFrom(bytes);
      try {
        assertThat(reencode.apply(mutated)).isEqualTo(mutated);
      } catch (MalformedDataException e) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(1, 19_999);
  }
}
