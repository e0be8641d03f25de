package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.audit.TestNetwork.BANK;
import static org.wuhollow.audit.TestNetwork.SELLER;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Version 3 of the contract, with public amounts and tenders. */
class PublicGrainInvariantsTest extends GrainInvariantsTest {
  PublicGrainInvariantsTest() {
    super(new TestNetwork());
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 1})
  void findsEnforcementDespiteAFundedTender(long offsetMs) throws IOException {
    commitLoans();
    network.commit(SELLER, "tender_repayment bank=bank loan=L2");
    network.timestampMs = 1000 + Duration.ofDays(14).toMillis() + offsetMs;
    TestNetwork.Draft draft = network.simulate(BANK, "enforce_loan loan=L2");
    draft.removeCashChanges();
    network.commit(BANK, "deposit_cash owner=seller account=main amount=5");
    assertViolation(draft, "its repayment is tendered");
  }

  @Test
  void passesTheCollectionOfATender() throws IOException {
    commitLoans();
    network.commit(BANK, "deposit_cash owner=seller account=main amount=5");
    network.commit(SELLER, "tender_repayment bank=bank loan=L2");
    network.timestampMs = 1000;
    network.commit(BANK, "collect_repayment borrower=seller loan=L2");
    storePeer("only");
    assertThat(runAudit().failures()).isEmpty();
  }

  @Override
  List<Integer> listCollateralGuards() {
    return List.of(TestNetwork.ELEVATOR, BANK);
  }
}
