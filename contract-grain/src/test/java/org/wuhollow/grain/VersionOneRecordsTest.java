package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Continues from the records in version-1-state.txt, which lists the calls that wrote them. */
class VersionOneRecordsTest extends GrainTestBase {
  @BeforeEach
  void replaceState() throws IOException {
    harness.listEntries().forEach(entry -> harness.deleteEntry(entry.key()));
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
    invoke(buyer, "settle_trade price=10 account=main memo=uninsured" + RECEIPT);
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
    invoke(bank, "open_loan borrower=seller loan=L2 bank_account=main");
    assertFields("get_loan bank=bank loan=L4", "status=repaid", "repaid=100.00");
    invoke(seller, "withdraw_loan_request bank=bank loan=L4");
    harness.deleteEntry("loan/4/L4");
    assertRejected(bank, "open_loan borrower=seller loan=L4 bank_account=main", "has been opened");
    invoke(seller, "repay_loan bank=bank loan=L3 amount=1");
    invoke(seller, "repay_loan bank=bank loan=L3");
    assertCash("seller", "300.00");
    assertFields("get_receipt warehouse=elevator serial=3", "status=live");
  }

  @Test
  void enforcesALoan() {
    harness.setTime(Instant.parse("2030-06-01T00:00:00Z"));
    assertThat(invoke(bank, "enforce_loan loan=L3")).containsExactly("bank", "elevator");
  }

  @Test
  void continuesCreditsAndShipments() {
    invoke(bank, "decide_credit credit=C5 decision=honor");
    assertCash("buyer", "600.00");
    invoke(buyer, "withdraw_credit_request bank=bank credit=C6 beneficiary=seller");
    for (String name : List.of("C5", "C6")) {
      harness.deleteEntry("credit/4/" + name);
      assertRejected(
          bank, "open_credit applicant=buyer beneficiary=seller credit=" + name, "has been opened");
    }
    invoke(elevator, "deliver_shipment shipper=barge shipment=B7 ticket=D1 serial=8 gross=995");
  }
}
