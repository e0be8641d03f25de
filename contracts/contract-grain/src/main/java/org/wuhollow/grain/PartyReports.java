package org.wuhollow.grain;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.Correction;
import org.wuhollow.grain.model.Correspondent;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Reversal;
import org.wuhollow.grain.model.Shipment;

/** Reports on the records that concern one member in any role, across all banks and shippers. */
final class PartyReports {
  private static final int ACCOUNTS_PER_PAGE = 10_000;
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

  private PartyReports() {}

  static void listAccounts(Request request, ReportSource source, JsonObject json) {
    GrainArguments arguments = request.arguments();
    int partyId = GrainReports.getOrganizationIdOrCaller(request, "party");
    List<String> prefixes = new ArrayList<>();
    for (Organization bank : Parties.listParties(request.context())) {
      int ownerId = arguments.isPresent("owner") ? arguments.getOrganizationId("owner") : partyId;
      if (!matchesArgument(request, "bank", bank.id())
          || (bank.id() != partyId && ownerId != partyId)) {
        continue;
      }
      prefixes.add(
          bank.id() == partyId && !arguments.isPresent("owner")
              ? "account/" + partyId + "/"
              : GrainKeys.buildAccountPrefix(bank.id(), ownerId));
    }
    List<StateEntry> accounts = new ArrayList<>(source.listEntries(prefixes, ACCOUNTS_PER_PAGE));
    accounts.removeIf(
        entry ->
            entry.value().length != Long.BYTES
                || request
                    .state()
                    .findRecord(entry.key(), _ -> Account.parseKey(entry.key()))
                    .isEmpty());
    if (arguments.isPresent("currency")) {
      String currency = arguments.getCurrency();
      accounts.removeIf(entry -> !Account.parseKey(entry.key()).currency().equals(currency));
    }
    json.putObjects(
        "rows",
        accounts,
        (entry, row) -> RecordQueries.writeAccount(request.state(), entry.key(), row));
  }

  static void listLoans(Request request, ReportSource source, JsonObject json) {
    // Every member can vote on a dispute.
    boolean includesAllParties =
        !request.arguments().isPresent("party")
            && request
                .context()
                .getArguments()
                .findText("status")
                .filter("disputed"::equalsIgnoreCase)
                .isPresent();
    json.putRows(
        source,
        source.scanEntries(
            buildIssuerPrefix(request, "loan-terms/", "bank"),
            includesAllParties ? _ -> true : createPartyFilter(request, 2),
            createStatusFilter(
                request,
                LOAN_STATUSES,
                entry -> FinanceQueries.listStatuses(request, parseKey(entry).toLoanId()))),
        (entry, row) -> FinanceQueries.writeLoan(request, parseKey(entry).toLoanId(), row));
  }

  static void listCredits(Request request, ReportSource source, JsonObject json) {
    json.putRows(
        source,
        source.scanEntries(
            buildIssuerPrefix(request, "credit-terms/", "bank"),
            createPartyFilter(request, 3),
            createStatusFilter(
                request,
                CREDIT_STATUSES,
                entry -> FinanceQueries.listStatuses(request, parseKey(entry).toCreditId()))),
        (entry, row) -> FinanceQueries.writeCredit(request, parseKey(entry).toCreditId(), row));
  }

  static void listShipments(Request request, ReportSource source, JsonObject json) {
    int partyId = GrainReports.getOrganizationIdOrCaller(request, "party");
    Predicate<StateEntry> filter =
        createStatusFilter(
            request,
            SHIPMENT_STATUSES,
            entry -> {
              Shipment shipment = GrainState.decodeShipment(entry);
              Holding holding = shipment.holding();
              return List.of(
                          parseKey(entry).getOrganizationId(1),
                          holding.holderId(),
                          holding.bankId(),
                          shipment.origin().warehouseId(),
                          shipment.destinationId())
                      .contains(partyId)
                  ? List.of(GrainState.formatConstant(holding.status()))
                  : List.of();
            });
    json.putRows(
        source,
        source.scanEntries(buildIssuerPrefix(request, "shipment/", "shipper"), _ -> true, filter),
        (entry, row) -> RecordQueries.writeTitleEntry(request.state(), entry, row));
  }

  static void listCorrections(Request request, ReportSource source, JsonObject json) {
    json.putRows(
        source,
        source.scanEntries(
            "correction/",
            createPartyFilter(request, 2),
            createStatusFilter(
                request,
                CONSENT_STATUSES,
                entry ->
                    List.of(GrainState.formatConstant(Correction.decode(entry.value()).status())))),
        (entry, row) ->
            new RecordJson(request.state(), row)
                .writeCorrection(parseKey(entry), Correction.decode(entry.value())));
  }

  static void listReversals(Request request, ReportSource source, JsonObject json) {
    json.putRows(
        source,
        source.scanEntries(
            "reversal/",
            createPartyFilter(request, 2),
            createStatusFilter(
                request,
                CONSENT_STATUSES,
                entry ->
                    List.of(GrainState.formatConstant(Reversal.decode(entry.value()).status())))),
        (entry, row) ->
            new RecordJson(request.state(), row)
                .writeReversal(parseKey(entry), Reversal.decode(entry.value())));
  }

  static void listCorrespondents(Request request, ReportSource source, JsonObject json) {
    json.putRows(
        source,
        source.scanEntries(
            "correspondent/",
            createPartyFilter(request, 2),
            entry -> request.state().findRecord(entry.key(), Correspondent::decode).isPresent()),
        (entry, row) ->
            new RecordJson(request.state(), row)
                .writeCorrespondent(parseKey(entry), Correspondent.decode(entry.value())));
  }

  private static KeySegments parseKey(StateEntry entry) {
    return KeySegments.parse(entry.key());
  }

  private static boolean matchesArgument(Request request, String name, int organizationId) {
    return !request.arguments().isPresent(name)
        || request.arguments().getOrganizationId(name) == organizationId;
  }

  private static String buildIssuerPrefix(Request request, String typePrefix, String name) {
    return request.arguments().isPresent(name)
        ? typePrefix + request.arguments().getOrganizationId(name) + "/"
        : typePrefix;
  }

  /** Accepts the keys that name the party in one of their first {@code partyCount} IDs. */
  private static Predicate<String> createPartyFilter(Request request, int partyCount) {
    String partyId = Integer.toString(GrainReports.getOrganizationIdOrCaller(request, "party"));
    return key ->
        KeySegments.parse(key).segments().stream()
            .skip(1)
            .limit(partyCount)
            .anyMatch(partyId::equals);
  }

  /** Also refuses a malformed record, with which its guards could break every member's report. */
  private static Predicate<StateEntry> createStatusFilter(
      Request request, List<String> allStatuses, Function<StateEntry, List<String>> statusReader) {
    List<String> accepted =
        request
            .context()
            .getArguments()
            .findText("status")
            .map(status -> List.of(status.toLowerCase(Locale.ROOT)))
            .orElse(allStatuses);
    if (!allStatuses.containsAll(accepted)) {
      throw new ContractRejection(
          "argument status is '" + accepted.getFirst() + "', but must be one of " + allStatuses);
    }
    return entry -> {
      try {
        return statusReader.apply(entry).stream().anyMatch(accepted::contains);
      } catch (IllegalArgumentException _) {
        return false;
      }
    };
  }
}
