package org.wuhollow.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.wuhollow.peer.fixture.Conditions.waitUntil;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeStatus;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.BlockRange;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.RecoveryServiceGrpc;
import org.wuhollow.storage.LocalFileSystem;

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
  void contradictingHeadOfABlockThatIsOfflineEverywhereHaltsThePeer() throws Exception {
    deleteFirstSegment(List.copyOf(runningPeers.keySet()));

    assertHeadOfOtherChainHaltsLeaf(1);
  }

  /** As if release 0.3.0 had committed the block, and it had gone offline before the upgrade. */
  @Test
  void snapshotWaitsUntilAPeerHasTheHashOfAShownHead() throws Exception {
    waitUntilArchived(relay);
    Path segment = listSegments(getArchiveDirectory(relay)).getFirst();
    byte[] content = Files.readAllBytes(segment);
    List<NodeDefinition> peers = List.copyOf(runningPeers.keySet());
    deleteFirstSegment(peers);
    restartWithoutHashes(peers);
    startLeafAndShowHead(createBlockOfOtherChain(1));

    Path stagingDirectory = getDirectory(leaf).getDataDirectory().resolve("snapshot");
    waitUntil("a snapshot is staged", () -> Files.exists(stagingDirectory));
    waitUntil("the snapshot is discarded", () -> !Files.exists(stagingDirectory));
    Files.write(segment, content);

    waitUntil(
        "the peer halts or installs the snapshot",
        () -> getDetail(leaf, "halt") != null || getLeafStatus().height() > 0);
    assertThat(getLeafStatus().height()).isZero();
  }

  @Test
  void peerSuppliesTheHashesBelowItsOwnSnapshot() throws Exception {
    deleteFirstSegment(List.copyOf(runningPeers.keySet()));
    startPeer(leaf);
    commitBlocks(0);
    waitUntilAllHashesAreStored(leaf);

    restartWithoutHashes(
        runningPeers.keySet().stream().filter(peer -> !peer.equals(leaf)).toList());

    waitUntilAllHashesAreStored(relay);
    assertThat(getHashFile(relay)).hasSameBinaryContentAs(getHashFile(leaf));
    for (NodeDefinition peer : chain.getGenesis().getPeers(3)) {
      assertThat(getDetail(peer, "first_hash_height"))
          .as("on the word of one other member")
          .isNotEqualTo(1L);
    }
  }

  @Test
  void headOfAnOfflineBlockHaltsAPeerAfterItsSnapshot() throws Exception {
    deleteFirstSegment(List.copyOf(runningPeers.keySet()));
    startPeer(leaf);
    commitBlocks(0);

    orderer.headForLeaf = createBlockOfOtherChain(1);

    waitUntil("the peer halts", () -> getDetail(leaf, "halt") != null);
  }

  @Test
  void storedBlockOfAnotherChainHaltsThePeerAlthoughItsHeightIsOfflineEverywhere()
      throws Exception {
    List<NodeDefinition> peers = List.copyOf(runningPeers.keySet());
    deleteFirstSegment(peers);
    peers.forEach(this::stopPeer);
    TestChain keptChain = chain;
    chain = new TestChain(keptChain.getGenesisBytes(), keyByNodeId::get);
    chain.appendEmptyBlocks(1);
    areOldBlocksWithheld = false;
    startPeer(leaf);
    waitUntil("the block is committed", () -> getLeafStatus().height() == 1);
    stopPeer(leaf);
    areOldBlocksWithheld = true;
    isLeafHeadWithheld = true;
    chain = keptChain;
    for (NodeDefinition peer : peers) {
      startPeer(peer);
    }
    commitBlocks(0);
    LocalFileSystem.INSTANCE.deleteRecursively(StateStores.getStateDirectory(getDirectory(leaf)));

    assertThatThrownBy(() -> startPeer(leaf)).isInstanceOf(IOException.class);

    assertThat(getDirectory(leaf).getDataDirectory().resolve("halt")).exists();
  }

  /** Members on another chain could otherwise halt a peer, or hide a fork from it. */
  @Test
  void peerSuppliesHashesOnlyForTheChainOfTheAnchor() {
    assertThat(requestFirstHash(chain.getBlock(SNAPSHOT_HEIGHT)))
        .containsExactly(computeHash(chain.getBlock(1)));
    assertThat(requestFirstHash(createBlockOfOtherChain(SNAPSHOT_HEIGHT))).isEmpty();
  }

  private List<ByteString> requestFirstHash(Block anchor) {
    NodeContext caller = runningPeers.get(chain.getGenesis().getPeers(3).getFirst()).context();
    return RecoveryServiceGrpc.newBlockingStub(caller.getTransport().getChannel(relay.getId()))
        .summarizeBlocks(
            BlockRange.newBuilder()
                .setFirstHeight(1)
                .setLastHeight(1)
                .setAnchorHeight(SNAPSHOT_HEIGHT)
                .setAnchorHash(computeHash(anchor))
                .build())
        .getBlockHashesList();
  }

  private static ByteString computeHash(Block block) {
    return BlockHeader.computeHash(block.getSignedHeader().getHeader()).toByteString();
  }

  private void waitUntilAllHashesAreStored(NodeDefinition peer) throws InterruptedException {
    waitUntil("the peer has all hashes", () -> getDetail(peer, "first_hash_height").equals(1L));
  }

  private void restartWithoutHashes(List<NodeDefinition> peers) throws Exception {
    peers.forEach(this::stopPeer);
    for (NodeDefinition peer : peers) {
      Files.delete(getHashFile(peer));
      startPeer(peer);
    }
    commitBlocks(0);
  }

  private Path getHashFile(NodeDefinition peer) {
    return getDirectory(peer).getDataDirectory().resolve("block-hashes");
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
