package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.testsupport.EventQueue;

/** Runs a synchronizer's tasks on the test's thread, in simulated time. */
final class SimulatedSyncScheduler implements SyncScheduler {
  private static final long RECEIVER_TIMEOUT_SECONDS = 90;

  private final Thread testThread = Thread.currentThread();
  private final EventQueue events = new EventQueue();
  private final Queue<Runnable> receiverTasks = new ConcurrentLinkedQueue<>();
  private final Semaphore receiverProgress = new Semaphore(0);
  private final ScriptedNetwork network;
  private final AtomicLong timeMs = new AtomicLong();
  private volatile ScriptedNetwork.Stream failedStream;
  private boolean hasRunTask;

  SimulatedSyncScheduler(TestChain chain) {
    network = new ScriptedNetwork(chain, receiverProgress::release);
  }

  ScriptedNetwork getNetwork() {
    return network;
  }

  @Override
  public long getTimeMs() {
    return timeMs.get();
  }

  @Override
  public long getWallTimeMs() {
    return timeMs.get();
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    if (Thread.currentThread().equals(testThread)) {
      events.schedule(delayMs, () -> runTask(task));
    } else {
      // The receiver schedules a task only to report the failure of its stream.
      receiverTasks.add(() -> schedule(delayMs, task));
      failedStream = network.findLastStream();
      receiverProgress.release();
    }
  }

  /** Returns false if no task is due up to {@code deadlineMs}. */
  boolean runNextTask(long deadlineMs) {
    while (!receiverTasks.isEmpty()) {
      receiverTasks.remove().run();
    }
    hasRunTask = false;
    return events.runUntil(() -> hasRunTask, deadlineMs - events.getTimeMs());
  }

  /** Waits until the receiver's thread has handled everything that {@code sourceId} has sent. */
  void awaitIdleReceiver(int sourceId) throws InterruptedException {
    while (sourceId != 0 && !isReceiverIdle(sourceId)) {
      assertThat(receiverProgress.tryAcquire(RECEIVER_TIMEOUT_SECONDS, TimeUnit.SECONDS))
          .as("the receiver handles the stream of node %d", sourceId)
          .isTrue();
    }
  }

  private boolean isReceiverIdle(int sourceId) {
    ScriptedNetwork.Stream stream = network.findLastStream();
    return stream != null
        && stream.nodeId == sourceId
        && (stream.equals(failedStream) || stream.isDrained());
  }

  private void runTask(Runnable task) {
    timeMs.set(events.getTimeMs());
    hasRunTask = true;
    task.run();
  }
}
