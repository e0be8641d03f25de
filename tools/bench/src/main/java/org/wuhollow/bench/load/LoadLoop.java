package org.wuhollow.bench.load;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.wuhollow.bench.report.RunStatistics;
import org.wuhollow.bench.sampling.ArrivalSchedule;
import org.wuhollow.bench.sampling.Seeds;
import org.wuhollow.bench.workload.Workload.Phase;

/**
 * Follows the three arrival schedules in real time, on the thread that created it. Arrivals never
 * wait for results, and a late one keeps its scheduled time, so no delay is omitted. Only a load
 * that measures nothing may set {@code maxOpenCount}, at which arrivals are discarded.
 */
final class LoadLoop {
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_TASKS_PER_ARRIVAL = 4;

  /** A sleep costs as much as several calls, so arrivals that are closer are sent together. */
  private static final long MIN_SLEEP_NANOS = 1_000_000;

  /** Bounded by the open calls plus the blocks that the ledger follower may queue. */
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  private final Thread thread = Thread.currentThread();
  private final Dispatcher.Timing timing;
  private final ArrivalSchedule writes;
  private final ArrivalSchedule pointReads;
  private final ArrivalSchedule rangeReads;
  private final RunRecorder recorder;
  private final Dispatcher dispatcher;
  private final Consumer<String> progress;
  private final long durationNanos;
  private final long maxOpenCount;
  private long nextProgressNanos = PROGRESS_INTERVAL_NANOS;
  private volatile boolean isStopRequested;

  /** The loop will soon wake by itself, so a task need not pay for waking it. */
  private volatile boolean isArrivalImminent;

  LoadLoop(
      LoadModel model,
      CallSender sender,
      long startNanos,
      RunStatistics statistics,
      BitSet affectedOrganizations,
      long maxOpenCount,
      Consumer<String> progress) {
    this.maxOpenCount = maxOpenCount;
    this.progress = progress;
    double durationS = model.workload().getDurationS();
    durationNanos = (long) (durationS * 1e9);
    timing = new Dispatcher.Timing(System::nanoTime, startNanos, this::executeTask);
    writes =
        new ArrivalSchedule(model.workload().phases(), Seeds.createRandom(model.hostSeed(), -1));
    pointReads = createReadSchedule(model, model.workload().reads().pointRate(), -2);
    rangeReads = createReadSchedule(model, model.workload().reads().rangeRate(), -3);
    recorder =
        new RunRecorder(
            statistics, model.population().getMembers(), model.workload(), affectedOrganizations);
    dispatcher = new Dispatcher(model, writes, sender, timing, statistics, recorder);
  }

  private static ArrivalSchedule createReadSchedule(LoadModel model, double rate, long label) {
    List<Phase> phases =
        model.workload().phases().stream()
            .map(phase -> new Phase(phase.durationS(), rate, rate, phase.isWarmup()))
            .toList();
    return new ArrivalSchedule(phases, Seeds.createRandom(model.hostSeed(), label));
  }

  Dispatcher getDispatcher() {
    return dispatcher;
  }

  /** Runs the task on the loop's thread. Thread-safe. */
  void executeTask(Runnable task) {
    tasks.add(task);
    if (!isArrivalImminent) {
      LockSupport.unpark(thread);
    }
  }

  /** Ends the arrivals and any wait for results. Thread-safe. */
  void requestStop() {
    isStopRequested = true;
    LockSupport.unpark(thread);
  }

  /** Discards the arrivals before elapsedNanos, which would otherwise be sent as one burst. */
  void skipArrivals(long elapsedNanos) {
    for (ArrivalSchedule schedule : List.of(writes, pointReads, rangeReads)) {
      while (schedule.getArrivalNanos() < elapsedNanos) {
        schedule.advanceArrival();
      }
    }
  }

  /** Sends every arrival, and returns the seconds of the schedule that were covered. */
  double sendArrivals() {
    while (!isStopRequested) {
      long arrivalNanos =
          Math.min(
              writes.getArrivalNanos(),
              Math.min(pointReads.getArrivalNanos(), rangeReads.getArrivalNanos()));
      long dueNanos = Math.min(arrivalNanos, durationNanos);
      if (!waitForTask(dueNanos)) {
        if (arrivalNanos == ArrivalSchedule.END) {
          break;
        }
        if (dispatcher.getOpenCount() < maxOpenCount) {
          sendArrival(arrivalNanos);
        } else {
          skipArrivals(timing.getElapsedNanos() + 1);
        }
      }
    }
    dispatcher.stopChains();
    long coveredNanos = Math.clamp(timing.getElapsedNanos(), 0, durationNanos);
    recorder.completeWindows(coveredNanos);
    return coveredNanos / 1e9;
  }

  /** Waits until every call has ended, the timeout has passed, or a stop is newly requested. */
  void waitForResults(Duration timeout) {
    isStopRequested = false;
    long deadlineNanos = timing.getElapsedNanos() + timeout.toNanos();
    boolean hasTime = true;
    while (hasTime && dispatcher.getOpenCount() > 0 && !isStopRequested) {
      hasTime = waitForTask(deadlineNanos);
    }
  }

  private void sendArrival(long arrivalNanos) {
    ArrivalSchedule schedule;
    if (writes.getArrivalNanos() == arrivalNanos) {
      schedule = writes;
      dispatcher.dispatchWrite();
    } else {
      boolean isRange = rangeReads.getArrivalNanos() == arrivalNanos;
      schedule = isRange ? rangeReads : pointReads;
      dispatcher.dispatchRead(isRange, schedule);
    }
    schedule.advanceArrival();
  }

  /** Runs a few tasks, or parks if there is none. Returns false if dueNanos has passed. */
  private boolean waitForTask(long dueNanos) {
    int taskCount = 0;
    for (Runnable task; taskCount < MAX_TASKS_PER_ARRIVAL && (task = tasks.poll()) != null; ) {
      task.run();
      taskCount++;
    }
    long nowNanos = timing.getElapsedNanos();
    if (nowNanos >= nextProgressNanos) {
      nextProgressNanos = nowNanos - nowNanos % PROGRESS_INTERVAL_NANOS + PROGRESS_INTERVAL_NANOS;
      progress.accept(
          String.format(
              Locale.ROOT,
              "%4d of %d s: %s; %d open",
              nowNanos / 1_000_000_000,
              Math.round(durationNanos / 1e9),
              recorder.formatProgress(),
              dispatcher.getOpenCount()));
    }
    isArrivalImminent = dueNanos - nowNanos <= MIN_SLEEP_NANOS;
    if (nowNanos < dueNanos && taskCount == 0 && tasks.isEmpty()) {
      long sleepNanos = Math.min(dueNanos, nextProgressNanos) - nowNanos;
      LockSupport.parkNanos(Math.max(MIN_SLEEP_NANOS, sleepNanos));
    }
    return nowNanos < dueNanos;
  }
}
