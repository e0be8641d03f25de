package org.wuhollow.grain;

import java.util.List;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Loan;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Money;
import org.wuhollow.grain.model.TermsStatus;

/**
 * Lends cash against receipts. The borrower signs the terms in a request, because its peers'
 * endorsement of open_loan is not its consent. Every step that the borrower endorses is recorded in
 * the terms, so that the bank can neither repeat nor block one by rewriting its status record.
 */
final class LoanOperations {

  /**
   * Limits repayments and amendments after the grace period, since each invalidates an enforcement.
   */
  private static final int MAX_OVERDUE_CHANGE_COUNT = 100;

  private LoanOperations() {}

  static void requestLoan(Request request) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    int borrowerId = request.requireOwnerRole();
    var id =
        new LoanId(
            arguments.getOrganizationId("bank", Roles.BANK),
            borrowerId,
            arguments.getIdentifier("loan"));
    List<LoanTerms.Collateral> collateral =
        new LoanCollateral(state, id).parseReceipts(arguments, List.of());
    Money principal = arguments.getMoney("principal", 1);
    long interest =
        arguments.isPresent("interest") ? arguments.getMoney("interest", 0).minorUnits() : 0;
    if (interest > Long.MAX_VALUE - principal.minorUnits()) {
      throw new ContractRejection("overflow: principal plus interest does not fit in 64 bits");
    }
    var terms =
        new LoanTerms(
            TermsStatus.REQUESTED,
            principal,
            interest,
            arguments.getFutureTimeMs("maturity"),
            arguments.getIdentifier("account"),
            collateral,
            LoanTerms.Servicing.NONE,
            LoanTerms.Amendment.NONE,
            request.context().getTimestampMs());
    state.requireAccount(id.bankId(), borrowerId, principal.currency(), terms.account());
    state.requireAbsent(id.buildStatusKey(), () -> id.describeLoan(state));
    boolean isConfirmation =
        state
            .findRecord(id.buildTermsKey(), LoanTerms::decode)
            .filter(terms.toVersionOne()::equals)
            .isPresent();
    if (!isConfirmation) {
      state.requireAbsent(id.buildTermsKey(), () -> id.describeLoan(state));
    }
    putTerms(request, id, terms);
  }

  static void withdrawRequest(Request request) {
    GrainState state = request.state();
    LoanId id = parseOwnLoanId(request);
    LoanTerms terms = id.getTerms(state);
    if (!id.formatStatus(state, terms).equals("requested")) {
      throw rejectUsedRequest(state, id, terms);
    }
    putTerms(request, id, terms.withStatus(TermsStatus.WITHDRAWN));
  }

  static void openLoan(Request request) {
    GrainState state = request.state();
    LoanId id = parseBorrowerLoanId(request);
    LoanTerms terms = id.getTerms(state);
    var loan =
        new Loan(
            Loan.Status.OPEN, id.borrowerId(), request.arguments().getIdentifier("bank_account"));
    state.createRecord(id.buildStatusKey(), loan.encode(), () -> id.describeLoan(state));
    if (terms.status() == TermsStatus.UNTRACKED) {
      throw new ContractRejection(
          id.describeLoan(state)
              + " was requested under contract version 1, so "
              + state.getName(id.borrowerId())
              + " must confirm it by repeating request_loan with the same terms");
    }
    if (terms.status() != TermsStatus.REQUESTED) {
      throw rejectUsedRequest(state, id, terms);
    }
    request.requireBefore(
        terms.computeOpeningDeadlineMs(),
        () -> "the request for " + id.describeLoan(state) + " lapsed at ");
    putTerms(
        request,
        id,
        new LoanCollateral(state, id)
            .replaceReceipts(terms, List.of(), terms.collateral())
            .toOpen(loan.bankAccount()));
    String currency = terms.principal().currency();
    state.transferCash(
        new Account(id.bankId(), id.bankId(), currency, loan.bankAccount()),
        new Account(id.bankId(), id.borrowerId(), currency, terms.account()),
        terms.principal());
  }

  static void repayLoan(Request request) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    LoanId id = parseOwnLoanId(request);
    LoanTerms terms = getOpenTerms(state, id);
    Money outstanding = terms.computeOutstanding();
    Money amount =
        arguments.isPresent("amount")
            ? arguments.getMoney("amount", outstanding.currency(), 1)
            : outstanding;
    if (amount.minorUnits() > outstanding.minorUnits()) {
      throw new ContractRejection(
          "amount "
              + amount
              + " exceeds the outstanding "
              + outstanding
              + " of "
              + id.describeLoan(state));
    }
    var minimum =
        new Money(
            outstanding.currency(),
            Math.ceilDiv(terms.computeRepayment().minorUnits(), MAX_OVERDUE_CHANGE_COUNT));
    if (amount.minorUnits() < Math.min(minimum.minorUnits(), outstanding.minorUnits())) {
      request.requireBefore(
          terms.computeGraceEndMs(),
          () -> "a partial repayment must be at least " + minimum + " since ");
    }
    payLoan(request, id, terms, parsePayingAccount(arguments, terms), amount);
  }

  /** The tender, which the borrower signed and guards, is its consent. */
  static void collectRepayment(Request request) {
    GrainState state = request.state();
    LoanId id = parseBorrowerLoanId(request);
    LoanTerms terms = getOpenTerms(state, id);
    request.requirePassed(
        terms.maturityMs(),
        () -> id.describeLoan(state) + " cannot be collected before its maturity, ");
    String account =
        new LoanTenders(request, id, terms)
            .findCoveringAccount()
            .orElseThrow(
                () ->
                    new ContractRejection(
                        "the repayment of " + id.describeLoan(state) + " is not tendered in full"));
    payLoan(request, id, terms, account, terms.computeOutstanding());
  }

  private static void payLoan(
      Request request, LoanId id, LoanTerms terms, String account, Money amount) {
    GrainState state = request.state();
    state.transferCash(
        new Account(id.bankId(), id.borrowerId(), amount.currency(), account),
        new Account(id.bankId(), id.bankId(), amount.currency(), terms.servicing().bankAccount()),
        amount);
    putTerms(request, id, terms.withRepayment(amount.minorUnits()));
    if (amount.equals(terms.computeOutstanding())) {
      var collateral = new LoanCollateral(state, id);
      terms.collateral().forEach(item -> collateral.releaseReceipt(terms, item));
      id.findLoan(state)
          .ifPresent(
              loan ->
                  request
                      .context()
                      .put(id.buildStatusKey(), loan.withStatus(Loan.Status.REPAID).encode()));
    }
  }

  /** Changes no key that the bank guards, so it works while the bank blocks repay_loan. */
  static void tenderRepayment(Request request) {
    GrainState state = request.state();
    LoanId id = parseOwnLoanId(request);
    LoanTerms terms = getOpenTerms(state, id);
    String account = parsePayingAccount(request.arguments(), terms);
    state.requireAccount(id.bankId(), id.borrowerId(), terms.principal().currency(), account);
    new LoanTenders(request, id, terms).putTender(account);
  }

  /** Changes no key that the borrower guards: the terms are only read. */
  static void enforceLoan(Request request) {
    GrainState state = request.state();
    int bankId = request.requireRole(Roles.BANK);
    String name = request.arguments().getIdentifier("loan");
    Loan loan =
        LoanId.findOpened(state, bankId, name)
            .orElseThrow(
                () ->
                    new ContractRejection(
                        state.describeRecord("loan", bankId, name) + " has not been opened"));
    var id = new LoanId(bankId, loan.borrowerId(), name);
    LoanTerms terms = getOpenTerms(state, id);
    request.requirePassed(
        terms.maturityMs(),
        () -> id.describeLoan(state) + " cannot be enforced before its maturity, ");
    new LoanTenders(request, id, terms).requireEnforceable();
    var collateral = new LoanCollateral(state, id);
    if (!collateral.isSecured(terms)) {
      throw new ContractRejection(
          "the warehouses of all receipts of " + id.describeLoan(state) + " have left the network");
    }
    terms.collateral().forEach(item -> collateral.moveReceipt(item, Holding.ofHolder(bankId)));
    request.context().put(id.buildStatusKey(), loan.withStatus(Loan.Status.ENFORCED).encode());
  }

  static void requestCollateralChange(Request request) {
    GrainState state = request.state();
    LoanId id = parseOwnLoanId(request);
    LoanTerms terms = getOpenTerms(state, id);
    List<LoanTerms.Collateral> proposed = List.of();
    if (request.arguments().isPresent("receipts") || terms.amendment().collateral().isEmpty()) {
      if (terms.amendment().number() >= MAX_OVERDUE_CHANGE_COUNT) {
        request.requireBefore(
            terms.computeGraceEndMs(),
            () ->
                id.describeLoan(state)
                    + " is limited to "
                    + MAX_OVERDUE_CHANGE_COUNT
                    + " amendments since ");
      }
      proposed =
          new LoanCollateral(state, id).parseReceipts(request.arguments(), terms.collateral());
    }
    putTerms(request, id, terms.withAmendment(proposed));
  }

  static void approveCollateralChange(Request request) {
    GrainState state = request.state();
    LoanId id = parseBorrowerLoanId(request);
    LoanTerms terms = getOpenTerms(state, id);
    long number = request.arguments().getLong("amendment", 1, Integer.MAX_VALUE);
    LoanTerms.Amendment amendment = terms.amendment();
    if (amendment.number() != number || amendment.collateral().isEmpty()) {
      throw new ContractRejection(
          "amendment " + number + " of " + id.describeLoan(state) + " is not pending");
    }
    putTerms(
        request,
        id,
        new LoanCollateral(state, id)
            .replaceReceipts(terms, terms.collateral(), amendment.collateral()));
  }

  private static String parsePayingAccount(GrainArguments arguments, LoanTerms terms) {
    return arguments.isPresent("account") ? arguments.getIdentifier("account") : terms.account();
  }

  private static LoanId parseOwnLoanId(Request request) {
    int borrowerId = request.requireOwnerRole();
    return new LoanId(
        request.arguments().getOrganizationId("bank"),
        borrowerId,
        request.arguments().getIdentifier("loan"));
  }

  private static LoanId parseBorrowerLoanId(Request request) {
    return new LoanId(
        request.requireRole(Roles.BANK),
        request.arguments().getOrganizationId("borrower"),
        request.arguments().getIdentifier("loan"));
  }

  /** Enforcement leaves the terms open, so a loan is open only while its receipts secure it. */
  private static LoanTerms getOpenTerms(GrainState state, LoanId id) {
    LoanTerms stored = id.getTerms(state);
    String status = id.formatStatus(state, stored);
    LoanTerms terms =
        stored.status() == TermsStatus.UNTRACKED && status.equals("open")
            ? stored.toOpen(id.findLoan(state).orElseThrow().bankAccount())
            : stored;
    var collateral = new LoanCollateral(state, id);
    if (terms.status() != TermsStatus.OPEN
        || (status.equals("enforced")
            && !terms.collateral().stream().allMatch(collateral::isPledged))) {
      throw new ContractRejection(id.describeLoan(state) + " is " + status + ", but must be open");
    }
    terms.collateral().forEach(collateral::getPledgedReceipt);
    return terms;
  }

  private static ContractRejection rejectUsedRequest(GrainState state, LoanId id, LoanTerms terms) {
    return new ContractRejection(
        terms.status() == TermsStatus.WITHDRAWN
            ? "the request for " + id.describeLoan(state) + " is withdrawn"
            : id.describeLoan(state) + " has been opened");
  }

  private static void putTerms(Request request, LoanId id, LoanTerms terms) {
    request.context().put(id.buildTermsKey(), terms.encode());
  }
}
