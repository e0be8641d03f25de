package org.wuhollow.grain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.contract.spi.Change;
import org.wuhollow.contract.spi.SimulationResult;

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
    var sourceWithoutTransactions = new MemoryReportSource(harness, new GrainIndexer());

    for (String serial : List.of("serial=1", "serial=2")) {
      assertThat(
              harness.runReport(
                  seller, sourceWithoutTransactions, "successors", "warehouse=elevator", serial))
          .contains("live")
          .isEqualTo(runReport(seller, "successors warehouse=elevator " + serial));
    }
  }

  @Test
  void positionIsRefusedAfterAWriteThatHidesTheReplacedStock() {
    var write = new Change.Write(IntegerValues.encode(5), null);
    var access = new SimulationResult.KeyAccess("balance/1/ames/corn".getBytes(UTF_8), 1, write);
    byte[] returnValue = "{\"difference\":\"1\"}".getBytes(UTF_8);
    reportSource.recordTransaction(
        "adjust_stock",
        new SimulationResult(List.of(access), List.of(), List.of(), List.of(1), returnValue));

    assertThatThrownBy(() -> runReport(elevator, "daily_position date=2029-12-31"))
        .hasMessageContaining("its position is unknown");
  }

  @Test
  void forgedDifferenceDoesNotChangeTheAdjustedAmount() {
    var forged =
        new Indexer.KeyEffect(
            "adjust_stock",
            "balance/1/ames/corn",
            IntegerValues.encode(5),
            0,
            "{\"difference\":\"1\"}".getBytes(UTF_8),
            true,
            OptionalLong.of(8));
    Map<String, Long> totals = new HashMap<>();

    new GrainIndexer().addTotals(forged, totals::put);

    assertThat(totals).isEqualTo(Map.of("balance/1/ames/corn/ADJUSTED", -3L));
  }
}
