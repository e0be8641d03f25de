package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import org.wuhollow.audit.format.Amount;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Secrets;
import org.wuhollow.audit.grain.GrainRecords.LoanTerms;

/** A repayment pays what the loan records, and frees exactly the receipts whose shares are paid. */
record RepaymentInvariant(
    Effects effects, int bankId, int borrowerId, LoanTerms before, LoanTerms after) {
  private static final String WRONG_PAYMENT =
      "the borrower does not pay what the loan records as repaid";

  /** Without the key of a party, it checks only who pays whom. */
  void checkPayment(int releaseCount, boolean isReleased) {
    Optional<Long> total =
        findUnits(after.principal().amount())
            .flatMap(
                principal ->
                    findUnits(after.interest())
                        .map(interest -> Math.addExact(principal, interest)));
    Optional<Long> repaid = effects.isVersionOne() ? total : findUnits(after.progress().repaid());
    Optional<Long> increase =
        repaid.flatMap(
            units -> findUnits(before.progress().repaid()).map(earlier -> units - earlier));
    List<Secrets.Payment> payments = effects.result.secrets().payments();
    Amount paid =
        payments.isEmpty()
            ? new Amount.Public(increase.orElseThrow(() -> new BadDataException(WRONG_PAYMENT)))
            : payments.getFirst().amount();
    effects.requirePayment(
        bankId,
        new Party(borrowerId, after.customer()),
        Party.ofMember(bankId),
        new GrainRecords.SecretMoney(after.principal().currency(), paid),
        WRONG_PAYMENT);
    if (total.isPresent() && increase.isPresent()) {
      long outstanding = total.get() - repaid.orElseThrow();
      // Before contract version 5, a receipt whose share rounds to 0 was freed by a payment of 0.
      require(
          (increase.get() > 0 || (increase.get() == 0 && releaseCount > 0)) && outstanding >= 0,
          "the repaid amount does not rise, or exceeds principal and interest");
      require(findUnits(paid).equals(increase), WRONG_PAYMENT);
      // From contract version 5, a partial repayment need not count the shares of released
      // receipts.
      if (isReleased && releaseCount == 0 && outstanding > 0) {
        return;
      }
      findUnits(before.shares().repaidBefore())
          .ifPresent(
              earlier ->
                  require(
                      releaseCount == countPaidShares(total.get() - earlier, outstanding),
                      "it frees other receipts than those whose shares are paid"));
    }
  }

  private int countPaidShares(long sharedDebt, long outstanding) {
    List<Long> shares = before.shares().current();
    long remainingShare = shares.stream().reduce(0L, Math::addExact);
    var totalShare = BigDecimal.valueOf(Math.addExact(before.shares().freed(), remainingShare));
    int count = 0;
    for (long share : shares) {
      remainingShare -= share;
      if (remainingShare > 0
          && outstanding
              <= BigDecimal.valueOf(sharedDebt)
                  .multiply(BigDecimal.valueOf(remainingShare))
                  .divide(totalShare, 0, RoundingMode.HALF_UP)
                  .longValueExact()) {
        count++;
      }
    }
    return outstanding == 0 ? before.collateral().size() : count;
  }

  private Optional<Long> findUnits(Amount amount) {
    return effects.opener.findUnits(amount);
  }
}
