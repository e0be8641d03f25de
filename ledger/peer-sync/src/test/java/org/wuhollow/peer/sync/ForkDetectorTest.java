package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.commit.Halt;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.protocol.SignedHeader;

class ForkDetectorTest {
  @Test
  void conflictingHeaderCountsOnlyWithEnoughSignatures() {
    var chain = new TestChain();
    chain.appendEmptyBlocks(1);
    SignedHeader header = chain.getBlock(1).getSignedHeader();
    Hash localHash = new Hash(1, 2, 3, 4);
    var detector =
        new ForkDetector(chain.getGenesis(), chain::getConfiguration, (_, _) -> {}, _ -> {});
    detector.recordBlock(1, localHash);

    detector.checkHeader(SignedHeader.getDefaultInstance());
    detector.checkHeader(header.toBuilder().removeSignatures(2).removeSignatures(0).build());
    assertThat(detector.findFork()).isNull();

    detector.checkHeader(header);
    assertThat(detector.findFork().toMap())
        .containsEntry("height", 1L)
        .containsEntry("local_hash", localHash.toHex())
        .containsEntry("other_hash", BlockHeader.computeHash(header.getHeader()).toHex());
  }

  @Test
  void threeOfSevenOrderersHaltThePeerIfTheNetworkCannotTolerateThreeLiars() {
    var chain = new TestChain();
    chain.appendEmptyBlocks(1);
    chain.growToSevenOrderers();
    List<Halt> halts = new ArrayList<>();
    var detector =
        new ForkDetector(chain.getGenesis(), chain::getConfiguration, (_, _) -> {}, halts::add);
    detector.recordBlock(1, new Hash(1, 2, 3, 4));

    detector.checkHeader(chain.getBlock(1).getSignedHeader());

    assertThat(halts).hasSize(1);
  }

  /** The node shows 2,000 heads of the second chain, which exceed its size limit. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1_000})
  void headsOfASecondChainDoNotEvictTheLastHeadOfTheFirst(int commonBlockCount) {
    var first = new TestChain();
    first.appendEmptyBlocks(commonBlockCount + 1);
    var second = new TestChain();
    second.appendEmptyBlocks(commonBlockCount);
    second.setClockOffsetMs(5_000);
    second.appendEmptyBlocks(2_000);
    List<Halt> halts = new ArrayList<>();
    var detector =
        new ForkDetector(first.getGenesis(), first::getConfiguration, (_, _) -> {}, halts::add);
    for (long height = 1; height <= second.getHeight(); height++) {
      TestChain shown = height <= first.getHeight() ? first : second;
      detector.checkHead(11, shown.getBlock(height).getSignedHeader());
    }

    for (long height = 1; height <= first.getHeight(); height++) {
      detector.recordBlock(
          height, BlockHeader.computeHash(second.getBlock(height).getSignedHeader().getHeader()));
    }

    assertThat(halts).hasSize(1);
  }

  @Test
  void oldHeadIsComparedOnceItsHashIsAvailable() {
    var chain = new TestChain();
    chain.appendEmptyBlocks(1);
    List<Halt> halts = new ArrayList<>();
    Map<Long, Hash> storedHashes = new HashMap<>();
    var detector =
        new ForkDetector(
            chain.getGenesis(),
            chain::getConfiguration,
            (height, onHash) -> Optional.ofNullable(storedHashes.get(height)).ifPresent(onHash),
            halts::add);
    detector.recordBlock(100, new Hash(5, 6, 7, 8));
    detector.checkHead(11, chain.getBlock(1).getSignedHeader());
    detector.retryOldHeads();
    assertThat(halts).isEmpty();

    storedHashes.put(1L, new Hash(1, 2, 3, 4));
    detector.retryOldHeads();

    assertThat(halts).hasSize(1);
  }

  @Test
  void snapshotNeedsTheHashesOfSignedHeadsOnly() throws Exception {
    var chain = new TestChain();
    chain.appendEmptyBlocks(2);
    var detector =
        new ForkDetector(chain.getGenesis(), chain::getConfiguration, (_, _) -> {}, _ -> {});
    detector.checkHead(
        11, chain.getBlock(1).getSignedHeader().toBuilder().clearSignatures().build());
    detector.checkHead(11, chain.getBlock(2).getSignedHeader());
    List<Long> requestedHeights = new ArrayList<>();

    detector.checkSnapshot(
        100,
        height -> {
          requestedHeights.add(height);
          return BlockHeader.computeHash(chain.getBlock(height).getSignedHeader().getHeader());
        });

    assertThat(requestedHeights).containsExactly(2L);
  }

  @Test
  void retiredKeysRaiseAnAlarmButCannotHaltThePeer() {
    var chain = new TestChain();
    chain.appendEmptyBlocks(1);
    // The header below keeps the signatures of orderers 11 and 12.
    chain.appendUpdate(
        next -> next.removeOrderers(0).addOrderers(TestChain.createNode(15, 1)).setNextNodeId(16));
    List<Halt> halts = new ArrayList<>();
    var detector =
        new ForkDetector(chain.getGenesis(), chain::getConfiguration, (_, _) -> {}, halts::add);
    detector.recordBlock(1, new Hash(1, 2, 3, 4));

    detector.checkHeader(
        chain.getBlock(1).getSignedHeader().toBuilder().removeSignatures(2).build());

    assertThat(detector.findFork()).isNotNull();
    assertThat(halts).isEmpty();
  }
}
