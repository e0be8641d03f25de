package org.wuhollow.grain;

import java.util.List;
import java.util.Optional;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.Secrets;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.Commodity;
import org.wuhollow.grain.model.Credit;
import org.wuhollow.grain.model.CreditTerms;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.SecretMoney;
import org.wuhollow.grain.model.TermsStatus;
import org.wuhollow.grain.model.WeightUnit;

/**
 * Opens and closes sight letters of credit. The applicant signs the terms in a request, because
 * honoring spends its cash, and its peers' endorsement is not its consent.
 */
final class CreditOperations {
  private CreditOperations() {}

  static void requestCredit(Request request) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    Party applicant = request.requireOwner();
    Party beneficiary = request.getCounterparty("beneficiary", "beneficiary_customer");
    var id =
        new CreditId(
            arguments.getOrganizationId("bank", Roles.BANK),
            applicant.memberId(),
            beneficiary.memberId(),
            arguments.getIdentifier("credit"));
    Commodity commodity = arguments.getActiveCommodity();
    WeightUnit unit = arguments.getUnit();
    Optional<CreditTerms> unconfirmed =
        state
            .findRecord(id.buildTermsKey(), CreditTerms::decode)
            .filter(stored -> stored.status() == TermsStatus.UNTRACKED);
    SecretMoney amount =
        arguments.getSecretMoney(
            "amount", arguments.getCurrency(), 1, List.of(id.bankId(), id.beneficiaryId()));
    state.countMoney(amount);
    Secrets secrets = request.context().getSecrets();
    Optional<SecretMoney> unconfirmedAmount =
        unconfirmed
            .map(CreditTerms::amount)
            .filter(stored -> stored.currency().equals(amount.currency()));
    unconfirmedAmount.ifPresent(
        stored ->
            secrets.requireEqual(
                amount.amount(),
                stored.amount(),
                unused -> id.describeCredit(state) + " already exists"));
    var terms =
        new CreditTerms(
            TermsStatus.REQUESTED,
            unconfirmedAmount.orElseGet(() -> amount.toStorable(secrets)),
            commodity,
            unit,
            arguments.getWeight("quantity", commodity, unit, 1),
            arguments.getPercentage("tolerance", 0),
            // A timely presentation can be honored, and thus confirmed, after the expiry.
            unconfirmed.isPresent()
                ? request.context().getArguments().getTimeMs("expires")
                : arguments.getFutureTimeMs("expires"),
            arguments.getIdentifier("account"),
            applicant.customer(),
            beneficiary.customer());
    state.requireAccount(
        new Account(id.bankId(), applicant, terms.amount().currency(), terms.account()));
    if (unconfirmed.equals(Optional.of(terms.withStatus(TermsStatus.UNTRACKED)))) {
      confirmTerms(request, id, unconfirmed.orElseThrow());
      return;
    }
    state.requireAbsent(id.buildStatusKey(), () -> id.describeCredit(state));
    state.createRecord(id.buildTermsKey(), terms.encode(), () -> id.describeCredit(state));
  }

  private static void confirmTerms(Request request, CreditId id, CreditTerms terms) {
    String status = id.formatStatus(request.state(), terms);
    TermsStatus newStatus =
        switch (status) {
          case "requested" -> TermsStatus.REQUESTED;
          case "open", "presented" -> TermsStatus.CONFIRMED;
          default ->
              throw new ContractRejection(
                  id.describeCredit(request.state()) + " already exists, and is " + status);
        };
    request.context().put(id.buildTermsKey(), terms.withStatus(newStatus).encode());
  }

  static void withdrawRequest(Request request) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    Party applicant = request.requireOwner();
    var id =
        new CreditId(
            arguments.getOrganizationId("bank"),
            applicant.memberId(),
            arguments.getOrganizationId("beneficiary"),
            arguments.getIdentifier("credit"));
    state.requireCustomer(applicant, id.getTerms(state).customer(), () -> id.describeCredit(state));
    closeRequest(request, id, TermsStatus.WITHDRAWN);
  }

  static void declineRequest(Request request) {
    // The ledger keeps the reason as an argument.
    var unused = request.arguments().getOptionalText("reason");
    closeRequest(request, parseAsBank(request), TermsStatus.DECLINED);
  }

  private static void closeRequest(Request request, CreditId id, TermsStatus newStatus) {
    GrainState state = request.state();
    CreditTerms terms = id.getTerms(state);
    if (!id.formatStatus(state, terms).equals("requested")) {
      throw rejectUsedRequest(state, id, terms);
    }
    request.context().put(id.buildTermsKey(), terms.withStatus(newStatus).encode());
  }

  private static CreditId parseAsBank(Request request) {
    GrainArguments arguments = request.arguments();
    return new CreditId(
        request.requireRole(Roles.BANK),
        arguments.getOrganizationId("applicant"),
        arguments.getOrganizationId("beneficiary"),
        arguments.getIdentifier("credit"));
  }

  static void openCredit(Request request) {
    GrainState state = request.state();
    CreditId id = parseAsBank(request);
    CreditTerms terms = id.getTerms(state);
    state.countMoney(terms.amount());
    var credit =
        new Credit(Credit.Status.OPEN, id.applicantId(), id.beneficiaryId(), null, List.of());
    state.createRecord(id.buildStatusKey(), credit.encode(), () -> id.describeCredit(state));
    if (terms.status() == TermsStatus.UNTRACKED) {
      throw new ContractRejection(id.describeMissingConfirmation(state));
    }
    if (terms.status() != TermsStatus.REQUESTED) {
      throw rejectUsedRequest(state, id, terms);
    }
    request.requireBefore(terms.expiryMs(), () -> id.describeCredit(state) + " expired at ");
    request.context().put(id.buildTermsKey(), terms.withStatus(TermsStatus.OPEN).encode());
  }

  static void closeCredit(Request request) {
    var opened =
        OpenedCredit.load(
            request, request.requireRole(Roles.BANK), Credit.Status.OPEN, Credit.Status.HONORED);
    if (opened.credit().status() == Credit.Status.OPEN) {
      request.requirePassed(
          opened.terms().expiryMs(),
          () -> opened.id().describeCredit(request.state()) + " is irrevocable until ");
    }
    opened.putCredit(request, opened.credit().withStatus(Credit.Status.CLOSED));
  }

  private static ContractRejection rejectUsedRequest(
      GrainState state, CreditId id, CreditTerms terms) {
    return new ContractRejection(
        terms.status() == TermsStatus.WITHDRAWN || terms.status() == TermsStatus.DECLINED
            ? "the request for "
                + id.describeCredit(state)
                + " is "
                + GrainState.formatConstant(terms.status())
            : id.describeCredit(state) + " has been opened, and is irrevocable");
  }
}
