package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.testsupport.ExpectedFailure;

/** Reports about the opening balances, and about the time of contract version 1. */
class EarlierHistoryTest extends GrainTestBase {
  @Test
  void receiptThatEndedInTheInitialStateHasItsSuccessors() {
    issueReceipt(2, "corn", "9");
    invoke(seller, "split_receipt quantities=1" + RECEIPT);
    String shipping =
        "ship_lot warehouse=elevator serial=2 shipper=barge destination=port destination_site=gulf shipment=";
    invoke(seller, shipping + "B1");
    invoke(seller, shipping + "B2");
    invoke(barge, "accept_shipment shipment=B2");
    var sourceWithoutTransactions = new MemoryReportSource(harness);

    for (String serial : List.of("serial=1", "serial=2")) {
      assertThat(
              harness.runReport(
                  seller, sourceWithoutTransactions, "successors", "warehouse=elevator", serial))
          .contains("live")
          .isEqualTo(runReport(seller, "successors warehouse=elevator " + serial));
    }
  }

  @Test
  @ExpectedFailure("an adjustment with a forged difference falsifies the stock at earlier heights")
  void forgedDifferenceDoesNotChangeTheEarlierStock() {
    byte[] returnValue =
        commit(elevator, "adjust_stock site=ames commodity=corn measured=279999 reason=count")
            .result()
            .returnValue();
    var forged =
        new Indexer.KeyEffect(
            "adjust_stock", "balance/1/ames/corn", IntegerValues.encode(5), 0, returnValue);

    assertThat(new GrainIndexer().findReplacedInteger(forged))
        .isIn(OptionalLong.empty(), OptionalLong.of(280_000_000));
  }
}
