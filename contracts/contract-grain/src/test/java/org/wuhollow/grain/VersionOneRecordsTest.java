package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.grain.model.Credit;
import org.wuhollow.grain.model.Loan;
import org.wuhollow.testsupport.ExpectedFailure;

/** Continues from the records in version-1-state.txt, which lists the calls that wrote them. */
class VersionOneRecordsTest extends GrainTestBase {
  private static final String LOAN_REQUEST =
      "request_loan bank=bank principal=100 account=main maturity=2030-06-01T00:00:00Z loan=";
  private static final String CREDIT_REQUEST =
      "request_credit bank=bank beneficiary=seller amount=200 commodity=corn quantity=1000"
          + " account=main expires=2030-06-01T00:00:00Z credit=";
  private static final String CREDIT_OPENING =
      "open_credit applicant=buyer beneficiary=seller credit=";

  /** Its payments would stay in the balances. */
  @Override
  void createOpeningState() {}

  @BeforeEach
  void loadState() throws IOException {
    for (String line : Files.readAllLines(Path.of("src/test/resources/version-1-state.txt"))) {
      if (!line.startsWith("#")) {
        String[] fields = line.split(" ", -1);
        forgeRecord(
            fields[0],
            HexFormat.of().parseHex(fields[1]),
            Arrays.stream(fields).skip(2).map(Integer::valueOf).toArray(Integer[]::new));
      }
    }
  }

  @Test
  void settlesAnOfferAndKeepsTheMemo() {
    assertFields("get_receipt" + RECEIPT, "memo=insured");
    invoke(
        buyer,
        "settle_trade price=10 account=main memo=uninsured" + RECEIPT + GOODS + " quantity=1000");
    assertFields("get_receipt" + RECEIPT, "holder=buyer", "memo=insured", "note=uninsured");
    assertThat(runReport(buyer, "provenance" + RECEIPT)).contains("lot/elevator/t-001");
  }

  @Test
  void refusesAnotherSpellingOfATicketAlsoAtANewSite() {
    invoke(elevator, "register_site site=adel location=Iowa license=L2");
    invoke(elevator, "register_site site=boone location=Iowa license=L3");
    String issue =
        "issue_receipt owner=seller commodity=corn grade=2 gross=1 serial=8 ticket=T3 site=";
    for (String site : List.of("ames", "adel", "boone")) {
      assertRejected(elevator, issue + site, "already exists as t-003");
    }
    assertFields("get_lot warehouse=elevator ticket=T3", "serial=3");
    invoke(elevator, issue + "ames ticket=T30");
  }

  @Test
  void continuesLoans() {
    String opening = "open_loan borrower=seller loan=L2 bank_account=main";
    assertRejected(bank, opening, "seller must confirm it by requesting it again");
    assertRejected(seller, LOAN_REQUEST + "L2 receipts=elevator/4", "already exists");
    invoke(seller, LOAN_REQUEST + "L2 receipts=elevator/2");
    invoke(bank, opening);
    invoke(seller, "repay_loan bank=bank loan=L3 amount=1");
    invoke(seller, "repay_loan bank=bank loan=L3");
    assertCash("seller", "300.00");
    assertFields("get_receipt warehouse=elevator serial=3", "status=live");
  }

  @Test
  void refusesToReopenARepaidLoan() {
    assertFields("get_loan bank=bank loan=L4", "status=repaid", "repaid=100.00");
    assertRejected(seller, LOAN_REQUEST + "L4 receipts=elevator/4", "already exists");
    harness.deleteEntry("loan/4/L4");
    assertRejected(bank, "open_loan borrower=seller loan=L4 bank_account=main", "must confirm");
    forgeRecord("loan/4/L4", new Loan(Loan.Status.OPEN, 2, "main").encode());
    harness.setTime(Instant.parse("2030-06-01T00:00:00Z"));
    assertRejected(bank, "enforce_loan loan=L4", "is not pledged");
  }

  @Test
  void refusesToDebitTheApplicantOfAnHonoredCreditAgain() {
    assertRejected(buyer, CREDIT_REQUEST + "C6", "is honored");
    harness.deleteEntry("credit/4/C6");
    assertRejected(bank, CREDIT_OPENING + "C6", "buyer must confirm");
    forgeRecord("credit/4/C6", new Credit(Credit.Status.OPEN, 3, 2, null, List.of()).encode());
    invoke(
        seller, "present_documents bank=bank account=main warehouse=elevator credit=C6 serial=4");
    assertRejected(bank, "decide_credit credit=C6 decision=honor", "buyer must confirm");
    assertCash("buyer", "800.00");
  }

  @Test
  void termsOfAPaidAndAnUnpaidCreditAreEqual() {
    assertThat(harness.findEntry("credit-terms/4/3/2/C5").orElseThrow().value())
        .isEqualTo(harness.findEntry("credit-terms/4/3/2/C6").orElseThrow().value());
  }

  @Test
  void honorsAnUnconfirmedCreditFromTheBanksAccount() {
    invoke(bank, "decide_credit credit=C5 decision=honor bank_account=main");
    assertCash("seller", "500.00");
    assertCash("buyer", "800.00");
  }

  @Test
  @ExpectedFailure("an applicant who never confirms a credit of version 1 leaves the bank paying")
  void debitsTheApplicantOfAnUnconfirmedCreditThatWasNeverPaid() {
    assertThatCode(() -> invoke(bank, "decide_credit credit=C5 decision=honor"))
        .doesNotThrowAnyException();
    assertCash("buyer", "600.00");
  }

  @Test
  void opensAConfirmedCreditRequest() {
    harness.deleteEntry("credit/4/C6");
    invoke(buyer, CREDIT_REQUEST + "C6");
    invoke(bank, CREDIT_OPENING + "C6");
  }

  @Test
  void enforcesALoan() {
    harness.setTime(Instant.parse("2030-06-01T00:00:00Z"));
    assertThat(invoke(bank, "enforce_loan loan=L3")).containsExactly("bank", "elevator");
  }

  @Test
  void continuesCreditsAndShipments() {
    harness.setTime(Instant.parse("2030-06-02T00:00:00Z"));
    assertRejected(buyer, CREDIT_REQUEST + "C5 amount=199", "already exists");
    invoke(buyer, CREDIT_REQUEST + "C5");
    assertFields("get_credit bank=bank credit=C5", "status=presented");
    assertRejected(
        buyer, "withdraw_credit_request bank=bank credit=C5 beneficiary=seller", "irrevocable");
    invoke(bank, "decide_credit credit=C5 decision=honor");
    assertCash("buyer", "600.00");
    harness.deleteEntry("credit/4/C5");
    assertRejected(bank, CREDIT_OPENING + "C5", "has been opened");
    invoke(elevator, "deliver_shipment shipper=barge shipment=B7 ticket=D1 serial=8 gross=995");
  }
}
