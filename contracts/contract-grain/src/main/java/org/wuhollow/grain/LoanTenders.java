package org.wuhollow.grain;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.TermsStatus;

/**
 * A borrower's standing offers to repay loans, which it records without the bank. Each account has
 * a queue of the loans that it is tendered for, so that the same cash covers only one.
 *
 * <p>A tender is final at the end of the grace period. A later change is the borrower's forgery,
 * and must not invalidate an enforcement.
 */
record LoanTenders(Request request, LoanId id, LoanTerms terms) {
  /** Far exceeds the lag of an endorser, whose snapshot must hold the final tender. */
  private static final long FINALITY_MARGIN_MS = Duration.ofDays(1).toMillis();

  private static final int MAX_QUEUE_LENGTH = 32;

  /**
   * An enforcement conflicts with each change of a tender, so one changes only to become covered.
   */
  void putTender(String account) {
    request.requireBefore(
        terms.computeGraceEndMs(),
        () -> "the period for a tender of " + id.describeLoan(request.state()) + " ended at ");
    Optional<String> earlierAccount =
        findAccount(id).filter(name -> readQueue(name).contains(id.name()));
    boolean wasCovered = earlierAccount.filter(this::isCoveredBy).isPresent();
    List<String> queue = new ArrayList<>(readQueue(account));
    queue.removeIf(id.name()::equals);
    if (queue.size() >= MAX_QUEUE_LENGTH) {
      // This reads former collateral, whose changes by the bank would invalidate the tender.
      queue.removeIf(name -> getTenderedAmount(name, account) == 0);
    }
    queue.add(id.name());
    if (queue.size() > MAX_QUEUE_LENGTH) {
      throw new ContractRejection(
          "account "
              + account
              + " is tendered for "
              + MAX_QUEUE_LENGTH
              + " open loans, which is the limit; use another account");
    }
    request.context().put(buildQueueKey(account), String.join(",", queue).getBytes(UTF_8));
    request.context().put(id.buildTenderKey(), account.getBytes(UTF_8));
    if (earlierAccount.isPresent() && (wasCovered || !isCoveredBy(account))) {
      throw new ContractRejection(
          "the repayment of "
              + id.describeLoan(request.state())
              + " is already tendered from account "
              + earlierAccount.get()
              + "; a tender can move only from an account that does not cover it to one that does");
    }
  }

  /** Returns the tendered account, if it holds all that is due on this and earlier tenders. */
  Optional<String> findCoveringAccount() {
    return findAccount(id).filter(this::isCoveredBy);
  }

  void requireEnforceable() {
    if (!request.state().isMember(id.borrowerId())) {
      // A former member's cash is frozen, so it can never be collected.
      return;
    }
    String message = "the repayment of " + id.describeLoan(request.state()) + " is tendered";
    if (findCoveringAccount().isPresent()) {
      throw new ContractRejection(
          message + " in full, so it cannot be enforced; use collect_repayment");
    }
    // Contract version 2 kept no queue, and granted this period to any tender with enough cash.
    long endMs = terms.computeGraceEndMs();
    if (findAccount(id)
        .filter(
            account ->
                request.hasPassed(endMs)
                    || hasBalance(account, terms.computeOutstanding().minorUnits()))
        .isPresent()) {
      request.requirePassed(endMs, () -> message + ", so it cannot be enforced before ");
    }
  }

  private boolean isCoveredBy(String account) {
    List<String> queue = readQueue(account);
    if (!queue.contains(id.name())) {
      return false;
    }
    long required = terms.computeOutstanding().minorUnits();
    for (String earlierName : queue.subList(0, queue.indexOf(id.name()))) {
      // Each needless read or bound would let the borrower invalidate an enforcement.
      if (!hasGraceEnded(new LoanId(id.bankId(), id.borrowerId(), earlierName), 0)
          && !hasBalance(account, required)) {
        return false;
      }
      long amount = getTenderedAmount(earlierName, account);
      if (amount > Long.MAX_VALUE - required) {
        return false;
      }
      required += amount;
    }
    return hasBalance(account, required);
  }

  /** Records no read, since a maturity never changes. An unknown loan has no tender to protect. */
  private boolean hasGraceEnded(LoanId loan, long marginMs) {
    ContractContext context = request.context();
    return GrainState.decodeRecord(
            context.getSnapshotKeys().findEntry(loan.buildTermsKey()), LoanTerms::decode)
        .map(loanTerms -> context.getTimestampMs() - marginMs >= loanTerms.computeGraceEndMs())
        .orElse(true);
  }

  /** Returns 0 for a loan that has ended, or whose tender now names another account. */
  private long getTenderedAmount(String name, String account) {
    GrainState state = request.state();
    var loan = new LoanId(id.bankId(), id.borrowerId(), name);
    // The bank can rewrite its status record, so the collateral tells whether the loan is open.
    return findAccount(loan)
        .filter(account::equals)
        .flatMap(_ -> state.findRecord(loan.buildTermsKey(), LoanTerms::decode))
        .filter(loanTerms -> loanTerms.status() != TermsStatus.PAID)
        .filter(new LoanCollateral(state, loan)::isSecured)
        .map(loanTerms -> loanTerms.computeOutstanding().minorUnits())
        .orElse(0L);
  }

  /** Bounds a value that the borrower's guard could otherwise use to block enforcement. */
  private List<String> readQueue(String account) {
    return findText(buildQueueKey(account), id).stream()
        .flatMap(text -> Arrays.stream(text.split(",", MAX_QUEUE_LENGTH)))
        .filter(GrainArguments::isIdentifier)
        .toList();
  }

  private boolean hasBalance(String account, long minorUnits) {
    String key =
        GrainKeys.buildAccountKey(
            id.bankId(), id.borrowerId(), terms.principal().currency(), account);
    return request.context().isAtLeast(key, minorUnits);
  }

  private String buildQueueKey(String account) {
    return GrainKeys.buildTenderQueueKey(
        id.borrowerId(), id.bankId(), terms.principal().currency(), account);
  }

  private Optional<String> findAccount(LoanId loan) {
    return findText(loan.buildTenderKey(), loan).filter(GrainArguments::isIdentifier);
  }

  /** Records a read while the tender of {@code loan} can still change. */
  private Optional<String> findText(String key, LoanId loan) {
    ContractContext context = request.context();
    boolean isFinal = hasGraceEnded(loan, FINALITY_MARGIN_MS);
    return GrainState.decodeRecord(
        isFinal ? context.getSnapshotKeys().findEntry(key) : context.get(key),
        value -> new String(value, UTF_8));
  }
}
