package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import java.math.BigDecimal;
import java.util.Objects;
import java.util.Optional;
import org.wuhollow.audit.grain.GrainRecords.Credit;
import org.wuhollow.audit.grain.GrainRecords.CreditStatus;
import org.wuhollow.audit.grain.GrainRecords.CreditTerms;
import org.wuhollow.audit.grain.GrainRecords.TermsStatus;
import org.wuhollow.audit.grain.GrainRecords.TitleStatus;

/** Letters of credit move cash and titles only as their terms say. */
final class CreditInvariant {
  private final Effects effects;

  private CreditInvariant(Effects effects) {
    this.effects = effects;
  }

  static void check(Effects effects) {
    boolean recordsReclaim = effects.hasDisputes() && effects.isFunction("reclaim_documents");
    var invariant = new CreditInvariant(effects);
    effects.findChange("credit-terms").ifPresent(invariant::checkTerms);
    Optional<Effects.Change> credit = effects.findChange("credit");
    credit.ifPresent(invariant::checkCredit);
    require(
        credit.isPresent()
            == (!recordsReclaim
                && effects.isFunction(
                    "open_credit",
                    "present_documents",
                    "decide_credit",
                    "close_credit",
                    "reclaim_documents")),
        "it changes the wrong number of credits");
    Optional<Effects.Change> presentation = effects.findChange("presentation");
    require(
        presentation.isPresent()
            == (recordsReclaim
                || (effects.isFunction("present_documents") && !effects.isVersionOne())),
        "exactly present_documents records a presentation");
    presentation.ifPresent(
        change ->
            require(
                change.getOrganizationId(2) == effects.proposal.organizationId(),
                "it presents for another beneficiary"));
    if (recordsReclaim) {
      invariant.checkReclaim(presentation.orElseThrow());
    }
  }

  /** From contract version 4 on, it leaves the bank's record unchanged. */
  private void checkReclaim(Effects.Change change) {
    GrainRecords.Presentation signed = GrainRecords.decodePresentation(change.after());
    int bankId = change.getOrganizationId(1);
    String name = change.segments().getLast();
    var credit = new Credit(CreditStatus.OPEN, signed.applicantId(), change.getOrganizationId(2));
    CreditTerms terms = readTerms(bankId, name, credit);
    require(
        signed.isReclaimed() && effects.proposal.timestampMs() >= terms.expiryMs(),
        "a title is reclaimed before the expiry, or without a record");
    if (effects.isMember(signed.issuerId()) || !effects.titleChanges.isEmpty()) {
      checkDecision(bankId, name, credit, terms);
      require(
          effects.titleChanges.getFirst().change().key().equals(signed.titleKey()),
          "it reclaims another title than was presented");
    }
  }

  private CreditTerms readTerms(int bankId, String name, Credit credit) {
    return GrainRecords.decodeCreditTerms(
        effects.getRecord(
            "credit-terms/"
                + bankId
                + "/"
                + credit.applicantId()
                + "/"
                + credit.beneficiaryId()
                + "/"
                + name));
  }

  private Optional<GrainRecords.Presentation> findPresentation(
      int bankId, String name, Credit credit) {
    return Optional.ofNullable(
            effects.findRecord(
                "presentation/" + bankId + "/" + credit.beneficiaryId() + "/" + name))
        .map(GrainRecords::decodePresentation);
  }

  private void checkTerms(Effects.Change change) {
    boolean isByApplicant = change.getOrganizationId(2) == effects.proposal.organizationId();
    TermsStatus after = GrainRecords.decodeCreditTerms(change.after()).status();
    if (change.before() == null) {
      require(isByApplicant, "it sets terms for another organization than the caller");
      require(
          after == (effects.isVersionOne() ? TermsStatus.UNTRACKED : TermsStatus.REQUESTED),
          "the terms are not created as a request");
      return;
    }
    require(change.changesOnlyStatus(), "it changes more of the terms than their status");
    TermsStatus before = GrainRecords.decodeCreditTerms(change.before()).status();
    boolean wasUntracked = before == TermsStatus.UNTRACKED;
    boolean isAllowed =
        switch (after) {
          case WITHDRAWN -> isByApplicant && (wasUntracked || before == TermsStatus.REQUESTED);
          case DECLINED ->
              effects.isFunction("decline_credit")
                  && change.getOrganizationId(1) == effects.proposal.organizationId()
                  && (wasUntracked || before == TermsStatus.REQUESTED);
          case OPEN -> effects.isFunction("open_credit") && before == TermsStatus.REQUESTED;
          case PAID ->
              effects.isFunction("decide_credit")
                  && (before == TermsStatus.OPEN || before == TermsStatus.CONFIRMED);
          case REQUESTED, CONFIRMED ->
              effects.isFunction("request_credit") && isByApplicant && wasUntracked;
          case UNTRACKED -> false;
        };
    require(isAllowed, "the credit's terms must not go from " + before + " to " + after);
  }

