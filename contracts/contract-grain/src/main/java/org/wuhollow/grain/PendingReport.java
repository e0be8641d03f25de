package org.wuhollow.grain;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.report.TermRange;
import org.wuhollow.grain.model.Correction;
import org.wuhollow.grain.model.Credit;
import org.wuhollow.grain.model.CreditTerms;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Offer;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Reversal;
import org.wuhollow.grain.model.SecretMoney;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;
import org.wuhollow.grain.model.Withdrawal;

/** Lists and counts the {@link PendingAction}s of the caller's member that the state confirms. */
final class PendingReport {
  /** An action, and the key of the record that its row shows. */
  private record Row(PendingAction action, String recordKey) {}

  private final Request request;
  private final ReportSource source;
  private final int memberId;
  private final CustomerScope scope;
  private final RecordRows rows;

  /** For a JAR, each call of the source is a message to the peer. */
  private final Map<String, Boolean> presenceByFunction = new HashMap<>();

  private PendingReport(Request request, ReportSource source) {
    this.request = request;
    this.source = source;
    memberId = ReportArguments.getCallerId(request);
    scope = CustomerScope.parse(request, memberId);
    rows = new RecordRows(request, source);
  }

  static void listActions(Request request, ReportSource source, JsonObject json) {
    var report = new PendingReport(request, source);
    Set<PendingAction.Kind> kinds =
        ReportArguments.findConstant(request, "kind", PendingAction.Kind.class)
            .map(EnumSet::of)
            .orElseGet(() -> EnumSet.allOf(PendingAction.Kind.class));
    List<StateEntry> page =
        source.findEntriesIn(report.listRanges(kinds), unused -> true, report.createFilter(kinds));
    List<String> lowerBounds = new ArrayList<>();
    json.putObject(
        "counts",
        counts -> {
          for (PendingAction.Kind kind : PendingAction.Kind.values()) {
            BoundedCount count = report.countActions(kind);
            counts.putNumber(GrainState.formatConstant(kind), count.getCount(), 0);
            if (count.isLowerBound()) {
              lowerBounds.add(GrainState.formatConstant(kind));
            }
          }
        });
    if (!lowerBounds.isEmpty()) {
      json.putTexts("lower_bounds", lowerBounds);
    }
    json.putRows(
        source, page, (entry, row) -> report.writeRow(report.findRow(entry).orElseThrow(), row));
  }

  /**
   * An overdue loan can be indexed under an amendment that the bank cannot approve. That range
   * comes last, since a cursor has the index of its range, and release 0.4.0 lacks this one.
   */
  private List<TermRange> listRanges(Set<PendingAction.Kind> kinds) {
    Set<PendingAction.Kind> indexedKinds = new LinkedHashSet<>(kinds);
    if (kinds.contains(PendingAction.Kind.OVERDUE_LOAN)) {
      indexedKinds.add(PendingAction.Kind.COLLATERAL_CHANGE);
    }
    return indexedKinds.stream()
        .flatMap(
            kind -> kind.listRanges(memberId, scope, request.context().getTimestampMs()).stream())
        .toList();
  }

  private Predicate<StateEntry> createFilter(Set<PendingAction.Kind> kinds) {
    return RecordRows.skipMalformed(
        entry -> findRow(entry).filter(row -> kinds.contains(row.action().kind())).isPresent());
  }

  private BoundedCount countActions(PendingAction.Kind kind) {
    Predicate<StateEntry> filter = createFilter(EnumSet.of(kind));
    var count = new BoundedCount(source);
    listRanges(EnumSet.of(kind)).forEach(range -> count.addRange(range, filter));
    if (kind != PendingAction.Kind.DISPUTE || !count.isLowerBound() || count.isAtMaximum()) {
      return count;
    }
    BoundedCount countByLoans = countDisputesOfOpenLoans(filter);
    return countByLoans.getCount() >= count.getCount() ? countByLoans : count;
  }

