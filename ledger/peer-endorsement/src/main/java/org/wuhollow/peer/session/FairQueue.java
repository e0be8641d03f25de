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
 * refuses an organization's requests while the oldest of them has waited too long. Watches have an
 * account of their own, and are neither paused nor refused.
 *
 * <p>A request of the peer's own organization starts operations, whereas another's completes ones
 * that have already cost work. So the own organization yields, and is the first to be refused.
 */
final class FairQueue {
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(500).toNanos();

  /** A queue that is paused for validation does not drain, so older requests are refused. */
  private static final long MAX_PAUSED_WAIT_NANOS = MAX_WAIT_NANOS / 2;

  /** After a refusal, a longer wait would only make operations miss their clients' deadline. */
  private static final long MAX_SHEDDING_WAIT_NANOS = Duration.ofMillis(50).toNanos();

  private static final long SHEDDING_DURATION_NANOS = Duration.ofSeconds(1).toNanos();

  /** Below the age at which a worker refuses a request. */
  private static final long MAX_TRANSITION_WAIT_NANOS = Duration.ofMillis(2_500).toNanos();

  private static final long TRANSITION_DURATION_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int OWN_TIME_FACTOR = 8;

  private record AccountKey(int organizationId, boolean isWatch) {}

  private record Entry(PendingRequest request, long enqueueNanos) {}

  private static final class Account {
    final ArrayDeque<Entry> entries = new ArrayDeque<>();
    final AccountKey key;
    final TimeBudget cpuBudget;
    int runningCount;
    long sheddingEndNanos;

    /** Worker time received, on the queue's common scale. */
    long virtualNanos;

    Account(AccountKey key, TimeBudget cpuBudget, long nowNanos) {
      this.key = key;
      this.cpuBudget = cpuBudget;
      this.sheddingEndNanos = nowNanos;
    }
  }

  private final int ownOrganizationId;
  private final int maxWorkersPerOrganization;
  private final IntToDoubleFunction coreLimits;
  private final ValidationPriority priority;
  private final LongSupplier nanoTime;
  private final Map<AccountKey, Account> accounts = new HashMap<>();
  private final List<Account> backlogged = new ArrayList<>();
  private long virtualNanos;
  private long transitionEndNanos;
  private int size;
  private int runningCount;
  private boolean isClosed;

  /** {@code coreLimits} maps an organization ID to the CPU that it may use even of an idle peer. */
  FairQueue(
      int ownOrganizationId,
      int maxWorkersPerOrganization,
      IntToDoubleFunction coreLimits,
      ValidationPriority priority,
      LongSupplier nanoTime) {
    this.ownOrganizationId = ownOrganizationId;
    this.maxWorkersPerOrganization = maxWorkersPerOrganization;
    this.coreLimits = coreLimits;
    this.priority = priority;
    this.nanoTime = nanoTime;
    this.transitionEndNanos = nanoTime.getAsLong();
  }

  /** Returns a queue whose {@code workerCount} workers one organization may use fully. */
  static FairQueue createUnlimited(int workerCount, ValidationPriority priority) {
    return new FairQueue(
        /* ownOrganizationId= */ 0, workerCount, _ -> workerCount, priority, System::nanoTime);
  }

  /**
   * Lets requests wait longer for some seconds, in which the peer runs code that is not compiled
   * yet. Refused requests would return in a random order, and repeat their other endorsers' work.
   */
  synchronized void startTransition() {
    transitionEndNanos = nanoTime.getAsLong() + TRANSITION_DURATION_NANOS;
  }

