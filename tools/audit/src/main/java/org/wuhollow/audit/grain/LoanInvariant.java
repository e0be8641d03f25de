package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.wuhollow.audit.format.Amount;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.grain.GrainRecords.Collateral;
import org.wuhollow.audit.grain.GrainRecords.Loan;
import org.wuhollow.audit.grain.GrainRecords.LoanShares;
import org.wuhollow.audit.grain.GrainRecords.LoanStatus;
import org.wuhollow.audit.grain.GrainRecords.LoanTerms;
import org.wuhollow.audit.grain.GrainRecords.TermsStatus;
import org.wuhollow.audit.grain.GrainRecords.TitleStatus;

/** A loan moves cash and receipts only as its terms say, and each of its steps happens once. */
final class LoanInvariant {

  private final Effects effects;
  private final int bankId;
  private final int borrowerId;
  private final String name;
  private final LoanTerms before;
  private final LoanTerms after;
  private final DisputeInvariant dispute;
  private final TenderInvariant tender;

  private LoanInvariant(Effects effects, Effects.Change change) {
    this.effects = effects;
    boolean isTerms = change.getKeyType().equals("loan-terms");
    bankId = change.getOrganizationId(1);
    borrowerId =
        change.getKeyType().equals("loan")
            ? GrainRecords.decodeLoan(change.after()).borrowerId()
            : change.getOrganizationId(2);
    name = change.segments().getLast();
    after =
        GrainRecords.decodeLoanTerms(
            isTerms
                ? change.after()
                : effects.getRecord("loan-terms/" + bankId + "/" + borrowerId + "/" + name));
    before =
        isTerms && change.before() != null ? GrainRecords.decodeLoanTerms(change.before()) : after;
    dispute = new DisputeInvariant(effects, bankId, borrowerId, name, after);
    tender = new TenderInvariant(effects, bankId, borrowerId, name, after);
  }

  static void check(Effects effects) {
    TenderInvariant.check(effects);
    Optional<Effects.Change> dispute = DisputeInvariant.findChange(effects);
    dispute.ifPresent(change -> new LoanInvariant(effects, change).checkDispute(change));
    Optional<Effects.Change> terms = effects.findChange("loan-terms");
    Optional<Effects.Change> change = terms.or(() -> effects.findChange("loan"));
    require(
        change.isPresent()
            == (dispute.isEmpty()
                && !effects.isFunction("tender_repayment")
                && effects.function.getParameterNamesList().contains("loan")),
        "it changes the wrong number of loans");
    if (change.isPresent()) {
      require(
          terms.isEmpty() || terms.get().before() != null || effects.isFunction("request_loan"),
          "only request_loan creates terms");
      new LoanInvariant(effects, change.get()).checkFunction();
    }
  }

  private void checkDispute(Effects.Change change) {
    dispute.checkChange(change);
    requireTermsTransition(TermsStatus.OPEN, before.status());
    checkCollateral(
        after.collateral(), dispute.isReleased() ? List.of() : after.collateral(), getBorrower());
  }

  private Party getBorrower() {
    return new Party(borrowerId, after.customer());
  }

  private void checkFixedTerms() {
    require(
        after.principal().currency().equals(before.principal().currency())
            && isUnchanged(before.principal().amount(), after.principal().amount())
            && isUnchanged(before.interest(), after.interest())
            && after.maturityMs() == before.maturityMs()
            && after.customer().equals(before.customer())
            && after.account().equals(before.account()),
        "it changes the loan's amounts, maturity or account");
    require(
        after.protection().equals(before.protection())
            || (before.protection().isImplied()
                && effects.isFunction("request_loan", "open_loan", "protect_loan")),
        "it changes the loan's periods or arbiter");
  }

  /** A confirmation of terms of version 1 encrypts their amounts. */
  private boolean isUnchanged(Amount oldAmount, Amount newAmount) {
    return newAmount.equals(oldAmount)
        || (effects.isFunction("request_loan")
            && effects
                .opener
                .findUnits(newAmount)
                .map(Amount.Public::new)
                .map(oldAmount::equals)
                .orElse(true));
  }

  private void checkListedCollateral() {
    List<Collateral> expected = before.collateral();
    LoanShares expectedShares = before.shares();
    if (effects.isFunction("approve_collateral_change")) {
      expected = before.progress().proposed();
      expectedShares =
          new LoanShares(before.progress().proposedShares(), 0, before.progress().repaid());
    } else if (effects.hasDisputes() && effects.isFunction("repay_loan")) {
      int freedCount = Math.max(0, expected.size() - after.collateral().size());
      List<Long> shares = expectedShares.current();
      expected = expected.subList(freedCount, expected.size());
      expectedShares =
          new LoanShares(
              shares.subList(freedCount, shares.size()),
              shares.stream().limit(freedCount).reduce(expectedShares.freed(), Math::addExact),
              expectedShares.repaidBefore());
    }
    require(
        after.collateral().equals(expected) && !expected.isEmpty(),
        "the collateral is not the one that the borrower requested");
    require(
        !effects.hasDisputes()
            || effects.isFunction("request_loan")
            || after.shares().equals(expectedShares),
        "the shares are not those that the borrower requested");
  }

