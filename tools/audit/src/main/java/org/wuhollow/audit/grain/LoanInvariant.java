package org.wuhollow.audit.grain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.wuhollow.audit.format.BadDataException.require;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.grain.GrainRecords.Collateral;
import org.wuhollow.audit.grain.GrainRecords.Loan;
import org.wuhollow.audit.grain.GrainRecords.LoanStatus;
import org.wuhollow.audit.grain.GrainRecords.LoanTerms;
import org.wuhollow.audit.grain.GrainRecords.Money;
import org.wuhollow.audit.grain.GrainRecords.TermsStatus;
import org.wuhollow.audit.grain.GrainRecords.TitleStatus;
import org.wuhollow.audit.state.StateValue;

/** A loan moves cash and receipts only as its terms say, and each of its steps happens once. */
final class LoanInvariant {
  private static final long TENDER_PERIOD_MS = Duration.ofDays(14).toMillis();

  private final Effects effects;
  private final int bankId;
  private final int borrowerId;
  private final String name;
  private final LoanTerms before;
  private final LoanTerms after;

  private LoanInvariant(Effects effects, Effects.Change change) {
    this.effects = effects;
    boolean isTerms = change.getKeyType().equals("loan-terms");
    bankId = change.getOrganizationId(1);
    borrowerId =
        isTerms
            ? change.getOrganizationId(2)
            : GrainRecords.decodeLoan(change.after()).borrowerId();
    name = change.segments().getLast();
    after =
        GrainRecords.decodeLoanTerms(
            isTerms
                ? change.after()
                : effects.getRecord("loan-terms/" + bankId + "/" + borrowerId + "/" + name));
    before =
        isTerms && change.before() != null ? GrainRecords.decodeLoanTerms(change.before()) : after;
  }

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
    Optional<Effects.Change> terms = effects.findChange("loan-terms");
    Optional<Effects.Change> change = terms.or(() -> effects.findChange("loan"));
    require(
        change.isPresent()
            == (tender.isEmpty() && effects.function.getParameterNamesList().contains("loan")),
        "it changes the wrong number of loans");
    if (change.isPresent()) {
      require(
          terms.isEmpty() || terms.get().before() != null || effects.isFunction("request_loan"),
          "only request_loan creates terms");
      new LoanInvariant(effects, change.get()).checkFunction();
    }
  }

  private void checkFunction() {
    require(
        after.principal().equals(before.principal())
            && after.interest() == before.interest()
            && after.maturityMs() == before.maturityMs()
            && after.account().equals(before.account()),
        "it changes the loan's amounts, maturity or account");
    require(
        effects.proposal.organizationId()
            == (effects.isFunction(
                    "open_loan", "enforce_loan", "collect_repayment", "approve_collateral_change")
                ? bankId
                : borrowerId),
        "the caller is not entitled to change the loan");
    require(
        after
                .collateral()
                .equals(
                    effects.isFunction("approve_collateral_change")
                        ? before.progress().proposed()
                        : before.collateral())
            && !after.collateral().isEmpty(),
        "the collateral is not the one that the borrower requested");
    switch (effects.function.getName()) {
      case "open_loan" -> checkOpening();
      case "repay_loan" -> checkRepayment();
      case "collect_repayment" -> checkCollection();
      case "enforce_loan" -> checkEnforcement();
      case "request_collateral_change", "approve_collateral_change" -> checkAmendment();
      default -> checkRequest();
    }
  }

  private void checkRequest() {
    require(effects.findChange("loan").isEmpty(), "a request changes the loan's status");
    require(
        !effects.isFunction("request_loan")
            || effects
                .findChange("loan-terms")
                .filter(
                    terms ->
                        terms.before() == null
                            || (before.status() == TermsStatus.UNTRACKED
                                && !effects.isVersionOne()))
                .isPresent(),
        "request_loan neither creates terms nor confirms those of version 1");
    requireTermsTransition(
        TermsStatus.REQUESTED,
        effects.isFunction("request_loan") ? TermsStatus.REQUESTED : TermsStatus.WITHDRAWN);
  }

  private void checkOpening() {
    require(
        effects.isVersionOne() || before.status() != TermsStatus.UNTRACKED,
        "the borrower has not confirmed the terms of version 1");
    requireTermsTransition(TermsStatus.REQUESTED, TermsStatus.OPEN);
    requireStatusTransition(LoanStatus.OPEN);
    effects.requirePayment(
        bankId, bankId, borrowerId, after.principal(), "the bank does not pay the principal");
    checkCollateral(List.of(), after.collateral(), borrowerId);
  }

  private void checkRepayment() {
    long total = Math.addExact(after.principal().minorUnits(), after.interest());
    long repaid = effects.isVersionOne() ? total : after.progress().repaid();
    long amount = repaid - before.progress().repaid();
    require(
        amount > 0 && repaid <= total,
        "the repaid amount does not rise, or exceeds principal and interest");
    requireTermsTransition(TermsStatus.OPEN, repaid == total ? TermsStatus.PAID : TermsStatus.OPEN);
    if (repaid == total) {
      requireStatusTransition(LoanStatus.REPAID);
    } else {
      require(effects.findChange("loan").isEmpty(), "a partial repayment ends the loan");
    }
    effects.requirePayment(
        bankId,
        borrowerId,
        bankId,
        new Money(after.principal().currency(), amount),
        "the borrower does not pay what the loan records as repaid");
    checkCollateral(
        after.collateral(), repaid == total ? List.of() : after.collateral(), borrowerId);
  }

  private void checkCollection() {
    require(
        effects.proposal.timestampMs() >= after.maturityMs(),
        "the loan is collected before its maturity");
    require(
        readTenderQueue().contains(name),
        "the loan is collected although its repayment is not tendered");
    checkRepayment();
  }

  private void checkEnforcement() {
    requireTermsTransition(TermsStatus.OPEN, before.status());
    requireStatusTransition(LoanStatus.ENFORCED);
    require(
        effects.proposal.timestampMs() >= after.maturityMs(),
        "the loan is enforced before its maturity");
    boolean isPostponed =
        effects.proposal.timestampMs() - after.maturityMs() < TENDER_PERIOD_MS
            && readTenderedBalance() >= computeOutstanding(after);
    // A former member's cash cannot be collected.
    require(
        !effects.isMember(borrowerId) || !(isPostponed || isTenderCovered()),
        "the loan is enforced although its repayment is tendered");
    checkCollateral(after.collateral(), List.of(), bankId);
  }

  /** Counts every earlier loan of the queue as open, so it requires no more than the contract. */
  private boolean isTenderCovered() {
    List<String> queue = readTenderQueue();
    long remaining = readTenderedBalance();
    for (String earlierName : queue.subList(0, Math.max(0, queue.indexOf(name)))) {
      StateValue terms =
          effects.findRecord("loan-terms/" + bankId + "/" + borrowerId + "/" + earlierName);
      if (terms != null) {
        remaining =
            Math.max(0, remaining - computeOutstanding(GrainRecords.decodeLoanTerms(terms)));
      }
    }
    return queue.contains(name) && remaining >= computeOutstanding(after);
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
                effects.findRecord(keyPrefix + "/" + after.principal().currency() + "/" + account));
  }

  private static long computeOutstanding(LoanTerms terms) {
    return Math.addExact(terms.principal().minorUnits(), terms.interest())
        - terms.progress().repaid();
  }

  private void checkAmendment() {
    requireTermsTransition(TermsStatus.OPEN, TermsStatus.OPEN);
    require(effects.findChange("loan").isEmpty(), "an amendment changes the loan's status");
    effects
        .findArgument("amendment")
        .ifPresent(
            number ->
                require(
                    new BigDecimal(number).intValueExact() == before.progress().amendmentNumber(),
                    "it approves another amendment than it names"));
    checkCollateral(before.collateral(), after.collateral(), borrowerId);
  }

  private void requireTermsTransition(TermsStatus expectedBefore, TermsStatus expectedAfter) {
    require(
        (before.status() == expectedBefore || before.status() == TermsStatus.UNTRACKED)
            && (after.status() == expectedAfter
                || (effects.isVersionOne() && after.status() == TermsStatus.UNTRACKED)),
        "the loan's terms must not go from " + before.status() + " to " + after.status());
    require(
        after.progress().repaid() == before.progress().repaid()
            || effects.isFunction("repay_loan", "collect_repayment"),
        "the repaid amount changes");
  }

  private void requireStatusTransition(LoanStatus expectedStatus) {
    Effects.Change change =
        effects
            .findChange("loan")
            .orElseThrow(() -> new BadDataException("it does not change the loan's status"));
    Loan previous = change.before() == null ? null : GrainRecords.decodeLoan(change.before());
    require(
        change.key().equals("loan/" + bankId + "/" + name)
            && GrainRecords.decodeLoan(change.after()).equals(new Loan(expectedStatus, borrowerId)),
        "the loan does not become " + expectedStatus);
    require(
        Objects.equals(
            previous,
            expectedStatus == LoanStatus.OPEN ? null : new Loan(LoanStatus.OPEN, borrowerId)),
        "a loan is opened twice, or ends without being open");
  }

  private void checkCollateral(
      List<Collateral> oldItems, List<Collateral> newItems, int newHolderId) {
    Set<String> newKeys = buildKeys(newItems);
    Set<String> priorPledges = buildKeys(before.progress().priorPledges());
    Set<String> securingKeys = new HashSet<>(buildKeys(oldItems));
    for (Effects.TitleChange change : effects.titleChanges) {
      String key = change.change().key();
      boolean isAdded = newKeys.contains(key);
      require(
          isAdded ? securingKeys.add(key) : securingKeys.remove(key),
          "it changes other receipts than the loan's collateral");
      GrainRecords.Title pledged = isAdded ? change.after() : change.before();
      require(
          pledged != null
              && pledged.status() == TitleStatus.PLEDGED
              && pledged.bankId() == bankId
              && pledged.holderId() == borrowerId
              && pledged.agreement().equals(name),
          "a receipt is not pledged for the loan");
      require(change.after().holderId() == newHolderId, "the collateral goes to the wrong holder");
      boolean staysPledged = priorPledges.contains(key) && !effects.isFunction("enforce_loan");
      require(
          isAdded
              || (change.after().bankId() == (staysPledged ? bankId : 0)
                  && change.after().agreement().isEmpty()),
          "a released receipt does not get its earlier holding");
    }
    // A receipt of a warehouse that has left cannot change.
    oldItems.stream()
        .filter(item -> !effects.isMember(item.warehouseId()) && !newKeys.contains(item.buildKey()))
        .forEach(item -> securingKeys.remove(item.buildKey()));
    require(securingKeys.equals(newKeys), "it changes other receipts than the loan's collateral");
  }

  private static Set<String> buildKeys(List<Collateral> items) {
    return items.stream().map(Collateral::buildKey).collect(Collectors.toSet());
  }
}
