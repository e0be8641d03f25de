package org.wuhollow.consensus.simulation;

import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.protocol.Block;
import org.wuhollow.testsupport.EventQueue;

/** A block's time is within the clock error and the voters' tolerance of the run's duration. */
record BoundedBlockTime(EventQueue events) implements Invariant {
  private static final long MAX_ERROR_MS = 50_000;

  @Override
  public void onFinalBlock(int ordererId, long height, Block block) {
    BlockHeader header = BlockHeader.decode(block.getSignedHeader().getHeader());
    long elapsedMs = header.timeMs() - Machine.WALL_CLOCK_ORIGIN_MS;
    if (header.kind() == BlockHeader.Kind.BATCHES
        && (elapsedMs < -MAX_ERROR_MS || elapsedMs > events.getTimeMs() + MAX_ERROR_MS)) {
      throw createViolation(
          "block " + height + " has the time " + elapsedMs + " ms after the start");
    }
  }
}
