package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A loan or credit has several records, one of which its bank can rewrite with any two members. */
class AgreementStatusTest extends LoanTestBase {
  private static final String REQUEST_CREDIT =
      "request_credit bank=bank credit=C1 beneficiary=seller amount=200 commodity=corn quantity=5000bu account=main expires="
          + MATURITY;
  private static final String OPEN_CREDIT =
      "open_credit applicant=buyer beneficiary=seller credit=C1";
  private static final String PRESENT =
      "present_documents bank=bank credit=C1 account=main" + RECEIPT;
  private static final String RECLAIM = "reclaim_documents bank=bank credit=C1";
  private static final String GET_CREDIT = "get_credit bank=bank credit=C1";
  private static final Pattern STATUS_FIELD =
      Pattern.compile("\"(status|outstanding)\":\"[^\"]*\"");

  @Test
  void withdrawalsDoNotReadTheBanksRecord() {
    invoke(seller, REQUEST);
    invoke(buyer, REQUEST_CREDIT);

    assertThat(listAccessedKeys(seller, "withdraw_loan_request bank=bank loan=L1"))
        .containsExactly("loan-terms/4/2/L1");
    assertThat(
            listAccessedKeys(
                buyer, "withdraw_credit_request bank=bank credit=C1 beneficiary=seller"))
        .containsExactly("credit-terms/4/3/2/C1");
  }

  @ParameterizedTest
  @CsvSource({
    "seller, offer_trade buyer=buyer bank=bank account=main price=1"
        + RECEIPT
        + ", cancel_offer"
        + RECEIPT,
    "seller, ship_lot shipper=barge shipment=B1 destination=port destination_site=gulf"
        + RECEIPT
        + ", cancel_shipment shipper=barge shipment=B1",
    "elevator, request_correction correction=K1 serial=1 reason=typo, cancel_correction warehouse=elevator holder=seller correction=K1",
    "bank, request_reversal reversal=R1 owner=seller account=main amount=1 reason=typo, cancel_reversal bank=bank owner=seller reversal=R1"
  })
  void callerGuardsEveryKeyOfACancellation(String requester, String request, String cancellation) {
    invoke(Map.of("seller", seller, "elevator", elevator, "bank", bank).get(requester), request);

    assertThat(listAccessedKeys(seller, cancellation))
        .allMatch(key -> harness.getGuards(key).contains("seller"));
  }

  @Test
  void titleIsReclaimedWhateverTheBankRecords() {
    presentReceipt();
    harness.deleteEntry("credit/4/C1");
    harness.setTime(MATURITY);

    assertThat(listAccessedKeys(seller, RECLAIM))
        .allMatch(key -> harness.getGuards(key).contains("seller"));

    assertFields("get_receipt" + RECEIPT, "holder=seller", "status=live");
    assertRejected(seller, RECLAIM, "is already reclaimed");
  }

  @Test
  void noRecordContradictsAnEnforcedLoan() {
    invoke(seller, REQUEST);
    invoke(bank, OPEN);
    assertRecordsAgreeWith(GET, "/L1");
    harness.setTime(GRACE_END);

    invoke(bank, ENFORCE);

    assertRecordsAgreeWith(GET, "/L1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noRecordContradictsAClosedCredit(boolean isHonored) {
    presentReceipt();
    harness.setTime(MATURITY);
    invoke(
        isHonored ? bank : seller, isHonored ? "decide_credit credit=C1 decision=honor" : RECLAIM);
    assertThat(listStatusFields("/C1")).allMatch(query(bank, GET_CREDIT)::contains);

    invoke(bank, "close_credit credit=C1");

    assertRecordsAgreeWith(GET_CREDIT, "/C1");
    assertThat(query(elevator, GET_CREDIT)).contains("\"amount\":null");
  }

  private void presentReceipt() {
    invoke(buyer, REQUEST_CREDIT);
    invoke(bank, OPEN_CREDIT);
    invoke(seller, PRESENT);
  }

  private void assertRecordsAgreeWith(String command, String keySuffix) {
    assertThat(listStatusFields(keySuffix)).isNotEmpty().allMatch(query(bank, command)::contains);
  }

  /** Returns those of the last events of the keys. */
  private List<String> listStatusFields(String keySuffix) {
    return harness.listEntries().stream()
        .filter(entry -> entry.key().endsWith(keySuffix))
        .map(
            entry ->
                new GrainRecordFormatter()
                    .formatValue(
                        entry.key(),
                        entry.value(),
                        Integer::toString,
                        harness.getSecretReader(bank))
                    .orElseThrow())
        .flatMap(json -> STATUS_FIELD.matcher(json).results())
        .map(match -> match.group())
        .toList();
  }
}
