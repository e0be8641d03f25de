package org.wuhollow.grain;

import java.util.Optional;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Loan;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.Ruling;
import org.wuhollow.grain.model.TermsStatus;
import org.wuhollow.grain.model.TitleStatus;

/** Names a loan or a request for one, and reads its records. */
record LoanId(int bankId, int borrowerId, String name) {
  /** Returns the bank's status record for {@code name}, whoever its borrower is. */
  static Optional<Loan> findOpened(GrainState state, int bankId, String name) {
    return state.findRecord(GrainKeys.buildLoanKey(bankId, name), Loan::decode);
  }

  /** Also rejects unless the caller acts for the loan's customer. */
  static LoanId parseAsBorrower(Request request) {
    GrainState state = request.state();
    Party borrower = request.requireOwner();
    var id =
        new LoanId(
            request.arguments().getOrganizationId("bank"),
            borrower.memberId(),
            request.arguments().getIdentifier("loan"));
    state.requireCustomer(borrower, id.getTerms(state).customer(), () -> id.describeLoan(state));
    return id;
  }

  Party getBorrower(LoanTerms terms) {
    return new Party(borrowerId, terms.customer());
  }

  static LoanId parseAsBank(Request request) {
    return new LoanId(
        request.requireRole(Roles.BANK),
        request.arguments().getOrganizationId("borrower"),
        request.arguments().getIdentifier("loan"));
  }

  static LoanId parseArguments(GrainArguments arguments) {
    return new LoanId(
        arguments.getOrganizationId("bank"),
        arguments.getOrganizationId("borrower"),
        arguments.getIdentifier("loan"));
  }

  String buildTermsKey() {
    return GrainKeys.buildLoanTermsKey(bankId, borrowerId, name);
  }

  String buildTenderKey() {
    return GrainKeys.buildTenderKey(borrowerId, bankId, name);
  }

  String buildDisputeKey() {
    return GrainKeys.buildDisputeKey(bankId, borrowerId, name);
  }

  String buildArbitrationKey(int arbiterId) {
    return GrainKeys.buildArbitrationKey(bankId, borrowerId, arbiterId, name);
  }

  String buildRulingKey() {
    return GrainKeys.buildRulingKey(bankId, borrowerId, name);
  }

  String buildStatusKey() {
    return GrainKeys.buildLoanKey(bankId, name);
  }

  /** Returns the holding of the receipts that secure the loan. */
  Holding toPledge(String customer) {
    return new Holding(borrowerId, customer, TitleStatus.PLEDGED, bankId, name);
  }

  Account toBankAccount(String currency, String account) {
    return new Account(bankId, bankId, currency, account);
  }

  Account toBorrowerAccount(LoanTerms terms, String account) {
    return new Account(bankId, getBorrower(terms), terms.principal().currency(), account);
  }

  Optional<Loan> findLoan(GrainState state) {
    return findOpened(state, bankId, name).filter(loan -> loan.borrowerId() == borrowerId);
  }

  LoanTerms getTerms(GrainState state) {
    return LoanTerms.decode(
        state.getValue(
            buildTermsKey(),
            () -> "a request of " + state.getName(borrowerId) + " for " + describeLoan(state)));
  }

  /** Reads the bank's record only for terms of version 1, which lack the bank's account. */
  LoanTerms getOpenTerms(GrainState state) {
    LoanTerms terms = getTerms(state);
    requireOpenStatus(state, terms);
    if (!isReleased(state)) {
      requireSecured(state, terms);
    }
    return terms.status() == TermsStatus.OPEN
        ? terms
        : terms.toOpen(findLoan(state).orElseThrow(() -> rejectStatus(state, terms)).bankAccount());
  }

  /** Also accepts terms of version 1, which record no status. */
  void requireOpenStatus(GrainState state, LoanTerms terms) {
    if (terms.status() != TermsStatus.OPEN && terms.status() != TermsStatus.UNTRACKED) {
      throw rejectStatus(state, terms);
    }
  }

  /**
   * An enforcement leaves the terms open, and the bank can rewrite its record, so the receipts
   * decide.
   */
  void requireSecured(GrainState state, LoanTerms terms) {
    var collateral = new LoanCollateral(state, this, terms.customer());
    if (!terms.collateral().stream().allMatch(collateral::isPledged)
        && !formatStatus(state, terms).equals("open")) {
      throw rejectStatus(state, terms);
    }
    terms.collateral().forEach(collateral::getPledgedReceipt);
  }

  void putTerms(Request request, LoanTerms terms) {
    request.context().put(buildTermsKey(), terms.encode());
  }

  Ruling getRuling(GrainState state) {
    return state.findRecord(buildRulingKey(), Ruling::decode).orElse(Ruling.NONE);
  }

  /** Returns whether a majority has released the collateral. The debt remains. */
  boolean isReleased(GrainState state) {
    return getRuling(state).decision() == Ruling.Decision.RELEASE;
  }

  String describeLoan(GrainState state) {
    return state.describeRecord("loan", bankId, name);
  }

  /** Consults the bank's record only for what the terms do not record. */
  String formatStatus(GrainState state, LoanTerms terms) {
    return switch (terms.status()) {
      case UNTRACKED, CONFIRMED ->
          findLoan(state).map(Loan::status).map(GrainState::formatConstant).orElse("requested");
      case OPEN ->
          findLoan(state).filter(loan -> loan.status() == Loan.Status.ENFORCED).isPresent()
              ? "enforced"
              : "open";
      case PAID -> "repaid";
      case REQUESTED, WITHDRAWN, DECLINED -> GrainState.formatConstant(terms.status());
    };
  }

  private ContractRejection rejectStatus(GrainState state, LoanTerms terms) {
    return new ContractRejection(
        describeLoan(state) + " is " + formatStatus(state, terms) + ", but must be open");
  }
}
