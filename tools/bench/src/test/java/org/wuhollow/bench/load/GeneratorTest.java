package org.wuhollow.bench.load;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.bench.report.Outcome;
import org.wuhollow.bench.report.RunStatistics;
import org.wuhollow.bench.report.RunStatistics.Counter;
import org.wuhollow.bench.report.RunStatistics.Series;
import org.wuhollow.bench.report.Tally;
import org.wuhollow.bench.workload.Workload;
import org.wuhollow.bench.workload.WorkloadParser;

/** The generator against the real contract: any rejection means that its model is wrong. */
class GeneratorTest {
  private static final int OPERATION_COUNT = 10_000;
  private static final String IRREGULAR_TRAFFIC =
      """
      hot: {fraction: 0.1, read_fraction: 0.1, shift_interval_s: 5}
      receipt_zipf: 0.9
      chain_fraction: 0.1
      race_fraction: 0.05
      duplicate_fraction: 0.2
      memo_bytes: {p50: 40, p99: 500}
      reads: {point_rate: 100}
      """;

  @TempDir Path directory;

  private static Workload parseWorkload(String fields) {
    return WorkloadParser.parseText(
        "key_count: 4000\nclient_count: 20\nphases: [{duration_s: 20, rate: 500}]\n" + fields);
  }

  private static double getShare(long count) {
    return (double) count / OPERATION_COUNT;
  }

  private static void assertAllSucceeded(RunStatistics statistics) {
    Tally writes = statistics.getTally(Series.WRITES);
    assertThat(statistics.getReasons()).isEmpty();
    assertThat(getShare(writes.getOfferedCount())).isCloseTo(1, within(0.05));

    assertThat(writes.getCount(Outcome.COMMITTED) + writes.getCount(Outcome.RACE_LOST))
        .isEqualTo(writes.getOfferedCount());
  }

