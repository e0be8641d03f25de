package org.wuhollow.bench.load;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.wuhollow.bench.preload.Members;
import org.wuhollow.bench.report.Outcome;
import org.wuhollow.bench.report.PhaseStatistics;
import org.wuhollow.bench.report.RunStatistics;
import org.wuhollow.bench.report.RunStatistics.Series;
import org.wuhollow.bench.report.Tally;
import org.wuhollow.bench.workload.Workload;
import org.wuhollow.client.OperationTrace;

/** Assigns each call to the tallies that count it. Times are since the start of the run. */
final class RunRecorder {
  private static final long SECOND_NANOS = 1_000_000_000;

  /** An offered call and its tallies. */
  record Entry(long arrivalNanos, boolean isMeasured, boolean isWrite, List<Tally> tallies) {}

  private final RunStatistics statistics;
  private final Members members;
  private final BitSet affectedOrganizations;
  private final NavigableMap<Long, PhaseStatistics> phasesByStartNanos = new TreeMap<>();
  private final int windowCount;
  private final long endNanos;
  private Tally recentWrites = new Tally();

  RunRecorder(
      RunStatistics statistics, Members members, Workload workload, BitSet affectedOrganizations) {
    double durationS = 0;
    for (int index = 0; index < workload.phases().size(); index++) {
      PhaseStatistics phase = statistics.getPhase(index);
      phase.durationS = workload.phases().get(index).durationS();
      phasesByStartNanos.put(
          index == 0 ? Long.MIN_VALUE : (long) (durationS * SECOND_NANOS), phase);
      durationS += phase.durationS;
    }
    this.statistics = statistics;
    this.members = members;
    this.affectedOrganizations = affectedOrganizations;
    statistics.setAffectedOrganizations(
        affectedOrganizations.stream()
            .mapToObj(index -> members.getOrganization(index).getName())
            .toList());
    this.endNanos = (long) (durationS * SECOND_NANOS);
    // The subtraction keeps a rounding error in a scaled duration from adding an empty window.
    this.windowCount = Math.max(1, (int) Math.ceil(durationS - 1e-6));
  }

  Entry recordOffer(Call call, long arrivalNanos, long sentNanos, boolean isMeasured) {
    Series series =
        switch (call.kind()) {
          case GET_ACCOUNT, GET_RECEIPT, GET_BALANCE -> Series.POINT_READS;
          case LIST_RECEIPTS -> Series.RANGE_READS;
          default -> Series.WRITES;
        };
    boolean isWrite = series == Series.WRITES;
    List<Tally> tallies = new ArrayList<>();
    if (isWrite) {
      tallies.add(findWindow(arrivalNanos).arrivals);
      PhaseStatistics phase = findPhase(arrivalNanos);
      tallies.add(phase.arrivals);
      addBalanceTally(call, phase.hot, phase.exact, tallies);
      tallies.add(phase.getOrganizationTally(getOrganizationName(call)));
    }
    if (isMeasured) {
      statistics.recordDelay(Series.DISPATCH_DELAY, sentNanos - arrivalNanos);
      tallies.add(statistics.getTally(series));
      if (isWrite) {
        addWriteTallies(call, tallies);
      }
    }
    if (isWrite && !affectedOrganizations.isEmpty() && !call.involvesAny(affectedOrganizations)) {
      tallies.add(findWindow(arrivalNanos).unaffected);
      if (isMeasured) {
        tallies.add(statistics.getTally(Series.UNAFFECTED));
      }
    }
    tallies.forEach(Tally::recordOffer);
    return new Entry(arrivalNanos, isMeasured, isWrite, tallies);
  }

  private RunStatistics.Window findWindow(long arrivalNanos) {
    return statistics.getWindow((int) Math.min(arrivalNanos / SECOND_NANOS, windowCount - 1));
  }

  private PhaseStatistics findPhase(long timeNanos) {
    return phasesByStartNanos.floorEntry(timeNanos).getValue();
  }

