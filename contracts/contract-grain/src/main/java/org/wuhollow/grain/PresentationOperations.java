package org.wuhollow.grain;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.Organization;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.Credit;
import org.wuhollow.grain.model.CreditTerms;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.SignedPresentation;
import org.wuhollow.grain.model.TermsStatus;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;

/**
 * Presents a title under a letter of credit, and swaps it for cash. The bank alone guards the
 * credit's status record, so the applicant's payment is recorded in the terms, and the
 * beneficiary's presentation in a record that the beneficiary guards.
 */
final class PresentationOperations {
  /** How long after the expiry the applicant still pays for a timely presentation. */
  private static final long EXAMINATION_PERIOD_MS = Duration.ofDays(14).toMillis();

  enum Decision {
    HONOR,
    REFUSE
  }

  private PresentationOperations() {}

  static void presentDocuments(Request request) {
    GrainState state = request.state();
    OpenedCredit opened = loadAsBeneficiary(request, Credit.Status.OPEN);
    CreditId id = opened.id();
    opened.requireOpenTerms(state);
    state.countMoney(opened.terms().amount());
    if (!request.arguments().isPresent("applicant")) {
      requireUniqueName(request, id, "name it with the argument applicant");
    } else if (request.arguments().getOrganizationId("applicant") != id.applicantId()) {
      throw new ContractRejection(
          "the applicant of "
              + id.describeCredit(state)
              + " is "
              + state.getName(id.applicantId()));
    }
    request.requireBefore(
        opened.terms().expiryMs(), () -> id.describeCredit(state) + " expired at ");
    var presentation =
        new Credit.Presentation(
            parseTitle(request.arguments()), request.arguments().getIdentifier("account"));
    TitleDocument document = TitleDocument.load(state, presentation.title());
    Party beneficiary = id.getBeneficiary(opened.terms());
    state.requireLiveHolder(presentation.title(), document.holding(), beneficiary);
    state.requireAccount(
        new Account(
            id.bankId(), beneficiary, opened.terms().amount().currency(), presentation.account()));
    // Version 1 counted no presentations, but its refusals left discrepancies.
    int previousNumber =
        id.findPresentation(state)
            .map(SignedPresentation::number)
            .orElse(opened.credit().discrepancies().isEmpty() ? 0 : 1);
    document.putHolding(id.toPresentedHolding(beneficiary.customer()));
    request
        .context()
        .put(
            id.buildPresentationKey(),
            new SignedPresentation(
                    Math.incrementExact(previousNumber),
                    id.applicantId(),
                    presentation,
                    false,
                    request.arguments().getDocuments())
                .encode());
    opened.putCredit(
        request,
        opened.credit().withPresentation(presentation, document.findDiscrepancies(opened.terms())));
  }

  static void decideCredit(Request request) {
    GrainArguments arguments = request.arguments();
    var opened =
        OpenedCredit.load(request, request.requireRole(Roles.BANK), Credit.Status.PRESENTED);
    Decision decision = arguments.getConstant("decision", Decision.class);
    SignedPresentation signed = getPresentation(request.state(), opened);
    requireExaminedPresentation(request, opened.id(), signed.number());
    TitleDocument document =
        loadPresentedTitle(request.state(), opened.id(), signed.presentation().title());
    List<String> discrepancies = new ArrayList<>(document.findDiscrepancies(opened.terms()));
    if (arguments.isPresent("discrepancies")) {
      discrepancies.addAll(
          arguments.getList(
              "discrepancies",
              ";",
              item -> item.getText("discrepancies", GrainArguments.MAX_TEXT_BYTES)));
    }
    checkDecision(decision, discrepancies);
    if (decision == Decision.HONOR) {
      document.putHolding(Holding.ofHolder(payBeneficiary(request, opened, signed.presentation())));
      opened.putCredit(request, opened.credit().withStatus(Credit.Status.HONORED));
    } else {
      releaseTitle(request.state(), opened.id(), signed.presentation().title());
      opened.putCredit(request, opened.credit().withRefusal(discrepancies));
    }
  }

