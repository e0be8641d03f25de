package org.wuhollow.grain;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.Secrets;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Loan;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.SecretMoney;
import org.wuhollow.grain.model.TermsStatus;

/**
 * Lends cash against receipts. The borrower signs the terms in a request, because its peers'
 * endorsement of open_loan is not its consent. Every step that the borrower endorses is recorded in
 * the terms, so that the bank can neither repeat nor block one by rewriting its status record.
 */
final class LoanOperations {

  /**
   * Limits repayments and amendments after the dispute period, since each invalidates an
   * enforcement.
   */
  static final int MAX_OVERDUE_CHANGE_COUNT = 100;

  private LoanOperations() {}

  static void requestLoan(Request request) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    Party borrower = request.requireOwner();
    var id =
        new LoanId(
            arguments.getOrganizationId("bank", Roles.BANK),
            borrower.memberId(),
            arguments.getIdentifier("loan"));
    List<LoanTerms.Collateral> collateral =
        new LoanCollateral(state, id, borrower.customer()).parseReceipts(arguments, List.of());
    String currency = arguments.getCurrency();
    List<Integer> readerIds = List.of(id.bankId());
    SecretMoney principal = arguments.getSecretMoney("principal", currency, 1, readerIds);
    SecretMoney interest =
        arguments.isPresent("interest")
            ? arguments.getSecretMoney("interest", currency, 0, readerIds)
            : principal.withAmount(SecretAmount.ofPublic(0));
    Secrets secrets = request.context().getSecrets();
    secrets.requireAtLeast(
        SecretAmount.ofPublic(Long.MAX_VALUE),
        principal.amount().add(interest.amount()),
        unused -> "overflow: principal plus interest does not fit in 64 bits");
    request.state().countMoney(principal.withAmount(principal.amount().add(interest.amount())));
    var terms =
        new LoanTerms(
            TermsStatus.REQUESTED,
            principal.toStorable(secrets),
            interest.toStorable(secrets).amount(),
            arguments.getFutureTimeMs("maturity"),
            arguments.getIdentifier("account"),
            collateral,
            LoanTerms.Servicing.NONE,
            LoanTerms.Amendment.NONE,
            request.context().getTimestampMs(),
            LoanProtections.parseProtection(request),
            borrower.customer());
    LoanProtections.requireNeutralArbiter(state, id, terms, collateral);
    state.requireAccount(id.toBorrowerAccount(terms, terms.account()));
    state.requireAbsent(id.buildStatusKey(), () -> id.describeLoan(state));
    Optional<LoanTerms> unconfirmed =
        state.findRecord(id.buildTermsKey(), LoanTerms::decode).filter(terms::isConfirmationOf);
    if (unconfirmed.isPresent()) {
      Secrets.Message message = unused -> id.describeLoan(state) + " already exists";
      secrets.requireEqual(principal.amount(), unconfirmed.get().principal().amount(), message);
      secrets.requireEqual(interest.amount(), unconfirmed.get().interest(), message);
    } else {
      state.requireAbsent(id.buildTermsKey(), () -> id.describeLoan(state));
    }
    id.putTerms(request, terms);
  }

  static void withdrawRequest(Request request) {
    closeRequest(request, LoanId.parseAsBorrower(request), TermsStatus.WITHDRAWN);
  }

  static void declineRequest(Request request) {
    // The ledger keeps the reason as an argument.
    var unused = request.arguments().getOptionalText("reason");
    closeRequest(request, LoanId.parseAsBank(request), TermsStatus.DECLINED);
  }

  private static void closeRequest(Request request, LoanId id, TermsStatus newStatus) {
    GrainState state = request.state();
    LoanTerms terms = id.getTerms(state);
    if (!id.formatStatus(state, terms).equals("requested")) {
      throw rejectUsedRequest(state, id, terms);
    }
    id.putTerms(request, terms.withStatus(newStatus));
  }

  static void openLoan(Request request) {
    GrainState state = request.state();
    LoanId id = LoanId.parseAsBank(request);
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
              + " must confirm it by requesting it again with the same terms");
    }
    if (terms.status() != TermsStatus.REQUESTED) {
      throw rejectUsedRequest(state, id, terms);
    }
    request.requireBefore(
        terms.computeOpeningDeadlineMs(),
        () -> "the request for " + id.describeLoan(state) + " lapsed at ");
    id.putTerms(
        request,
        new LoanCollateral(state, id, terms.customer())
            .replaceReceipts(terms, List.of(), terms.collateral())
            .toOpen(loan.bankAccount())
            .withProtection(
                Objects.requireNonNullElse(
                    terms.protection(), LoanProtections.getMinimum(request))));
    String currency = terms.principal().currency();
    state.transferCash(
        id.toBankAccount(currency, loan.bankAccount()),
        id.toBorrowerAccount(terms, terms.account()),
        terms.principal());
  }

  /** Only reads the terms, whose guards no majority can override. */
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
    LoanTerms terms = id.getOpenTerms(state);
    new LoanDispute(request, id, terms).requireEnforceable();
    var collateral = new LoanCollateral(state, id, terms.customer());
    if (terms.collateral().stream().allMatch(collateral::isFrozen)) {
      throw new ContractRejection(
          "the warehouses of all receipts of " + id.describeLoan(state) + " have left the network");
    }
    terms.collateral().forEach(item -> collateral.moveReceipt(item, Holding.ofHolder(bankId)));
    request.context().put(id.buildStatusKey(), loan.withStatus(Loan.Status.ENFORCED).encode());
    request.emitCustomerEvent(id.getBorrower(terms));
  }

  static void requestCollateralChange(Request request) {
    GrainState state = request.state();
    LoanId id = LoanId.parseAsBorrower(request);
    LoanTerms terms = getAmendableTerms(state, id);
    List<LoanTerms.Collateral> proposed = List.of();
    if (request.arguments().isPresent("receipts") || terms.amendment().collateral().isEmpty()) {
      if (terms.amendment().number() >= MAX_OVERDUE_CHANGE_COUNT) {
        request.requireBefore(
            terms.computeDisputeEndMs(),
            () ->
                id.describeLoan(state)
                    + " is limited to "
                    + MAX_OVERDUE_CHANGE_COUNT
                    + " amendments since ");
      }
      proposed =
          new LoanCollateral(state, id, terms.customer())
              .parseReceipts(request.arguments(), terms.collateral());
      LoanProtections.requireNeutralArbiter(state, id, terms, proposed);
    }
    id.putTerms(request, terms.withAmendment(proposed));
  }

  static void approveCollateralChange(Request request) {
    GrainState state = request.state();
    LoanId id = LoanId.parseAsBank(request);
    LoanTerms terms = getAmendableTerms(state, id);
    long number = request.arguments().getLong("amendment", 1, Integer.MAX_VALUE);
    LoanTerms.Amendment amendment = terms.amendment();
    if (amendment.number() != number || amendment.collateral().isEmpty()) {
      throw new ContractRejection(
          "amendment " + number + " of " + id.describeLoan(state) + " is not pending");
    }
    id.putTerms(
        request,
        new LoanCollateral(state, id, terms.customer())
            .replaceReceipts(terms, terms.collateral(), amendment.collateral()));
  }

  private static LoanTerms getAmendableTerms(GrainState state, LoanId id) {
    if (id.isReleased(state)) {
      throw new ContractRejection(
          "a majority has released the collateral of " + id.describeLoan(state));
    }
    return id.getOpenTerms(state);
  }

  private static ContractRejection rejectUsedRequest(GrainState state, LoanId id, LoanTerms terms) {
    return new ContractRejection(
        terms.status() == TermsStatus.WITHDRAWN || terms.status() == TermsStatus.DECLINED
            ? "the request for "
                + id.describeLoan(state)
                + " is "
                + GrainState.formatConstant(terms.status())
            : id.describeLoan(state) + " has been opened");
  }
}
