package org.wuhollow.grain;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.grain.model.Commodity;
import org.wuhollow.grain.model.WeightUnit;
import org.wuhollow.grain.model.Weights;

/** Sums the titles in force from the sums of {@link TitleIndex}, without reading any title. */
final class HoldingTotals {
  private enum Grouping {
    COMMODITY,
    CUSTOMER
  }

  private static final class Total {
    private final Map<WeightUnit, BigInteger> weights = new EnumMap<>(WeightUnit.class);
    private long titleCount;
    private long shortReceiptCount;
  }

  private record Row(String customer, Commodity commodity, Total total) {}

  private record Sum(HoldingGroup group, String measure, BigInteger amount) {
    static Sum parse(Map.Entry<String, BigInteger> sum) {
      String name = sum.getKey();
      return new Sum(
          HoldingGroup.parse(name.substring(name.lastIndexOf('/') + 1), TitleIndex.SUM_SEPARATOR),
          name.substring(name.lastIndexOf(TitleIndex.SUM_SEPARATOR) + 1),
          sum.getValue());
    }

    boolean isCount() {
      return measure.equals(TitleIndex.COUNT_MEASURE);
    }
  }

  private final Request request;
  private final ReportSource source;
  private final Shortfalls shortfalls;
  private final HoldingFilter filter;
  private final Map<Commodity, Total> totals =
      new TreeMap<>(
          Comparator.comparing(Commodity::name).thenComparingInt(Commodity::poundsPerBushel));

  private HoldingTotals(Request request, ReportSource source) {
    this.request = request;
    this.source = source;
    shortfalls = new Shortfalls(source);
    filter = HoldingFilter.parse(request, shortfalls);
  }

  static void listTotals(Request request, ReportSource source, JsonObject json) {
    var report = new HoldingTotals(request, source);
    Grouping grouping =
        ReportArguments.findConstant(request, "by", Grouping.class).orElse(Grouping.COMMODITY);
    json.putObjects(
        "rows",
        grouping == Grouping.CUSTOMER ? report.sumByCustomer() : report.sumByCommodity(),
        (row, item) -> {
          item.putNonEmptyText("customer", row.customer());
          item.putText("commodity", row.commodity().name());
          item.putNumber("count", row.total().titleCount, 0);
          item.putText(
              "bushels", Weights.sumBushels(row.total().weights, row.commodity()).toPlainString());
          item.putNumber("shortfall_count", row.total().shortReceiptCount, 0);
        });
  }

  private List<Row> sumByCustomer() {
    List<Row> rows = new ArrayList<>();
    for (Map<String, BigInteger> sums : source.findInvariantGroups(buildCustomerPrefix())) {
      addSums(sums);
      rows.addAll(takeRows(KeySegments.parse(sums.keySet().iterator().next()).getText(2)));
    }
    return rows;
  }

  private List<Row> sumByCommodity() {
    GrainArguments arguments = request.arguments();
    if (filter.scope().isOneCustomer()) {
      addSums(source.listInvariants(buildCustomerPrefix()));
    } else if (arguments.isPresent("site")) {
      for (Organization warehouse : Parties.listParties(request.context())) {
        addSums(
            source.listInvariants(
                TitleIndex.STOCK_TOTAL_PREFIX
                    + warehouse.id()
                    + "/"
                    + arguments.getIdentifier("site")
                    + "/"));
      }
    } else {
      sumOverAllSites();
    }
    return takeRows(filter.scope().customer());
  }

  /** Few stocks are short, so only theirs are read by site. */
  private void sumOverAllSites() {
    Optional<Boolean> isShort =
        Optional.of("shortfall")
            .filter(request.arguments()::isPresent)
            .map(name -> ReportArguments.getFlag(request, name));
    if (!isShort.orElse(false)) {
      streamMatches(source.listInvariants(TitleIndex.TOTAL_PREFIX)).forEach(this::addSum);
    }
    for (Shortfalls.Stock stock : shortfalls.listShortStocks()) {
      Map<String, BigInteger> sums =
          source.listInvariants(TitleIndex.STOCK_TOTAL_PREFIX + stock.buildName() + "/");
      if (isShort.isEmpty()) {
        streamMatches(sums).forEach(this::countShortReceipts);
      } else if (isShort.get()) {
        addSums(sums);
      } else {
        sums.entrySet().stream()
            .map(Sum::parse)
            .map(sum -> new Sum(sum.group().withoutSite(), sum.measure(), sum.amount().negate()))
            .filter(sum -> filter.predicate().test(sum.group()))
            .forEach(this::addSum);
      }
    }
  }

  private String buildCustomerPrefix() {
    return TitleIndex.buildCustomerTotalPrefix(filter.holderId())
        + (filter.scope().isOneCustomer() ? filter.scope().customer() + "/" : "");
  }

  private Stream<Sum> streamMatches(Map<String, BigInteger> sums) {
    return sums.entrySet().stream()
        .map(Sum::parse)
        .filter(sum -> filter.predicate().test(sum.group()));
  }

  private void addSums(Map<String, BigInteger> sums) {
    streamMatches(sums)
        .forEach(
            sum -> {
              addSum(sum);
              countShortReceipts(sum);
            });
  }

  private void addSum(Sum sum) {
    Total total = getTotal(sum);
    if (sum.isCount()) {
      total.titleCount += sum.amount().longValueExact();
    } else {
      total.weights.merge(WeightUnit.valueOf(sum.measure()), sum.amount(), BigInteger::add);
    }
  }

  private void countShortReceipts(Sum sum) {
    if (sum.isCount() && shortfalls.isShort(sum.group())) {
      getTotal(sum).shortReceiptCount += sum.amount().longValueExact();
    }
  }

  private Total getTotal(Sum sum) {
    return totals.computeIfAbsent(sum.group().commodity(), unused -> new Total());
  }

  private List<Row> takeRows(String customer) {
    List<Row> rows =
        totals.entrySet().stream()
            .filter(total -> total.getValue().titleCount > 0)
            .map(total -> new Row(customer, total.getKey(), total.getValue()))
            .toList();
    totals.clear();
    return rows;
  }
}
