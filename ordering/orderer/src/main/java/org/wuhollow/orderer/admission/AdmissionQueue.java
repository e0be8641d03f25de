package org.wuhollow.orderer.admission;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import org.wuhollow.core.rate.DecayingRate;

/**
 * Accepted bundles that wait for a batch. Organizations are served in turn by transactions and
 * bytes, so one that offers less than its share neither waits nor is refused.
 */
public final class AdmissionQueue {
  private static final long MAX_TOTAL_BYTES = 16 << 20;
  private static final long MAX_ORGANIZATION_BYTES = 4 << 20;
  private static final long MAX_WAIT_MS = 400;

  /** An organization whose bundles have waited too long stays limited for this long. */
  private static final long CONGESTION_MEMORY_MS = 2_000;

  /** Charged per bundle, so that tiny bundles are bounded too. */
  private static final int BUNDLE_OVERHEAD_BYTES = 128;

  /** An accepted bundle. */
  public record Entry(ByteString bundle, int transactionCount, long admissionTimeMs) {
    long getChargedBytes() {
      return (long) bundle.size() + BUNDLE_OVERHEAD_BYTES;
    }
  }

  private static final class OrganizationQueue {
    final int organizationId;
    final Deque<Entry> entries = new ArrayDeque<>();
    final DecayingRate servedBytes = new DecayingRate(/* timeConstantMs= */ 1_000);
    long sizeBytes;
    long congestionEndTimeMs = Long.MIN_VALUE;

    /** Start-time fair queueing: the cost served, counted from the time of joining. */
    long virtualTime;

    OrganizationQueue(int organizationId, long virtualTime) {
      this.organizationId = organizationId;
      this.virtualTime = virtualTime;
    }
  }

  private final Map<Integer, OrganizationQueue> queuesByOrganization = new HashMap<>();
  private final PriorityQueue<OrganizationQueue> nonEmptyQueues =
      new PriorityQueue<>(
          Comparator.<OrganizationQueue>comparingLong(queue -> queue.virtualTime)
              .thenComparingInt(queue -> queue.organizationId));
  private final StallTracker stalls = new StallTracker();
  private long virtualTime;
  private long sizeBytes;
  private long transactionCount;

  /** Returns false if the organization's bundles exceed its share or already wait too long. */
  public boolean offer(int organizationId, Entry entry) {
    if (isEmpty()) {
      stalls.recordEmptyQueue(entry.admissionTimeMs());
    }
    OrganizationQueue queue =
        queuesByOrganization.computeIfAbsent(
            organizationId, id -> new OrganizationQueue(id, virtualTime));
    if (queue.entries.isEmpty()) {
      if (sizeBytes > 2 * MAX_TOTAL_BYTES) {
        return false;
      }
      queue.virtualTime = Math.max(queue.virtualTime, virtualTime);
      nonEmptyQueues.add(queue);
    } else if (isFull(queue, entry.admissionTimeMs())) {
      return false;
    }
    queue.entries.add(entry);
    queue.sizeBytes += entry.getChargedBytes();
    sizeBytes += entry.getChargedBytes();
    transactionCount += entry.transactionCount();
    return true;
  }

  private boolean isFull(OrganizationQueue queue, long nowMs) {
    long shareBytes = Math.min(MAX_ORGANIZATION_BYTES, MAX_TOTAL_BYTES / nonEmptyQueues.size());
    // After a stall, a large organization's backlog may use the memory that the others leave.
    boolean mayExceedShare = stalls.isAfterLongStall(nowMs) && sizeBytes < MAX_TOTAL_BYTES;
    return (queue.sizeBytes >= shareBytes && !mayExceedShare)
        || sizeBytes > 2 * MAX_TOTAL_BYTES
        // The oldest bundle's age alone lets retrying clients queue seconds of work within 400 ms.
        || (nowMs < queue.congestionEndTimeMs
            && queue.sizeBytes > queue.servedBytes.getPerSecond(nowMs))
        || getWaitMs(queue.organizationId, nowMs) > MAX_WAIT_MS;
  }

  /** Returns how long the organization's oldest bundle has waited for capacity, or 0. */
  long getWaitMs(int organizationId, long nowMs) {
    OrganizationQueue queue = queuesByOrganization.get(organizationId);
    return queue == null || queue.entries.isEmpty()
        ? 0
        : Math.max(
            0,
            nowMs - queue.entries.getFirst().admissionTimeMs() - stalls.getToleratedWaitMs(nowMs));
  }

  /** Returns the entry that {@link #removeNext} would remove. The queue must not be empty. */
  public Entry getNext() {
    return nonEmptyQueues.element().entries.getFirst();
  }

  public Entry removeNext(long nowMs) {
    OrganizationQueue queue = nonEmptyQueues.remove();
    if (getWaitMs(queue.organizationId, nowMs) > MAX_WAIT_MS) {
      queue.congestionEndTimeMs = nowMs + CONGESTION_MEMORY_MS;
    }
    Entry entry = queue.entries.removeFirst();
    queue.servedBytes.add((double) entry.getChargedBytes(), nowMs);
    virtualTime = queue.virtualTime;
    queue.virtualTime +=
        LaneBatch.computeBundleCost(entry.transactionCount(), entry.bundle().size());
    queue.sizeBytes -= entry.getChargedBytes();
    sizeBytes -= entry.getChargedBytes();
    transactionCount -= entry.transactionCount();
    if (!queue.entries.isEmpty()) {
      nonEmptyQueues.add(queue);
    }
    return entry;
  }

  public void clear() {
    for (OrganizationQueue queue : nonEmptyQueues) {
      queue.entries.clear();
      queue.sizeBytes = 0;
    }
    nonEmptyQueues.clear();
    sizeBytes = 0;
    transactionCount = 0;
  }

  public StallTracker getStalls() {
    return stalls;
  }

  public boolean isEmpty() {
    return nonEmptyQueues.isEmpty();
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  public long getTransactionCount() {
    return transactionCount;
  }
}
