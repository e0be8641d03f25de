package org.wuhollow.grain;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.TermRange;
import org.wuhollow.grain.model.ConsentStatus;
import org.wuhollow.grain.model.Correction;
import org.wuhollow.grain.model.Credit;
import org.wuhollow.grain.model.CreditTerms;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Offer;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Reversal;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.TermsStatus;
import org.wuhollow.grain.model.Withdrawal;

/**
 * A step that a record waits for, as far as its own key and value tell. A record has at most one
 * for each member, under the term {@code pending/MEMBER/SCOPE/KIND/TIME}.
 *
 * @param function what {@code waiter} calls to take the step
 * @param timeMs when it lapses or falls due, as its kind says, and otherwise 0
 */
record PendingAction(Kind kind, String function, Party waiter, int counterpartyId, long timeMs) {
  /** Stands for all members. No organization has this ID. */
  private static final int EVERY_MEMBER_ID = 0;

  enum Timing {
    UNTIL,
    FROM,
    NONE
  }

  enum Kind {
    OFFER(Timing.UNTIL),
    CORRECTION(Timing.NONE),
    REVERSAL(Timing.NONE),
    WITHDRAWAL(Timing.NONE),
    SHIPMENT_REQUEST(Timing.NONE),
    DELIVERY(Timing.NONE),
    LOAN_REQUEST(Timing.UNTIL),
    COLLATERAL_CHANGE(Timing.NONE),
    OVERDUE_LOAN(Timing.FROM),
    CREDIT_REQUEST(Timing.UNTIL),
    OPEN_CREDIT(Timing.UNTIL),
    PRESENTATION(Timing.NONE),
    DISPUTE(Timing.NONE);

    private final Timing timing;

    Kind(Timing timing) {
      this.timing = timing;
    }

    boolean hasTime() {
      return timing != Timing.NONE;
    }

    /** Returns the terms of the actions that are due and have not lapsed at {@code nowMs}. */
    List<TermRange> listRanges(int memberId, CustomerScope scope, long nowMs) {
      return scope.listSegments().stream()
          .map(
              segment ->
                  TimeTerms.buildRange(
                      buildPrefix(this == DISPUTE ? EVERY_MEMBER_ID : memberId, segment),
                      timing == Timing.UNTIL ? nowMs + 1 : 0,
                      timing == Timing.FROM ? nowMs + 1 : Long.MAX_VALUE))
          .toList();
    }

    private String buildPrefix(int memberId, String scopeSegment) {
      return "pending/" + memberId + "/" + scopeSegment + "/" + name() + "/";
    }
  }

  /** Throws {@link IllegalArgumentException} for a malformed record. */
  static List<PendingAction> listActions(KeySegments key, byte[] value) {
    Party issuer = Party.ofMember(key.getOrganizationId(1));
    return switch (key.getType()) {
      case "receipt" -> listReceiptActions(Receipt.decode(value));
      case "shipment" -> listShipmentActions(issuer, Shipment.decode(value));
      case "loan-terms" -> listLoanActions(key.toLoanId(), LoanTerms.decode(value));
      case "credit-terms" -> listCreditActions(key.toCreditId(), CreditTerms.decode(value));
      case "credit" -> {
        Credit credit = Credit.decode(value);
        yield listIf(
            credit.status() == Credit.Status.PRESENTED,
            new PendingAction(
                Kind.PRESENTATION, "decide_credit", issuer, credit.beneficiaryId(), 0));
      }
      case "correction" -> {
        Correction correction = Correction.decode(value);
        var holder = new Party(key.getOrganizationId(2), correction.customer());
        yield listIf(
            correction.status() == ConsentStatus.REQUESTED,
            new PendingAction(Kind.CORRECTION, "approve_correction", holder, issuer.memberId(), 0));
      }
      case "reversal" -> {
        Reversal reversal = Reversal.decode(value);
        var owner = new Party(key.getOrganizationId(2), reversal.customer());
        yield listIf(
            reversal.status() == ConsentStatus.REQUESTED,
            new PendingAction(Kind.REVERSAL, "approve_reversal", owner, issuer.memberId(), 0));
      }
      case "withdrawal" ->
          listIf(
              Withdrawal.decode(value).status() == Withdrawal.Status.REQUESTED,
              new PendingAction(
                  Kind.WITHDRAWAL, "confirm_withdrawal", issuer, key.getOrganizationId(2), 0));
      case "dispute", "tender" ->
          List.of(
              new PendingAction(
                  Kind.DISPUTE,
                  "decide_dispute",
                  Party.ofMember(EVERY_MEMBER_ID),
                  parseDisputedLoan(key).borrowerId(),
                  0));
      default -> List.of();
    };
  }

