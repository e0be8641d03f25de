package org.wuhollow.peer.endorse;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.EndorseRequest;

class EndorserTest {
  @Test
  void refusesUnderRulesVersion1AndNamesTheUpgrade() throws Exception {
    var endorser = new Endorser(1, null, null, null, null, null, null);
    try (TestLedger ledger = TestLedger.openInMemory(TestChain.createWithRulesVersion(1));
        LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
      assertThatThrownBy(
              () ->
                  endorser.executeProposals(snapshot, null, EndorseRequest.getDefaultInstance(), 0))
          .hasMessageContainingAll("rules_version 1", "approve the upgrade");
    }
  }
}
