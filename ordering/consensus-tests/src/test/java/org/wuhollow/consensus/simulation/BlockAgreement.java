package org.wuhollow.consensus.simulation;

import java.util.HashMap;
import java.util.Map;
import org.wuhollow.protocol.Block;

/** All final blocks of one height have the same header and payloads. */
final class BlockAgreement implements Invariant {
  private final Map<Long, Block> blocks = new HashMap<>();

  @Override
  public void onFinalBlock(int ordererId, long height, Block block) {
    Block first = blocks.computeIfAbsent(height, _ -> block);
    if (!first.getSignedHeader().getHeader().equals(block.getSignedHeader().getHeader())
        || !first.getPayloadsList().equals(block.getPayloadsList())) {
      throw createViolation("orderer " + ordererId + " has another block at height " + height);
    }
  }
}
