package org.wuhollow.grain;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.wuhollow.contract.Caller;

/**
 * Commands for loan L1, of 900 and an interest of 100. Four of the seven members are a majority.
 */
abstract class LoanTestBase extends GrainTestBase {
  static final Instant MATURITY = Instant.parse("2030-06-01T00:00:00Z");
  static final Instant GRACE_END = MATURITY.plus(Duration.ofDays(3));
  static final Instant DISPUTE_END = GRACE_END.plus(Duration.ofDays(14));
  static final String REQUEST =
      "request_loan bank=bank loan=L1 receipts=elevator/1 principal=900 interest=100 account=main maturity="
          + MATURITY;
  static final String OPEN = "open_loan borrower=seller loan=L1 bank_account=main";
  static final String REPAY = "repay_loan bank=bank loan=L1";
  static final String DISPUTE = "dispute_loan bank=bank loan=L1";
  static final String DECIDE = "decide_dispute bank=bank borrower=seller loan=L1 decision=";
  static final String ENFORCE = "enforce_loan loan=L1";
  static final String GET = "get_loan bank=bank borrower=seller loan=L1";

  void voteByMajority(String decision) {
    List.of(seller, buyer, otherBank, port).forEach(voter -> invoke(voter, DECIDE + decision));
  }

  /** Commits a command and returns the keys that it reads or changes. */
  List<String> listAccessedKeys(Caller caller, String command) {
    return commit(caller, command).result().keys().stream()
        .map(access -> new String(access.key(), UTF_8))
        .toList();
  }
}
