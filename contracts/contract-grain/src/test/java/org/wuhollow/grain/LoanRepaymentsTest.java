package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Ruling;
import org.wuhollow.testsupport.ExpectedFailure;

/** By weight, the three receipts secure 700, 200 and 100. */
class LoanRepaymentsTest extends LoanTestBase {
  private static final String CHANGE = "request_collateral_change bank=bank loan=L1 receipts=";
  private static final String APPROVE =
      "approve_collateral_change borrower=seller loan=L1 amendment=1";

  @BeforeEach
  void openLoan() {
    issueReceipt(2, "corn", "80000");
    issueReceipt(3, "corn", "40000");
    invoke(seller, REQUEST + " receipts=elevator/1,elevator/2,elevator/3");
    invoke(bank, OPEN);
    invoke(bank, "deposit_cash owner=seller account=main amount=100");
  }

  /** The SDK formats a record once without keys, to find the secrets that it must have revealed. */
  @Test
  void formatterRequestsEverySecretOfTheTermsWithoutKnowingAny() {
    invoke(seller, REPAY + " amount=1");
    String key = "loan-terms/4/2/L1";
    byte[] value = harness.findEntry(key).orElseThrow().value();
    List<SecretAmount> requested = new ArrayList<>();
    var recorder =
        new SecretReader() {
          @Override
          public OptionalLong findUnits(byte[] encrypted) {
            requested.add(new SecretAmount.Stored(encrypted));
            return OptionalLong.empty();
          }
        };

    var _ = new GrainRecordFormatter().formatValue(key, value, Integer::toString, recorder);

    LoanTerms terms = LoanTerms.decode(value);
    assertThat(requested)
        .contains(terms.principal().amount(), terms.interest(), terms.servicing().repaid());
  }

  @Test
  void shareThatRoundsToZeroIsFreedOnlyWithAPayment() {
    invoke(seller, CHANGE + "elevator/1,elevator/2 shares=0.001,1000");
    invoke(bank, APPROVE);

    assertRejected(seller, REPAY + " release=1", "round to 0");
    invoke(seller, REPAY + " amount=0.01 release=1");
    assertFields("get_receipt" + RECEIPT, "status=live");
  }

  @Test
  void enforcementTakesOnlyTheReceiptsWithUnpaidShares() {
    invoke(seller, REPAY + " amount=699.99");
    assertFields("get_receipt" + RECEIPT, "status=pledged");
    invoke(seller, REPAY + " amount=0.02 release=1");
    assertFields(seller, GET, "release_amount=199.99", "release_amount=299.99");
    invoke(seller, REPAY + " release=1");
    harness.setTime(GRACE_END);

    invoke(bank, ENFORCE);

    assertCash("seller", "100.00");
    assertFields("get_receipt" + RECEIPT, "holder=seller", "status=live");
    assertFields("get_receipt warehouse=elevator serial=2", "holder=seller", "status=live");
    assertFields("get_receipt warehouse=elevator serial=3", "holder=bank");
  }

  @ParameterizedTest
  @CsvSource({"699.99, 1, 0", "700, 0, 1", "900, 1, 2", "999.99, 3, 2", "1000, 0, 3", "1000, 2, 3"})
  void wrongReleaseCountIsRejectedWithTheRightOne(
      String amount, int statedCount, int expectedCount) {
    String repayment = REPAY + " amount=" + amount + " release=";

    assertRejected(seller, repayment + statedCount, "release=" + expectedCount);

    invoke(seller, repayment + expectedCount);
    assertFields(GET, expectedCount == 3 ? "status=repaid" : "status=open");
  }

  @Test
  void sharesOfAnAmendmentDivideWhatIsOutstanding() {
    invoke(seller, REPAY + " amount=600");
    assertRejected(seller, CHANGE + "elevator/3,elevator/1 shares=1", "shares has 1 items");
    invoke(seller, CHANGE + "elevator/3,elevator/1 shares=25,75");

    invoke(bank, APPROVE);

    assertFields(bank, GET, "release_amount=100.00", "release_amount=400.00");
  }