  /** A dispute's record stays in the index for good, but its loan leaves that of the open ones. */
  private BoundedCount countDisputesOfOpenLoans(Predicate<StateEntry> disputeFilter) {
    var count = new BoundedCount(source);
    for (Organization bank : Parties.listParties(request.context())) {
      count.addRange(
          TermRange.ofPrefix(
              RecordListing.buildTerm("loan-terms", bank.id(), "", RecordListing.Phase.OPEN)),
          RecordRows.skipMalformed(
              entry -> {
                LoanId id = KeySegments.parse(entry.key()).toLoanId();
                return id.bankId() == bank.id()
                    && entry.key().equals(id.buildTermsKey())
                    && Stream.of(id.buildDisputeKey(), id.buildTenderKey())
                        .flatMap(key -> request.context().get(key).stream())
                        .anyMatch(disputeFilter);
              }));
    }
    return count;
  }

  private Optional<Row> findRow(StateEntry entry) {
    return PendingAction.listActions(KeySegments.parse(entry.key()), entry.value()).stream()
        .filter(action -> action.isFor(memberId))
        .findFirst()
        .flatMap(action -> skipBlockedAmendment(action, entry))
        .map(action -> selectOwnLoanAction(action, entry))
        .filter(
            action -> presenceByFunction.computeIfAbsent(action.function(), source::hasFunction))
        .flatMap(action -> findPendingRecordKey(action, entry).map(key -> new Row(action, key)));
  }

  /** Returns the action that an amendment hides, if that is due and the bank cannot approve. */
  private Optional<PendingAction> skipBlockedAmendment(PendingAction action, StateEntry entry) {
    if (action.kind() != PendingAction.Kind.COLLATERAL_CHANGE) {
      return Optional.of(action);
    }
    LoanId id = KeySegments.parse(entry.key()).toLoanId();
    return isLoanPending(action, id)
        ? Optional.of(action)
        : Optional.of(
                PendingAction.listOverdueActions(id, LoanTerms.decode(entry.value())).getLast())
            .filter(overdue -> request.hasPassed(overdue.timeMs()));
  }

  /** A loan to the bank's own customer has one row, which is the bank's once it can enforce. */
  private PendingAction selectOwnLoanAction(PendingAction action, StateEntry entry) {
    if (!action.function().equals("repay_loan")
        || action.counterpartyId() != memberId
        || action.waiter().customer().isEmpty()
        || request.context().getCaller().findCustomer().isPresent()) {
      return action;
    }
    LoanTerms terms = LoanTerms.decode(entry.value());
    return canEnforceLoan(KeySegments.parse(entry.key()).toLoanId(), terms)
        ? new PendingAction(
            action.kind(), "enforce_loan", action.waiter(), memberId, terms.computeGraceEndMs())
        : action;
  }

  /** Returns nothing if the record's guards or other keys show that the action is not open. */
  private Optional<String> findPendingRecordKey(PendingAction action, StateEntry entry) {
    KeySegments key = KeySegments.parse(entry.key());
    Optional<String> ownKey = Optional.of(entry.key());
    return switch (action.kind()) {
      case CORRECTION -> ownKey.filter(unused -> canApproveCorrection(action, entry));
      case SHIPMENT_REQUEST -> ownKey.filter(unused -> canAcceptShipment(entry));
      case REVERSAL, WITHDRAWAL -> ownKey.filter(unused -> areMembers(action.counterpartyId()));
      case LOAN_REQUEST -> ownKey.filter(unused -> canOpenLoan(key.toLoanId()));
      case CREDIT_REQUEST -> ownKey.filter(unused -> canOpenCredit(key.toCreditId()));
      case OFFER -> ownKey.filter(unused -> canSettleTrade(entry));
      case DELIVERY -> ownKey.filter(unused -> canDeliverShipment(entry));
      case COLLATERAL_CHANGE, OVERDUE_LOAN ->
          ownKey.filter(unused -> isLoanPending(action, key.toLoanId()));
      case OPEN_CREDIT ->
          ownKey.filter(
              unused ->
                  areMembers(key.getOrganizationId(1))
                      && FinanceQueries.listStatuses(request, key.toCreditId()).contains("open"));
      case PRESENTATION -> {
        Credit credit = Credit.decode(entry.value());
        var id =
            new CreditId(
                key.getOrganizationId(1),
                credit.applicantId(),
                credit.beneficiaryId(),
                key.getName());
        yield Optional.of(id.buildTermsKey())
            .filter(unused -> FinanceQueries.listStatuses(request, id).contains("presented"));
      }
      case DISPUTE ->
          PendingAction.findDisputedLoan(request, entry)
              .filter(this::awaitsVote)
              .map(LoanId::buildTermsKey)
              .filter(rows::isWritable);
    };
  }

