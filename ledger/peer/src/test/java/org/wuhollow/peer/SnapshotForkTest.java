package org.wuhollow.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.wuhollow.peer.fixture.Conditions.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeStatus;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.testsupport.ExpectedFailure;

/** The leaf is at height 0, and can reach the other peers' height only through a snapshot. */
class SnapshotForkTest extends PeerNetworkTestBase {
  private static final int SNAPSHOT_HEIGHT = 80;

  @BeforeEach
  void commitBlocksWithoutLeaf(@TempDir Path directory) throws Exception {
    specification.setNodeSetting("archive_after_segments", 1);
    startNetwork(directory, 3, 2);
    commitBlocks(0);
    stopPeer(leaf);
    commitBlocks(SNAPSHOT_HEIGHT);
    areOldBlocksWithheld = true;
  }

  /** The head is below the snapshot's window, within it, or the successor of its last block. */
  @ParameterizedTest
  @ValueSource(ints = {30, SNAPSHOT_HEIGHT - 5, SNAPSHOT_HEIGHT + 1})
  void snapshotThatContradictsAnEarlierHeadHaltsThePeer(int headHeight) throws Exception {
    assertHeadOfOtherChainHaltsLeaf(headHeight);
  }

  @Test
  void headOfABlockThatOnlyOtherMembersHaveOnlineHaltsThePeer() throws Exception {
    deleteFirstSegment(List.of(relay));

    assertHeadOfOtherChainHaltsLeaf(1);
  }

  @Test
  @ExpectedFailure("a snapshot is not compared with a head whose block too few members have online")
  void contradictingHeadOfABlockThatIsOfflineEverywhereHaltsThePeer() throws Exception {
    deleteFirstSegment(List.copyOf(runningPeers.keySet()));

    assertHeadOfOtherChainHaltsLeaf(1);
  }

  private void assertHeadOfOtherChainHaltsLeaf(int headHeight) throws Exception {
    startLeafAndShowHead(createBlockOfOtherChain(headHeight));

    waitUntil(
        "the peer halts or installs the snapshot",
        () -> getDetail(leaf, "halt") != null || getLeafStatus().height() > 0);

    assertThat(getLeafStatus().height()).isZero();
    assertThat(getLeafStatus().isReady()).isFalse();
    assertThat((List<?>) getDetail(leaf, "forks")).hasSize(1);
  }

  @Test
  void headAboveTheSnapshotStillCountsAfterTheInstallation() throws Exception {
    startLeafAndShowHead(createBlockOfOtherChain(90));

    waitUntil("the snapshot is installed", () -> getLeafStatus().height() == SNAPSHOT_HEIGHT);
    assertThat(getDetail(leaf, "known_height")).isEqualTo(90L);

    areOldBlocksWithheld = false;
    chain.appendEmptyBlocks(15);
    orderer.deliverBlocks();
    waitUntil(
        "the peer halts or passes the head",
        () -> getDetail(leaf, "halt") != null || getLeafStatus().height() >= 90);
    assertThat(getLeafStatus().height()).isLessThan(89);
  }

  /** Any member can show an old head. */
  @Test
  void headOfABlockThatIsOfflineEverywhereDoesNotPreventTheSnapshot() throws Exception {
    deleteFirstSegment(List.copyOf(runningPeers.keySet()));

    startLeafAndShowHead(chain.getBlock(1));

    commitBlocks(0);
  }

  @Test
  void haltedPeerDiscardsItsStagedSnapshot() throws Exception {
    assertThat(fetchSnapshotAsAdmin()).isEqualTo(SNAPSHOT_HEIGHT);
    Path dataDirectory = getDirectory(leaf).getDataDirectory();
    Files.createFile(dataDirectory.resolve("halt"));

    startPeer(leaf);

    assertThat(getLeafStatus().height()).isZero();
    assertThat(dataDirectory.resolve("snapshot")).doesNotExist();
  }

  /** Only organization 2 runs, and it forges its manifests. */
  @Test
  void adminDoesNotAcceptTheManifestOfOneMember() {
    stopPeer(relay);
    chain.getGenesis().getPeers(3).forEach(this::stopPeer);

    assertThatThrownBy(this::fetchSnapshotAsAdmin).isInstanceOf(IOException.class);
  }

  private void deleteFirstSegment(List<NodeDefinition> peers) throws Exception {
    for (NodeDefinition peer : peers) {
      waitUntilArchived(peer);
      stopPeer(peer);
      Files.delete(listSegments(getArchiveDirectory(peer)).getFirst());
      startPeer(peer);
    }
    commitBlocks(0);
  }

  private long fetchSnapshotAsAdmin() throws Exception {
    String organizationName = chain.getGenesis().getOrganizations().getFirst().getName();
    try (NodeContext context = openContext(leaf)) {
      return PeerNode.fetchSnapshot(
          context, cluster.loadOrganization(organizationName).loadAdminKey());
    }
  }

  /** The leaf learns of the other peers' ledgers only after it has verified the head. */
  private void startLeafAndShowHead(Block head) throws Exception {
    orderer.headForLeaf = head;
    refusedPeerMethods.addAll(List.of("GetHead", "DescribeLedger"));
    startPeer(leaf);
    waitUntil("the head is known", () -> !getDetail(leaf, "known_height").equals(0L));
    orderer.headForLeaf = null;
    refusedPeerMethods.clear();
  }

  private Block createBlockOfOtherChain(int height) {
    var other = new TestChain(chain.getGenesisBytes(), keyByNodeId::get);
    other.appendEmptyBlocks(height);
    return other.getBlock(height);
  }

  private NodeStatus getLeafStatus() {
    return runningPeers.get(leaf).context().getStatus();
  }
}
