package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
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
