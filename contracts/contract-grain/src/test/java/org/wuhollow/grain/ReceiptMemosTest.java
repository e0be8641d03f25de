package org.wuhollow.grain;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.junit.jupiter.api.Test;
import org.wuhollow.grain.model.Receipt;

class ReceiptMemosTest extends GrainTestBase {
  @Test
  void textThatAHolderOfVersionOneCouldWriteIsNotTheWarehousesMemo() {
    writeTexts(new Receipt.Memos(false, false, "clean", ""));

    assertFieldAcrossTransfers("legacy_memo=clean");
  }

  @Test
  void textThatVersionTwoMovedIsNotTheWarehousesMemo() {
    writeTexts(new Receipt.Memos(true, false, "", ""));
    forgeRecord("memo/1/1", "clean".getBytes(UTF_8));

    assertFieldAcrossTransfers("legacy_memo=clean");
  }

  @Test
  void memoOfAnUnchangedReceiptOfVersionOneStaysTheWarehouses() {
    writeTexts(new Receipt.Memos(false, false, "insured", ""));
    harness.putEntry(harness.findEntry("lot/1/T1").orElseThrow());

    assertFieldAcrossTransfers("memo=insured");
  }

  private void writeTexts(Receipt.Memos memos) {
    Receipt receipt = Receipt.decode(harness.findEntry(RECEIPT_KEY).orElseThrow().value());
    forgeRecord(RECEIPT_KEY, receipt.withMemos(memos).encode(), seller.organization().id());
  }

  private void assertFieldAcrossTransfers(String field) {
    assertFields("get_receipt" + RECEIPT, field);
    invoke(seller, "transfer_receipt to=buyer" + RECEIPT);
    invoke(buyer, "transfer_receipt to=seller memo=back" + RECEIPT);
    assertFields("get_receipt" + RECEIPT, field, "note=back");
  }
}
