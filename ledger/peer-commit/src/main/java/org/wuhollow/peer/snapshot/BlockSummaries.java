package org.wuhollow.peer.snapshot;

import com.google.protobuf.ByteString;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;
import org.wuhollow.protocol.BlockSummary;
import org.wuhollow.protocol.StoredBlock;

/** Digests of stored blocks that organizations can compare. */
public final class BlockSummaries {
  private BlockSummaries() {}

  public static BlockSummary summarize(StoredBlock block) {
    Hash digest =
        new Hasher(HashDomain.BLOCK_SUMMARY)
            .update(BlockHeader.computeHash(block.getBlock().getSignedHeader().getHeader()))
            .update(block.toBuilder().clearBlock().build().toByteString())
            .finish();
    return BlockSummary.newBuilder()
        .setDigest(digest.toByteString())
        .setPayloadBytes(
            block.getBlock().getPayloadsList().stream().mapToInt(ByteString::size).sum())
        .build();
  }

  /** Returns a block's approximate size, equal on all peers. */
  public static long estimateBytes(BlockSummary summary) {
    return summary.getPayloadBytes() + 1024L;
  }
}
