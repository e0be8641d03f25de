package org.wuhollow.grain;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.Secrets;
import org.wuhollow.grain.model.Loan;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.SecretMoney;

/**
 * Repays a loan share by share. A transaction cannot branch on an amount, so the caller states how
 * many receipts its payment frees, and two checks prove that number.
 */
record LoanRepayments(Request request, LoanId id, LoanTerms terms) {
  private static final SecretAmount MINOR_UNIT = SecretAmount.ofPublic(1);

  static void repayLoan(Request request) {
    LoanId id = LoanId.parseAsBorrower(request);
    new LoanRepayments(request, id, id.getOpenTerms(request.state())).applyPayment();
  }

  private void applyPayment() {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    String currency = terms.principal().currency();
    int releaseCount = parseReleaseCount();
    SecretMoney payment =
        arguments.isPresent("amount")
            ? arguments.getSecretMoney("amount", currency, 1, List.of(id.bankId()))
            : terms.principal().withAmount(terms.computeReleaseAmount(releaseCount));
    if (!arguments.isPresent("amount")) {
      requirePositive(payment.amount(), releaseCount);
    }
    checkPayment(payment.amount(), releaseCount);
    String account =
        arguments.isPresent("account") ? arguments.getIdentifier("account") : terms.account();
    // Otherwise the bank could freeze the borrower's accounts, and then enforce the loan.
    state.transferCashDespiteFreeze(
        id.toBorrowerAccount(terms, account),
        id.toBankAccount(currency, terms.servicing().bankAccount()),
        payment);
    SecretMoney repaid =
        payment
            .withAmount(terms.servicing().repaid().add(payment.amount()))
            .toStorable(request.context().getSecrets());
    id.putTerms(request, terms.withRepaid(repaid.amount(), releaseCount));
    if (!id.isReleased(state)) {
      var collateral = new LoanCollateral(state, id, terms.customer());
      terms
          .collateral()
          .subList(0, releaseCount)
          .forEach(item -> collateral.releaseReceipt(terms, item));
    }
    if (releaseCount == terms.collateral().size()) {
      id.findLoan(state)
          .ifPresent(
              loan ->
                  request
                      .context()
                      .put(id.buildStatusKey(), loan.withStatus(Loan.Status.REPAID).encode()));
    }
  }

  private int parseReleaseCount() {
    GrainArguments arguments = request.arguments();
    boolean hasAmount = arguments.isPresent("amount");
    if (arguments.isPresent("release")) {
      return (int) arguments.getLong("release", hasAmount ? 0 : 1, terms.collateral().size());
    }
    return hasAmount ? 0 : terms.collateral().size();
  }

  /** The share of a very small receipt can round to 0. */
  private void requirePositive(SecretAmount releaseAmount, int releaseCount) {
    String reason =
        id.isReleased(request.state())
            ? "are paid, and a majority has released them; repeat the call without release"
            : "round to 0; any amount frees them, so pay one with that release";
    request
        .context()
        .getSecrets()
        .requireAtLeast(
            releaseAmount,
            MINOR_UNIT,
            unused -> "the shares of the first " + releaseCount + " receipts " + reason);
  }

  /** Too low a count is rejected too, or the bank could take a receipt whose share is paid. */
  private void checkPayment(SecretAmount amount, int releaseCount) {
    Secrets secrets = request.context().getSecrets();
    SecretAmount outstanding = terms.computeOutstanding();
    secrets.requireAtLeast(
        outstanding,
        amount,
        reader ->
            "amount "
                + describeAmount(amount, reader)
                + " exceeds the outstanding "
                + describeAmount(outstanding, reader)
                + " of "
                + id.describeLoan(request.state()));
    if (releaseCount == 0 && id.isReleased(request.state())) {
      // No receipt is left to free. Only the end of the loan must still be public.
      secrets.requireAtLeast(
          outstanding,
          amount.add(MINOR_UNIT),
          reader ->
              "amount "
                  + describeAmount(amount, reader)
                  + " is all that is outstanding, which ends the loan; repeat the call without amount and release");
      checkOverdueMinimum(amount);
      return;
    }
    Secrets.Message wrongCount =
        reader ->
            "amount "
                + describeAmount(amount, reader)
                + " does not free exactly "
                + releaseCount
                + " receipts; repeat the call with that amount and release="
                + countPaidShares(amount, reader);
    if (releaseCount < terms.collateral().size()) {
      secrets.requireAtLeast(
          terms.computeReleaseAmount(releaseCount + 1), amount.add(MINOR_UNIT), wrongCount);
    }
    if (releaseCount > 0) {
      secrets.requireAtLeast(amount, terms.computeReleaseAmount(releaseCount), wrongCount);
    } else {
      checkOverdueMinimum(amount);
    }
  }

  /** Each payment invalidates a pending enforcement, so their number must be limited. */
  private void checkOverdueMinimum(SecretAmount amount) {
    long disputeEndMs = terms.computeDisputeEndMs();
    if (request.bindToSideOf(disputeEndMs)) {
      SecretAmount minimum =
          terms
              .computeRepayment()
              .multiply(
                  BigDecimal.ONE, BigDecimal.valueOf(LoanOperations.MAX_OVERDUE_CHANGE_COUNT));
      request
          .context()
          .getSecrets()
          .requireAtLeast(
              amount,
              minimum,
              reader ->
                  "a partial repayment must be at least "
                      + describeAmount(minimum, reader)
                      + " since "
                      + Instant.ofEpochMilli(disputeEndMs));
    }
  }

  private long countPaidShares(SecretAmount amount, SecretReader reader) {
    return IntStream.rangeClosed(1, terms.collateral().size())
        .filter(
            count ->
                GrainState.selectReader(reader, id.getBorrower(terms))
                    .findAmount(amount.subtract(terms.computeReleaseAmount(count)))
                    .filter(excess -> excess.signum() >= 0)
                    .isPresent())
        .count();
  }

  private String describeAmount(SecretAmount amount, SecretReader reader) {
    return terms
        .principal()
        .withAmount(amount)
        .describe(GrainState.selectReader(reader, id.getBorrower(terms)));
  }
}
