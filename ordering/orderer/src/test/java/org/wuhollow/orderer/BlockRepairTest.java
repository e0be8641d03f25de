package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.wuhollow.orderer.RecoveryTest.assertHeaderLogIsRepaired;
import static org.wuhollow.orderer.RecoveryTest.assertServesRetainedBlocks;
import static org.wuhollow.orderer.RecoveryTest.getFirstHeight;
import static org.wuhollow.orderer.RecoveryTest.listSegments;
import static org.wuhollow.orderer.RecoveryTest.listUnreadableHeights;
import static org.wuhollow.orderer.RecoveryTest.pruneOrderers;
import static org.wuhollow.orderer.RecoveryTest.startWithSixtyBlocks;
import static org.wuhollow.orderer.RecoveryTest.startWithSmallSegments;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.orderer.catchup.PeerLedgerClient;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.ConfigurationResponse;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.replication.BlockRequest;
import org.wuhollow.protocol.replication.OrdererMessage;

/** Orderer 2 has old blocks that are unreadable, or of which no other orderer has a copy. */
class BlockRepairTest {
  private static final int BUNDLE_BYTES = 2_000;

  /** Serves the blocks that {@code ledgers} returns for a peer's ID, and no heads. */
  private record FakePeers(SimulatedCluster cluster, IntFunction<NavigableMap<Long, Block>> ledgers)
      implements PeerLedgerClient {
    @Override
    public void fetchHead(int peerId, Consumer<@Nullable HeadResponse> callback) {}

    @Override
    public void fetchUpdates(
        int peerId, long knownNumber, Consumer<@Nullable ConfigurationResponse> callback) {}

    @Override
    public void fetchBlocks(
        int peerId, DeliverRequest range, Predicate<Block> onBlock, Runnable onEnd) {
      var blocks = ledgers.apply(peerId).subMap(range.getStartHeight(), range.getEndHeight() + 1);
      cluster.events.schedule(
          10,
          () -> {
            var _ = blocks.values().stream().allMatch(onBlock);
            onEnd.run();
          });
    }
  }

  /** The first block is repaired, so the lost headers are not the oldest ones. */
  @Test
  void headersThatAreLostAgainAfterTheOthersPrunedAreRepairedFromThePeers() throws IOException {
    SimulatedCluster cluster = startWithSixtyBlocks();
    cluster.ledgerClient = new FakePeers(cluster, _ -> cluster.chain);
    restartWithTruncatedSegments(cluster, "headers", 0, 1);
    pruneOrderers(cluster, List.of(1, 3, 4), 60);
    assertHeaderLogIsRepaired(cluster);

    restartWithTruncatedSegments(cluster, "headers", 0, 4);
    List<Long> lostHeights = listUnreadableHeights(cluster);
    assertThat(lostHeights).isNotEmpty().doesNotContain(1L);
    pruneOrderers(cluster, List.of(2), lostHeights.getLast());
    cluster.events.runFor(20_000);

    assertThat(listUnreadableHeights(cluster)).isEmpty();
    assertHeaderLogIsRepaired(cluster);
  }

  @ParameterizedTest
  @ValueSource(strings = {"payloads", "headers"})
  void repairRefusesTheBlocksOfADiscardedChain(String logName) throws IOException {
    SimulatedCluster discarded = SimulatedCluster.startByzantine();
    discarded.orderBlocks(1, 60, 0);
    SimulatedCluster cluster = startWithSixtyBlocks();
    assertThat(discarded.genesis.getNetworkId()).isEqualTo(cluster.genesis.getNetworkId());
    pruneOrderers(cluster, List.of(1, 3, 4), 60);
    Set<Integer> correctPeerIds = new HashSet<>();
    cluster.ledgerClient =
        new FakePeers(cluster, id -> correctPeerIds.contains(id) ? cluster.chain : discarded.chain);
    restartWithTruncatedSegments(cluster, logName, 1, 2);
    List<Long> lostHeights = listUnreadableHeights(cluster);

    cluster.events.runFor(60_000);
    assertThat(listUnreadableHeights(cluster)).isNotEmpty().isEqualTo(lostHeights);

    correctPeerIds.add(103);
    cluster.events.runFor(60_000);
    assertThat(listUnreadableHeights(cluster)).isEmpty();
    assertHeaderLogIsRepaired(cluster);
  }

