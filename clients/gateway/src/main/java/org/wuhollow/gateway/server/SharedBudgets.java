package org.wuhollow.gateway.server;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.wuhollow.gateway.http.MemoryBudget;

/** What the event loops of one server share besides its {@link ServerLimits}. Thread-safe. */
final class SharedBudgets {
  private final AtomicLong unsentBytes = new AtomicLong();
  private final List<ServerLoop> loops = new CopyOnWriteArrayList<>();
  private final long maxUnsentBytes;
  private final MemoryBudget publicRequestMemory;

  SharedBudgets(ServerLimits limits) {
    maxUnsentBytes = limits.maxUnsentBytes();
    publicRequestMemory = new MemoryBudget(limits.requestMemory().getMaxBytes() / 4);
  }

  /** Returns the part of the request memory that requests without a token can take. */
  MemoryBudget getPublicRequestMemory() {
    return publicRequestMemory;
  }

  void addLoop(ServerLoop loop) {
    loops.add(loop);
  }

  /** When the total passes the limit, every loop checks its connections. */
  void addUnsentBytes(long deltaBytes) {
    long totalBytes = unsentBytes.addAndGet(deltaBytes);
    if (totalBytes > maxUnsentBytes && totalBytes - deltaBytes <= maxUnsentBytes) {
      loops.forEach(loop -> loop.enqueueWrite(loop::enforceUnsentLimit));
    }
  }

  boolean hasUnsentBytes() {
    return unsentBytes.get() > 0;
  }

  /** A loop can exceed an equal share for as long as the total is within the limit. */
  boolean isOverUnsentLimit(long loopUnsentBytes) {
    return loopUnsentBytes > maxUnsentBytes / loops.size() && unsentBytes.get() > maxUnsentBytes;
  }
}