  /** A former member endorses nothing, so no step that needs its endorsement can commit. */
  private boolean areMembers(int... organizationIds) {
    return IntStream.of(organizationIds).allMatch(request.state()::isMember);
  }

  private boolean canSettleTrade(StateEntry entry) {
    Receipt receipt = GrainState.decodeReceipt(entry);
    Offer offer = receipt.offer();
    return offer != null
        && areMembers(receipt.holding().holderId(), offer.bankId())
        && isAccepted(
            () ->
                request.state().requireIssuerRole(KeySegments.parse(entry.key()).toReceiptTitle()));
  }

  private boolean canApproveCorrection(PendingAction action, StateEntry entry) {
    KeySegments key = KeySegments.parse(entry.key());
    Correction correction = Correction.decode(entry.value());
    var title = new Title.OfReceipt(key.getOrganizationId(1), correction.serial());
    Correction.Replacement replacement = correction.replacement();
    return areMembers(title.warehouseId())
        && (replacement == null || areMembers(replacement.holder().memberId()))
        && isAccepted(
            () ->
                CorrectionOperations.getCorrectableReceipt(
                    request.state(), title, action.waiter(), key.getName(), correction));
  }

  private boolean canAcceptShipment(StateEntry entry) {
    Shipment shipment = GrainState.decodeShipment(entry);
    return areMembers(shipment.holding().holderId(), shipment.origin().warehouseId())
        && isAccepted(
            () ->
                ShippingOperations.getShippableReceipt(
                    request.state(), KeySegments.parse(entry.key()).toShipmentTitle(), shipment));
  }

  private boolean canDeliverShipment(StateEntry entry) {
    Holding holding = GrainState.decodeShipment(entry).holding();
    return holding.status() != TitleStatus.UNGUARDED
        && areMembers(holding.holderId(), KeySegments.parse(entry.key()).getOrganizationId(1))
        && request.state().hasRole(memberId, Roles.WAREHOUSE);
  }

  /** The bank can have opened another borrower's loan of that name. */
  private boolean canOpenLoan(LoanId id) {
    LoanTerms terms = id.getTerms(request.state());
    return request.context().get(id.buildStatusKey()).isEmpty()
        && canPledge(id, terms, List.of(), terms.collateral());
  }

  private boolean canOpenCredit(CreditId id) {
    return areMembers(id.applicantId(), id.beneficiaryId())
        && request.context().get(id.buildStatusKey()).isEmpty();
  }

  private boolean canPledge(
      LoanId id,
      LoanTerms terms,
      List<LoanTerms.Collateral> oldItems,
      List<LoanTerms.Collateral> newItems) {
    return areMembers(id.borrowerId())
        && isAccepted(
            () ->
                new LoanCollateral(request.state(), id, terms.customer())
                    .requirePledgeable(oldItems, newItems));
  }

  /** Runs the function's own check of its receipt, so that the report cannot disagree with it. */
  private static boolean isAccepted(Runnable check) {
    try {
      check.run();
      return true;
    } catch (ContractRejection unused) {
      return false;
    }
  }

