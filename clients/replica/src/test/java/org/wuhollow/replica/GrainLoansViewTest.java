package org.wuhollow.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.RecordFormatter;
import org.wuhollow.contract.testing.ContractHarness;
import org.wuhollow.grain.GrainContract;
import org.wuhollow.testsupport.PostgresServer;

/** Replicates the records of the real grain contract into a real PostgreSQL. */
@Timeout(300)
class GrainLoansViewTest {
  private final ContractHarness harness = new ContractHarness(new GrainContract());
  private final Caller elevator = harness.addOrganization("elevator", "warehouse");
  private final Caller seller = harness.addOrganization("seller", "trader");
  private final Caller bank = harness.addOrganization("bank", "bank");

  @Test
  void viewHasWhatIsOutstandingAndTheReceiptsThatArePledged() throws Exception {
    invoke(elevator, "register_site site=ames location=Iowa license=L1");
    invoke(bank, "open_account account=main owner=seller");
    invoke(bank, "open_account account=main owner=bank");
    invoke(bank, "deposit_cash account=main owner=bank amount=1000");
    List<String> loans = List.of("enforced", "open", "released", "repaid", "requested");
    for (String loan : loans) {
      int serial = loans.indexOf(loan);
      invoke(
          elevator,
          "issue_receipt site=ames owner=seller grade=2 commodity=corn gross=9 ticket=T"
              + serial
              + " serial="
              + serial);
      invoke(
          seller,
          "request_loan bank=bank account=main principal=100 interest=5 maturity=2030-06-01T00:00:00Z loan="
              + loan
              + " receipts=elevator/"
              + serial);
      if (!loan.equals("requested")) {
        invoke(bank, "open_loan borrower=seller bank_account=main loan=" + loan);
        invoke(seller, "repay_loan bank=bank amount=30.25 loan=" + loan);
        invoke(
            seller,
            "request_collateral_change bank=bank loan=" + loan + " receipts=elevator/" + serial);
      }
    }
    invoke(seller, "repay_loan bank=bank loan=repaid");
    invoke(seller, "dispute_loan bank=bank loan=released");
    for (Caller voter : List.of(elevator, seller)) {
      invoke(voter, "decide_dispute bank=bank borrower=seller loan=released decision=release");
    }
    harness.setTime(Instant.parse("2030-07-01T00:00:00Z"));
    invoke(bank, "enforce_loan loan=enforced");

    assertThat(
            selectFromReplica(
                "SELECT loan, status, outstanding::numeric(9, 2), jsonb_array_length(receipts), amendment IS NOT NULL FROM shop.loans ORDER BY loan"))
        .containsExactly(
            "enforced|enforced|0.00|1|f",
            "open|open|74.75|1|t",
            "released|open|74.75|0|f",
            "repaid|repaid|0.00|1|f",
            "requested|requested|0.00|1|f");
  }

  private List<String> selectFromReplica(String query) throws Exception {
    RecordFormatter formatter = new GrainContract().getRecordFormatter();
    var ledger = new FakeLedger(formatter.listRecordTypes());
    for (var entry : harness.listEntries()) {
      ledger.addBlock(
          FakeLedger.createWrite(
              entry.key(),
              formatter
                  .formatValue(
                      entry.key(), entry.value(), Integer::toString, harness.getSecretReader(bank))
                  .orElse(null)));
    }
    try (var server = new PostgresServer()) {
      String url = server.createDatabase("");
      var range = new Replicator.Range(OptionalLong.of(0), ledger.fetchHeight());
      new Replicator(ledger, new DatabaseAddress(url, null), range, _ -> {}, Duration.ofMinutes(4))
          .replicate();
      return PostgresServer.executeSql(url, query);
    }
  }

  private void invoke(Caller caller, String command) {
    String[] words = command.split(" ", -1);
    harness.invoke(caller, words[0], Arrays.copyOfRange(words, 1, words.length));
  }
}
