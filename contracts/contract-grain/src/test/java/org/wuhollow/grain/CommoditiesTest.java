package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.CommodityDefinition;

class CommoditiesTest extends GrainTestBase {
  private static final String ISSUE =
      "issue_receipt site=ames owner=seller grade=2 ticket=T2 serial=2 commodity=Sunflowers gross=1000bu moisture=11";
  private static final String SUNFLOWERS = " warehouse=elevator serial=2";

  private void defineSunflowers(int poundsPerBushel, boolean isRetired) {
    harness.setCommodities(
        List.of(new CommodityDefinition("sunflowers", poundsPerBushel, 1000, isRetired)));
  }

  @Test
  void addedCommodityIsStoredWithItsBushelWeightAndBaseMoisture() {
    assertRejected(elevator, ISSUE, "must be one of [corn, soybeans,");
    defineSunflowers(28, false);
    invoke(elevator, ISSUE);
    String[] expectedFields = {"commodity=sunflowers", "quantity=27608.000", "bushels=986.00"};
    assertFields("get_receipt" + SUNFLOWERS, expectedFields);
    assertFields("get_balance warehouse=elevator site=ames commodity=sunflowers", expectedFields);
    assertFields(
        "list_commodities", "commodity=rice", "pounds_per_bushel=28", "base_moisture=10.00");
    assertThat(runReport(seller, "holding_totals commodity=sunflowers"))
        .contains(formatFields("bushels=986.00"));
    String key = "receipt/1/000000000002";
    assertThat(
            new GrainRecordFormatter()
                .formatValue(key, harness.findEntry(key).orElseThrow().value(), Integer::toString))
        .get()
        .asString()
        .contains(formatFields(expectedFields));
  }

  @Test
  void retiredCommodityCanStillBeSoldAndLoadedOut() {
    defineSunflowers(28, false);
    invoke(elevator, ISSUE);
    defineSunflowers(28, true);
    assertRejected(elevator, ISSUE.replace("2", "3"), "have retired the commodity sunflowers");
    assertRejected(
        buyer,
        "request_credit bank=bank credit=C1 beneficiary=seller amount=1 commodity=sunflowers quantity=1 expires=2031-01-01T00:00:00Z account=main",
        "have retired");
    invoke(
        seller, "offer_trade buyer=buyer price_per_bushel=2 bank=bank account=main" + SUNFLOWERS);
    settleSunflowers();
    invoke(buyer, "redeem_receipt" + SUNFLOWERS);
  }

  @Test
  void buyerRefusesAReceiptWithAnotherBushelWeightThanTheTable() {
    defineSunflowers(28, false);
    invoke(elevator, ISSUE);
    invoke(seller, "offer_trade buyer=buyer price=1972 bank=bank account=main" + SUNFLOWERS);
    defineSunflowers(56, false);
    assertThatThrownBy(this::settleSunflowers).hasMessageContaining("not for");
  }

  @Test
  void defaultCommodityKeepsItsBushelWeight() {
    harness.setCommodities(List.of(new CommodityDefinition("corn", 60, 1550, false)));
    assertThat(query("list_commodities"))
        .contains(
            "{\"commodity\":\"corn\",\"pounds_per_bushel\":\"56\",\"base_moisture\":\"15.50\"}");
  }

  private void settleSunflowers() {
    invoke(
        buyer,
        "settle_trade price=1972 account=main quantity=27608 site=ames commodity=sunflowers grade=2 unit=lb"
            + SUNFLOWERS);
  }
}
