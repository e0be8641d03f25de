package org.wuhollow.grain;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.report.TermRange;
import org.wuhollow.grain.model.Correction;
import org.wuhollow.grain.model.Correspondent;
import org.wuhollow.grain.model.Reversal;
import org.wuhollow.grain.model.Withdrawal;

/** Reports on the records that concern one member in any role, across all banks and shippers. */
final class PartyReports {
  private enum LoanOrder {
    NAME,
    MATURITY
  }

  private enum CreditOrder {
    NAME,
    EXPIRY
  }

  private static final List<String> LOAN_STATUSES =
      List.of(
          "requested",
          "withdrawn",
          "declined",
          "open",
          "overdue",
          "disputed",
          "repaid",
          "enforced");
  private static final List<String> CREDIT_STATUSES =
      List.of(
          "requested",
          "withdrawn",
          "declined",
          "open",
          "presented",
          "expired",
          "honored",
          "closed");
  private static final List<String> SHIPMENT_STATUSES =
      List.of("requested", "cancelled", "live", "presented", "delivered");
  private static final List<String> CONSENT_STATUSES =
      List.of("requested", "approved", "cancelled");
  private static final List<String> WITHDRAWAL_STATUSES =
      List.of("requested", "confirmed", "declined", "cancelled");
  private static final List<String> OPEN_PHASE_STATUSES =
      List.of("open", "overdue", "disputed", "enforced", "live", "presented");

  private final Request request;
  private final ReportSource source;
  private final RecordRows rows;
  private final int partyId;
  private final CustomerScope scope;

  private PartyReports(Request request, ReportSource source) {
    this.request = request;
    this.source = source;
    rows = new RecordRows(request, source);
    partyId = ReportArguments.getOrganizationIdOrCaller(request, "party");
    scope = CustomerScope.parse(request, partyId);
  }

  static void listLoans(Request request, ReportSource source, JsonObject json) {
    var report = new PartyReports(request, source);
    Predicate<LoanId> filter = report.createLoanFilter();
    // Every member can vote on a dispute.
    if (report.findStatus().equals(Optional.of("disputed"))
        && report.scope.equals(CustomerScope.ALL)
        && Stream.of("party", "order", "due_from", "due_before")
            .noneMatch(request.arguments()::isPresent)) {
      json.putRows(
          source,
          source.findEntriesIn(
              PendingAction.Kind.DISPUTE.listRanges(report.partyId, report.scope, 0),
              unused -> true,
              RecordRows.skipMalformed(
                  entry ->
                      PendingAction.findDisputedLoan(request, entry)
                          .filter(filter)
                          .map(LoanId::buildTermsKey)
                          .filter(report.rows::isWritable)
                          .isPresent())),
          (entry, row) ->
              report.rows.writeLoan(
                  PendingAction.findDisputedLoan(request, entry).orElseThrow(), row));
      return;
    }
    report.writeRecords(
        "loan-terms",
        ReportArguments.findConstant(request, "order", LoanOrder.class)
            .map(LoanOrder.MATURITY::equals),
        entry -> filter.test(parseKey(entry).toLoanId()),
        json);
  }

  private Predicate<LoanId> createLoanFilter() {
    IntPredicate bankFilter = ReportArguments.parseOrganizationFilter(request, "bank");
    IntPredicate borrowerFilter = ReportArguments.parseOrganizationFilter(request, "borrower");
    Predicate<List<String>> statusFilter = createStatusFilter(LOAN_STATUSES);
    Predicate<LoanId> filter =
        id ->
            bankFilter.test(id.bankId())
                && borrowerFilter.test(id.borrowerId())
                && statusFilter.test(FinanceQueries.listStatuses(request, id));
    if (!request.arguments().isPresent("shortfall")) {
      return filter;
    }
    boolean isShort = ReportArguments.getFlag(request, "shortfall");
    return filter.and(id -> rows.hasShortCollateral(id) == isShort);
  }

  static void listCredits(Request request, ReportSource source, JsonObject json) {
    var report = new PartyReports(request, source);
    IntPredicate bankFilter = ReportArguments.parseOrganizationFilter(request, "bank");
    Predicate<List<String>> statusFilter = report.createStatusFilter(CREDIT_STATUSES);
    report.writeRecords(
        "credit-terms",
        ReportArguments.findConstant(request, "order", CreditOrder.class)
            .map(CreditOrder.EXPIRY::equals),
        entry -> {
          CreditId id = parseKey(entry).toCreditId();
          return bankFilter.test(id.bankId())
              && statusFilter.test(FinanceQueries.listStatuses(request, id));
        },
        json);
  }

  static void listShipments(Request request, ReportSource source, JsonObject json) {
    IntPredicate shipperFilter = ReportArguments.parseOrganizationFilter(request, "shipper");
    new PartyReports(request, source)
        .writeByName(
            "shipment",
            SHIPMENT_STATUSES,
            entry -> GrainState.decodeShipment(entry).holding().status(),
            shipperFilter,
            json);
  }