  private boolean isLoanPending(PendingAction action, LoanId id) {
    GrainState state = request.state();
    LoanTerms terms = id.getTerms(state);
    if (!id.formatStatus(state, terms).equals("open")) {
      return false;
    }
    return switch (action.function()) {
      case "repay_loan" -> areMembers(id.bankId());
      case "enforce_loan" -> canEnforceLoan(id, terms);
      default ->
          !id.isReleased(state)
              && canPledge(id, terms, terms.collateral(), terms.amendment().collateral());
    };
  }

  private boolean canEnforceLoan(LoanId id, LoanTerms terms) {
    return request.hasPassed(terms.computeGraceEndMs())
        && !terms.collateral().stream()
            .allMatch(new LoanCollateral(request.state(), id, terms.customer())::isFrozen)
        && new LoanDispute(request, id, terms)
            .findStatus()
            .map(
                status ->
                    List.of(LoanDispute.Status.EXPIRED, LoanDispute.Status.LIFTED).contains(status)
                        && request.hasPassed(terms.computeDisputeEndMs()))
            .orElse(true);
  }

  private boolean awaitsVote(LoanId id) {
    GrainState state = request.state();
    LoanTerms terms = id.getTerms(state);
    return id.formatStatus(state, terms).equals("open")
        && new LoanDispute(request, id, terms)
            .findStatus()
            .equals(Optional.of(LoanDispute.Status.PENDING))
        && id.getRuling(state).votes().stream().noneMatch(vote -> vote.voterId() == memberId);
  }

  private void writeRow(Row row, JsonObject json) {
    PendingAction action = row.action();
    StateEntry entry = request.context().get(row.recordKey()).orElseThrow();
    KeySegments key = KeySegments.parse(entry.key());
    GrainState state = request.state();
    json.putConstant("kind", action.kind());
    json.putText("action", action.function());
    json.putText(
        "name",
        state.getName(key.getOrganizationId(1))
            + "/"
            + (action.kind() == PendingAction.Kind.OFFER
                ? Long.toString(key.toReceiptTitle().serial())
                : key.getName()));
    // The other party of a borrower's own dispute is its bank.
    boolean isOwnDispute =
        action.kind() == PendingAction.Kind.DISPUTE && action.counterpartyId() == memberId;
    json.putText(
        "counterparty",
        state.getName(isOwnDispute ? key.getOrganizationId(1) : action.counterpartyId()));
    json.putNonEmptyText("customer", action.waiter().customer());
    findAmount(action, entry)
        .ifPresent(
            money -> {
              new RecordJson(state, json)
                  .writeAmount(
                      "amount",
                      money.currency(),
                      state.getSecretReader(action.waiter()).findAmount(money.amount()));
              json.putText("currency", money.currency());
            });
    if (action.kind().hasTime()) {
      json.putTime("deadline", action.timeMs());
    } else if (action.kind() == PendingAction.Kind.DISPUTE) {
      json.putTime("deadline", LoanTerms.decode(entry.value()).computeDisputeEndMs());
    }
    if (action.kind() == PendingAction.Kind.OFFER) {
      json.putObject("receipt", item -> rows.writeOfferedReceipt(entry, item));
    } else {
      json.putObject(key.getType().replace("-terms", ""), item -> rows.writeRecord(entry, item));
    }
  }

  private static Optional<SecretMoney> findAmount(PendingAction action, StateEntry entry) {
    byte[] value = entry.value();
    return switch (KeySegments.parse(entry.key()).getType()) {
      case "receipt" ->
          Optional.ofNullable(GrainState.decodeReceipt(entry).offer()).map(Offer::price);
      case "reversal" -> Optional.of(Reversal.decode(value).amount());
      case "withdrawal" -> Optional.of(Withdrawal.decode(value).amount());
      case "credit-terms" -> Optional.of(CreditTerms.decode(value).amount());
      case "loan-terms" -> {
        LoanTerms terms = LoanTerms.decode(value);
        yield Optional.of(
            action.kind() == PendingAction.Kind.LOAN_REQUEST
                ? terms.principal()
                : terms.principal().withAmount(terms.computeOutstanding()));
      }
      default -> Optional.empty();
    };
  }
}