  @Test
  void pendingAmendmentCannotPledgeAFreedReceiptAgain() {
    invoke(seller, CHANGE + "elevator/1");

    invoke(seller, REPAY + " release=1");

    assertRejected(bank, APPROVE, "is not pending");
  }

  @Test
  void onlyThePartiesReadTheAmounts() {
    invoke(seller, REPAY + " amount=1");

    assertThat(query(elevator, GET))
        .contains(
            "\"principal\":null",
            "\"repayment\":null",
            "\"repaid\":null",
            "\"outstanding\":null",
            "\"release_amount\":null");
  }

  /** Each change would make a concurrent enforcement conflict. */
  @Test
  void borrowerHasFewChangesAfterTheDisputePeriod() {
    harness.setTime(DISPUTE_END);

    assertRejected(seller, REPAY + " amount=9.99", "must be at least 10.00 USD");
    invoke(seller, REPAY + " amount=10");
    IntStream.range(0, 100).forEach(_ -> invoke(seller, CHANGE + "elevator/1"));
    assertRejected(seller, CHANGE + "elevator/1", "is limited to 100 amendments");
    invoke(seller, REPAY + " amount=989.99 release=2");
    // The minimum does not apply to the last payment, however small that is.
    invoke(seller, REPAY + " amount=0.01 release=1");
    assertFields(GET, "status=repaid");
    assertFields("get_receipt warehouse=elevator serial=3", "holder=seller", "status=live");
  }

  @ParameterizedTest
  @CsvSource({
    "2030-06-01T00:00:00Z, 2030-05-18T00:00:00Z",
    "2030-02-03T00:00:00Z, 2030-02-02T00:00:00Z"
  })
  void loanCannotBeOpenedTooLateForARepayment(Instant maturity, Instant deadline) {
    issueReceipt(4, "corn", "5000bu");
    harness.setTime(Instant.parse("2030-02-01T00:00:00Z"));
    invoke(seller, REQUEST + " receipts=elevator/4 loan=L3 maturity=" + maturity);

    harness.setTime(deadline);
    assertRejected(bank, OPEN + " loan=L3", "lapsed at " + deadline);
    harness.setTime(deadline.minusMillis(1));
    invoke(bank, OPEN + " loan=L3");
  }

  @Test
  void partialRepaymentNeedsNoReleaseCountAfterAMajoritysRelease() {
    invoke(seller, DISPUTE);
    voteByMajority("release");

    invoke(seller, REPAY + " amount=950");
    invoke(seller, REPAY + " amount=10");

    assertFields(seller, GET, "status=open", "outstanding=40.00");
    assertRejected(seller, REPAY + " amount=40", "repeat the call without amount and release");
    assertRejected(seller, REPAY + " release=1", "repeat the call without release");
    invoke(seller, REPAY);
    assertFields(GET, "status=repaid");
    assertCash("seller", "0.00");
  }

  @Test
  void rulingUnderAMembersOwnIdIsNotDecoded() {
    byte[] value = new Ruling(Ruling.Decision.RELEASE, List.of()).encode();
    var formatter = new GrainRecordFormatter();

    assertThat(formatter.formatValue("ruling/4/2/2/L1", value, Integer::toString)).isEmpty();
    assertThat(
            formatter.formatValue(GrainKeys.buildRulingKey(4, 2, "L1"), value, Integer::toString))
        .isPresent();
  }

  /** A transaction cannot branch on an amount, and the end of a loan is public. */
  @Test
  @ExpectedFailure("after a majority's release, the last payment must omit its amount")
  void wholeRestAsAmountEndsAReleasedLoan() {
    invoke(seller, DISPUTE);
    voteByMajority("release");

    assertThatCode(() -> invoke(seller, REPAY + " amount=1000")).doesNotThrowAnyException();

    assertFields(GET, "status=repaid");
  }
}
