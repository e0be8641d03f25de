package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.StoredBlockList;
import org.wuhollow.testsupport.ByteMutator;

class RecoveryFuzzTest {
  private final TestChain chain = new TestChain();
  private final ByteMutator mutator = new ByteMutator(new Random(1));

  @Test
  void mutatedStripeIsAcceptedOrALie() throws Exception {
    chain.appendTransactions(new TestTransaction(1, 1));
    chain.appendWindowUpdate(30);
    chain.appendTransactions(new TestTransaction(2, 3));
    var stripe = StoredBlockList.newBuilder();
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      ledger.catchUp();
      for (long height = 1; height <= 3; height++) {
        stripe.addBlocks(ledger.get().readBlock(height));
      }
    }
    ByteMutator.Target target = bytes -> verifyBlocks(StoredBlockList.parseFrom(bytes));
    target.acceptBytes(stripe.build().toByteString());

    assertThat(
            mutator.countRefusals(
                stripe.build().toByteString(),
                2_000,
                target,
                InvalidProtocolBufferException.class,
                MalformedDataException.class))
        .isPositive();
  }

  /**
   * Applies the checks by which a replay blames a source: of its stripe, and of a refused block.
   */
  private void verifyBlocks(StoredBlockList stripe) {
    NetworkConfiguration configuration = chain.getGenesis();
    for (Block block :
        StripedReplay.verifyStripe(BlockDownload.createRange(1, 3), stripe.getBlocksList())) {
      BlockHeader header = BlockVerifier.verifyHeader(configuration, block.getSignedHeader());
      BlockVerifier.verifyPayloads(header, block);
      if (header.kind() == BlockHeader.Kind.CONFIGURATION) {
        configuration = configuration.applyUpdate(block.getPayloads(0));
      }
    }
  }
}
