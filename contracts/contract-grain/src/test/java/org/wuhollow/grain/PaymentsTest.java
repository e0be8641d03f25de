package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.testsupport.ExpectedFailure;

class PaymentsTest extends LoanTestBase {
  private static final String PAY =
      "transfer_cash bank=bank account=main to=seller to_account=main amount=";
  private static final String FREEZE = "freeze_account account=main owner=";
  private static final String WITHDRAW = "withdraw_cash bank=bank account=main amount=10";
  private static final String REQUEST_WITHDRAWAL =
      "request_withdrawal bank=bank account=main withdrawal=W1 amount=";
  private static final String CONFIRM = "confirm_withdrawal owner=buyer withdrawal=W1";
  private static final String GET_WITHDRAWAL = "get_withdrawal bank=bank owner=buyer withdrawal=W1";
  private static final String REQUEST_CREDIT =
      "request_credit bank=bank credit=C1 beneficiary=seller amount=500 commodity=corn quantity=280000 account=main expires="
          + MATURITY;
  private static final String OPEN_CREDIT =
      "open_credit applicant=buyer beneficiary=seller credit=C1";

  @Test
  void transferMovesCashAndNeedsEveryReader() {
    assertThat(invoke(buyer, PAY + "120.50 memo=invoice-7"))
        .containsExactlyInAnyOrder("buyer", "seller", "bank");

    assertCash("buyer", "29879.50");
    assertCash("seller", "120.50");
    assertRejected(buyer, PAY + "29879.51", "insufficient funds");
    assertRejected(buyer, PAY + "0", "argument amount");
    assertRejected(seller, PAY + "1", "would pay itself");
    assertRejected(buyer, PAY + "1 currency=EUR", "does not exist");
  }

  @Test
  void transferAcrossBanksUsesTheCorrespondentWithinItsLimit() {
    invoke(otherBank, "open_account owner=seller account=main");
    assertRejected(
        buyer, PAY + "5 to_bank=other-bank", "bank does not pay USD at other-bank; pay from");
    openCorrespondent();

    assertThat(invoke(buyer, PAY + "400 to_bank=other-bank"))
        .containsExactlyInAnyOrder("buyer", "seller", "bank", "other-bank");

    assertCash("buyer", "29600.00");
    assertCash("bank", "100400.00");
    assertFields(bank, "get_account bank=other-bank owner=bank account=nostro", "balance=600.00");
    assertFields(seller, "get_account bank=other-bank owner=seller account=main", "balance=400.00");
    assertRejected(buyer, PAY + "500.01 to_bank=other-bank", "does not pay more than 500.00 USD");
    assertRejected(
        buyer,
        "transfer_cash bank=bank account=main to=bank to_bank=other-bank to_account=nostro amount=1",
        "would pay itself");
    invoke(otherBank, "freeze_account owner=bank account=nostro");
    assertRejected(
        buyer, PAY + "1 to_bank=other-bank", "nostro (USD) of bank at other-bank is frozen");
  }

  @Test
  void freezeNeedsNoOwnerAndStopsDebitsButNotCredits() {
    invoke(seller, "offer_trade buyer=buyer price=100 bank=bank account=main" + RECEIPT);
    invoke(buyer, REQUEST_WITHDRAWAL + "5");
    assertRejected(buyer, FREEZE + "buyer", "does not have the role bank");
    assertRejected(otherBank, FREEZE + "buyer", "does not exist");

    assertThat(invoke(bank, FREEZE + "buyer reason=court-order")).containsExactly("bank");

    assertThat(query("get_account bank=bank owner=buyer account=main")).contains("\"frozen\":true");
    for (String debit :
        List.of(PAY + "1", WITHDRAW, "settle_trade price=100 account=main" + RECEIPT + GOODS)) {
      assertRejected(buyer, debit, "is frozen; only bank can unfreeze it");
    }
    assertRejected(bank, CONFIRM, "is frozen");
    assertRejected(bank, FREEZE + "buyer", "is already frozen");
    invoke(bank, "deposit_cash owner=buyer account=main amount=1");
    invoke(bank, "unfreeze_account owner=buyer account=main");
    // The read makes a later freeze invalidate a debit that is already endorsed.
    assertThat(listAccessedKeys(buyer, PAY + "1")).contains("freeze/4/3/USD/main");
    assertCash("buyer", "30000.00");
  }

  @Test
  void frozenAccountStillRepaysLoansAndReturnsDeposits() {
    invoke(seller, REQUEST);
    invoke(bank, FREEZE + "bank");
    assertRejected(bank, OPEN, "is frozen");
    invoke(bank, "unfreeze_account owner=bank account=main");
    invoke(bank, OPEN);
    invoke(bank, FREEZE + "seller");
    invoke(bank, "set_withdrawal_policy confirmation=required");
    invoke(buyer, PAY + "105");
    invoke(bank, "request_reversal reversal=R1 owner=seller account=main amount=5 reason=typo");

    invoke(seller, "approve_reversal bank=bank reversal=R1");
    // Without a read, the bank cannot invalidate the repayment by rewriting the freeze either.
    assertThat(listAccessedKeys(seller, REPAY)).noneMatch(key -> key.startsWith("freeze/"));

    assertCash("seller", "0.00");
    assertFields("get_receipt" + RECEIPT, "status=live", "holder=seller");
  }