  static void listCorrections(Request request, ReportSource source, JsonObject json) {
    new PartyReports(request, source)
        .writeByName(
            "correction",
            CONSENT_STATUSES,
            entry -> Correction.decode(entry.value()).status(),
            unused -> true,
            json);
  }

  static void listReversals(Request request, ReportSource source, JsonObject json) {
    new PartyReports(request, source)
        .writeByName(
            "reversal",
            CONSENT_STATUSES,
            entry -> Reversal.decode(entry.value()).status(),
            unused -> true,
            json);
  }

  static void listWithdrawals(Request request, ReportSource source, JsonObject json) {
    new PartyReports(request, source)
        .writeByName(
            "withdrawal",
            WITHDRAWAL_STATUSES,
            entry -> Withdrawal.decode(entry.value()).status(),
            unused -> true,
            json);
  }

  /** Banks are few, so their agreements need no index. */
  static void listCorrespondents(Request request, ReportSource source, JsonObject json) {
    String partyId = Integer.toString(ReportArguments.getOrganizationIdOrCaller(request, "party"));
    json.putRows(
        source,
        source.scanEntries(
            "correspondent/",
            key ->
                KeySegments.parse(key).segments().stream()
                    .skip(1)
                    .limit(2)
                    .anyMatch(partyId::equals),
            entry -> request.state().findRecord(entry.key(), Correspondent::decode).isPresent()),
        (entry, row) ->
            new RecordJson(request.state(), row)
                .writeCorrespondent(parseKey(entry), Correspondent.decode(entry.value())));
  }

  private void writeByName(
      String type,
      List<String> allStatuses,
      Function<StateEntry, Enum<?>> statusReader,
      IntPredicate issuerFilter,
      JsonObject json) {
    Predicate<List<String>> statusFilter = createStatusFilter(allStatuses);
    writeInKeyOrder(
        type,
        entry ->
            issuerFilter.test(parseKey(entry).getOrganizationId(1))
                && statusFilter.test(List.of(GrainState.formatConstant(statusReader.apply(entry)))),
        json);
  }

  /** Without {@code isDueOrder}, a period selects that order. */
  private void writeRecords(
      String type, Optional<Boolean> isDueOrder, Predicate<StateEntry> filter, JsonObject json) {
    long startMs = ReportArguments.getTimeMs(request, "due_from", 0);
    long endMs = ReportArguments.getTimeMs(request, "due_before", Long.MAX_VALUE);
    boolean hasPeriod =
        Stream.of("due_from", "due_before").anyMatch(request.arguments()::isPresent);
    Predicate<StateEntry> periodFilter =
        entry -> {
          long dueMs = getListing(entry).dueMs().orElseThrow();
          return dueMs >= startMs && (dueMs < endMs || endMs == Long.MAX_VALUE);
        };
    Predicate<StateEntry> fullFilter = hasPeriod ? periodFilter.and(filter) : filter;
    if (!isDueOrder.orElse(hasPeriod)) {
      writeInKeyOrder(type, fullFilter, json);
      return;
    }
    TermRange range =
        TimeTerms.buildRange(
            RecordListing.buildDuePrefix(type, partyId, scope.customer(), getPhase()),
            startMs,
            endMs);
    rows.writePage(
        source.findEntriesIn(List.of(range), unused -> true, restrictToParty(fullFilter)), json);
  }

  private void writeInKeyOrder(String type, Predicate<StateEntry> filter, JsonObject json) {
    rows.writePage(
        source.hasIndexes()
            ? source.findEntries(
                RecordListing.buildTerm(type, partyId, scope.customer(), getPhase()),
                unused -> true,
                restrictToParty(filter))
            : source.scanEntries(type + "/", unused -> true, restrictToParty(filter)),
        json);
  }

  private Predicate<StateEntry> restrictToParty(Predicate<StateEntry> filter) {
    return RecordRows.skipMalformed(
        entry -> getListing(entry).isInScope(partyId, scope) && filter.test(entry));
  }

  private RecordListing.Phase getPhase() {
    String status = findStatus().orElse("");
    if (status.equals("requested")) {
      return RecordListing.Phase.REQUESTED;
    }
    return OPEN_PHASE_STATUSES.contains(status)
        ? RecordListing.Phase.OPEN
        : RecordListing.Phase.ANY;
  }

  private Optional<String> findStatus() {
    return request
        .context()
        .getArguments()
        .findText("status")
        .map(status -> status.toLowerCase(Locale.ROOT));
  }

  private Predicate<List<String>> createStatusFilter(List<String> allStatuses) {
    List<String> accepted = findStatus().map(List::of).orElse(allStatuses);
    if (!allStatuses.containsAll(accepted)) {
      throw new ContractRejection(
          "argument status is '" + accepted.getFirst() + "', but must be one of " + allStatuses);
    }
    return statuses -> statuses.stream().anyMatch(accepted::contains);
  }

  private static RecordListing getListing(StateEntry entry) {
    return RecordListing.find(parseKey(entry), entry.value()).orElseThrow();
  }

  private static KeySegments parseKey(StateEntry entry) {
    return KeySegments.parse(entry.key());
  }
}