  /**
   * Frees a title on which the bank has not decided by the expiry. It reads the bank's record only
   * for a presentation of version 1, since the bank could rewrite it to keep the title.
   */
  static void reclaimDocuments(Request request) {
    GrainState state = request.state();
    Party beneficiary = request.requireOwner();
    int beneficiaryId = beneficiary.memberId();
    int bankId = request.arguments().getOrganizationId("bank");
    String name = request.arguments().getIdentifier("credit");
    SignedPresentation signed =
        state
            .findRecord(
                GrainKeys.buildPresentationKey(bankId, beneficiaryId, name),
                SignedPresentation::decode)
            .orElseGet(
                () -> getPresentation(state, loadAsBeneficiary(request, Credit.Status.PRESENTED)));
    var id = new CreditId(bankId, signed.applicantId(), beneficiaryId, name);
    state.requireCustomer(
        beneficiary, id.getTerms(state).beneficiaryCustomer(), () -> id.describeCredit(state));
    if (signed.isReclaimed()) {
      throw new ContractRejection(
          "the presentation under " + id.describeCredit(state) + " is already reclaimed");
    }
    request.requirePassed(
        id.getTerms(state).expiryMs(),
        () -> "a presentation under " + id.describeCredit(state) + " is binding until ");
    releaseTitle(state, id, signed.presentation().title());
    request.context().put(id.buildPresentationKey(), signed.toReclaimed().encode());
    id.emitCustomerEvents(request, id.getTerms(state));
  }

  /**
   * Skips the frozen title of an issuer or beneficiary that has left, which must not freeze the
   * credit.
   */
  private static void releaseTitle(GrainState state, CreditId id, Title title) {
    TitleDocument document = loadPresentedTitle(state, id, title);
    if (state.isMember(title.getIssuerId()) && state.isMember(id.beneficiaryId())) {
      document.putHolding(document.holding().withStatus(TitleStatus.LIVE));
    }
  }

  private static OpenedCredit loadAsBeneficiary(Request request, Credit.Status expectedStatus) {
    Party caller = request.requireOwner();
    var opened =
        OpenedCredit.load(request, request.arguments().getOrganizationId("bank"), expectedStatus);
    Party beneficiary = opened.id().getBeneficiary(opened.terms());
    if (!beneficiary.equals(caller)) {
      throw new ContractRejection(
          "the beneficiary of "
              + opened.id().describeCredit(request.state())
              + " is "
              + request.state().describeParty(beneficiary));
    }
    return opened;
  }

  /** The bank could point its status record at another applicant's cheaper terms of that name. */
  private static void requireUniqueName(Request request, CreditId id, String remedy) {
    for (Organization other : request.context().listOrganizations()) {
      String key =
          GrainKeys.buildCreditTermsKey(id.bankId(), other.id(), id.beneficiaryId(), id.name());
      if (other.id() != id.applicantId() && request.context().getSnapshotKeys().containsKey(key)) {
        throw new ContractRejection(
            "the applicant of "
                + id.describeCredit(request.state())
                + " is ambiguous, because "
                + request.state().getName(id.applicantId())
                + " and "
                + other.name()
                + " have both requested it; "
                + remedy);
      }
    }
  }

  private static Title parseTitle(GrainArguments arguments) {
    if (arguments.isPresent("serial") == arguments.isPresent("shipment")) {
      throw new ContractRejection(
          "give either the arguments warehouse and serial, or shipper and shipment");
    }
    return arguments.isPresent("serial")
        ? arguments.getReceiptTitle()
        : arguments.getShipmentTitle();
  }

