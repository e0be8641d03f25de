package org.wuhollow.core.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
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
    assertThat(TransactionResult.decode(1, RESULT.encode())).isEqualTo(RESULT);
    assertThat(Bundle.decode(BUNDLE.encode())).isEqualTo(BUNDLE);
  }

  @Test
  void acceptsOnlyCanonicalMutations() {
    assertCanonical(PROPOSAL.encode(), bytes -> Proposal.decode(bytes).encode());
    assertCanonical(RESULT.encode(), bytes -> TransactionResult.decode(1, bytes).encode());
    assertCanonical(BUNDLE.encode(), bytes -> Bundle.decode(bytes).encode());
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
