package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DocumentsTest extends GrainTestBase {
  private static final String HASH = "ab".repeat(32);
  private static final String OTHER_HASH = "12".repeat(32);
  private static final String ISSUE =
      "issue_receipt site=ames owner=seller grade=2 ticket=T2 serial=2 commodity=corn gross=1000 documents=";
  private static final String GET_CREDIT = "get_credit bank=bank credit=C1";

  private static String formatDocument(String name, String hash, String author) {
    return "{"
        + String.join(",", formatFields("name=" + name, "sha256=" + hash, "author=" + author))
        + "}";
  }

  private void openCredit() {
    invoke(
        buyer,
        "request_credit bank=bank credit=C1 beneficiary=seller amount=1 commodity=corn quantity=280000 account=main expires=2030-06-01T00:00:00Z");
    invoke(bank, "open_credit applicant=buyer beneficiary=seller credit=C1");
  }

  @Test
  void receiptKeepsItsDocumentsThroughEveryChange() {
    invoke(elevator, ISSUE + "grade.pdf:" + "AB".repeat(32));
    String receipt = " warehouse=elevator serial=2";
    invoke(elevator, "request_correction correction=K1 serial=2 reason=typo");
    invoke(seller, "offer_trade buyer=buyer price=1 bank=bank account=main memo=note" + receipt);
    invoke(seller, "redeem_receipt quantity=1" + receipt);
    invoke(seller, "transfer_receipt to=buyer" + receipt);
    assertThat(query("get_receipt" + receipt))
        .contains("\"documents\":[" + formatDocument("grade.pdf", HASH, "elevator") + "]");
    assertThat(query("get_receipt" + RECEIPT)).doesNotContain("documents");
  }

  @Test
  void shipperCannotReplaceTheHoldersDocument() {
    invoke(
        seller,
        "ship_lot destination=port destination_site=gulf shipper=barge shipment=B1 documents=bill:"
            + HASH
            + RECEIPT);
    invoke(barge, "accept_shipment shipment=B1 documents=bill:" + OTHER_HASH);
    invoke(
        port,
        "deliver_shipment shipper=barge shipment=B1 ticket=P1 serial=9 gross=127000 documents=scale:"
            + HASH);
    assertThat(query("get_shipment shipper=barge shipment=B1"))
        .contains(
            "["
                + formatDocument("bill", HASH, "seller")
                + ","
                + formatDocument("bill", OTHER_HASH, "barge")
                + "]")
        .contains(formatFields("outturn_unit=lb"));
    assertThat(query("get_receipt warehouse=port serial=9"))
        .contains(formatDocument("scale", HASH, "port"));
  }

  @Test
  void eachPresentationHasItsOwnDocuments() {
    openCredit();
    String presentation = "present_documents bank=bank credit=C1 account=main" + RECEIPT;
    invoke(seller, presentation + " documents=invoice:" + HASH);
    assertThat(query(GET_CREDIT))
        .contains(formatDocument("invoice", HASH, "seller"))
        .doesNotContain("paid");
    invoke(bank, "decide_credit credit=C1 decision=refuse discrepancies=unsigned");
    invoke(seller, presentation + " documents=invoice:" + OTHER_HASH);
    invoke(bank, "decide_credit credit=C1 decision=honor presentation=2 bank_account=main");
    invoke(bank, "close_credit credit=C1");
    assertThat(query(GET_CREDIT))
        .contains(formatDocument("invoice", OTHER_HASH, "seller"), "\"paid\":true")
        .doesNotContain(HASH);
  }

  @Test
  void creditThatClosesAfterAReclaimIsNotPaid() {
    openCredit();
    invoke(
        seller,
        "present_documents bank=bank credit=C1 account=main documents=invoice:" + HASH + RECEIPT);
    harness.setTime(Instant.parse("2030-06-01T00:00:00Z"));
    invoke(seller, "reclaim_documents bank=bank credit=C1");
    invoke(bank, "close_credit credit=C1");
    assertThat(query(GET_CREDIT)).contains(formatFields("status=closed")).doesNotContain("paid");
  }

  @Test
  void rejectsMalformedRepeatedAndTooManyDocuments() {
    assertRejected(elevator, ISSUE + HASH, "a colon, and a SHA-256");
    assertRejected(elevator, ISSUE + "a:" + HASH.substring(1), "a colon, and a SHA-256");
    assertRejected(elevator, ISSUE + "a/b:" + HASH, "a colon, and a SHA-256");
    assertRejected(elevator, ISSUE + "a:" + HASH + ",a:" + OTHER_HASH, "a name twice");
    assertRejected(
        elevator,
        ISSUE
            + IntStream.range(0, 9)
                .mapToObj(index -> index + ":" + HASH)
                .collect(Collectors.joining(",")),
        "more than 8 items");
  }
}
