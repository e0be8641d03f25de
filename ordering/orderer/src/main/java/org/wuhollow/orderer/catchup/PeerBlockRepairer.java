package org.wuhollow.orderer.catchup;

import java.util.List;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.store.BlockStore;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Fetches from the peers, one at a time, the damaged blocks that no orderer supplies. Lost headers
 * are fetched in descending order, so that each copy holds the hash of the block below it.
 */
public final class PeerBlockRepairer {
  /** Each repair syncs a file on the event loop. */
  private static final long BLOCK_INTERVAL_MS = 20;

  private static final long RETRY_DELAY_MS = 1_000;

  private final OrdererEnvironment environment;
  private final BlockStore store;
  private final PeerLedgerClient client;
  private final BlockFetcher fetcher;
  private long selectedHeight;
  private int peerId;

  /** Whether {@link #peerId} has supplied the last requested block. */
  private boolean isRepaired;

  /** From a request until the delay after it has passed. */
  private boolean isBusy;

  public PeerBlockRepairer(
      OrdererEnvironment environment,
      BlockStore store,
      PeerLedgerClient client,
      BlockFetcher fetcher) {
    this.environment = environment;
    this.store = store;
    this.client = client;
    this.fetcher = fetcher;
  }

  public void repairIfOverdue() {
    Long height = isBusy ? null : fetcher.findOverdueRepair(selectedHeight);
    List<NodeDefinition> peers = store.getConfigurations().getCurrent().getPeers();
    if (height != null && !peers.isEmpty()) {
      selectedHeight = height;
      if (!isRepaired) {
        // A rotation of both heights and peers could ask the same peer for a height each time.
        peerId = peers.get(environment.random().nextInt(peers.size())).getId();
      }
      requestBlock(store.findHeightWithKnownHash(height));
    }
  }

  private void requestBlock(long height) {
    isBusy = true;
    isRepaired = false;
    client.fetchBlocks(
        peerId,
        DeliverRequest.newBuilder().setStartHeight(height).setEndHeight(height).build(),
        block -> {
          // A second block counts as a failure, and ends the call.
          isRepaired = !isRepaired && fetcher.applyPeerRepair(height, block);
          return isRepaired;
        },
        () ->
            environment
                .scheduler()
                .schedule(
                    isRepaired ? BLOCK_INTERVAL_MS : RETRY_DELAY_MS, () -> continueBelow(height)));
  }

  private void continueBelow(long height) {
    isBusy = false;
    if (isRepaired && store.isHeaderLost(height - 1)) {
      requestBlock(height - 1);
    } else {
      repairIfOverdue();
    }
  }
}
