package org.wuhollow.grain;

import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.grain.model.GrainKeys;

/** A warehouse's stock movements of one day, derived backwards from the current balances. */
final class PositionReport {
  private static final int MAX_BALANCE_COUNT = 1_000;

  private PositionReport() {}

  static void listPositions(Request request, ReportSource source, JsonObject json) {
    GrainArguments arguments = request.arguments();
    int warehouseId = ReportArguments.getOrganizationIdOrCaller(request, "warehouse");
    ReportArguments.Day day = parseDay(request);
    String prefix =
        "balance/"
            + warehouseId
            + "/"
            + (arguments.isPresent("site")
                ? ReportArguments.getSite(request, List.of(warehouseId)) + "/"
                : "");
    List<StateEntry> balances =
        request.context().scan(prefix, GrainKeys.buildPrefixEnd(prefix), MAX_BALANCE_COUNT + 1);
    if (balances.size() > MAX_BALANCE_COUNT) {
      throw new ContractRejection(
          "the warehouse has more than " + MAX_BALANCE_COUNT + " balances; give the argument site");
    }
    Map<String, BigInteger> dayTotals = source.sumTotals(prefix, day.startMs(), day.endMs());
    Map<String, BigInteger> laterTotals = source.sumTotals(prefix, day.endMs(), Long.MAX_VALUE);
    var shortfalls = new Shortfalls(source);
    json.putTime("start", day.startMs());
    json.putTime("end", day.endMs());
    json.putObjects(
        "rows",
        balances,
        (balance, row) -> {
          String[] parts = balance.key().split("/", -1);
          requireKnownMovements(dayTotals, balance.key());
          requireKnownMovements(laterTotals, balance.key());
          row.putText("warehouse", request.state().getName(warehouseId));
          row.putText("site", parts[2]);
          row.putText("commodity", parts[3]);
          row.putConstant("unit", request.state().getSite(warehouseId, parts[2]).unit());
          BigInteger closing =
              BigInteger.valueOf(IntegerValues.decode(balance.value()))
                  .subtract(sumMovements(laterTotals, balance.key()));
          row.putWeight("opening", closing.subtract(sumMovements(dayTotals, balance.key())));
          for (GrainIndexer.Movement movement : GrainIndexer.Movement.values()) {
            row.putWeight(
                GrainState.formatConstant(movement), getTotal(dayTotals, balance.key(), movement));
          }
          row.putWeight("closing", closing);
          BigInteger excess =
              shortfalls
                  .computeExcess(new Shortfalls.Stock(warehouseId, parts[2], parts[3]))
                  .add(getTotal(laterTotals, balance.key(), GrainIndexer.Movement.ADJUSTED));
          row.putWeight("receipted", closing.add(excess));
          row.putWeight("shortfall", excess.max(BigInteger.ZERO));
        });
  }

  private static void requireKnownMovements(Map<String, BigInteger> totals, String balanceKey) {
    if (totals
            .getOrDefault(GrainIndexer.buildUnknownCountName(balanceKey), BigInteger.ZERO)
            .signum()
        != 0) {
      throw new ContractRejection(
          "key "
              + balanceKey
              + " was replaced on or after that date without a validated earlier value, so its position is unknown; run wuhollow audit");
    }
  }

  private static ReportArguments.Day parseDay(Request request) {
    ZoneId zone = ReportArguments.getZone(request);
    Instant now = Instant.ofEpochMilli(request.context().getTimestampMs());
    return ReportArguments.findDay(request, "date")
        .orElseGet(() -> ReportArguments.Day.of(LocalDate.ofInstant(now, zone), zone));
  }

  private static BigInteger sumMovements(Map<String, BigInteger> totals, String balanceKey) {
    return Arrays.stream(GrainIndexer.Movement.values())
        .map(movement -> getTotal(totals, balanceKey, movement))
        .reduce(BigInteger.ZERO, BigInteger::add);
  }

  private static BigInteger getTotal(
      Map<String, BigInteger> totals, String balanceKey, GrainIndexer.Movement movement) {
    return totals.getOrDefault(GrainIndexer.buildTotalName(balanceKey, movement), BigInteger.ZERO);
  }
}
