package org.wuhollow.bench.load;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;
import org.wuhollow.bench.preload.ReceiptState;
import org.wuhollow.bench.report.Outcome;
import org.wuhollow.bench.report.RunStatistics;
import org.wuhollow.bench.report.RunStatistics.Counter;
import org.wuhollow.bench.sampling.ArrivalSchedule;
import org.wuhollow.bench.workload.Workload;

/**
 * Turns arrivals into calls, and results into receipt states and statistics. It runs on one thread.
 *
 * <p>The second operation of a race and a chained operation are sent outside the schedule. Each
 * replaces a later arrival of the mix, so that the workload's rate still counts every operation.
 */
final class Dispatcher {
  /** Bounds how far chains run ahead of the schedule, and how many they make up after a stall. */
  private static final double MAX_ADVANCE_S = 0.5;

  private static final int MIN_ADVANCE_COUNT = 8;

  /**
   * The dispatcher's view of time and threads.
   *
   * @param startNanos the reading of clockNanos at which the run starts
   * @param executor runs tasks on the dispatcher's thread
   */
  record Timing(LongSupplier clockNanos, long startNanos, Executor executor) {
    long getElapsedNanos() {
      return clockNanos.getAsLong() - startNanos;
    }
  }

  private record Completion(Call call, RunRecorder.Entry entry, CallResult result) {}

  private final Workload workload;
  private final ArrivalSchedule writes;
  private final CallPlanner planner;
  private final ReceiptTable table;
  private final CallSender sender;
  private final RandomGenerator random;
  private final Timing timing;
  private final RunStatistics statistics;
  private final RunRecorder recorder;

  /** Not seeded from the workload, because a reference of an earlier run must not recur. */
  private final RandomGenerator referenceRandom =
      RandomGeneratorFactory.of("L64X128MixRandom").create(SecureRandom.getSeed(32));

  private int advancedCount;
  private int dueChainCount;
  private int dueRaceCount;
  private long openCount;
  private boolean isStopped;

  Dispatcher(
      LoadModel model,
      ArrivalSchedule writes,
      CallSender sender,
      Timing timing,
      RunStatistics statistics,
      RunRecorder recorder) {
    this.workload = model.workload();
    this.planner = model.planner();
    this.table = model.table();
    this.random = model.random();
    this.writes = writes;
    this.sender = sender;
    this.timing = timing;
    this.statistics = statistics;
    this.recorder = recorder;
  }

  long getOpenCount() {
    return openCount;
  }

  void stopChains() {
    isStopped = true;
  }

  /** Sends the operation of the write schedule's current arrival. */
  void dispatchWrite() {
    long redrawCount = table.getRedrawCount();
    long substitutionCount = planner.getSubstitutionCount();
    Call call = planner.planWrite(writes.getArrivalNanos());
    if (call == null) {
      return;
    }
    if (random.nextDouble() < workload.chainFraction() && dueChainCount < getMaxAdvance()) {
      dueChainCount++;
    }
    if (advancedCount > 0 && call.kind().isReplaceable()) {
      advancedCount--;
      return;
    }
    addCount(Counter.REDRAWS, table.getRedrawCount() - redrawCount);
    addCount(Counter.SUBSTITUTIONS, planner.getSubstitutionCount() - substitutionCount);
    startOperation(call, writes.getArrivalNanos());
  }

  void dispatchRead(boolean isRange, ArrivalSchedule schedule) {
    long arrivalNanos = schedule.getArrivalNanos();
    Call call = planner.planRead(isRange, arrivalNanos);
    if (call == null) {
      return;
    }
    var entry =
        recorder.recordOffer(call, arrivalNanos, timing.getElapsedNanos(), !schedule.isWarmup());
    openCount++;
    sender.sendRead(call, result -> timing.executor.execute(() -> recordResult(entry, result)));
  }

  /** Applies a change that was read from the ledger at seenNanos. */
  void applyLedgerChange(int slot, ReceiptState state, long height, long seenNanos) {
    if (table.applyChange(slot, state, height)) {
      continueChain(slot, seenNanos);
    }
  }

