package org.wuhollow.peer.sync;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;

/** Calls the delivery service of other nodes. No method blocks, and no callback may. */
public interface DeliveryClient {
  /**
   * Returns the configuration whose nodes are reachable, which can be later than {@code verified}.
   */
  default NetworkConfiguration getReachableConfiguration(NetworkConfiguration verified) {
    return verified;
  }

  /** Returns false if other nodes must refuse a new connection, as after the expiry. */
  default boolean isOwnCertificateAccepted() {
    return true;
  }

  /** Receives a stream's blocks, and then its end. */
  interface BlockObserver {
    void onBlock(Block block);

    void onEnd(String reason);
  }

  /** A stream of blocks that delivers only as many as were requested. */
  interface BlockStream extends AutoCloseable {
    void requestBlocks(int count);

    /** Returns the bytes of requested blocks that have arrived, also of an incomplete one. */
    long getReceivedBytes();

    /** Returns the bytes that have arrived of an incomplete block, or 0. */
    long getPartialBytes();

    @Override
    void close();
  }

  /** Returns the shortest of the last round trips to {@code nodeId}, if it has answered. */
  default OptionalLong findRoundTripMs(int nodeId) {
    return OptionalLong.empty();
  }

  BlockStream openStream(int nodeId, long startHeight, BlockObserver observer);

  /** The future always completes, exceptionally if the node does not answer in time. */
  CompletableFuture<HeadResponse> getHead(int nodeId, HeadRequest request);

  /** Closes the connections. */
  default void close() {}
}
