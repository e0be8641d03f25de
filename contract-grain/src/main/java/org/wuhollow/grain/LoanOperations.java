package org.wuhollow.grain;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Loan;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Money;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;

/**
 * Lends cash against receipts. The borrower signs the terms in a request, because its peers'
 * endorsement of open_loan is not its consent.
 */
final class LoanOperations {
  private LoanOperations() {}

  static void requestLoan(Request request) {
    GrainArguments arguments = request.arguments();
    int borrowerId = request.requireOwnerRole();
    int bankId = arguments.getOrganizationId("bank", Roles.BANK);
    String name = arguments.getIdentifier("loan");
    List<LoanTerms.Collateral> collateral = new ArrayList<>();
    for (Title.OfReceipt title :
        arguments.getDistinctList("receipts", item -> item.getReceiptTitle("receipts"))) {
      collateral.add(
          new LoanTerms.Collateral(
              title, getPledgeableReceipt(request.state(), title, borrowerId, bankId).quantity()));
    }
    Money principal = arguments.getMoney("principal", 1);
    long interest =
        arguments.isPresent("interest") ? arguments.getMoney("interest", 0).minorUnits() : 0;
    if (interest > Long.MAX_VALUE - principal.minorUnits()) {
      throw new ContractRejection("overflow: principal plus interest does not fit in 64 bits");
    }
    LoanTerms terms =
        new LoanTerms(
            false,
            principal,
            interest,
            arguments.getFutureTimeMs("maturity"),
            arguments.getIdentifier("account"),
            collateral);
    Supplier<String> description = () -> request.state().describeRecord("loan", bankId, name);
    request.state().requireAbsent(GrainKeys.buildLoanKey(bankId, name), description);
    request
        .state()
        .createRecord(
            GrainKeys.buildLoanTermsKey(bankId, borrowerId, name), terms.encode(), description);
  }

  static void withdrawRequest(Request request) {
    int borrowerId = request.requireOwnerRole();
    int bankId = request.arguments().getOrganizationId("bank");
    String name = request.arguments().getIdentifier("loan");
    LoanTerms terms = getPendingTerms(request, bankId, borrowerId, name);
    if (findLoan(request, bankId, name)
        .filter(loan -> loan.borrowerId() == borrowerId)
        .isPresent()) {
      throw new ContractRejection(
          request.state().describeRecord("loan", bankId, name) + " has been opened");
    }
    request
        .context()
        .put(GrainKeys.buildLoanTermsKey(bankId, borrowerId, name), terms.toWithdrawn().encode());
  }

  static void openLoan(Request request) {
    GrainState state = request.state();
    int bankId = request.requireRole(Roles.BANK);
    int borrowerId = request.arguments().getOrganizationId("borrower");
    String name = request.arguments().getIdentifier("loan");
    Supplier<String> description = () -> state.describeRecord("loan", bankId, name);
    LoanTerms terms = getPendingTerms(request, bankId, borrowerId, name);
    if (request.hasPassed(terms.maturityMs())) {
      throw new ContractRejection("the requested maturity of " + description.get() + " has passed");
    }
    Loan loan =
        new Loan(Loan.Status.OPEN, borrowerId, request.arguments().getIdentifier("bank_account"));
    state.createRecord(GrainKeys.buildLoanKey(bankId, name), loan.encode(), description);
    for (LoanTerms.Collateral collateral : terms.collateral()) {
      Receipt receipt = getPledgeableReceipt(state, collateral.title(), borrowerId, bankId);
      if (receipt.quantity() != collateral.quantity()) {
        throw new ContractRejection(
            state.describeTitle(collateral.title())
                + " has been partly redeemed since the request");
      }
      state.putReceipt(
          collateral.title(),
          receipt.withHolding(new Holding(borrowerId, TitleStatus.PLEDGED, bankId, name)));
    }
    state.subtractCash(bankId, bankId, loan.bankAccount(), terms.principal());
    state.addCash(bankId, borrowerId, terms.account(), terms.principal());
  }

