package org.wuhollow.orderer.catchup;

import java.util.List;
import java.util.function.BiPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.orderer.store.BlockStore;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.DeliverRequest;

/** Fetches the final blocks that peers hold and that no orderer supplies. */
public final class PeerBlockFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(PeerBlockFetcher.class);

  /** The other orderers and the plugin get this long to raise the head. */
  private static final long MAX_STALL_MS = 1_000;

  private final Scheduler scheduler;
  private final BlockStore store;
  private final PeerLedgerClient client;
  private final PeerHeadSurvey survey;
  private final BiPredicate<Integer, Block> applyBlock;
  private long lastSeenHeight = -1;
  private long fetchTimeMs;
  private int failureCount;

  /** The ranges that have ended since the head last moved. */
  private int stalledRangeCount;

  private boolean isFetching;
  private boolean hasFetched;

  /** {@code applyBlock} verifies and stores a block, and returns false if it is invalid. */
  public PeerBlockFetcher(
      Scheduler scheduler,
      BlockStore store,
      PeerLedgerClient client,
      PeerHeadSurvey survey,
      BiPredicate<Integer, Block> applyBlock) {
    this.scheduler = scheduler;
    this.store = store;
    this.client = client;
    this.survey = survey;
    this.applyBlock = applyBlock;
  }

  /** Starts the stall timeout also while fetching is not yet allowed. */
  public void observeHead() {
    if (lastSeenHeight != store.getHeight()) {
      lastSeenHeight = store.getHeight();
      fetchTimeMs = scheduler.getMonotonicTimeMs() + MAX_STALL_MS;
    }
  }

  public void fetchIfStalled() {
    observeHead();
    if (isFetching || store.isBacklogged() || scheduler.getMonotonicTimeMs() < fetchTimeMs) {
      return;
    }
    List<Integer> peerIds = survey.listPeerIdsAhead();
    if (!peerIds.isEmpty()) {
      fetchRange(peerIds.get(Math.floorMod(failureCount, peerIds.size())));
    }
  }

  private void fetchRange(int peerId) {
    if (!hasFetched) {
      LOG.warn(
          "Fetching the blocks {} to {} from the peers, since no orderer supplies them",
          store.getHeight() + 1,
          survey.getHighestHead().height());
    }
    hasFetched = true;
    isFetching = true;
    long endHeight =
        Math.min(survey.getHeight(peerId), store.getHeight() + BlockServer.MAX_RESPONSE_BLOCKS);
    client.fetchBlocks(
        peerId,
        DeliverRequest.newBuilder()
            .setStartHeight(store.getHeight() + 1)
            .setEndHeight(endHeight)
            .build(),
        block ->
            survey.acceptsBlock(peerId, block)
                && applyBlock.test(peerId, block)
                && !store.isBacklogged(),
        () -> finishRange(endHeight));
  }

  private void finishRange(long endHeight) {
    isFetching = false;
    stalledRangeCount = lastSeenHeight == store.getHeight() ? stalledRangeCount + 1 : 0;
    lastSeenHeight = store.getHeight();
    if (store.getHeight() >= endHeight) {
      fetchIfStalled();
    } else if (!store.isBacklogged()) {
      failureCount++;
      // A block can need several peers as attesters, so each is asked once without a delay.
      if (stalledRangeCount < survey.listPeerIdsAhead().size()) {
        fetchIfStalled();
      }
    }
  }
}
