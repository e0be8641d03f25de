package org.wuhollow.peer.sync;

import java.util.function.BiConsumer;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.sync.SourceSelector.Reason;
import org.wuhollow.peer.validate.ChainVerifier;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.SignedHeader;

/** What the monitors observe and control of their own peer. No method blocks. */
interface LocalPeer {
  /** Returns the configuration after the last received block. */
  NetworkConfiguration getConfiguration();

  /** Returns the highest height that is proven final. */
  long getKnownHeight();

  long getReceivedHeight();

  long getCommittedHeight();

  long getLastBlockTimeMs();

  /** Returns the total time spent waiting for sources, which excludes the ledger's backpressure. */
  long getWaitedMs();

  /** Returns the bytes that the present stream has delivered, also of an incomplete block. */
  long getStreamedBytes();

  /** Returns the bytes that the present stream has delivered of an incomplete block, or 0. */
  long getPartialBytes();

  /** Returns whether {@code block} is the final block after the last received one. */
  boolean isNextBlock(Block block);

  /** Raises the known height if the {@code head} of {@code nodeId} is final. */
  ChainVerifier.HeadVerdict verifyHead(int nodeId, SignedHeader head);

  /** Forgets the heads that the vouches of enough orderers have given up. */
  default void recordVouch(int nodeId, long requestTimeMs, HeadResponse response) {}

  void setReady(boolean isReady);

  /**
   * Replaces the block stream by one from {@code sourceId}.
   *
   * @param onFailure called on any thread, with a description, if the stream ends by itself
   */
  void streamFrom(int sourceId, BiConsumer<Reason, String> onFailure);
}