  private void requireTermsChange() {
    require(
        effects.isVersionOne() || effects.findChange("credit-terms").isPresent(),
        "the credit's terms do not record it");
  }

  private void checkCredit(Effects.Change change) {
    int bankId = Integer.parseInt(change.segments().get(1));
    String name = change.segments().getLast();
    Credit credit = GrainRecords.decodeCredit(change.after());
    CreditTerms terms = readTerms(bankId, name, credit);
    Credit before = change.before() == null ? null : GrainRecords.decodeCredit(change.before());
    require(
        terms.status() != TermsStatus.WITHDRAWN
            && terms.status() != TermsStatus.DECLINED
            && terms.status() != TermsStatus.REQUESTED,
        "the credit's terms are withdrawn, or were never opened");
    require(
        before == null
            || (before.applicantId() == credit.applicantId()
                && before.beneficiaryId() == credit.beneficiaryId()),
        "the credit's parties change");
    require(
        effects.proposal.organizationId()
            == (credit.status() == CreditStatus.PRESENTED || effects.isFunction("reclaim_documents")
                ? credit.beneficiaryId()
                : bankId),
        "the caller is not entitled to change the credit");
    CreditStatus previous = before == null ? null : before.status();
    if (previous == CreditStatus.PRESENTED
        && findPresentation(bankId, name, credit)
            .filter(GrainRecords.Presentation::isReclaimed)
            .isPresent()) {
      previous = CreditStatus.OPEN;
    }
    boolean isExpired = effects.proposal.timestampMs() >= terms.expiryMs();
    boolean isAllowed =
        switch (credit.status()) {
          case OPEN -> previous == null || previous == CreditStatus.PRESENTED;
          case PRESENTED -> previous == CreditStatus.OPEN && !isExpired;
          case HONORED -> previous == CreditStatus.PRESENTED;
          case CLOSED ->
              previous == CreditStatus.HONORED || (previous == CreditStatus.OPEN && isExpired);
        };
    require(
        isAllowed,
        "the credit must not go from " + previous + " to " + credit.status() + " at this time");
    require(
        (previous == CreditStatus.PRESENTED)
            == effects.isFunction("decide_credit", "reclaim_documents"),
        "exactly a presentation is decided");
    require(
        !effects.isFunction("reclaim_documents")
            || (isExpired && credit.status() == CreditStatus.OPEN),
        "a title is reclaimed before the expiry, or against payment");
    if (previous == null) {
      requireTermsChange();
    } else if (previous == CreditStatus.PRESENTED) {
      checkPresentationNumber(bankId, name, credit);
      if (!isRefusalOfFrozenTitle(change, credit)) {
        checkDecision(bankId, name, credit, terms);
      }
    }
  }

  /** The title of an issuer or beneficiary that has left cannot change. */
  private boolean isRefusalOfFrozenTitle(Effects.Change change, Credit credit) {
    return credit.status() == CreditStatus.OPEN
        && effects.titleChanges.isEmpty()
        && effects.cashDeltas.isEmpty()
        && (!effects.isMember(credit.beneficiaryId())
            || !effects.isMember(
                GrainRecords.decodePresentedIssuerId(Objects.requireNonNull(change.before()))));
  }

  private void checkPresentationNumber(int bankId, String name, Credit credit) {
    GrainRecords.Presentation signed = findPresentation(bankId, name, credit).orElse(null);
    require(
        signed == null
            || !effects.isFunction("decide_credit")
            || signed.number()
                == new BigDecimal(effects.findArgument("presentation").orElse("1")).intValueExact(),
        "it decides on another presentation than it names");
  }

  private void checkDecision(int bankId, String name, Credit credit, CreditTerms terms) {
    require(effects.titleChanges.size() == 1, "it does not change exactly one title");
    Effects.TitleChange title = effects.titleChanges.getFirst();
    var beneficiary = new Party(credit.beneficiaryId(), terms.beneficiaryCustomer());
    GrainRecords.Title presented = title.before();
    require(
        presented != null
            && presented.status() == TitleStatus.PRESENTED
            && presented.getHolder().equals(beneficiary)
            && presented.agreement().equals(name),
        "the title is not presented under the credit");
    Party holder = title.after().getHolder();
    if (credit.status() == CreditStatus.HONORED) {
      require(
          holder.equals(new Party(credit.applicantId(), terms.customer()))
              || holder.equals(Party.ofMember(bankId)),
          "the title goes to neither the applicant nor the bank");
      if (!holder.equals(Party.ofMember(bankId))) {
        requireTermsChange();
      }
      effects.requirePayment(
          bankId,
          holder,
          beneficiary,
          terms.amount(),
          "the title's new holder does not pay the beneficiary the credit's amount");
    } else {
      require(
          holder.equals(beneficiary) && effects.cashDeltas.isEmpty(),
          "a refusal moves the title or cash");
    }
  }
}
