package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.consensus.DiskAttestor;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.VoteMarker;

/**
 * Orderer 1 has two near and two far peers, of which a vote needs any two. It also needs two of
 * five other members, and two of those have near peers. In simulated time.
 */
class MarkerWriteQuorumTest {
  private static final List<Integer> NEAR_IDS = List.of(151, 153);
  private static final List<Integer> FAR_IDS = List.of(101, 152);
  private static final List<Integer> NEAR_FOREIGN_IDS = List.of(102, 104);
  private static final int NEAR_SIBLING_ID = 154;
  private static final long NEAR_RESPONSE_MS = 3;
  private static final long FAR_RESPONSE_MS = 30;
  private static final long VOTE_INTERVAL_MS = 25;

  private final SimulatedCluster cluster = new SimulatedCluster(createGenesis(), 1);
  private final Map<Integer, Long> responseTimesMs = new HashMap<>();
  private final Map<Integer, Integer> callCounts = new HashMap<>();
  private final Map<Integer, OptionalMarker> markers = new HashMap<>();
  private long sequence;

  @BeforeEach
  void startVoting() {
    NEAR_IDS.forEach(id -> responseTimesMs.put(id, NEAR_RESPONSE_MS));
    NEAR_FOREIGN_IDS.forEach(id -> responseTimesMs.put(id, NEAR_RESPONSE_MS - 1));
    responseTimesMs.put(NEAR_SIBLING_ID, NEAR_RESPONSE_MS);
    cluster.markerClient =
        (peerId, request, callback) -> {
          callCounts.merge(peerId, 1, Integer::sum);
          OptionalMarker stored = markers.merge(peerId, request, VoteMarkers::applyRequest);
          cluster.events.schedule(
              responseTimesMs.getOrDefault(peerId, FAR_RESPONSE_MS), () -> callback.accept(stored));
        };
    cluster.startAll();
    getAttestor().reportRecoveredState(createMarker());
    castVotes(40);
    callCounts.clear();
  }

  @Test
  void onlyTheNearPeersGetEveryMarker() {
    assertThat(castVotes(40)).isEqualTo(NEAR_RESPONSE_MS);
    assertThat(NEAR_IDS).allSatisfy(id -> assertThat(callCounts.get(id)).isEqualTo(40));
    assertThat(FAR_IDS).allSatisfy(id -> assertThat(callCounts.get(id)).isBetween(9, 11));
  }

  @Test
  void onlyOnePeerOfEachOfTheNearestMembersGetsEveryMarker() {
    castVotes(40);
    assertThat(NEAR_FOREIGN_IDS).allSatisfy(id -> assertThat(callCounts.get(id)).isEqualTo(40));
    assertThat(List.of(NEAR_SIBLING_ID, 103, 105, 106))
        .allSatisfy(id -> assertThat(callCounts.getOrDefault(id, 0)).isLessThanOrEqualTo(1));
  }

  @Test
  void siblingReplacesAStalledForeignPeer() {
    responseTimesMs.put(NEAR_FOREIGN_IDS.getFirst(), 1_000L);
    assertThat(castVotes(1)).isLessThan(FAR_RESPONSE_MS);
    assertThat(castVotes(10)).isEqualTo(NEAR_RESPONSE_MS);
  }

  @Test
  void farPeersGetTheLastMarkerWithTheNextTick() {
    castVotes(3);
    cluster.events.runFor(100);
    assertThat(FAR_IDS)
        .allMatch(id -> VoteMarkers.covers(markers.get(id).getMarker(), createMarker()));
  }

  @Test
  void farPeerReplacesAStalledOneWithinItsResponseTime() {
    responseTimesMs.put(NEAR_IDS.getFirst(), 1_000L);
    assertThat(castVotes(1)).isLessThanOrEqualTo(2 * FAR_RESPONSE_MS);
    assertThat(castVotes(10)).isLessThanOrEqualTo(FAR_RESPONSE_MS);
  }

  @Test
  void recoveredPeerIsUsedAgain() {
    responseTimesMs.put(NEAR_IDS.getFirst(), 150L);
    castVotes(20);
    responseTimesMs.put(NEAR_IDS.getFirst(), NEAR_RESPONSE_MS);
    castVotes(60);
    assertThat(castVotes(10)).isEqualTo(NEAR_RESPONSE_MS);
  }

  /** Returns the longest time for which one of {@code voteCount} votes waited. */
  private long castVotes(int voteCount) {
    long maxWaitMs = 0;
    for (int index = 0; index < voteCount; index++) {
      sequence++;
      long startTimeMs = cluster.events.getTimeMs();
      AtomicBoolean isReleased = new AtomicBoolean();
      getAttestor().runWhenRecorded(createMarker(), createMarker(), () -> isReleased.set(true));
      cluster.waitUntil(isReleased::get);
      long waitMs = cluster.events.getTimeMs() - startTimeMs;
      maxWaitMs = Math.max(maxWaitMs, waitMs);
      cluster.events.runFor(Math.max(0, VOTE_INTERVAL_MS - waitMs));
    }
    return maxWaitMs;
  }

  private VoteMarker createMarker() {
    return VoteMarkers.create(0, 1, 1, sequence);
  }

  private DiskAttestor getAttestor() {
    return cluster.agreement.instances.get(1).application.getDiskAttestor();
  }

  private static NetworkConfiguration createGenesis() {
    Configuration.Builder configuration =
        TestNetworks.createGenesis(NetworkConfiguration.BFT, 4, limits -> limits)
            .getMessage()
            .toBuilder();
    List.of(151, 152, 153).forEach(id -> configuration.addPeers(TestNetworks.createNode(id, 1)));
    configuration.addPeers(TestNetworks.createNode(NEAR_SIBLING_ID, 2));
    return NetworkConfiguration.fromGenesis(
        Genesis.newBuilder()
            .setFormatVersion(1)
            .setConfiguration(configuration)
            .build()
            .toByteString());
  }
}
