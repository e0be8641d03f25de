package org.wuhollow.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.wuhollow.system.TestCluster;

/** An offer, a loan, a credit and a reference that begin before the activation and end after it. */
record OpenBusiness(TestCluster cluster, int initialGrainVersion) {
  /** The bank's call, which has one effect however often either release repeats it. */
  static final String DEPOSIT =
      "deposit_cash owner=warehouse1 account=open amount=700 --reference first-deposit";

  /** The serials are above those of the workload. */
  private static final String OFFERED = " warehouse=warehouse1 serial=900000001";

  private static final String PLEDGED = " warehouse=warehouse1 serial=900000002";

  void beginAll() throws Exception {
    Instant deadline = Instant.now().plus(Duration.ofDays(90)).truncatedTo(ChronoUnit.SECONDS);
    commitCall("warehouse1", "register_site site=open location=Iowa license=L1");
    for (int serial : List.of(900000001, 900000002)) {
      commitCall(
          "warehouse1",
          "issue_receipt site=open owner=trader1 commodity=corn grade=2 gross=5600 ticket=open"
              + serial
              + " serial="
              + serial);
    }
    for (String owner : List.of("trader1", "warehouse1", "bank1")) {
      commitCall("bank1", "open_account account=open owner=" + owner);
    }
    commitCall("bank1", "deposit_cash owner=bank1 account=open amount=1000");
    commitCall("bank1", DEPOSIT);
    commitCall(
        "trader1", "offer_trade buyer=warehouse1 price=250 bank=bank1 account=open" + OFFERED);
    commitCall(
        "trader1",
        "request_loan bank=bank1 loan=open receipts=warehouse1/900000002 principal=100 account=open maturity="
            + deadline);
    commitCall("bank1", "open_loan borrower=trader1 loan=open bank_account=open");
    commitCall(
        "warehouse1",
        "request_credit bank=bank1 credit=open beneficiary=trader1 amount=50 commodity=corn quantity=1 account=open expires="
            + deadline);
  }

  /**
   * Returns the transaction's ID. A tender, which grain version 4 has retired, counts as a dispute.
   */
  String disputeLoan() throws Exception {
    return commitCall(
        "trader1",
        (initialGrainVersion < 4 ? "tender_repayment" : "dispute_loan") + " bank=bank1 loan=open");
  }

  void completeAll() throws Exception {
    commitCall("bank1", DEPOSIT);
    commitCall(
        "warehouse1",
        "settle_trade price=250 account=open quantity=5600 unit=lb commodity=corn grade=2 site=open"
            + OFFERED);
    if (initialGrainVersion < 4) {
      commitCall("trader1", "protect_loan bank=bank1 borrower=trader1 loan=open");
    }
    commitCall("warehouse1", "decide_dispute bank=bank1 borrower=trader1 loan=open decision=bar");
    commitCall("trader1", "repay_loan bank=bank1 loan=open amount=40");
    commitCall("trader1", "repay_loan bank=bank1 loan=open");
    assertField(
        "warehouse1", "get_account bank=bank1 owner=warehouse1 account=open", "balance", "450.00");
    assertField(
        "trader1", "get_account bank=bank1 owner=trader1 account=open", "balance", "250.00");
    assertField("bank1", "get_account bank=bank1 owner=bank1 account=open", "balance", "1000.00");
    assertField("trader1", "get_receipt" + OFFERED, "holder", "warehouse1");
    assertField("trader1", "get_receipt" + PLEDGED, "status", "live");
    commitCall("bank1", "open_credit applicant=warehouse1 beneficiary=trader1 credit=open");
  }

  /** Waits for all peers, since the next call can be another member's. */
  private String commitCall(String memberName, String call) throws Exception {
    String id =
        cluster
            .invokeGrain(memberName, call)
            .assertSuccess()
            .parseJson()
            .path("transaction_id")
            .asText();
    cluster
        .getProcesses()
        .waitUntilCaughtUp(cluster.getDirectory().listNodeNames(), TestCluster.TIMEOUT);
    return id;
  }

  private void assertField(String memberName, String query, String field, String expected)
      throws IOException {
    assertThat(
            cluster
                .queryGrain(memberName, query)
                .assertSuccess()
                .parseJson()
                .at("/value/" + field)
                .asText())
        .as(query)
        .isEqualTo(expected);
  }
}
