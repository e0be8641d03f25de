package org.wuhollow.peer.recovery;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.node.NodeContext;
import org.wuhollow.peer.commit.BlockHashFile;
import org.wuhollow.peer.commit.BlockLinks;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.StoredBlock;

/**
 * Completes a ledger's {@link BlockHashFile} in the background, after a snapshot, a restore, damage
 * or a run of a release without that file. A hash comes from its block if that is online, and
 * otherwise from other peers. Their hashes cannot be verified without the headers, so one of those
 * peers must be correct and have this ledger's next block.
 */
public final class BlockHashBackfill implements AutoCloseable {
  private static final int RANGE_BLOCK_COUNT = 4_096;
  private static final long MAX_BYTES_PER_SECOND = 16L << 20;
  private static final double MAX_CORE_SHARE = 0.1;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final long MIN_RETRY_DELAY_MS = 1_000;
  private static final long MAX_RETRY_DELAY_MS = 60_000;
  private static final Duration SCRUB_INTERVAL = Duration.ofHours(1);

  private final Ledger ledger;
  private final BlockHashFile file;
  private final PeerConnections connections;
  private final PeerSurvey survey;
  private final Throttle throttle = new Throttle(MAX_CORE_SHARE, MAX_BYTES_PER_SECOND);
  private final Thread thread;
  private volatile long firstHeight;

  /** Starts the backfill. */
  public BlockHashBackfill(NodeContext context, Ledger ledger) {
    this.ledger = ledger;
    file = ledger.getBlockHashes();
    connections = new PeerConnections(context.getTransport());
    survey = new PeerSurvey(context.getNodeId(), context::getConfiguration, connections);
    firstHeight = ledger.getHeight() + 1;
    thread =
        Threads.createLoop("block-hash-backfill", this::maintainFile, context::reportFatalError);
    thread.start();
  }

  /** Returns the height from which the file is known to have every hash. */
  public long getFirstHeight() {
    return firstHeight;
  }

  private void maintainFile() throws InterruptedException {
    while (true) {
      for (long height = ledger.getHeight(); height > 0; height -= RANGE_BLOCK_COUNT) {
        completeRange(Math.max(1, height - RANGE_BLOCK_COUNT + 1), height);
      }
      connections.close();
      Thread.sleep(SCRUB_INTERVAL);
    }
  }

  /**
   * Returns once the file has every hash of the range, which is the anchor for the next lower one.
   */
  private void completeRange(long minHeight, long maxHeight) throws InterruptedException {
    long startNanos = System.nanoTime();
    Map<Long, Hash> known = file.readHashes(minHeight, maxHeight);
    NavigableSet<Long> missingHeights = new TreeSet<>();
    LongStream.rangeClosed(minHeight, maxHeight)
        .filter(height -> !known.containsKey(height))
        .forEach(missingHeights::add);
    throttle.pauseAfter(startNanos, (long) known.size() * BlockHashFile.RECORD_BYTES);
    for (long delayMs = MIN_RETRY_DELAY_MS; ; delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)) {
      hashOnlineBlocks(missingHeights);
      fetchHashes(survey.listOwnPeers(), missingHeights);
      fetchHashes(survey.listAllPeers(), missingHeights);
      if (missingHeights.isEmpty()) {
        firstHeight = Math.min(firstHeight, minHeight);
        return;
      }
      firstHeight = missingHeights.last() + 1;
      connections.close();
      Thread.sleep(delayMs);
    }
  }

  private void hashOnlineBlocks(NavigableSet<Long> missingHeights) throws InterruptedException {
    for (long height : List.copyOf(missingHeights.tailSet(ledger.getFirstHeight())).reversed()) {
      long startNanos = System.nanoTime();
      StoredBlock block = ledger.findBlock(height).orElse(null);
      if (block != null) {
        file.writeHash(height, BlockLinks.computeHash(block));
        missingHeights.remove(height);
        throttle.pauseAfter(startNanos, block.getSerializedSize());
      }
    }
  }

  private void fetchHashes(List<NodeDefinition> peers, NavigableSet<Long> missingHeights)
      throws InterruptedException {
    if (missingHeights.isEmpty()) {
      return;
    }
    long anchorHeight = missingHeights.last() + 1;
    Hash anchorHash = file.findHash(anchorHeight).orElse(null);
    if (anchorHash == null) {
      return;
    }
    var call =
        HashAgreement.createAnchoredCall(
            missingHeights.first(), anchorHeight, anchorHeight, anchorHash);
    TrustRule rule = survey.createBlockRule();
    Map<NodeDefinition, Map<Long, Hash>> answers =
        connections.callAll(
            peers,
            TIMEOUT,
            stub -> {
              // A peer of release 0.3.0 ignores the anchor.
              Map<Long, Hash> hashes = call.callPeer(stub);
              return anchorHash.equals(hashes.get(anchorHeight)) ? hashes : Map.of();
            },
            received ->
                missingHeights.stream()
                    .allMatch(
                        height ->
                            HashAgreement.findAgreedHash(
                                    height, received, rule::includesTrustedPeer)
                                .isPresent()));
    for (long height : List.copyOf(missingHeights)) {
      Optional<Hash> hash =
          HashAgreement.findAgreedHash(height, answers, rule::includesTrustedPeer);
      if (hash.isPresent()) {
        file.writeHash(height, hash.get());
        missingHeights.remove(height);
      }
    }
  }

  @Override
  public void close() {
    Threads.stopLoop(thread);
    connections.close();
  }
}
