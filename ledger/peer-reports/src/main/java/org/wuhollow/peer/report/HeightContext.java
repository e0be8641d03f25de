package org.wuhollow.peer.report;

import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.peer.ledger.BlockSource;

/**
 * What an answer at a height depends on besides the state.
 *
 * @param blockTimeMs 0 at height 0
 * @param configurationNumber that of the configuration in force after the block
 */
record HeightContext(long height, long blockTimeMs, long configurationNumber) {
  static HeightContext readContext(BlockSource blocks, long height) {
    if (height == 0) {
      return new HeightContext(0, 0, 0);
    }
    BlockHeader header = BlockSource.decodeHeader(blocks.readBlock(height));
    return new HeightContext(
        height,
        header.timeMs(),
        header.configurationNumber() + (header.kind() == BlockHeader.Kind.CONFIGURATION ? 1 : 0));
  }
}
