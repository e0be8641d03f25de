package org.wuhollow.orderer.chain;

import com.google.protobuf.ByteString;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;

/**
 * The chain after one block.
 *
 * @param metadata after a configuration block, the initial metadata of the new epoch
 */
public record ChainTip(long height, Hash blockHash, long timeMs, OrderingMetadata metadata) {
  public static ChainTip ofGenesis(NetworkConfiguration genesisConfiguration) {
    return new ChainTip(
        0, genesisConfiguration.getNetworkId(), 0, OrderingMetadata.createInitial(0));
  }

  public static ChainTip ofHeader(ByteString headerBytes) {
    BlockHeader header = BlockHeader.decode(headerBytes);
    return new ChainTip(
        header.height(),
        BlockHeader.computeHash(headerBytes),
        header.timeMs(),
        header.kind() == BlockHeader.Kind.CONFIGURATION
            ? OrderingMetadata.createInitial(header.configurationNumber() + 1)
            : OrderingMetadata.decode(header));
  }

  /** Returns the epoch of the next block. */
  public long getEpoch() {
    return getCursors().getEpoch();
  }

  public LaneCursors getCursors() {
    return metadata.cursors();
  }
}