  /** Returns the requests to refuse: none, this one, or older ones of its organization. */
  synchronized List<PendingRequest> offer(PendingRequest request) {
    long nowNanos = nanoTime.getAsLong();
    Account account = getAccount(request);
    if (account.entries.isEmpty()) {
      // Idle time earns no credit.
      account.virtualNanos = Math.max(account.virtualNanos, virtualNanos);
      backlogged.add(account);
    }
    account.entries.add(new Entry(request, nowNanos));
    List<PendingRequest> refused = new ArrayList<>();
    boolean isShedding = nowNanos - account.sheddingEndNanos < 0;
    boolean isInTransition = nowNanos - transitionEndNanos < 0;
    long maxWaitNanos = isInTransition ? MAX_TRANSITION_WAIT_NANOS : MAX_WAIT_NANOS;
    if (!isInTransition && (isShedding || getPauseNanos(account, nowNanos) > 0)) {
      maxWaitNanos = isShedding ? MAX_SHEDDING_WAIT_NANOS : MAX_PAUSED_WAIT_NANOS;
      while (getWaitNanos(account, nowNanos) > maxWaitNanos) {
        refused.add(account.entries.remove().request());
      }
    } else if (!request.isWatch() && getWaitNanos(account, nowNanos) > maxWaitNanos) {
      refused.add(account.entries.removeLast().request());
    }
    if (!refused.isEmpty() && startsOperations(account)) {
      account.sheddingEndNanos = nowNanos + SHEDDING_DURATION_NANOS;
    }
    size += 1 - refused.size();
    if (account.runningCount < maxWorkersPerOrganization) {
      notify();
    }
    return refused;
  }

  /** Returns null once the queue is closed. The caller then calls {@link #recordService}. */
  synchronized @Nullable PendingRequest take() throws InterruptedException {
    while (!isClosed) {
      long nowNanos = nanoTime.getAsLong();
      long waitNanos = Long.MAX_VALUE;
      Account next = null;
      for (Account account : backlogged) {
        long delayNanos =
            Math.max(account.cpuBudget.getDelayNanos(nowNanos), getPauseNanos(account, nowNanos));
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
    runningCount--;
    account.virtualNanos += elapsedNanos * (startsOperations(account) ? OWN_TIME_FACTOR : 1);
    long nowNanos = nanoTime.getAsLong();
    account.cpuBudget.chargeWork(cpuNanos, nowNanos);
    if (!request.isWatch()) {
      priority.recordRequest(account.key.organizationId(), elapsedNanos, cpuNanos, nowNanos);
    }
  }

  synchronized void removeSession(Session session) {
    for (Account account : backlogged) {
      if (account.key.organizationId() == session.getOrganizationId()) {
        size -= account.entries.size();
        account.entries.removeIf(entry -> entry.request().session().equals(session));
        size += account.entries.size();
      }
    }
    backlogged.removeIf(account -> account.entries.isEmpty());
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
        .mapToLong(account -> getWaitNanos(account, nowNanos))
        .min()
        .orElse(0);
  }

  /** Returns whether no request waits or runs. */
  synchronized boolean isIdle() {
    return size == 0 && runningCount == 0;
  }

  synchronized int size() {
    return size;
  }

  private boolean startsOperations(Account account) {
    return account.key.organizationId() == ownOrganizationId && !account.key.isWatch();
  }

  private long getPauseNanos(Account account, long nowNanos) {
    return account.key.isWatch()
        ? 0
        : priority.getDelayNanos(account.key.organizationId(), nowNanos);
  }

  private static long getWaitNanos(Account account, long nowNanos) {
    return nowNanos - account.entries.element().enqueueNanos();
  }

  private PendingRequest startRequest(Account account) {
    PendingRequest request = account.entries.remove().request();
    virtualNanos = Math.max(virtualNanos, account.virtualNanos);
    account.runningCount++;
    runningCount++;
    size--;
    if (account.entries.isEmpty()) {
      backlogged.remove(account);
    }
    return request;
  }

  private Account getAccount(PendingRequest request) {
    return accounts.computeIfAbsent(
        new AccountKey(request.session().getOrganizationId(), request.isWatch()),
        key ->
            new Account(
                key,
                new TimeBudget(
                    coreLimits.applyAsDouble(key.organizationId()), nanoTime.getAsLong()),
                nanoTime.getAsLong()));
  }
}