  static void repayLoan(Request request) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    int borrowerId = request.requireOwnerRole();
    int bankId = arguments.getOrganizationId("bank");
    String name = arguments.getIdentifier("loan");
    Loan loan = getOpenLoan(request, bankId, name);
    if (loan.borrowerId() != borrowerId) {
      throw new ContractRejection(
          "the borrower of "
              + state.describeRecord("loan", bankId, name)
              + " is "
              + state.getName(loan.borrowerId()));
    }
    LoanTerms terms = getTerms(request, bankId, borrowerId, name);
    String account =
        arguments.isPresent("account") ? arguments.getIdentifier("account") : terms.account();
    state.subtractCash(bankId, borrowerId, account, terms.computeRepayment());
    state.addCash(bankId, bankId, loan.bankAccount(), terms.computeRepayment());
    moveCollateral(
        state, terms, new Holding(borrowerId, TitleStatus.PLEDGED, bankId, name), borrowerId);
    request
        .context()
        .put(GrainKeys.buildLoanKey(bankId, name), loan.withStatus(Loan.Status.REPAID).encode());
  }

  /** Changes no key that the borrower guards: the terms are only read. */
  static void enforceLoan(Request request) {
    int bankId = request.requireRole(Roles.BANK);
    String name = request.arguments().getIdentifier("loan");
    Loan loan = getOpenLoan(request, bankId, name);
    LoanTerms terms = getTerms(request, bankId, loan.borrowerId(), name);
    if (!request.hasPassed(terms.maturityMs())) {
      throw new ContractRejection(
          request.state().describeRecord("loan", bankId, name)
              + " cannot be enforced before its maturity, "
              + Instant.ofEpochMilli(terms.maturityMs()));
    }
    moveCollateral(
        request.state(),
        terms,
        new Holding(loan.borrowerId(), TitleStatus.PLEDGED, bankId, name),
        bankId);
    request
        .context()
        .put(GrainKeys.buildLoanKey(bankId, name), loan.withStatus(Loan.Status.ENFORCED).encode());
  }

  static Optional<Loan> findLoan(Request request, int bankId, String name) {
    return request
        .context()
        .get(GrainKeys.buildLoanKey(bankId, name))
        .map(entry -> Loan.decode(entry.value()));
  }

  static LoanTerms getTerms(Request request, int bankId, int borrowerId, String name) {
    GrainState state = request.state();
    return LoanTerms.decode(
        state.getValue(
            GrainKeys.buildLoanTermsKey(bankId, borrowerId, name),
            () ->
                "a request of "
                    + state.getName(borrowerId)
                    + " for "
                    + state.describeRecord("loan", bankId, name)));
  }

  private static LoanTerms getPendingTerms(
      Request request, int bankId, int borrowerId, String name) {
    LoanTerms terms = getTerms(request, bankId, borrowerId, name);
    if (terms.isWithdrawn()) {
      throw new ContractRejection(
          "the request for "
              + request.state().describeRecord("loan", bankId, name)
              + " is withdrawn");
    }
    return terms;
  }

  private static Loan getOpenLoan(Request request, int bankId, String name) {
    String description = request.state().describeRecord("loan", bankId, name);
    Loan loan =
        findLoan(request, bankId, name)
            .orElseThrow(() -> new ContractRejection(description + " has not been opened"));
    if (loan.status() != Loan.Status.OPEN) {
      throw new ContractRejection(description + " is " + GrainState.formatConstant(loan.status()));
    }
    return loan;
  }

  /** Returns a receipt of the borrower that is live, or pledged to the bank without a loan. */
  private static Receipt getPledgeableReceipt(
      GrainState state, Title.OfReceipt title, int borrowerId, int bankId) {
    Receipt receipt = state.getReceipt(title);
    if (!receipt.holding().equals(Holding.ofPledge(borrowerId, bankId))) {
      state.requireLiveHolder(title, receipt.holding(), borrowerId);
    }
    return receipt;
  }

  private static void moveCollateral(
      GrainState state, LoanTerms terms, Holding pledge, int newHolderId) {
    for (LoanTerms.Collateral collateral : terms.collateral()) {
      Receipt receipt = state.getReceipt(collateral.title());
      // The bank alone guards the loan's status, so that status must not be trusted to move a
      // title.
      if (!receipt.holding().equals(pledge)) {
        throw new ContractRejection(
            state.describeTitle(collateral.title())
                + " is not pledged for loan "
                + pledge.agreement());
      }
      state.putReceipt(collateral.title(), receipt.withHolding(Holding.ofHolder(newHolderId)));
    }
  }
}