  @Test
  void creditOfAFrozenApplicantIsHonoredOnlyFromTheBanksAccount() {
    invoke(buyer, REQUEST_CREDIT);
    invoke(bank, OPEN_CREDIT);
    invoke(seller, "present_documents bank=bank credit=C1 account=main" + RECEIPT);
    invoke(bank, FREEZE + "buyer");

    assertRejected(bank, "decide_credit credit=C1 decision=honor", "is frozen");
    invoke(bank, "decide_credit credit=C1 decision=honor bank_account=main");

    assertCash("seller", "500.00");
  }

  @Test
  void policyOfAnOwnerOverridesThatOfTheBank() {
    invoke(bank, "set_withdrawal_policy confirmation=required");
    assertRejected(buyer, WITHDRAW, "request the withdrawal instead");
    invoke(bank, "set_withdrawal_policy confirmation=none owner=buyer");
    invoke(buyer, WITHDRAW);
    assertFields("get_withdrawal_policy bank=bank owner=seller", "confirmation=required");
    invoke(bank, "set_withdrawal_policy confirmation=default owner=buyer");
    assertRejected(buyer, WITHDRAW, "must confirm withdrawals");
    assertFields("get_withdrawal_policy bank=other-bank", "confirmation=none");
  }

  @Test
  void confirmationDebitsTheRequestedAmountOnce() {
    invoke(buyer, REQUEST_WITHDRAWAL + "30000.01");
    assertCash("buyer", "30000.00");
    assertRejected(bank, CONFIRM, "insufficient funds");
    assertRejected(buyer, CONFIRM, "does not have the role bank");
    invoke(bank, "deposit_cash owner=buyer account=main amount=1");

    invoke(bank, CONFIRM);

    assertCash("buyer", "0.99");
    assertFields(buyer, GET_WITHDRAWAL, "status=confirmed", "amount=30000.01");
    assertThat(query(seller, GET_WITHDRAWAL)).contains("\"amount\":null");
    assertRejected(bank, CONFIRM, "is already confirmed");
    assertRejected(buyer, "cancel_withdrawal bank=bank withdrawal=W1", "is already confirmed");
    assertRejected(buyer, REQUEST_WITHDRAWAL + "1", "already exists");
  }

  @Test
  void declinedOrCancelledWithdrawalCannotBeConfirmed() {
    invoke(buyer, REQUEST_WITHDRAWAL + "5");
    invoke(bank, "decline_withdrawal owner=buyer withdrawal=W1 reason=unusual");
    assertFields(GET_WITHDRAWAL, "status=declined", "reason=unusual");
    assertRejected(bank, CONFIRM, "is already declined");

    invoke(buyer, REQUEST_WITHDRAWAL.replace("W1", "W2") + "5");
    invoke(buyer, "cancel_withdrawal bank=bank withdrawal=W2");
    assertRejected(bank, CONFIRM.replace("W1", "W2"), "is already cancelled");
    assertCash("buyer", "30000.00");
  }

  @Test
  void bankDeclinesOnlyPendingRequests() {
    invoke(seller, REQUEST);
    invoke(buyer, REQUEST_CREDIT);

    invoke(bank, "decline_loan borrower=seller loan=L1 reason=exposure");
    invoke(bank, "decline_credit applicant=buyer beneficiary=seller credit=C1");

    assertFields(GET, "status=declined");
    assertFields(
        "get_credit bank=bank credit=C1 applicant=buyer beneficiary=seller", "status=declined");
    assertRejected(bank, OPEN, "is declined");
    assertRejected(bank, OPEN_CREDIT, "is declined");
    invoke(seller, REQUEST.replace("L1", "L2"));
    invoke(bank, OPEN.replace("L1", "L2"));
    assertRejected(bank, "decline_loan borrower=seller loan=L2", "has been opened");
  }

  private void openCorrespondent() {
    invoke(otherBank, "open_account owner=bank account=nostro");
    invoke(otherBank, "deposit_cash owner=bank account=nostro amount=1000");
    invoke(bank, "set_correspondent bank=other-bank account=nostro bank_account=main limit=500");
  }

  @Test
  @ExpectedFailure("a deposit is not checked against the balance, which can exceed 64 bits")
  void depositThatOverflowsTheBalanceIsRejected() {
    String deposit = "deposit_cash owner=seller account=main amount=50000000000000000";
    invoke(bank, deposit);

    assertRejected(bank, deposit, "overflow");
  }
}
