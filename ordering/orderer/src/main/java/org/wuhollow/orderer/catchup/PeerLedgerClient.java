package org.wuhollow.orderer.catchup;

import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.ConfigurationResponse;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.HeadResponse;

/** Reads the ledger of a peer. Callbacks run later, on the event loop. */
public interface PeerLedgerClient {
  /** No call ever completes. */
  PeerLedgerClient UNREACHABLE =
      new PeerLedgerClient() {
        @Override
        public void fetchHead(int peerId, Consumer<@Nullable HeadResponse> callback) {}

        @Override
        public void fetchUpdates(
            int peerId, long knownNumber, Consumer<@Nullable ConfigurationResponse> callback) {}

        @Override
        public void fetchBlocks(
            int peerId, DeliverRequest range, Predicate<Block> onBlock, Runnable onEnd) {}
      };

  /** {@code callback} gets null after a failure or a timeout. */
  void fetchHead(int peerId, Consumer<@Nullable HeadResponse> callback);

  /** Fetches some of the updates that follow configuration {@code knownNumber}. */
  void fetchUpdates(
      int peerId, long knownNumber, Consumer<@Nullable ConfigurationResponse> callback);

  /** Ends after the range, a failure or a timeout, or once {@code onBlock} returns false. */
  void fetchBlocks(int peerId, DeliverRequest range, Predicate<Block> onBlock, Runnable onEnd);
}
