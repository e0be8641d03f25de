package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.protocol.SignedHeader;

class ForkDetectorTest {
  @Test
  void conflictingHeaderCountsOnlyWithEnoughSignatures() {
    var chain = new TestChain();
    chain.appendEmptyBlocks(1);
    SignedHeader header = chain.getBlock(1).getSignedHeader();
    Hash localHash = new Hash(1, 2, 3, 4);
    var detector = new ForkDetector();
    detector.recordBlock(1, localHash, chain.getGenesis());

    detector.checkHeader(SignedHeader.getDefaultInstance());
    detector.checkHeader(header.toBuilder().removeSignatures(0).build());
    assertThat(detector.findFork()).isNull();

    detector.checkHeader(header);
    assertThat(detector.findFork().toMap())
        .containsEntry("height", 1L)
        .containsEntry("local_hash", localHash.toHex())
        .containsEntry("other_hash", BlockHeader.computeHash(header.getHeader()).toHex());
  }
}