  static List<PendingAction> listReceiptActions(Receipt receipt) {
    Offer offer = receipt.offer();
    return offer == null || !receipt.holding().status().isInForce()
        ? List.of()
        : List.of(
            new PendingAction(
                Kind.OFFER,
                "settle_trade",
                offer.getBuyer(),
                receipt.holding().holderId(),
                offer.expiryMs()));
  }

  private static List<PendingAction> listShipmentActions(Party shipper, Shipment shipment) {
    return switch (shipment.holding().status()) {
      case REQUESTED ->
          List.of(
              new PendingAction(
                  Kind.SHIPMENT_REQUEST,
                  "accept_shipment",
                  shipper,
                  shipment.holding().holderId(),
                  0));
      case LIVE ->
          List.of(
              new PendingAction(
                  Kind.DELIVERY,
                  "deliver_shipment",
                  Party.ofMember(shipment.destinationId()),
                  shipper.memberId(),
                  0));
      default -> List.of();
    };
  }

  /** The bank answers an amendment before it enforces; a bank that lends to itself first repays. */
  private static List<PendingAction> listLoanActions(LoanId id, LoanTerms terms) {
    Party bank = Party.ofMember(id.bankId());
    if (terms.status() == TermsStatus.REQUESTED) {
      return List.of(
          new PendingAction(
              Kind.LOAN_REQUEST,
              "open_loan",
              bank,
              id.borrowerId(),
              terms.computeOpeningDeadlineMs()));
    }
    if (terms.status() != TermsStatus.OPEN && terms.status() != TermsStatus.UNTRACKED) {
      return List.of();
    }
    List<PendingAction> overdueActions = listOverdueActions(id, terms);
    if (terms.amendment().collateral().isEmpty()) {
      return overdueActions;
    }
    var approval =
        new PendingAction(
            Kind.COLLATERAL_CHANGE, "approve_collateral_change", bank, id.borrowerId(), 0);
    return id.bankId() == id.borrowerId()
        ? List.of(approval)
        : List.of(overdueActions.getFirst(), approval);
  }

  /** Returns the borrower's action, and then that of the bank if it is another member. */
  static List<PendingAction> listOverdueActions(LoanId id, LoanTerms terms) {
    var repayment =
        new PendingAction(
            Kind.OVERDUE_LOAN,
            "repay_loan",
            id.getBorrower(terms),
            id.bankId(),
            terms.maturityMs());
    var enforcement =
        new PendingAction(
            Kind.OVERDUE_LOAN,
            "enforce_loan",
            Party.ofMember(id.bankId()),
            id.borrowerId(),
            terms.computeGraceEndMs());
    return id.bankId() == id.borrowerId() ? List.of(repayment) : List.of(repayment, enforcement);
  }

  private static List<PendingAction> listCreditActions(CreditId id, CreditTerms terms) {
    return switch (terms.status()) {
      case REQUESTED ->
          List.of(
              new PendingAction(
                  Kind.CREDIT_REQUEST,
                  "open_credit",
                  Party.ofMember(id.bankId()),
                  id.applicantId(),
                  terms.expiryMs()));
      case OPEN, CONFIRMED, UNTRACKED ->
          List.of(
              new PendingAction(
                  Kind.OPEN_CREDIT,
                  "present_documents",
                  id.getBeneficiary(terms),
                  id.applicantId(),
                  terms.expiryMs()));
      case WITHDRAWN, DECLINED, PAID -> List.of();
    };
  }

  private static List<PendingAction> listIf(boolean isPending, PendingAction action) {
    return isPending ? List.of(action) : List.of();
  }

  /** Returns nothing for a tender whose loan has a dispute too, so that each loan is found once. */
  static Optional<LoanId> findDisputedLoan(Request request, StateEntry entry) {
    LoanId id = parseDisputedLoan(KeySegments.parse(entry.key()));
    return Optional.of(id)
        .filter(
            unused ->
                entry
                    .key()
                    .equals(
                        request.context().get(id.buildDisputeKey()).isPresent()
                            ? id.buildDisputeKey()
                            : id.buildTenderKey()));
  }

  private static LoanId parseDisputedLoan(KeySegments key) {
    return key.getType().equals("dispute")
        ? key.toLoanId()
        : new LoanId(key.getOrganizationId(2), key.getOrganizationId(1), key.getName());
  }

  boolean isFor(int memberId) {
    return waiter.memberId() == memberId || kind == Kind.DISPUTE;
  }

  void addTerms(Consumer<String> terms) {
    for (String segment : CustomerScope.listSegmentsOf(waiter.customer())) {
      terms.accept(TimeTerms.buildTerm(kind.buildPrefix(waiter.memberId(), segment), timeMs));
    }
  }
}
