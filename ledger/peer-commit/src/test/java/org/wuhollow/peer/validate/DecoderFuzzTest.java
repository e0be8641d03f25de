package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.codec.Checksums;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.PolicyText;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.EndorsementVerifier;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.peer.commit.ChainHead;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.NodeSignature;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.Policy;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.InMemoryFileSystem;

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
    assertCanonical(
        entry.result(),
        bytes -> TransactionResult.decode(Proposal.decode(entry.proposal()), bytes).encode());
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
  void mutatedBlockWithCorrectSignaturesIsRefusedOrCommitted() throws Exception {
    Block valid = chain.appendTransactions(transaction);
    NetworkConfiguration genesis = chain.getGenesis();
    int refusedCount = 0;
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      for (int i = ByteMutator.scaleIterationCount(400); i > 0; i--) {
        ChainHead head = ledger.get().getHead();
        ByteString payload =
            i % 2 == 0 ? mutator.mutateBytes(valid.getPayloads(0)) : valid.getPayloads(0);
        ByteString header =
            new BlockHeader(
                    BlockHeader.Kind.BATCHES,
                    head.height() + 1,
                    0,
                    0,
                    head.blockHash(),
                    List.of(BlockHeader.computePayloadDigest(payload)),
                    ByteString.EMPTY)
                .encode();
        var signed =
            SignedHeader.newBuilder().setHeader(i % 2 == 0 ? header : mutator.mutateBytes(header));
        for (NodeSignature signature : valid.getSignedHeader().getSignaturesList()) {
          int id = signature.getNodeId();
          signed.addSignatures(
              BlockVerifier.signHeader(
                  genesis.getNetworkId(),
                  BlockHeader.computeHash(signed.getHeader()),
                  id,
                  TestChain.getKey(id)));
        }
        try {
          ledger
              .get()
              .submitBlock(
                  ledger
                      .get()
                      .createChainVerifier()
                      .verifyNextBlock(
                          Block.newBuilder().setSignedHeader(signed).addPayloads(payload).build()));
          ledger.get().awaitCommit();
          StoredBlock stored = ledger.get().readBlock(head.height() + 1);
          assertThat(StoredTransaction.decodeAll(stored)).hasSize(stored.getFlags().size());
        } catch (InvalidBlockException | UnsupportedVersionException e) {
          refusedCount++;
        }
      }
      assertThat(ledger.get().getHeight()).isPositive();
      assertThat(ledger.getFatalErrors()).isEmpty();
    }
    assertThat(refusedCount).isPositive();
  }

  @Test
  void mutatedConfigurationWithCorrectApprovalsIsRefusedOrValidatesBundles() {
    int refusedCount =
        mutator.countRefusals(
            chain.getGenesis().getMessage().toByteString(),
            500,
            mutated -> {
              Configuration next = Configuration.parseFrom(mutated);
              var updated = new TestChain();
              updated.appendUpdate(_ -> next.toBuilder());
              NetworkConfiguration configuration = updated.getConfiguration();
              var verified =
                  new VerifiedBlock(
                      2,
                      0,
                      configuration.getNetworkId(),
                      Block.getDefaultInstance(),
                      List.of(),
                      configuration,
                      configuration,
                      /* hasValidEndorsements= */ false);
              var validator = new StatelessValidator(verified, 0, 0, new EndorsementVerifier());
              var slice = new Slice();
              validator.validateBundle(updated.endorse(List.of(transaction)).encode(), slice);
              assertThat(slice.size()).isEqualTo(1);
            },
            InvalidProtocolBufferException.class,
            ConfigurationException.class,
            UnsupportedVersionException.class);

    assertThat(refusedCount).isPositive();
  }

  @Test
  void mutatedDecisionWithACorrectChecksumIsReadOrDamaged() throws IOException {
    var disk = new InMemoryFileSystem();
    Path path = Path.of("/data/decisions");
    disk.createDirectories(path.getParent());
    var decisions = new DecisionFile(disk, path);
    for (int index = 0; index < 2_000; index++) {
      decisions.append(
          new Decision(new Hash(index, 1, 2, 3), 1, index, ValidityFlag.VALID, 0, null));
    }
    int checkedBytes = 65;

    try (FileHandle file = disk.openForWriting(path)) {
      int refusedCount =
          mutator.countRefusals(
              ByteString.copyFrom(file.readBytes(0, checkedBytes)),
              2_000,
              mutated -> {
                byte[] entry = Arrays.copyOf(mutated.toByteArray(), checkedBytes + Integer.BYTES);
                file.write(
                    0,
                    ByteBuffer.wrap(entry)
                        .putInt(checkedBytes, Checksums.computeCrc32c(entry, 0, checkedBytes)));
                assertThat(decisions.read(0).flag()).isNotNull();
              },
              IOException.class);

      assertThat(refusedCount).isPositive();
    }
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
