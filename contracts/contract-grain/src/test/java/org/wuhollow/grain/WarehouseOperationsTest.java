package org.wuhollow.grain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.ServiceLoader;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.spi.Change;
import org.wuhollow.contract.spi.SimulationResult;

class WarehouseOperationsTest extends GrainTestBase {
  private static final String ISSUE =
      "issue_receipt site=ames owner=seller commodity=corn grade=2 ";

  @Test
  void isFoundByTheServiceLoader() {
    assertThat(ServiceLoader.load(Contract.class))
        .extracting(contract -> contract.getDescriptor().name())
        .containsExactly("grain");
  }

  @Test
  void computesNetWeightAfterShrink() {
    assertThat(
            invoke(
                elevator,
                ISSUE + "ticket=T2 serial=2 gross=80000 tare=26480 moisture=18.5 crop_year=2029"))
        .containsExactly("elevator", "seller");
    assertFields(
        "get_receipt warehouse=elevator serial=2",
        "quantity=50897.520",
        "bushels=908.88",
        "holder=seller",
        "ticket=T2");
    assertFields(
        "get_lot warehouse=elevator ticket=T2",
        "gross=80000.000",
        "moisture=18.50",
        "crop_year=2029");
    assertCornStock("330897.520");
  }

  @Test
  void dryGrainGainsNoWeight() {
    invoke(elevator, ISSUE + "ticket=T2 serial=2 gross=1000 moisture=12");
    assertFields("get_receipt warehouse=1 serial=2", "quantity=1000.000");
  }

  @Test
  void changesTheStockWithoutReadingIt() {
    SimulationResult result =
        harness.invoke(seller, "redeem_receipt", "warehouse=elevator", "serial=1").result();
    assertThat(result.keys())
        .filteredOn(access -> access.change() instanceof Change.Add)
        .singleElement()
        .extracting(SimulationResult.KeyAccess::readVersion)
        .isEqualTo(SimulationResult.NOT_READ);
  }

  @Test
  void redeemsInPartsAndNeverReusesASerialOrTicket() {
    invoke(seller, "redeem_receipt quantity=1000bu" + RECEIPT);
    assertFields("get_receipt" + RECEIPT, "bushels=4000.00", "status=live");
    assertRejected(seller, "redeem_receipt quantity=4001bu" + RECEIPT, "exceeds");
    invoke(seller, "redeem_receipt" + RECEIPT);
    assertCornStock("0.000");
    assertRejected(seller, "redeem_receipt" + RECEIPT, "receipt elevator/1 is redeemed");
    assertRejected(
        elevator, ISSUE + "ticket=T2 serial=1 gross=1", "receipt elevator/1 already exists");
    assertRejected(
        elevator, ISSUE + "ticket=T1 serial=2 gross=1", "ticket elevator/T1 already exists");
  }

  @Test
  void recordsAnAdjustmentAndRefusesLoadOutBeyondTheStock() {
    SimulationResult result =
        harness
            .invoke(
                elevator,
                "adjust_stock",
                "site=ames",
                "commodity=corn",
                "measured=279000",
                "reason=\"wet\" bin")
            .result();
    assertThat(new String(result.events().getFirst().payload(), UTF_8))
        .isEqualTo("{\"difference\":\"-1000.000\",\"reason\":\"\\\"wet\\\" bin\"}");
    assertRejected(seller, "redeem_receipt" + RECEIPT, "has 279000.000 lb of corn in stock");
  }

  @Test
  void rejectsBadArguments() {
    String valid = ISSUE + "ticket=T2 serial=2 gross=100 ";
    assertRejected(elevator, valid + "ticket=a/b", "argument ticket");
    assertRejected(elevator, valid + "site=nowhere", "site elevator/nowhere does not exist");
    assertRejected(elevator, valid + "owner=stranger", "argument owner");
    assertRejected(elevator, valid + "commodity=gold", "one of [corn, soybeans");
    assertRejected(elevator, valid + "tare=100", "no net weight");
    assertRejected(elevator, valid + "moisture=100", "no net weight");
    assertRejected(elevator, valid + "gross=1.0005", "argument gross");
    assertRejected(elevator, valid + "serial=100000000000", "argument serial");
    assertRejected(elevator, valid + "gross=9000000000000000bu", "overflow");
    assertRejected(elevator, valid + "gross=9223372036854775.807", "cannot change by");
    assertRejected(elevator, valid + "memo=" + "m".repeat(16_385), "the limit is 16384");
  }

