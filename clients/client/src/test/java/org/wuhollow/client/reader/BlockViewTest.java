package org.wuhollow.client.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.wuhollow.client.TestConfigurations;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.Event;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TimeBounds;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;

class BlockViewTest {
  @Test
  void explainsInvalidTransactionsAfterMalformedBundle() {
    ByteString proposal =
        new Proposal(
                1,
                "admin",
                1,
                0,
                List.of(Optional.of(ByteString.copyFromUtf8("a"))),
                ByteString.EMPTY,
                0,
                9)
            .encode();
    ByteString result =
        new TransactionResult(
                1,
                0,
                OrganizationSet.of(1),
                List.of(new KeyEntry(StateKeys.create(1, "counter/a"), 1, null)),
                List.of(),
                List.of(),
                ByteString.EMPTY)
            .encode();
    ByteString malformedBundle = ByteString.copyFrom(new byte[] {2, 99});
    ByteString bundle =
        new Bundle(
                List.of(
                    new BundleEntry.BareHash(new Hash(0, 0, 0, 0)),
                    createEntry(proposal, result),
                    createEntry(proposal, ByteString.EMPTY),
                    createEntry(ByteString.EMPTY, result)),
                List.of())
            .encode();
    byte[] flags = {
      ValidityFlag.MALFORMED_VALUE,
      ValidityFlag.MALFORMED_VALUE,
      ValidityFlag.READ_CONFLICT_VALUE,
      ValidityFlag.CANCELLED_VALUE,
      ValidityFlag.MALFORMED_VALUE
    };

    BlockView decoded = decodeBlock(createBlock(flags, List.of(malformedBundle, bundle)));

    assertThat(decoded.summary().transactionCount()).isEqualTo(5);
    assertThat(decoded.summary().invalidCount()).isEqualTo(5);
    List<TransactionView> transactions = decoded.transactions();
    assertThat(transactions)
        .extracting(view -> view.content().isPresent())
        .containsExactly(false, false, true, true, false);
    assertThat(transactions.get(2).index()).isEqualTo(2);
    assertThat(transactions.get(2).explanation()).contains("changed counter a");
    assertThat(transactions.get(2).content().orElseThrow().arguments())
        .isEqualTo(Map.of("key", "a"));
    assertThat(transactions.get(3).explanation()).contains("withdrew");
  }

  @Test
  void conditionsOfARejectionAreNotChanges() {
    ByteString proposal =
        new Proposal(1, "admin", 1, 0, List.of(), ByteString.EMPTY, 0, 9).encode();
    var bound = new Change.Add(List.of(new Delta(0, Long.MIN_VALUE, 9)));
    ByteString result =
        new TransactionResult(
                0,
                0,
                OrganizationSet.of(1),
                List.of(new KeyEntry(StateKeys.create(1, "counter/a"), KeyEntry.NOT_READ, bound)),
                List.of(),
                List.of(),
                ByteString.copyFromUtf8("insufficient funds"),
                ResultKind.REJECTION,
                TimeBounds.UNBOUNDED)
            .encode();

    assertThat(
            TransactionContent.decode(
                    TestConfigurations.GENESIS,
                    ByteString.copyFrom(new byte[Proposal.SALT_BYTES]),
                    proposal,
                    result,
                    RevealedSecrets.NONE)
                .changes())
        .isEmpty();
  }

  @Test
  void decodesOnlyTheTransactionsThatAreRead() {
    int transactionCount = 30;
    ByteString proposal =
        new Proposal(1, "admin", 1, 0, List.of(), ByteString.EMPTY, 0, 9).encode();
    var events = Collections.nCopies(16_000, new Event(ByteString.EMPTY, ByteString.EMPTY));
    ByteString result =
        new TransactionResult(
                1, 0, OrganizationSet.of(1), List.of(), List.of(), events, ByteString.EMPTY)
            .encode();
    ByteString bundle =
        new Bundle(Collections.nCopies(transactionCount, createEntry(proposal, result)), List.of())
            .encode();
    byte[] flags = new byte[transactionCount];
    Arrays.fill(flags, (byte) ValidityFlag.VALID_VALUE);
    StoredBlock block = createBlock(flags, List.of(bundle));
    assertThat(decodeBlock(block).transactions().getLast().content().orElseThrow().events())
        .hasSameSizeAs(events);

    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    BlockView decoded = decodeBlock(block);
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(4L * bundle.size());
    assertThat(decoded.summary().transactionCount()).isEqualTo(transactionCount);
  }

  private static BlockView decodeBlock(StoredBlock block) {
    return BlockView.decode(
        new TransactionDecoder(
            TestConfigurations.GENESIS,
            BlockSummary.decode(block).height(),
            1,
            new RecordDecoders(() -> TestConfigurations.GENESIS)),
        block,
        new SecretRevealer(1, _ -> fail("the block has no secrets")),
        _ -> true);
  }

  private static StoredBlock createBlock(byte[] flags, List<ByteString> bundles) {
    Hash hash = TestConfigurations.GENESIS.getHash();
    StoredBlock.Builder block =
        StoredBlock.newBuilder()
            .setCommitHash(hash.toByteString())
            .setFlags(ByteString.copyFrom(flags));
    block
        .getBlockBuilder()
        .addPayloads(Batches.encode(bundles))
        .getSignedHeaderBuilder()
        .setHeader(
            new BlockHeader(
                    BlockHeader.Kind.BATCHES, 1, 0, 0, hash, List.of(hash), ByteString.EMPTY)
                .encode());
    return block.build();
  }

  private static BundleEntry createEntry(ByteString proposal, ByteString result) {
    return new BundleEntry.Transaction(
        ByteString.copyFrom(new byte[Proposal.SALT_BYTES]),
        proposal,
        ByteString.copyFrom(new byte[VerifyingKey.SIGNATURE_BYTES]),
        result);
  }
}
