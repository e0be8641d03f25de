package org.wuhollow.peer.balance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.peer.fixture.FaultyTransactions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.run.EntryTable;
import org.wuhollow.peer.run.IndexKind;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.testsupport.Allocations;
import org.wuhollow.testsupport.FaultyShape;

class PaymentDecoderTest {
  private static final int SEED_COUNT = 3;

  @ParameterizedTest
  @EnumSource
  void allocatesInProportionToTheBytes(FaultyShape shape) throws Exception {
    TestChain chain = TestChain.createWithRulesVersion(4);
    var decoder = new PaymentDecoder(new Keyring(1, List.of()), chain::getConfiguration);
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      for (int seed = 0; seed < SEED_COUNT; seed++) {
        var _ = ledger.commit(FaultyTransactions.create(chain, shape, "owned/1/", seed));
        StoredBlock block = ledger.get().readBlock(chain.getHeight());

        long allocatedBytes =
            Allocations.measureBytes(
                () ->
                    decoder.sumPayments(
                        block, new EntryTable<>(IndexKind.BALANCES, AccountSum::read)));

        assertThat(allocatedBytes / block.getSerializedSize()).as("seed %d", seed).isLessThan(400);
      }
    }
  }
}
