package org.wuhollow.grain;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.report.TermRange;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Party;

/**
 * Lists accounts, and sums those of each customer.
 *
 * <pre>
 * bank-account/BANK/SCOPE/OWNER/                 SCOPE tells members' own accounts from customers'
 * customer-account/OWNER/CUSTOMER/CURRENCY/
 * </pre>
 */
final class AccountReports {
  private static final int MAX_ATTESTED_COUNT = 10_000;

  private AccountReports() {}

  static void addTerms(String key, byte[] value, Consumer<String> terms) {
    Account account = Account.parseKey(key);
    if (value.length == Long.BYTES && account.buildKey().equals(key)) {
      String segment = CustomerScope.listSegmentsOf(account.customer()).getFirst();
      terms.accept(buildBankPrefix(account.bankId(), segment) + account.ownerId() + "/");
      if (!account.customer().isEmpty()) {
        terms.accept(buildCustomerTerm(account));
      }
    }
  }

  /** Lists the members' own accounts before all of customers. */
  static void listAccounts(Request request, ReportSource source, JsonObject json) {
    int partyId = ReportArguments.getOrganizationIdOrCaller(request, "party");
    boolean hasOwner = request.arguments().isPresent("owner");
    int ownerId = hasOwner ? request.arguments().getOrganizationId("owner") : partyId;
    var scope = CustomerScope.parse(request, ownerId);
    IntPredicate bankFilter =
        ReportArguments.parseOrganizationFilter(request, "bank")
            .and(bankId -> bankId == partyId || ownerId == partyId);
    Predicate<StateEntry> filter = createFilter(request, bankFilter);
    IntPredicate listsAllOwners =
        bankId -> bankId == partyId && !hasOwner && !scope.isOneCustomer();
    List<Integer> bankIds =
        Parties.listParties(request.context()).stream()
            .map(Organization::id)
            .filter(bankFilter::test)
            .toList();
    List<StateEntry> page;
    if (!source.hasIndexes()) {
      List<String> prefixes =
          bankIds.stream()
              .map(
                  id ->
                      listsAllOwners.test(id)
                          ? "account/" + id + "/"
                          : GrainKeys.buildAccountPrefix(id, new Party(ownerId, scope.customer())))
              .toList();
      page =
          source.listEntries(prefixes, MAX_ATTESTED_COUNT).stream()
              .filter(
                  RecordRows.skipMalformed(
                      entry ->
                          entry.value().length == Long.BYTES
                              && filter.test(entry)
                              && scope.includes(Account.parseKey(entry.key()).customer())))
              .toList();
    } else if (scope.isOneCustomer()) {
      page =
          source.findEntriesIn(List.of(buildCustomerRange(ownerId, scope)), unused -> true, filter);
    } else {
      List<TermRange> ranges = new ArrayList<>();
      for (String segment : scope.listSegments()) {
        bankIds.forEach(
            id ->
                ranges.add(
                    TermRange.ofPrefix(
                        buildBankPrefix(id, segment)
                            + (listsAllOwners.test(id) ? "" : ownerId + "/"))));
      }
      page = source.findEntriesIn(ranges, unused -> true, filter);
    }
    // Rows of accounts are short, so no page reaches the size limit.
    json.putObjects(
        "rows",
        page,
        (entry, row) -> RecordQueries.writeAccount(request.state(), entry.key(), row));
  }

  /** A page is one of each row's first account. A bank's rows have only the accounts at it. */
  static void listTotals(Request request, ReportSource source, JsonObject json) {
    int callerId = ReportArguments.getCallerId(request);
    int ownerId = ReportArguments.getOrganizationIdOrCaller(request, "owner");
    Predicate<StateEntry> filter =
        createFilter(request, bankId -> bankId == callerId || ownerId == callerId);
    Map<String, List<String>> keysByTerm = new HashMap<>();
    Function<StateEntry, List<String>> groupReader =
        entry ->
            keysByTerm.computeIfAbsent(
                buildCustomerTerm(Account.parseKey(entry.key())),
                term ->
                    source
                        .reduceEntries(term, unused -> true, new ArrayList<StateEntry>(), List::add)
                        .stream()
                        .filter(filter)
                        .map(StateEntry::key)
                        .toList());
    json.putRows(
        source,
        source.findEntriesIn(
            List.of(buildCustomerRange(ownerId, CustomerScope.parseCustomer(request, ownerId))),
            unused -> true,
            filter.and(entry -> groupReader.apply(entry).getFirst().equals(entry.key()))),
        (entry, row) -> writeTotal(request.state(), groupReader.apply(entry), row));
  }

  private static void writeTotal(GrainState state, List<String> keys, JsonObject json) {
    Account first = Account.parseKey(keys.getFirst());
    SecretReader reader = state.getSecretReader(first.getOwner());
    Optional<BigInteger> total = Optional.of(BigInteger.ZERO);
    for (String key : keys) {
      total = total.flatMap(sum -> reader.findBalance(key).map(sum::add));
    }
    var writer = new RecordJson(state, json);
    writer.writeParty("owner", first.getOwner());
    json.putText("currency", first.currency());
    json.putNumber("count", keys.size(), 0);
    writer.writeAmount("balance", first.currency(), total);
  }

  private static Predicate<StateEntry> createFilter(Request request, IntPredicate bankFilter) {
    Predicate<String> currencyFilter = ReportArguments.parseCurrencyFilter(request);
    return entry -> {
      Account account = Account.parseKey(entry.key());
      return bankFilter.test(account.bankId()) && currencyFilter.test(account.currency());
    };
  }

  private static String buildBankPrefix(int bankId, String scopeSegment) {
    return "bank-account/" + bankId + "/" + scopeSegment + "/";
  }

  private static String buildCustomerTerm(Account account) {
    return buildOwnerPrefix(account.ownerId())
        + account.customer()
        + "/"
        + account.currency()
        + "/";
  }

  private static TermRange buildCustomerRange(int ownerId, CustomerScope scope) {
    return TermRange.ofPrefix(
        buildOwnerPrefix(ownerId) + (scope.isOneCustomer() ? scope.customer() + "/" : ""));
  }

  private static String buildOwnerPrefix(int ownerId) {
    return "customer-account/" + ownerId + "/";
  }
}