  private static void restartWithTruncatedSegments(
      SimulatedCluster cluster, String logName, int startIndex, int endIndex) throws IOException {
    cluster.crash(2);
    for (Path segment : listSegments(cluster, logName).subList(startIndex, endIndex)) {
      try (var file = cluster.disks.get(2).openForWriting(segment)) {
        file.truncate(20);
        file.sync();
      }
    }
    cluster.start(2);
  }

  @Test
  void headerSegmentWithReadErrorsIsReplacedAfterAStart() throws IOException {
    SimulatedCluster cluster = startWithSixtyBlocks();
    cluster.assertConvergence();
    cluster.crash(2);
    cluster.disks.get(2).failReads(listSegments(cluster, "headers").getFirst());

    cluster.start(2);
    cluster.events.runFor(10_000);

    assertThat(getFirstHeight(cluster)).isEqualTo(1);
    assertHeaderLogIsRepaired(cluster);
    try (var file =
        cluster.disks.get(2).openForReading(listSegments(cluster, "headers").getFirst())) {
      assertThat(file.readBytes(0, 4)).containsExactly('W', 'H', 'L', 'G');
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"payloads", "headers"})
  void readErrorDuringAnotherOrderersCatchUpStartsARepair(String logName) throws IOException {
    SimulatedCluster cluster = startWithSmallSegments("bft", 4, 1);
    cluster.orderBlocks(1, 30, BUNDLE_BYTES);
    cluster.assertConvergence();
    cluster.disks.get(2).failReads(listSegments(cluster, logName).getFirst());

    cluster.send(
        4,
        2,
        OrdererMessage.newBuilder()
            .setBlockRequest(BlockRequest.newBuilder().setStartHeight(1))
            .build());
    cluster.events.runFor(5_000);

    assertThat(listUnreadableHeights(cluster)).doesNotContain(1L);
    cluster.disks.get(2).failReads(SimulatedCluster.DATA_DIRECTORY.resolve("repaired/1"));
    assertThat(listUnreadableHeights(cluster)).contains(1L);
    cluster.events.runFor(5_000);
    assertServesRetainedBlocks(cluster, 2);
  }

  /** The error may be transient, and the latest blocks may have no other copy. */
  @Test
  void readErrorAtTheHeadStopsTheStartAndDiscardsNothing() throws IOException {
    SimulatedCluster cluster = startWithSixtyBlocks();
    cluster.assertConvergence();
    List<Path> segments = listSegments(cluster, "headers");
    int lastIndex = segments.size() - 1;
    cluster.disks.get(2).failReads(segments.get(lastIndex - 1));

    assertThatThrownBy(
            () -> restartWithTruncatedSegments(cluster, "headers", lastIndex, lastIndex + 1))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("Cannot read record");

    assertThat(listSegments(cluster, "headers")).isEqualTo(segments);
  }

  @Test
  void catchUpAcrossAGapLeavesASourceWhoseFirstBlockIsDamaged() throws IOException {
    SimulatedCluster cluster = startWithSixtyBlocks();
    pruneOrderers(cluster, List.of(2), 41);
    pruneOrderers(cluster, List.of(1), 60);
    cluster.agreement.prunedSequence = 60;
    List.of(3, 4).forEach(cluster::crash);
    restartWithTruncatedSegments(cluster, "payloads", 0, 1);
    assertThat(getFirstHeight(cluster))
        .isIn(listUnreadableHeights(cluster))
        .isStrictlyBetween(1L, cluster.orderers.get(1).getBlockSource().getFirstHeight());
    cluster.disks.get(4).deleteAllFiles();

    cluster.start(4);

    cluster.waitUntil(() -> cluster.getHeight(4) == 60);
    assertServesRetainedBlocks(cluster, 4);
  }

  /** Repairs and catch-up share each source's backoff, which is at most 8 s. */
  @Test
  void failingRepairsDelayACatchUpByAtMostOneBackoff() throws IOException {
    SimulatedCluster cluster = startWithSixtyBlocks();
    cluster.filter = (_, _, message) -> !message.getBlockRequest().getIsRepair();
    restartWithTruncatedSegments(cluster, "headers", 1, 2);
    cluster.events.runFor(60_000);
    cluster.agreement.deafIds.add(2);

    cluster.orderBlocks(1, 3, 0);

    assertThat(cluster.getHeight(2)).isEqualTo(60);
    assertThat(cluster.events.runUntil(() -> cluster.getHeight(2) == 63, 10_000)).isTrue();
    assertThat(listUnreadableHeights(cluster)).isNotEmpty();
  }
}