  private void checkFunction() {
    checkFixedTerms();
    int callerId = effects.proposal.organizationId();
    boolean isForBank =
        effects.isFunction(
                "open_loan",
                "decline_loan",
                "enforce_loan",
                "collect_repayment",
                "approve_collateral_change")
            || (effects.isFunction("protect_loan") && callerId != borrowerId);
    require(
        isForBank ? callerId == bankId : effects.actsFor(getBorrower()),
        "the caller is not entitled to change the loan");
    checkListedCollateral();
    switch (effects.function.getName()) {
      case "open_loan" -> checkOpening();
      case "repay_loan" -> checkRepayment();
      case "collect_repayment" -> {
        tender.checkCollection();
        checkRepayment();
      }
      case "protect_loan" -> checkProtection();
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
        switch (effects.function.getName()) {
          case "request_loan" -> TermsStatus.REQUESTED;
          case "decline_loan" -> TermsStatus.DECLINED;
          default -> TermsStatus.WITHDRAWN;
        });
  }

  private void checkOpening() {
    require(
        effects.isVersionOne() || before.status() != TermsStatus.UNTRACKED,
        "the borrower has not confirmed the terms of version 1");
    requireTermsTransition(TermsStatus.REQUESTED, TermsStatus.OPEN);
    requireStatusTransition(LoanStatus.OPEN);
    effects.requirePayment(
        bankId,
        Party.ofMember(bankId),
        getBorrower(),
        after.principal(),
        "the bank does not pay the principal");
    checkCollateral(List.of(), after.collateral(), getBorrower());
  }

  private void checkRepayment() {
    boolean isPaid = effects.isVersionOne() || after.status() == TermsStatus.PAID;
    requireTermsTransition(TermsStatus.OPEN, isPaid ? TermsStatus.PAID : TermsStatus.OPEN);
    if (isPaid) {
      requireStatusTransition(LoanStatus.REPAID);
    } else {
      require(effects.findChange("loan").isEmpty(), "a partial repayment ends the loan");
    }
    List<Collateral> remaining = isPaid ? List.of() : after.collateral();
    new RepaymentInvariant(effects, bankId, borrowerId, before, after)
        .checkPayment(before.collateral().size() - remaining.size(), dispute.isReleased());
    checkCollateral(
        dispute.isReleased() ? remaining : before.collateral(), remaining, getBorrower());
  }

  private void checkProtection() {
    requireTermsTransition(TermsStatus.OPEN, TermsStatus.OPEN);
    Set<String> keys = buildKeys(after.collateral());
    require(
        effects.findChange("loan").isEmpty()
            && effects.titleChanges.stream()
                .allMatch(
                    title ->
                        keys.contains(title.change().key())
                            && title.after().equals(title.before())),
        "it changes more than the guards of the loan's collateral");
  }

  private void checkEnforcement() {
    requireTermsTransition(TermsStatus.OPEN, before.status());
    requireStatusTransition(LoanStatus.ENFORCED);
    require(
        effects.proposal.timestampMs() >= after.maturityMs(),
        "the loan is enforced before its maturity");
    if (effects.hasDisputes()) {
      dispute.checkEnforcement();
    } else {
      tender.checkEnforcement();
    }
    checkCollateral(after.collateral(), List.of(), Party.ofMember(bankId));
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
    checkCollateral(before.collateral(), after.collateral(), getBorrower());
  }

  private void requireTermsTransition(TermsStatus expectedBefore, TermsStatus expectedAfter) {
    require(
        (before.status() == expectedBefore || before.status() == TermsStatus.UNTRACKED)
            && (after.status() == expectedAfter
                || (effects.isVersionOne() && after.status() == TermsStatus.UNTRACKED)),
        "the loan's terms must not go from " + before.status() + " to " + after.status());
    require(
        after.progress().repaid().equals(before.progress().repaid())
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
      List<Collateral> oldItems, List<Collateral> newItems, Party newHolder) {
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
              && pledged.getHolder().equals(getBorrower())
              && pledged.agreement().equals(name),
          "a receipt is not pledged for the loan");
      require(
          change.after().getHolder().equals(newHolder), "the collateral goes to the wrong holder");
      // Before contract version 5, a receipt also stayed pledged to a bank that had left.
      boolean staysPledged =
          priorPledges.contains(key)
              && !effects.isFunction("enforce_loan")
              && (effects.isMember(bankId) || change.after().bankId() != 0);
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
