package org.wuhollow.peer.session;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * A bounded blocking queue that gives each organization an equal share of the work. It refuses a
 * request on arrival if the measured speed of the workers predicts too long a wait.
 */
final class FairQueue {
  /** The speed is averaged over this much cost, so that one collector pause hardly moves it. */
  private static final double SPEED_WINDOW_COST = 200_000;

  private static final class OrganizationQueue {
    final ArrayDeque<PendingRequest> requests = new ArrayDeque<>();
    long queuedCost;

    /** Total cost served, on the queue's common scale. */
    long virtualTime;
  }

  private final long maxCostPerOrganization;
  private final Map<Integer, OrganizationQueue> queues = new HashMap<>();
  private final PriorityQueue<OrganizationQueue> backlogged =
      new PriorityQueue<>(Comparator.comparingLong(queue -> queue.virtualTime));
  private double nanosPerCost;
  private long virtualTime;
  private int size;
  private boolean isClosed;

  FairQueue(long maxCostPerOrganization) {
    this.maxCostPerOrganization = maxCostPerOrganization;
  }

  /** Returns false if the organization's share is full. An empty share takes any request. */
  synchronized boolean offer(PendingRequest request, long maxWaitNanos) {
    OrganizationQueue queue =
        queues.computeIfAbsent(request.session().getOrganizationId(), _ -> new OrganizationQueue());
    if (queue.requests.isEmpty()) {
      // Idle time earns no credit.
      queue.virtualTime = Math.max(queue.virtualTime, virtualTime);
      backlogged.add(queue);
    } else if (queue.queuedCost + request.estimateCost() > maxCostPerOrganization
        || predictWaitNanos(queue) > maxWaitNanos) {
      return false;
    }
    queue.requests.add(request);
    queue.queuedCost += request.estimateCost();
    size++;
    notify();
    return true;
  }

  /** Records that {@code request} took {@code elapsedNanos} of the time of all workers together. */
  synchronized void recordService(PendingRequest request, long elapsedNanos) {
    double cost = (double) request.estimateCost();
    nanosPerCost += (elapsedNanos - nanosPerCost * cost) / Math.max(cost, SPEED_WINDOW_COST);
  }

  /** Until its queue is served, each other organization gets at most as much service. */
  private double predictWaitNanos(OrganizationQueue queue) {
    long costAhead = 0;
    for (OrganizationQueue other : backlogged) {
      costAhead += Math.min(other.queuedCost, queue.queuedCost);
    }
    return costAhead * nanosPerCost;
  }

  /** Returns null once the queue is closed. */
  synchronized @Nullable PendingRequest take() throws InterruptedException {
    while (backlogged.isEmpty() && !isClosed) {
      wait();
    }
    if (isClosed) {
      return null;
    }
    OrganizationQueue queue = backlogged.remove();
    PendingRequest request = queue.requests.remove();
    virtualTime = queue.virtualTime;
    queue.virtualTime += request.estimateCost();
    queue.queuedCost -= request.estimateCost();
    size--;
    if (!queue.requests.isEmpty()) {
      backlogged.add(queue);
    }
    return request;
  }

  synchronized void close() {
    isClosed = true;
    notifyAll();
  }

  synchronized int size() {
    return size;
  }
}
