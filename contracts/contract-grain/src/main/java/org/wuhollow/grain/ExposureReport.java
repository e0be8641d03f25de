package org.wuhollow.grain;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Party;

/** Sums the open loans of the caller's member by bank, borrower and currency. */
final class ExposureReport {
  /** A page ends with the row that passes this many loans, since each has amounts to decrypt. */
  private static final int PAGE_LOAN_COUNT = 2_000;

  private record Group(int bankId, int borrowerId, String currency) {
    static final Comparator<Group> ORDER =
        Comparator.comparingInt(Group::bankId)
            .thenComparingInt(Group::borrowerId)
            .thenComparing(Group::currency);
  }

  private record OpenLoan(LoanId id, LoanTerms terms, List<String> statuses) {}

  private ExposureReport() {}

  static void listExposures(Request request, ReportSource source, JsonObject json) {
    int callerId = ReportArguments.getCallerId(request);
    int borrowerId = ReportArguments.getOrganizationIdOrCaller(request, "borrower");
    var scope = CustomerScope.parse(request, borrowerId);
    boolean hasBorrower =
        request.arguments().isPresent("borrower") || !scope.equals(CustomerScope.ALL);
    IntPredicate bankFilter = ReportArguments.parseOrganizationFilter(request, "bank");
    Predicate<String> currencyFilter = ReportArguments.parseCurrencyFilter(request);
    Map<Group, List<LoanId>> idsByGroup =
        source.reduceEntries(
            RecordListing.buildTerm(
                "loan-terms",
                hasBorrower ? borrowerId : callerId,
                scope.customer(),
                RecordListing.Phase.OPEN),
            unused -> true,
            new TreeMap<Group, List<LoanId>>(Group.ORDER),
            (groups, entry) -> {
              LoanId id = KeySegments.parse(entry.key()).toLoanId();
              LoanTerms terms = LoanTerms.decode(entry.value());
              String currency = terms.principal().currency();
              if ((id.bankId() == callerId || id.borrowerId() == callerId)
                  && (!hasBorrower || id.borrowerId() == borrowerId)
                  && bankFilter.test(id.bankId())
                  && currencyFilter.test(currency)
                  && scope.includes(terms.customer())) {
                groups
                    .computeIfAbsent(
                        new Group(id.bankId(), id.borrowerId(), currency),
                        unused -> new ArrayList<>())
                    .add(id);
              }
            });
    List<Map.Entry<Group, List<OpenLoan>>> page = new ArrayList<>();
    int groupCount = 0;
    int loanCount = 0;
    for (Group group : source.selectPage(List.copyOf(idsByGroup.keySet()))) {
      if (loanCount >= PAGE_LOAN_COUNT) {
        source.truncatePage(groupCount);
        break;
      }
      List<OpenLoan> loans = readOpenLoans(request, Objects.requireNonNull(idsByGroup.get(group)));
      groupCount++;
      loanCount += loans.size();
      if (!loans.isEmpty()) {
        page.add(Map.entry(group, loans));
      }
    }
    var rows = new RecordRows(request, source);
    json.putObjects(
        "rows",
        page,
        (row, item) -> {
          writeGroup(request.state(), row.getKey(), scope, item);
          writeTotals(request.state(), rows, row.getValue(), item);
        });
  }

  private static List<OpenLoan> readOpenLoans(Request request, List<LoanId> ids) {
    return ids.stream()
        .map(
            id ->
                new OpenLoan(
                    id, id.getTerms(request.state()), FinanceQueries.listStatuses(request, id)))
        .filter(loan -> loan.statuses().contains("open"))
        .toList();
  }

  private static void writeGroup(
      GrainState state, Group group, CustomerScope scope, JsonObject json) {
    var writer = new RecordJson(state, json);
    writer.writeOrganization("bank", group.bankId());
    writer.writeParty("borrower", new Party(group.borrowerId(), scope.customer()));
    json.putText("currency", group.currency());
  }

  private static void writeTotals(
      GrainState state, RecordRows rows, List<OpenLoan> loans, JsonObject json) {
    Optional<BigInteger> principal = Optional.of(BigInteger.ZERO);
    Optional<BigInteger> outstanding = principal;
    Optional<BigInteger> overdue = principal;
    for (OpenLoan loan : loans) {
      LoanTerms terms = loan.terms();
      SecretReader reader = state.getSecretReader(loan.id().getBorrower(terms));
      Optional<BigInteger> loanOutstanding = reader.findAmount(terms.computeOutstanding());
      principal = addAmounts(principal, reader.findAmount(terms.principal().amount()));
      outstanding = addAmounts(outstanding, loanOutstanding);
      overdue =
          loan.statuses().contains("overdue") ? addAmounts(overdue, loanOutstanding) : overdue;
    }
    var writer = new RecordJson(state, json);
    String currency = loans.getFirst().terms().principal().currency();
    json.putNumber("count", loans.size(), 0);
    writer.writeAmount("principal", currency, principal);
    writer.writeAmount("outstanding", currency, outstanding);
    writer.writeAmount("overdue", currency, overdue);
    for (String status : List.of("overdue", "disputed")) {
      json.putNumber(
          status + "_count",
          loans.stream().filter(loan -> loan.statuses().contains(status)).count(),
          0);
    }
    json.putNumber(
        "shortfall_count",
        loans.stream().filter(loan -> rows.hasShortCollateral(loan.id())).count(),
        0);
    loans.stream()
        .filter(loan -> !loan.statuses().contains("overdue"))
        .mapToLong(loan -> loan.terms().maturityMs())
        .min()
        .ifPresent(maturityMs -> json.putTime("next_maturity", maturityMs));
  }

  /** A total with one unreadable amount is unreadable. */
  private static Optional<BigInteger> addAmounts(
      Optional<BigInteger> left, Optional<BigInteger> right) {
    return left.flatMap(sum -> right.map(sum::add));
  }
}