  private void startOperation(Call call, long arrivalNanos) {
    if (random.nextDouble() < workload.raceFraction() && dueRaceCount < getMaxAdvance()) {
      dueRaceCount++;
    }
    Call.Effect effect = call.effect();
    List<Call> calls = List.of(call);
    if (effect != null) {
      if (dueRaceCount > 0 && call.kind().isExclusive()) {
        dueRaceCount--;
        advancedCount++;
        addCount(Counter.RACES, 1);
        calls = List.of(call, planner.planRival(call, effect.slot()));
      }
      table.markBusy(effect.slot());
    }
    List<Completion> completions = new ArrayList<>(calls.size());
    for (Call member : calls) {
      sendWrite(member, arrivalNanos, completions, calls.size());
    }
  }

  private void sendWrite(Call call, long arrivalNanos, List<Completion> group, int groupSize) {
    var entry =
        recorder.recordOffer(call, arrivalNanos, timing.getElapsedNanos(), !writes.isWarmup());
    openCount++;
    if (call.isStarved()) {
      String message = "the generator has no idle receipt; preload more keys";
      recordResult(
          entry, new CallResult(Outcome.REFUSED, 0, 0, message, timing.clockNanos.getAsLong()));
      return;
    }
    boolean isDuplicated = random.nextDouble() < workload.duplicateFraction();
    addCount(Counter.DUPLICATES, isDuplicated ? 1 : 0);
    sender.sendWrite(
        call,
        drawReference(),
        isDuplicated,
        result ->
            timing.executor.execute(
                () -> {
                  group.add(new Completion(call, entry, result));
                  if (group.size() == groupSize) {
                    completeGroup(group);
                  }
                }));
  }

  private String drawReference() {
    if (referenceRandom.nextDouble() >= workload.referenceFraction()) {
      return "";
    }
    // The fixed bits are the version and the variant of RFC 9562.
    long high = (referenceRandom.nextLong() & ~0xf000L) | 0x4000L;
    return new UUID(high, (referenceRandom.nextLong() >>> 2) | Long.MIN_VALUE).toString();
  }

  /** Ends an operation, or both operations of a race. */
  private void completeGroup(List<Completion> group) {
    boolean isCommitted = false;
    boolean isStateKnown = true;
    for (int i = 0; i < group.size(); i++) {
      Completion completion = group.get(i);
      CallResult result =
          completion.result.compareWithRival(group.get(group.size() - 1 - i).result);
      recordResult(completion.entry, result);
      Call.Effect effect = completion.call.effect();
      if (effect != null && result.outcome() == Outcome.COMMITTED) {
        table.applyChange(effect.slot(), effect.state(), result.height());
        planner.continueProcedure(completion.call);
        isCommitted = true;
      }
      isStateKnown &=
          result.outcome() != Outcome.UNRESOLVED && result.outcome() != Outcome.REJECTED;
    }
    // A receipt whose state is in doubt stays busy. The next run reads its state from the ledger.
    Call.Effect effect = group.getFirst().call.effect();
    if (effect != null && isStateKnown) {
      table.markIdle(effect.slot());
      if (isCommitted) {
        continueChain(effect.slot(), group.getLast().result.completedNanos());
      }
    }
  }

  private void continueChain(int slot, long committedNanos) {
    if (dueChainCount == 0
        || advancedCount >= getMaxAdvance()
        || isStopped
        || writes.getArrivalNanos() == ArrivalSchedule.END) {
      return;
    }
    Call call = planner.planFollowUp(slot);
    if (call != null) {
      dueChainCount--;
      advancedCount++;
      addCount(Counter.CHAINED, 1);
      startOperation(call, committedNanos - timing.startNanos);
    }
  }

  private void recordResult(RunRecorder.Entry entry, CallResult result) {
    openCount--;
    recorder.recordResult(entry, result, result.completedNanos() - timing.startNanos);
  }

  private double getMaxAdvance() {
    return Math.max(MIN_ADVANCE_COUNT, writes.getRate() * MAX_ADVANCE_S);
  }

  private void addCount(Counter counter, long count) {
    if (!writes.isWarmup()) {
      statistics.addCount(counter, count);
    }
  }
}
