package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.PolicyText;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.Policy;
import org.wuhollow.testsupport.ByteMutator;

/** A decoder of untrusted bytes throws only its documented exceptions. */
class DecoderFuzzTest {
  private final ByteMutator mutator = new ByteMutator(new Random(1));
  private final TestChain chain = new TestChain();
  private final TestTransaction transaction =
      new TestTransaction(1, 5)
          .setReference("reference")
          .addRead("open/1", 1)
          .addWrite("open/1", 1)
          .addDelta("open/2", -1)
          .addDelete("open/3");

  @Test
  void compactEncodingsAreMalformedOrCanonical() {
    BundleEntry.Transaction entry = transaction.toEntry(chain.getGenesis().getNetworkId());
    Block block = chain.appendTransactions(transaction, transaction, transaction);
    assertCanonical(entry.proposal(), bytes -> Proposal.decode(bytes).encode());
    assertCanonical(entry.result(), bytes -> TransactionResult.decode(1, bytes).encode());
    assertCanonical(
        chain.endorse(List.of(transaction)).encode(), bytes -> Bundle.decode(bytes).encode());
    assertCanonical(block.getPayloads(1), bytes -> Batches.encode(Batches.decode(bytes)));
    assertCanonical(
        block.getSignedHeader().getHeader(), bytes -> BlockHeader.decode(bytes).encode());
  }

  @Test
  void refusesMoreBundlesThanABlockCanHave() {
    ByteString batch =
        Batches.encode(Collections.nCopies(Bundle.MAX_TRANSACTIONS + 1, ByteString.EMPTY));
    assertThatThrownBy(() -> Batches.decode(batch)).hasMessageContaining("bundle count is 65536");
  }

  @Test
  void mutatedBlockIsRefusedOrUnchanged() {
    Block block = chain.appendTransactions(transaction);
    NetworkConfiguration genesis = chain.getGenesis();
    int refusedCount = 0;
    for (int i = ByteMutator.scaleIterationCount(2_000); i > 0; i--) {
      try {
        Block mutated = Block.parseFrom(mutator.mutateBytes(block.toByteString()));
        var verifier = new ChainVerifier(0, genesis.getNetworkId(), genesis);
        var _ = verifier.verifyHead(mutated.getSignedHeader());
        assertThat(verifier.verifyNextBlock(mutated).block()).isEqualTo(block);
      } catch (InvalidProtocolBufferException | InvalidBlockException e) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isPositive();
  }

  @Test
  void mutatedUpdateIsRefusedOrInstallsTheSameConfiguration() {
    ByteString update = chain.appendWindowUpdate(30).getPayloads(0);
    int refusedCount = 0;
    for (int i = ByteMutator.scaleIterationCount(1_000); i > 0; i--) {
      try {
        assertThat(chain.getGenesis().applyUpdate(mutator.mutateBytes(update)).getHash())
            .isEqualTo(chain.getConfiguration().getHash());
      } catch (ConfigurationException e) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isPositive();
  }

  @Test
  void mutatedGenesisIsRefusedOrAnotherNetwork() {
    int refusedCount = 0;
    for (int i = ByteMutator.scaleIterationCount(1_000); i > 0; i--) {
      ByteString mutated = mutator.mutateBytes(chain.getGenesisBytes());
      try {
        assertThat(
                NetworkConfiguration.fromGenesis(mutated)
                    .getNetworkId()
                    .equals(chain.getGenesis().getNetworkId()))
            .isEqualTo(mutated.equals(chain.getGenesisBytes()));
      } catch (ConfigurationException | UnsupportedVersionException e) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isPositive();
  }

  @Test
  void mutatedPolicyTextIsRefusedOrSurvivesFormatting() {
    List<Organization> organizations = chain.getGenesis().getOrganizations();
    ByteString text =
        ByteString.copyFromUtf8(
            "OutOf(2, member1, AND(member2, AnyOf(3)), OR(Majority(), member4))");
    int refusedCount = 0;
    for (int i = ByteMutator.scaleIterationCount(5_000); i > 0; i--) {
      try {
        Policy policy = PolicyText.parse(mutator.mutateBytes(text).toStringUtf8(), organizations);
        assertThat(PolicyText.parse(PolicyText.format(policy, organizations), organizations))
            .isEqualTo(policy);
      } catch (ConfigurationException e) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isPositive();
  }

  private void assertCanonical(ByteString valid, UnaryOperator<ByteString> decodeAndEncode) {
    int malformedCount = 0;
    for (int i = ByteMutator.scaleIterationCount(10_000); i > 0; i--) {
      ByteString mutated = mutator.mutateBytes(valid);
      try {
        assertThat(decodeAndEncode.apply(mutated)).isEqualTo(mutated);
      } catch (MalformedDataException e) {
        malformedCount++;
      }
    }
    assertThat(malformedCount).isPositive();
  }
}
