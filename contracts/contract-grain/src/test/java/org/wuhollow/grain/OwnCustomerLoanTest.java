package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.spi.ContractVersions;

/** The bank lends to its own customer F1. */
class OwnCustomerLoanTest extends LoanTestBase {
  private static final String OWN_OPEN = "open_loan borrower=bank loan=L1 bank_account=main";
  private static final String PROTECT = "protect_loan bank=bank borrower=bank loan=L1";

  private final GrainTestBase previous =
      new GrainTestBase() {
        @Override
        Contract createContract() {
          return ContractVersions.selectVersion(new GrainContract(), 4);
        }
      };

  @BeforeEach
  void requestLoan() {
    previous.createOpeningState();
    previous.invoke(seller, "transfer_receipt to=bank to_customer=F1" + RECEIPT);
    previous.invoke(bank, "open_account account=main owner=bank customer=F1");
    previous.invoke(bank, REQUEST + " customer=F1");
  }

  private void activateVersionFive() {
    previous.harness.listEntries().forEach(harness::putEntry);
  }

  @Test
  void enforcementDoesNotRequireTheIssuer() {
    activateVersionFive();
    invoke(bank, "deposit_cash owner=bank account=main amount=900");
    invoke(bank, OWN_OPEN);
    assertRejected(bank, PROTECT, "is already protected");
    harness.setTime(GRACE_END);

    assertThat(invoke(bank, ENFORCE)).containsExactly("bank");
  }

  @Test
  void earlierLoanGetsTheOverridableGuards() {
    previous.invoke(bank, OWN_OPEN);
    activateVersionFive();

    assertThat(invoke(bank, PROTECT)).contains("elevator");
    assertRejected(bank, PROTECT, "is already protected");
    harness.setTime(GRACE_END);
    assertThat(invoke(bank, ENFORCE)).containsExactly("bank");
  }

  @Test
  void pendingActionIsTheEnforcementOnceThatIsPossible() {
    activateVersionFive();
    invoke(bank, "deposit_cash owner=bank account=main amount=900");
    invoke(bank, OWN_OPEN);
    harness.setTime(MATURITY);
    assertThat(runReport(bank, "pending_actions")).contains("repay_loan");

    harness.setTime(GRACE_END);

    assertThat(runReport(bank, "pending_actions"))
        .contains("enforce_loan")
        .doesNotContain("repay_loan");
  }
}
