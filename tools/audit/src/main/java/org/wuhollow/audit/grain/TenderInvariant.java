package org.wuhollow.audit.grain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.wuhollow.audit.format.BadDataException.require;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.wuhollow.audit.format.Amount;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.grain.GrainRecords.LoanTerms;
import org.wuhollow.audit.state.StateValue;

/** Before contract version 4, a funded tender kept a loan from being enforced. */
record TenderInvariant(Effects effects, int bankId, int borrowerId, String name, LoanTerms terms) {
  private static final long TENDER_PERIOD_MS = Duration.ofDays(14).toMillis();

  static void check(Effects effects) {
    Optional<Effects.Change> tender = effects.findChange("tender");
    require(
        tender.isPresent() == effects.isFunction("tender_repayment"),
        "exactly tender_repayment records a tender");
    require(
        tender.isPresent() || effects.findChange("tender-queue").isEmpty(),
        "it changes a queue of tenders without a tender");
    require(
        tender.isEmpty() || tender.get().getOrganizationId(1) == effects.proposal.organizationId(),
        "the tender is not the caller's");
    require(
        !effects.hasDisputes() || !effects.isFunction("tender_repayment", "collect_repayment"),
        "it is retired");
  }

  void checkCollection() {
    require(
        effects.proposal.timestampMs() >= terms.maturityMs(),
        "the loan is collected before its maturity");
    require(
        readTenderQueue().contains(name),
        "the loan is collected although its repayment is not tendered");
  }

  void checkEnforcement() {
    boolean isPostponed =
        effects.proposal.timestampMs() - terms.maturityMs() < TENDER_PERIOD_MS
            && readTenderedBalance() >= computeOutstanding(terms);
    // A former member's cash cannot be collected.
    require(
        !effects.isMember(borrowerId) || !(isPostponed || isTenderCovered()),
        "the loan is enforced although its repayment is tendered");
  }

  /** Counts every earlier loan of the queue as open, so it requires no more than the contract. */
  private boolean isTenderCovered() {
    List<String> queue = readTenderQueue();
    long remaining = readTenderedBalance();
    for (String earlierName : queue.subList(0, Math.max(0, queue.indexOf(name)))) {
      StateValue earlierTerms =
          effects.findRecord("loan-terms/" + bankId + "/" + borrowerId + "/" + earlierName);
      if (earlierTerms != null) {
        remaining =
            Math.max(0, remaining - computeOutstanding(GrainRecords.decodeLoanTerms(earlierTerms)));
      }
    }
    return queue.contains(name) && remaining >= computeOutstanding(terms);
  }

  private List<String> readTenderQueue() {
    return findTenderedRecord("tender-queue/" + borrowerId + "/" + bankId)
        .map(queue -> List.of(new String(queue.value(), UTF_8).split(",", -1)))
        .orElse(List.of());
  }

  private long readTenderedBalance() {
    return findTenderedRecord("account/" + bankId + "/" + borrowerId)
        .map(GrainRecords::decodeInteger)
        .orElse(0L);
  }

  /** Returns the record whose key is {@code keyPrefix}, the currency and the tendered account. */
  private Optional<StateValue> findTenderedRecord(String keyPrefix) {
    return Optional.ofNullable(
            effects.findRecord("tender/" + borrowerId + "/" + bankId + "/" + name))
        .map(tender -> new String(tender.value(), UTF_8))
        .map(
            account ->
                effects.findRecord(keyPrefix + "/" + terms.principal().currency() + "/" + account));
  }

  private long computeOutstanding(LoanTerms loan) {
    return Math.addExact(getUnits(loan.principal().amount()), getUnits(loan.interest()))
        - getUnits(loan.progress().repaid());
  }

  private long getUnits(Amount amount) {
    return effects
        .opener
        .findUnits(amount)
        .orElseThrow(() -> new BadDataException("a loan has a secret amount"));
  }
}