  @Test
  void loopWithABoundDiscardsTheArrivalsThatANetworkCannotCarry() throws IOException {
    Workload workload = parseWorkload("reads: {point_rate: 100}").scale(1, 0.05);
    var run = new SimulatedRun(workload, 3, directory);
    var organizations = new BitSet();
    organizations.set(0, 3);
    CallSender stalledNetwork =
        new CallSender() {
          @Override
          public void sendWrite(
              Call call, String reference, boolean isDuplicated, Consumer<CallResult> callback) {}

          @Override
          public void sendRead(Call call, Consumer<CallResult> callback) {}
        };
    var loop =
        new LoadLoop(
            LoadModel.createModel(workload, run.records, organizations, 0),
            stalledNetwork,
            System.nanoTime(),
            new RunStatistics(),
            new BitSet(),
            8,
            _ -> {});

    var _ = loop.sendArrivals();

    assertThat(loop.getDispatcher().getOpenCount()).isEqualTo(8);
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "4, 4", "14, 1", "14, 14", "240, 5"})
  void honorsEveryFractionOnAnyNumberOfHosts(int organizationCount, int hostCount)
      throws IOException {
    Workload workload = parseWorkload(IRREGULAR_TRAFFIC + "account_count: 1000");
    var run = new SimulatedRun(workload, organizationCount, directory);
    RunStatistics statistics = run.runWorkload(workload, hostCount);

    assertThat(run.preloadedKeyCount).isEqualTo(4000);
    assertAllSucceeded(statistics);
    assertThat(getShare(statistics.getCount(Counter.CHAINED))).isCloseTo(0.1, within(0.015));
    assertThat(getShare(statistics.getCount(Counter.RACES))).isCloseTo(0.05, within(0.01));
    assertThat(getShare(statistics.getCount(Counter.DUPLICATES))).isCloseTo(0.2, within(0.02));
    assertThat(getShare(statistics.getTally(Series.HOT).getOfferedCount()))
        .isCloseTo(0.09, within(0.01));
    assertThat(getShare(statistics.getTally(Series.EXACT).getOfferedCount()))
        .isCloseTo(0.01, within(0.003));
    // Another host can return a receipt before the second operation of a race runs.
    assertThat(statistics.getTally(Series.WRITES).getCount(Outcome.RACE_LOST))
        .isCloseTo(statistics.getCount(Counter.RACES), within(hostCount == 1 ? 0L : 5L));
    assertThat(statistics.getCount(Counter.REDRAWS)).isPositive();
    assertThat(statistics.getTally(Series.POINT_READS).getCount(Outcome.COMMITTED))
        .isBetween(1800L, 2200L);
    assertThat(statistics.getTally(Series.RANGE_READS).getCount(Outcome.COMMITTED)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 14})
  void followsTheMixAndTheSkewOfAccounts(int hostCount) throws IOException {
    Workload workload = parseWorkload("account_count: 100\naccount_zipf: 1");
    var run = new SimulatedRun(workload, 14, directory);
    assertAllSucceeded(run.runWorkload(workload, hostCount));

    Map<CallKind, Long> counts = run.calls.stream().collect(groupingBy(Call::kind, counting()));
    Map.of(
            CallKind.TRANSFER_RECEIPT, 40,
            CallKind.OFFER_TRADE, 30,
            CallKind.SETTLE_TRADE, 30,
            CallKind.SPLIT_RECEIPT, 10,
            CallKind.PLEDGE_RECEIPT, 10,
            CallKind.RELEASE_PLEDGE, 10)
        .forEach(
            (kind, weight) ->
                assertThat(getShare(counts.get(kind)))
                    .isCloseTo(0.97 * weight / 130, within(0.015)));
    List<Call> settlements =
        run.calls.stream().filter(c -> c.kind() == CallKind.SETTLE_TRADE).toList();
    // The first of 100 Zipf ranks has a share of 0.19. No organization buys from itself.
    assertThat(findTopShare(settlements, call -> call.arguments().get("account")))
        .isBetween(0.13, 0.22);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "account_count: 2",
        "account_count: 5\naccount_zipf: 10\norganization_zipf: 10",
        "receipt_zipf: 10",
        "chain_fraction: 1",
        "race_fraction: 1",
        "hot: {fraction: 1, key_count: 1, read_fraction: 0.5}",
        "hot: {fraction: 0.5, key_count: 3000, zipf: 0}",
        "memo_bytes: {p50: 0, p99: 100000}",
        "mix: {transfer_receipt: 0, settle_trade: 0, split_receipt: 1, pledge_receipt: 0, release_pledge: 0}",
        "mix: {transfer_receipt: 0, settle_trade: 0, split_receipt: 0, pledge_receipt: 1, release_pledge: 0}",
        "mix: {transfer_receipt: 0, settle_trade: 0, split_receipt: 0, pledge_receipt: 0, release_pledge: 1}"
      })
  void succeedsAtTheEndsOfEachRange(String fields) throws IOException {
    Workload workload = parseWorkload(fields);
    assertAllSucceeded(new SimulatedRun(workload, 14, directory).runWorkload(workload, 1));
  }

  @ParameterizedTest
  @CsvSource({"'', 1", "'reference_fraction: 0.25', 0.25", "'reference_fraction: 0', 0"})
  void givesOperationsRandomUuidsThatNoLaterRunRepeats(String fields, double expectedShare)
      throws IOException {
    Workload workload = parseWorkload(fields);
    var run = new SimulatedRun(workload, 4, directory);
    run.runWorkload(workload, 2);
    run.runWorkload(workload, 2);
    List<String> references = run.references.stream().filter(text -> !text.isEmpty()).toList();
    assertThat((double) references.size() / run.references.size())
        .isCloseTo(expectedShare, within(expectedShare * (1 - expectedShare) / 10));
    assertThat(references)
        .doesNotHaveDuplicates()
        .allMatch(text -> UUID.fromString(text).version() == 4);
  }

  @Test
  void countsTheOperationsThatAnAffectedOrganizationNeitherCallsNorGuards() throws IOException {
    Workload workload = parseWorkload("");
    var run = new SimulatedRun(workload, 14, directory);
    // trader1 and bank1
    run.affectedOrganizations.set(0);
    run.affectedOrganizations.set(2);
    RunStatistics statistics = run.runWorkload(workload, 1);
    assertThat(statistics.getTally(Series.UNAFFECTED).getCount(Outcome.COMMITTED))
        .isEqualTo(run.unaffectedCount)
        .isBetween(3000L, 8000L);
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "4, 2", "14, 0", "14, 500"})
  void runsEveryStepOfEveryProcedureAtItsWeight(int organizationCount, int customerCount)
      throws IOException {
    Workload workload =
        parseWorkload(
            """
        mix: {loan: 10, letter_of_credit: 10, shipment: 5, transfer_cash: 25}
        cross_bank_fraction: 0.5
        account_count: 100
        chain_fraction: 0.01
        race_fraction: 0.01
        reads: {point_rate: 100, account_fraction: 0.5}
        customer_count:\s"""
                + customerCount);
    var run = new SimulatedRun(workload, organizationCount, directory);
    assertAllSucceeded(run.runWorkload(workload, 1));

    assertThat(run.preloadedKeyCount).isEqualTo(4000);
    Map<CallKind, Long> counts = run.calls.stream().collect(groupingBy(Call::kind, counting()));
    Map.of(
            CallKind.REQUEST_LOAN,
            10,
            CallKind.REPAY_LOAN,
            10,
            CallKind.CLOSE_CREDIT,
            10,
            CallKind.DELIVER_SHIPMENT,
            5,
            CallKind.TRANSFER_CASH,
            25,
            CallKind.CROSS_BANK_SETTLEMENT,
            15,
            CallKind.SETTLE_TRADE,
            15)
        .forEach(
            (kind, weight) ->
                assertThat(getShare(counts.get(kind)))
                    .as(kind.name())
                    .isCloseTo(0.97 * weight / 250, withinPercentage(20)));
    // A later run knows the receipts of the procedures that this one has left unfinished.
    assertAllSucceeded(run.runWorkload(parseWorkload("account_count: 100"), 2));
  }

  @Test
  void rejectsExactlyTheUncoveredPaymentsOnSeveralHosts() throws IOException {
    Workload workload = parseWorkload("mix: {transfer_cash: 10, rejected_payment: 10}");
    var run = new SimulatedRun(workload, 14, directory);
    RunStatistics statistics = run.runWorkload(workload, 3);

    assertThat(statistics.getFunctionTally("rejected_payment").getCount(Outcome.COMMITTED))
        .isZero();
    assertThat(statistics.getTally(Series.WRITES).getCount(Outcome.REJECTED))
        .isEqualTo(statistics.getFunctionTally("rejected_payment").getOfferedCount())
        .isBetween(500L, 800L);
  }

  @Test
  void refusesProceduresThatTheHostOrThePreloadCannotServe() throws IOException {
    var run = new SimulatedRun(parseWorkload(""), 4, directory);
    assertThatThrownBy(() -> run.runWorkload(parseWorkload("mix: {shipment: 1}"), 2))
        .hasMessageContaining("mix.shipment needs one process that acts for all organizations");
    assertThatThrownBy(
            () ->
                run.records
                    .getPopulation()
                    .getPlan()
                    .checkSupports(parseWorkload("mix: {loan: 1}")))
        .hasMessageContaining("need the banks' own accounts");
  }

  @Test
  void prefersTheConfidentialOffersOfTheRunToPreloadedOnes() throws IOException {
    Workload workload =
        WorkloadParser.parseText(
            """
        key_count: 200000
        client_count: 20
        account_count: 2
        phases: [{duration_s: 20, rate: 1000}]
        mix: {transfer_receipt: 0, split_receipt: 0, pledge_receipt: 0, release_pledge: 0}
        """);
    var run = new SimulatedRun(workload, 4, directory);
    run.runWorkload(workload, 1);

    List<Call> lateSettlements =
        run.calls.stream()
            .skip(15_000)
            .filter(call -> call.kind() == CallKind.SETTLE_TRADE)
            .toList();
    long publicCount = lateSettlements.stream().filter(call -> call.minHeight() == 0).count();
    assertThat(publicCount).isLessThan(lateSettlements.size() / 10);
  }

  @Test
  void soleHostThatHasTransferredAllItsReceiptsReportsRefusals() throws IOException {
    Workload workload =
        parseWorkload(
            "mix: {transfer_receipt: 1, settle_trade: 0, split_receipt: 0, pledge_receipt: 0, release_pledge: 0}");

    RunStatistics statistics =
        new SimulatedRun(workload, 4, directory).runFirstHosts(workload, 4, 1);

    assertThat(statistics.getTally(Series.WRITES).getCount(Outcome.REFUSED)).isPositive();
    assertThat(statistics.getReasons().toString()).contains("no idle receipt");
  }

  @Test
  void shiftsTheHottestBalance() throws IOException {
    Workload workload =
        parseWorkload("hot: {fraction: 1, read_fraction: 1, zipf: 3, shift_interval_s: 10}");
    var run = new SimulatedRun(workload, 4, directory);
    run.runWorkload(workload, 1);
    Function<Call, Object> getKey =
        call -> List.of(call.organization(), call.arguments().get("site"));
    assertThat(findTopShare(run.calls.subList(0, 4500), getKey)).isCloseTo(0.83, within(0.03));
    assertThat(findTopShare(run.calls, getKey)).isCloseTo(0.42, within(0.03));
  }

  @Test
  void continuesAfterUnresolvedOperationsWithAnotherWorkload() throws IOException {
    Workload first = parseWorkload("");
    var run = new SimulatedRun(first, 4, directory);
    run.unresolvedShare = 0.05;
    Tally writes = run.runWorkload(first, 1).getTally(Series.WRITES);
    assertThat(writes.getCount(Outcome.UNRESOLVED)).isPositive();
    assertThat(writes.getCount(Outcome.REJECTED)).isZero();

    run.unresolvedShare = 0;
    assertAllSucceeded(
        run.runWorkload(parseWorkload(IRREGULAR_TRAFFIC + "seed: 7\naccount_count: 3"), 2));
  }

  @Test
  void refusesAWorkloadThatNeedsMoreThanWasPreloaded() throws IOException {
    var run = new SimulatedRun(parseWorkload("account_count: 50"), 4, directory);
    var plan = run.records.getPopulation().getPlan();
    assertThatThrownBy(() -> plan.checkSupports(parseWorkload("account_count: 51")))
        .hasMessageContaining("account_count is 51, but the network was preloaded with 50");
  }

  private static double findTopShare(List<Call> calls, Function<Call, Object> getKey) {
    Map<Object, Long> counts = calls.stream().collect(groupingBy(getKey, counting()));
    return (double) Collections.max(counts.values()) / calls.size();
  }
}
