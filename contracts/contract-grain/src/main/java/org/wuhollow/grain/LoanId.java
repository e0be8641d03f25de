package org.wuhollow.grain;

import java.util.Optional;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Loan;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.TitleStatus;

/** Names a loan or a request for one, and reads its two records. */
record LoanId(int bankId, int borrowerId, String name) {
  /** Returns the bank's status record for {@code name}, whoever its borrower is. */
  static Optional<Loan> findOpened(GrainState state, int bankId, String name) {
    return state.findRecord(GrainKeys.buildLoanKey(bankId, name), Loan::decode);
  }

  String buildTermsKey() {
    return GrainKeys.buildLoanTermsKey(bankId, borrowerId, name);
  }

  String buildTenderKey() {
    return GrainKeys.buildTenderKey(borrowerId, bankId, name);
  }

  String buildStatusKey() {
    return GrainKeys.buildLoanKey(bankId, name);
  }

  /** Returns the holding of the receipts that secure the loan. */
  Holding toPledge() {
    return new Holding(borrowerId, TitleStatus.PLEDGED, bankId, name);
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

  String describeLoan(GrainState state) {
    return state.describeRecord("loan", bankId, name);
  }

  /** Consults the bank's record only for what the terms do not record. */
  String formatStatus(GrainState state, LoanTerms terms) {
    Optional<Loan.Status> bankStatus = findLoan(state).map(Loan::status);
    return switch (terms.status()) {
      case UNTRACKED, CONFIRMED -> bankStatus.map(GrainState::formatConstant).orElse("requested");
      case OPEN -> bankStatus.equals(Optional.of(Loan.Status.ENFORCED)) ? "enforced" : "open";
      case PAID -> "repaid";
      case REQUESTED, WITHDRAWN -> GrainState.formatConstant(terms.status());
    };
  }
}
