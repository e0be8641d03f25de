package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.StoredBlockList;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.InMemoryFileSystem;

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
    ByteMutator.Target target =
        bytes ->
            StripedReplay.verifyStripe(
                chain.getGenesis(),
                BlockDownload.createRange(1, 3),
                StoredBlockList.parseFrom(bytes).getBlocksList());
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

  @Test
  void backupReadsAMutatedConfigurationOrReportsDamage() throws Exception {
    ByteString update = chain.appendWindowUpdate(30).getPayloads(0);
    ByteString record = new ByteWriter().writeUvarint(1).writeBytes(update).toByteString();
    ByteMutator.Target target =
        bytes -> {
          try (var log =
              SegmentedLog.open(
                  new InMemoryFileSystem(), Path.of("/log"), LogOptions.startingAt(1))) {
            log.append(bytes.toByteArray());
            assertThat(PeerBackup.applyUpdates(chain.getGenesis(), log).getMessage())
                .isEqualTo(chain.getConfiguration().getMessage());
          }
        };
    target.acceptBytes(record);

    assertThat(mutator.countRefusals(record, 300, target, IOException.class)).isPositive();
  }
}
