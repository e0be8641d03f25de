package org.wuhollow.grain;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.Credit;
import org.wuhollow.grain.model.CreditTerms;
import org.wuhollow.grain.model.TermsStatus;

/** A credit as the bank's status record identifies it, with its terms. */
record OpenedCredit(CreditId id, Credit credit, CreditTerms terms) {
  /** Loads the credit in the argument credit, which must have one of the statuses. */
  static OpenedCredit load(Request request, int bankId, Credit.Status... expectedStatuses) {
    GrainState state = request.state();
    String name = request.arguments().getIdentifier("credit");
    String description = state.describeRecord("credit", bankId, name);
    Credit credit =
        CreditId.findOpened(state, bankId, name)
            .orElseThrow(() -> new ContractRejection(description + " has not been opened"));
    if (!List.of(expectedStatuses).contains(credit.status())) {
      throw new ContractRejection(
          description
              + " is "
              + GrainState.formatConstant(credit.status())
              + ", but must be "
              + Arrays.stream(expectedStatuses)
                  .map(GrainState::formatConstant)
                  .collect(Collectors.joining(" or ")));
    }
    var id = new CreditId(bankId, credit.applicantId(), credit.beneficiaryId(), name);
    return new OpenedCredit(id, credit, id.getTerms(state));
  }

  /** Rejects a credit that only the bank's record calls open. */
  void requireOpenTerms(GrainState state) {
    if (terms.status() != TermsStatus.OPEN && !isFromVersionOne()) {
      throw new ContractRejection(
          id.describeCredit(state) + " is " + id.formatStatus(state, terms) + ", but must be open");
    }
  }

  boolean isFromVersionOne() {
    return terms.status() == TermsStatus.UNTRACKED || terms.status() == TermsStatus.CONFIRMED;
  }

  void putCredit(Request request, Credit changed) {
    request.context().put(id.buildStatusKey(), changed.encode());
    id.emitCustomerEvents(request, terms);
  }
}
