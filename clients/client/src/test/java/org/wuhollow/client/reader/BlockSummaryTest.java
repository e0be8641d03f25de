package org.wuhollow.client.reader;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.NodeSignature;
import org.wuhollow.protocol.StoredBlock;

class BlockSummaryTest {
  @Test
  void copiesWithDifferentSignaturesHaveEqualSummaries() {
    ByteString payload = ByteString.copyFromUtf8("payload");
    Hash digest = BlockHeader.computePayloadDigest(payload);
    ByteString header =
        new BlockHeader(
                BlockHeader.Kind.BATCHES, 1, 0, 0, digest, List.of(digest), ByteString.EMPTY)
            .encode();
    StoredBlock.Builder block =
        StoredBlock.newBuilder().setCommitHash(ByteString.copyFrom(new byte[Hash.BYTES]));
    block.getBlockBuilder().addPayloads(payload).getSignedHeaderBuilder().setHeader(header);
    BlockSummary expected = BlockSummary.decode(block.build());

    block
        .getBlockBuilder()
        .getSignedHeaderBuilder()
        .addSignatures(NodeSignature.getDefaultInstance());

    assertEquals(expected, BlockSummary.decode(block.build()));
    assertEquals(header.size() + payload.size(), expected.sizeBytes());
  }
}