  private String getOrganizationName(Call call) {
    return members.getOrganization(call.organization()).getName();
  }

  private void addWriteTallies(Call call, List<Tally> tallies) {
    tallies.add(statistics.getOrganizationTally(getOrganizationName(call)));
    tallies.add(statistics.getFunctionTally(call.kind().getLabel()));
    addBalanceTally(
        call, statistics.getTally(Series.HOT), statistics.getTally(Series.EXACT), tallies);
  }

  private static void addBalanceTally(Call call, Tally hot, Tally exact, List<Tally> tallies) {
    switch (call.kind()) {
      case ISSUE_RECEIPT, REDEEM_RECEIPT -> tallies.add(hot);
      case ADJUST_STOCK -> tallies.add(exact);
      default -> {}
    }
  }

  void recordResult(Entry entry, CallResult result, long completedNanos) {
    long latencyNanos = completedNanos - entry.arrivalNanos;
    Outcome outcome = result.outcome();
    for (Tally tally : entry.tallies) {
      tally.recordOutcome(outcome, latencyNanos, result.orderedAttempts());
    }
    if (entry.isMeasured && outcome != Outcome.COMMITTED && outcome != Outcome.RACE_LOST) {
      statistics.recordReason(outcome, (entry.isWrite ? "" : "read: ") + result.message());
    }
    if (!entry.isWrite) {
      return;
    }
    if (result.trace() != null) {
      recordTrace(entry, outcome, result.trace(), latencyNanos);
    }
    if (outcome == Outcome.COMMITTED && completedNanos < endNanos) {
      findPhase(completedNanos).notifiedCommitCount++;
    } else if (outcome == Outcome.REFUSED) {
      findPhase(entry.arrivalNanos).recordRefusal(latencyNanos);
    }
    recentWrites.recordOffer();
    recentWrites.recordOutcome(outcome, latencyNanos, 0);
    if (outcome == Outcome.COMMITTED && completedNanos / SECOND_NANOS < windowCount) {
      statistics.getWindow((int) (completedNanos / SECOND_NANOS)).notifiedCommitCount++;
    } else if (outcome == Outcome.COMMITTED
        && entry.isMeasured
        && completedNanos > endNanos + SECOND_NANOS) {
      statistics.addCount(RunStatistics.Counter.LATE_COMMITS, 1);
    } else if (outcome == Outcome.REFUSED && entry.isMeasured) {
      statistics.recordDelay(Series.REFUSAL_DELAY, latencyNanos);
    }
  }

  private void recordTrace(Entry entry, Outcome outcome, OperationTrace trace, long latencyNanos) {
    findPhase(entry.arrivalNanos).stages.recordTrace(outcome, trace, latencyNanos);
    if (entry.isMeasured) {
      statistics.getStages().recordTrace(outcome, trace, latencyNanos);
    }
    if (outcome == Outcome.COMMITTED) {
      findWindow(entry.arrivalNanos).committedStages.recordTrace(trace, latencyNanos);
    }
  }

  /** Creates the windows up to elapsedNanos in which nothing arrived. */
  void completeWindows(long elapsedNanos) {
    statistics.getWindow(Math.clamp(elapsedNanos / SECOND_NANOS, 0, windowCount - 1));
  }

  /** Describes the writes that ended since the previous call. */
  String formatProgress() {
    Tally tally = recentWrites;
    recentWrites = new Tally();
    Double p99 = tally.getAdmittedPercentileMs(99);
    return String.format(
        Locale.ROOT,
        "committed %d (p99 %s ms), rejected %d, refused %d, unresolved %d",
        tally.getCount(Outcome.COMMITTED),
        p99 == null ? "infinite" : Long.toString(Math.round(p99)),
        tally.getCount(Outcome.REJECTED),
        tally.getCount(Outcome.REFUSED),
        tally.getCount(Outcome.UNRESOLVED));
  }
}