  /** Falls back on the status record for a presentation that was made under version 1. */
  private static SignedPresentation getPresentation(GrainState state, OpenedCredit opened) {
    CreditId id = opened.id();
    return id.findPresentation(state)
        .or(
            () ->
                Optional.ofNullable(opened.credit().presentation())
                    .filter(unused -> opened.isFromVersionOne())
                    .map(presentation -> new SignedPresentation(1, id.applicantId(), presentation)))
        .filter(signed -> signed.applicantId() == id.applicantId())
        .orElseThrow(
            () ->
                new ContractRejection(
                    state.getName(id.beneficiaryId())
                        + " has presented no title under "
                        + id.describeCredit(state)));
  }

  /** After a refusal, a delayed or repeated decision must not apply to the next presentation. */
  private static void requireExaminedPresentation(Request request, CreditId id, int pendingNumber) {
    GrainArguments arguments = request.arguments();
    long examinedNumber =
        arguments.isPresent("presentation")
            ? arguments.getLong("presentation", 1, Integer.MAX_VALUE)
            : 1;
    if (examinedNumber != pendingNumber) {
      throw new ContractRejection(
          "the pending presentation under "
              + id.describeCredit(request.state())
              + " is number "
              + pendingNumber
              + ", not "
              + examinedNumber
              + "; examine it, and name it with the argument presentation");
    }
  }

  private static TitleDocument loadPresentedTitle(GrainState state, CreditId id, Title title) {
    TitleDocument document = TitleDocument.load(state, title);
    if (!document.holding().equals(id.toPresentedHolding(document.holding().customer()))) {
      throw new ContractRejection(
          state.describeTitle(title) + " is not presented under credit " + id.name());
    }
    return document;
  }

  private static void checkDecision(Decision decision, List<String> discrepancies) {
    if (decision == Decision.HONOR && !discrepancies.isEmpty()) {
      throw new ContractRejection(
          "a presentation with discrepancies cannot be honored: "
              + String.join("; ", discrepancies));
    }
    if (decision == Decision.REFUSE && discrepancies.isEmpty()) {
      throw new ContractRejection(
          "commodity and quantity comply, so a refusal requires the argument discrepancies");
    }
  }

  /** Pays from the applicant's account, or from bank_account, and returns the payer. */
  private static Party payBeneficiary(
      Request request, OpenedCredit opened, Credit.Presentation presentation) {
    GrainState state = request.state();
    CreditId id = opened.id();
    CreditTerms terms = opened.terms();
    opened.requireOpenTerms(state);
    state.requireIssuerRole(presentation.title());
    if (id.findPresentation(state).isEmpty()) {
      requireUniqueName(request, id, "refuse, so that the beneficiary can present again");
    }
    boolean isPaidByBank = request.arguments().isPresent("bank_account");
    if (!isPaidByBank) {
      // The applicant did not endorse the presentation, so its peers cannot know that it was
      // timely.
      long deadlineMs =
          Math.min(terms.expiryMs(), Long.MAX_VALUE - EXAMINATION_PERIOD_MS)
              + EXAMINATION_PERIOD_MS;
      request.requireBefore(
          deadlineMs,
          () -> id.describeCredit(state) + " can be honored only from a bank_account since ");
      if (terms.status() == TermsStatus.UNTRACKED) {
        throw new ContractRejection(
            id.describeMissingConfirmation(state) + "; until then, honor it from a bank_account");
      }
      request.context().put(id.buildTermsKey(), terms.withStatus(TermsStatus.PAID).encode());
    }
    String currency = terms.amount().currency();
    Account payer =
        isPaidByBank
            ? new Account(
                id.bankId(),
                id.bankId(),
                currency,
                request.arguments().getIdentifier("bank_account"))
            : new Account(id.bankId(), id.getApplicant(terms), currency, terms.account());
    state.transferCash(
        payer,
        new Account(id.bankId(), id.getBeneficiary(terms), currency, presentation.account()),
        terms.amount());
    return payer.getOwner();
  }
}
