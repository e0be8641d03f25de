package org.wuhollow.grain;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.wuhollow.grain.model.Credit;
import org.wuhollow.grain.model.CreditTerms;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.SignedPresentation;
import org.wuhollow.grain.model.TitleStatus;

/** Names a letter of credit or a request for one, and reads its records. */
record CreditId(int bankId, int applicantId, int beneficiaryId, String name) {
  /**
   * Returns the bank's status record for {@code name}, whoever its parties are. A reclaimed
   * presentation, which that record does not show, has reopened the credit.
   */
  static Optional<Credit> findOpened(GrainState state, int bankId, String name) {
    return state
        .findRecord(GrainKeys.buildCreditKey(bankId, name), Credit::decode)
        .map(
            credit ->
                credit.status() == Credit.Status.PRESENTED
                        && new CreditId(bankId, credit.applicantId(), credit.beneficiaryId(), name)
                            .findPresentation(state)
                            .filter(SignedPresentation::isReclaimed)
                            .isPresent()
                    ? credit.withRefusal(List.of())
                    : credit);
  }

  String buildTermsKey() {
    return GrainKeys.buildCreditTermsKey(bankId, applicantId, beneficiaryId, name);
  }

  String buildStatusKey() {
    return GrainKeys.buildCreditKey(bankId, name);
  }

  String buildPresentationKey() {
    return GrainKeys.buildPresentationKey(bankId, beneficiaryId, name);
  }

  /** Returns the holding of a title that is presented under the credit. */
  Holding toPresentedHolding(String customer) {
    return new Holding(beneficiaryId, customer, TitleStatus.PRESENTED, bankId, name);
  }

  Party getApplicant(CreditTerms terms) {
    return new Party(applicantId, terms.customer());
  }

  Party getBeneficiary(CreditTerms terms) {
    return new Party(beneficiaryId, terms.beneficiaryCustomer());
  }

  /** Only the terms name the customers, so a change of any other record needs this. */
  void emitCustomerEvents(Request request, CreditTerms terms) {
    request.emitCustomerEvent(getApplicant(terms));
    request.emitCustomerEvent(getBeneficiary(terms));
  }

  Optional<Credit> findCredit(GrainState state) {
    return findOpened(state, bankId, name)
        .filter(
            credit ->
                credit.applicantId() == applicantId && credit.beneficiaryId() == beneficiaryId);
  }

  Optional<SignedPresentation> findPresentation(GrainState state) {
    return state.findRecord(buildPresentationKey(), SignedPresentation::decode);
  }

  CreditTerms getTerms(GrainState state) {
    return CreditTerms.decode(
        state.getValue(
            buildTermsKey(),
            () ->
                "a request of "
                    + state.getName(applicantId)
                    + " for "
                    + describeCredit(state)
                    + " in favor of "
                    + state.getName(beneficiaryId)));
  }

  String describeCredit(GrainState state) {
    return state.describeRecord("credit", bankId, name);
  }

  String describeMissingConfirmation(GrainState state) {
    return describeCredit(state)
        + " was requested under contract version 1, so "
        + state.getName(applicantId)
        + " must confirm it by requesting it again with the same terms";
  }

  /** Consults the bank's record only for what the terms do not record. */
  String formatStatus(GrainState state, CreditTerms terms) {
    Supplier<Optional<String>> bankStatus =
        () -> findCredit(state).map(Credit::status).map(GrainState::formatConstant);
    return switch (terms.status()) {
      case UNTRACKED -> bankStatus.get().orElse("requested");
      case OPEN, CONFIRMED -> bankStatus.get().orElse("open");
      case PAID -> bankStatus.get().filter("closed"::equals).orElse("honored");
      case REQUESTED, WITHDRAWN, DECLINED -> GrainState.formatConstant(terms.status());
    };
  }
}
