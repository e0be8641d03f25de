package org.wuhollow.grain;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** 5,000 bushels of corn are 127,005.864 kg, which convert back to 280,000.001 lb. */
class UnitConversionTest extends GrainTestBase {
  @Test
  void creditInPoundsIsHonoredForTheSameBushelsInKilograms() {
    presentReceipt("5000bu");

    invoke(bank, "decide_credit credit=C1 decision=honor");

    assertFields("get_receipt warehouse=port serial=1", "holder=buyer");
  }

  @ParameterizedTest
  @ValueSource(strings = {"127005.863", "127005.865", "9000000000000000"})
  void otherWeightIsADiscrepancy(String weight) {
    presentReceipt(weight);

    assertRejected(bank, "decide_credit credit=C1 decision=honor", "not within 0.00%");
    invoke(bank, "decide_credit credit=C1 decision=refuse");
  }

  @Test
  void deliveryOfTheSameBushelsHasNoLoss() {
    invoke(
        seller,
        "ship_lot shipper=barge shipment=B1 destination=port destination_site=gulf tolerance=0"
            + RECEIPT);
    invoke(barge, "accept_shipment shipment=B1");

    invoke(port, "deliver_shipment shipper=barge shipment=B1 ticket=P1 serial=1 gross=5000bu");

    assertFields("get_shipment shipper=barge shipment=B1", "loss=0.000");
  }

  private void presentReceipt(String weight) {
    invoke(
        port,
        "issue_receipt site=gulf owner=seller grade=2 ticket=P1 serial=1 commodity=corn gross="
            + weight);
    invoke(
        buyer,
        "request_credit bank=bank credit=C1 beneficiary=seller amount=1 commodity=corn quantity=5000bu account=main expires=2030-06-01T00:00:00Z");
    invoke(bank, "open_credit applicant=buyer beneficiary=seller credit=C1");
    invoke(seller, "present_documents bank=bank credit=C1 account=main warehouse=port serial=1");
  }
}