  @Test
  void requiresTheRoleOfBothOrganizationAndIdentity() {
    String register = "register_site site=new location=Texas license=L3";
    assertRejected(
        new Caller(seller.organization(), "clerk", Set.of(Roles.WAREHOUSE)),
        register,
        "organization seller does not have the role warehouse");
    assertRejected(
        new Caller(port.organization(), "clerk", Set.of(Roles.TRADER)),
        register,
        "identity clerk of port does not have the role warehouse");
    Caller weigher = new Caller(port.organization(), "weigher", Set.of(Roles.WAREHOUSE));
    invoke(weigher, register);
    invoke(seller, "transfer_receipt to=port" + RECEIPT);
    assertRejected(weigher, "redeem_receipt" + RECEIPT, "does not have the role trader");
  }

  @Test
  void listsReceiptsInNumericOrderAndPages() {
    List.of(100, 9, 10).forEach(serial -> issueReceipt(serial, "wheat", "60"));
    assertThat(query("list_receipts warehouse=elevator from_serial=2 limit=2"))
        .containsSubsequence("\"serial\":\"9\"", "\"serial\":\"10\"", "\"next_serial\":\"100\"")
        .doesNotContain("\"serial\":\"1\"");
    assertThat(query("list_receipts warehouse=elevator from_serial=100"))
        .contains("\"serial\":\"100\"")
        .doesNotContain("next_serial");
    assertThat(query("list_receipts warehouse=port")).isEqualTo("{\"receipts\":[]}");
    assertFields("list_sites warehouse=port", "site=gulf", "unit=kg");
  }

  @Test
  void keepsAReceiptCompact() {
    assertThat(harness.findEntry(RECEIPT_KEY).orElseThrow().value()).hasSizeLessThan(32);
  }

  @Test
  void refusesAMoistureThatLooksLikeAFraction() {
    String issue = ISSUE + "ticket=T2 serial=2 gross=1000 ";
    assertRejected(elevator, issue + "moisture=0.18", "'0.18' is ambiguous; write 18% or 0.18%");
    assertRejected(elevator, issue + "moisture=18 base_moisture=0.15", "ambiguous");
    assertRejected(elevator, issue + "moisture=", "argument moisture");
    invoke(elevator, issue + "moisture=18% shrink=0.5%");
    assertFields("get_receipt warehouse=elevator serial=2", "quantity=985.000");
  }

  @Test
  void storesTheWarehousesMemoOnceAndANoteWithItsChangeOnly() {
    String text = "x".repeat(1000);
    String receipt = " warehouse=elevator serial=2";
    assertThat(countWrittenBytes(elevator, ISSUE + "ticket=T2 serial=2 gross=1000 memo=" + text))
        .isBetween(1000, 1100);
    assertThat(countWrittenBytes(seller, "transfer_receipt to=buyer memo=n" + text + receipt))
        .isBetween(1000, 1100);
    assertFields("get_receipt" + receipt, "memo=" + text, "note=n" + text);
    assertThat(countWrittenBytes(buyer, "transfer_receipt to=seller" + receipt)).isLessThan(32);
    assertThat(query("get_receipt" + receipt))
        .contains(formatFields("memo=" + text))
        .doesNotContain("note");
    assertThat(countWrittenBytes(seller, "split_receipt quantities=1,2,3,4 memo=" + text + receipt))
        .isBetween(1000, 1200);
  }

  private int countWrittenBytes(Caller caller, String command) {
    return commit(caller, command).result().keys().stream()
        .mapToInt(
            access -> access.change() instanceof Change.Write write ? write.value().length : 0)
        .sum();
  }

  @Test
  void ticketOfVersionTwoWithALeadingSeparatorStaysUsed() {
    String issue = "issue_receipt site=ames owner=seller grade=2 commodity=corn gross=1 ticket=";
    invoke(elevator, issue + ".1.0 serial=8");
    forgeRecord("lot/1/1-0", harness.findEntry("lot/1/1").orElseThrow().value());
    harness.deleteEntry("lot/1/1");

    assertRejected(elevator, issue + "1 serial=9", "already exists as .1.0");
  }
}
