package org.wuhollow.peer.sync;

import java.util.function.Predicate;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.validate.ChainVerifier;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.SignedHeader;

/** Supplies a long run of old blocks faster, and at less cost to any one node, than one stream. */
@FunctionalInterface
public interface HistorySource {
  HistorySource NONE = (_, _, _) -> {};

  /** Takes the next block, and returns false to end the replay. */
  @FunctionalInterface
  interface BlockAcceptor {
    boolean acceptBlock(Block block) throws InterruptedException;
  }

  /**
   * Passes the blocks after {@code chain}'s height, in order. It may end before {@code lastHeight}.
   */
  void replayBlocks(ChainVerifier chain, long lastHeight, BlockAcceptor acceptor)
      throws InterruptedException;

  /**
   * Adopts the configuration updates that other nodes have. A header for which {@code
   * mayBeDiscarded} holds proves none. Can wait.
   */
  default void learnConfiguration(Predicate<SignedHeader> mayBeDiscarded)
      throws InterruptedException {}

  /** Returns whether other nodes confirm a block whose signatures prove too little. Can wait. */
  default boolean confirmBlock(long height, Hash blockHash) throws InterruptedException {
    return true;
  }
}
