package org.wuhollow.orderer.rpc;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.wuhollow.orderer.consensus.Scheduler;

/** Hands requests to the event loop, with a bound on the waiting bytes of each caller. */
final class LoopInbox {
  private static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

  private final Scheduler scheduler;
  private final long maxBytesPerCaller;
  private final Map<Integer, AtomicLong> bytesByCaller = new ConcurrentHashMap<>();

  LoopInbox(Scheduler scheduler, long maxBytesPerCaller) {
    this.scheduler = scheduler;
    this.maxBytesPerCaller = maxBytesPerCaller;
  }

  /** Returns false, and does not run {@code task}, if the caller has reached its bound. */
  boolean offer(int callerId, int sizeBytes, Runnable task) {
    AtomicLong waitingBytes = bytesByCaller.computeIfAbsent(callerId, _ -> new AtomicLong());
    if (waitingBytes.get() >= maxBytesPerCaller) {
      return false;
    }
    long chargedBytes = (long) sizeBytes + REQUEST_OVERHEAD_BYTES;
    waitingBytes.addAndGet(chargedBytes);
    scheduler.execute(
        () -> {
          waitingBytes.addAndGet(-chargedBytes);
          task.run();
        });
    return true;
  }
}
