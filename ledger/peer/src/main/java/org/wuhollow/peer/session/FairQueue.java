package org.wuhollow.peer.session;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.transport.TimeBudget;

/**
 * A blocking queue that gives each organization an equal share of the workers' measured time. It
 * refuses an organization's requests while the oldest of them has waited too long.
 */
final class FairQueue {
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(500).toNanos();

  private record Entry(PendingRequest request, long enqueueNanos) {}

  private static final class Account {
    final ArrayDeque<Entry> entries = new ArrayDeque<>();
    final TimeBudget cpuBudget;
    int runningCount;

    /** Worker time received, on the queue's common scale. */
    long virtualNanos;

    Account(TimeBudget cpuBudget) {
      this.cpuBudget = cpuBudget;
    }
  }

  private final int maxWorkersPerOrganization;
  private final IntToDoubleFunction coreLimits;
  private final LongSupplier nanoTime;
  private final Map<Integer, Account> accounts = new HashMap<>();
  private final List<Account> backlogged = new ArrayList<>();
  private long virtualNanos;
  private int size;
  private boolean isClosed;

  /** {@code coreLimits} maps an organization ID to the CPU that it may use even of an idle peer. */
  FairQueue(int maxWorkersPerOrganization, IntToDoubleFunction coreLimits, LongSupplier nanoTime) {
    this.maxWorkersPerOrganization = maxWorkersPerOrganization;
    this.coreLimits = coreLimits;
    this.nanoTime = nanoTime;
  }

  /** Returns a queue whose {@code workerCount} workers one organization may use fully. */
  static FairQueue createUnlimited(int workerCount) {
    return new FairQueue(workerCount, _ -> workerCount, System::nanoTime);
  }

  synchronized boolean offer(PendingRequest request) {
    long nowNanos = nanoTime.getAsLong();
    Account account = getAccount(request);
    Entry oldest = account.entries.peek();
    if (oldest == null) {
      // Idle time earns no credit.
      account.virtualNanos = Math.max(account.virtualNanos, virtualNanos);
      backlogged.add(account);
    } else if (!request.isWatch() && nowNanos - oldest.enqueueNanos() > MAX_WAIT_NANOS) {
      return false;
    }
    account.entries.add(new Entry(request, nowNanos));
    size++;
    if (account.runningCount < maxWorkersPerOrganization) {
      notify();
    }
    return true;
  }

  /** Returns null once the queue is closed. The caller then calls {@link #recordService}. */
  synchronized @Nullable PendingRequest take() throws InterruptedException {
    while (!isClosed) {
      long nowNanos = nanoTime.getAsLong();
      long waitNanos = Long.MAX_VALUE;
      Account next = null;
      for (Account account : backlogged) {
        long delayNanos = account.cpuBudget.getDelayNanos(nowNanos);
        if (delayNanos > 0) {
          waitNanos = Math.min(waitNanos, delayNanos);
        } else if (account.runningCount < maxWorkersPerOrganization
            && (next == null || account.virtualNanos < next.virtualNanos)) {
          next = account;
        }
      }
      if (next != null) {
        return startRequest(next);
      }
      TimeUnit.NANOSECONDS.timedWait(this, waitNanos);
    }
    return null;
  }

  synchronized void recordService(PendingRequest request, long elapsedNanos, long cpuNanos) {
    Account account = getAccount(request);
    account.runningCount--;
    account.virtualNanos += elapsedNanos;
    account.cpuBudget.chargeWork(cpuNanos, nanoTime.getAsLong());
  }

  synchronized void removeSession(Session session) {
    Account account = accounts.get(session.getOrganizationId());
    if (account != null) {
      size -= account.entries.size();
      account.entries.removeIf(entry -> entry.request().session().equals(session));
      size += account.entries.size();
      backlogged.removeIf(other -> other.entries.isEmpty());
    }
  }

  synchronized void close() {
    isClosed = true;
    notifyAll();
  }

  /** Returns how long the best served organization has waited, apart from those in CPU debt. */
  synchronized long getMinWaitNanos() {
    long nowNanos = nanoTime.getAsLong();
    return backlogged.stream()
        .filter(account -> account.cpuBudget.getDelayNanos(nowNanos) == 0)
        .mapToLong(account -> nowNanos - account.entries.element().enqueueNanos())
        .min()
        .orElse(0);
  }

  synchronized int size() {
    return size;
  }

  private PendingRequest startRequest(Account account) {
    PendingRequest request = account.entries.remove().request();
    virtualNanos = Math.max(virtualNanos, account.virtualNanos);
    account.runningCount++;
    size--;
    if (account.entries.isEmpty()) {
      backlogged.remove(account);
    }
    return request;
  }

  private Account getAccount(PendingRequest request) {
    return accounts.computeIfAbsent(
        request.session().getOrganizationId(),
        id -> new Account(new TimeBudget(coreLimits.applyAsDouble(id), nanoTime.getAsLong())));
  }
}
