package org.wuhollow.transport;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A limited resource, such as bytes or connections, that accounts share. Any account may use what
 * is free. When the total exceeds the limit, the account that holds the most loses its largest
 * lease. An account that holds at most an equal share therefore never loses one, whatever the
 * others do. Thread-safe.
 */
public final class Budget {
  private static final class Account {
    final Object key;
    final Set<Lease> leases = new LinkedHashSet<>();
    long amount;

    Account(Object key) {
      this.key = key;
    }
  }

  /** Evicted leases may exceed the limit by this fraction before the others must wait. */
  private static final double OVERCOMMIT_FRACTION = 1.0 / 8;

  private final long limit;
  private final Map<Object, Account> accounts = new HashMap<>();
  private long totalAmount;

  /** What evicted leases held that their holders have not closed yet. */
  private long totalEvictedAmount;

  private volatile boolean isOvercommitted;

  public Budget(long limit) {
    this.limit = limit;
  }

  /**
   * Returns an empty lease.
   *
   * @param onEviction frees what the lease held. It runs on the thread of whoever exceeded the
   *     limit, possibly under that caller's locks, so it must not wait for a lock.
   */
  public synchronized Lease openLease(Object accountKey, Runnable onEviction) {
    var lease = new Lease(accounts.computeIfAbsent(accountKey, Account::new), onEviction);
    lease.account.leases.add(lease);
    return lease;
  }

  public synchronized long getTotalAmount() {
    return totalAmount;
  }

  /** Of equal leases, the oldest is evicted. */
  private List<Lease> evictExcess() {
    List<Lease> evicted = new ArrayList<>();
    while (totalAmount > limit) {
      Account largest =
          Collections.max(accounts.values(), Comparator.comparingLong(account -> account.amount));
      Lease lease = Collections.max(largest.leases, Comparator.comparingLong(held -> held.amount));
      lease.evict();
      evicted.add(lease);
    }
    return evicted;
  }

  private void updateOvercommitment() {
    isOvercommitted = totalAmount + totalEvictedAmount - limit > limit * OVERCOMMIT_FRACTION;
  }

  /** What one connection, queue or cache holds. A closed or evicted lease acquires nothing. */
  public final class Lease {
    private final Account account;
    private final Runnable onEviction;
    private long amount;
    private long evictedAmount;
    private volatile boolean isClosed;

    private Lease(Account account, Runnable onEviction) {
      this.account = account;
      this.onEviction = onEviction;
    }

    /** Can evict this lease or others. */
    public void acquire(long addedAmount) {
      List<Lease> evicted;
      synchronized (Budget.this) {
        addAmount(addedAmount);
        evicted = totalAmount <= limit ? List.of() : evictExcess();
        updateOvercommitment();
      }
      evicted.forEach(lease -> lease.onEviction.run());
    }

    public void release(long releasedAmount) {
      synchronized (Budget.this) {
        addAmount(-releasedAmount);
        updateOvercommitment();
      }
    }

    public boolean isClosed() {
      return isClosed;
    }

    /**
     * Returns true while the holder must acquire no more, because the holders of evicted leases
     * have not freed their resources and closed them yet.
     */
    boolean isBudgetOvercommitted() {
      return isOvercommitted;
    }

    /** Releases all that the lease holds, or held at its eviction. */
    public void close() {
      synchronized (Budget.this) {
        leaveAccount();
        totalEvictedAmount -= evictedAmount;
        evictedAmount = 0;
        updateOvercommitment();
      }
    }

    private void evict() {
      evictedAmount = amount;
      totalEvictedAmount += amount;
      leaveAccount();
    }

    private void leaveAccount() {
      addAmount(-amount);
      isClosed = true;
      if (account.leases.remove(this) && account.leases.isEmpty()) {
        accounts.remove(account.key);
      }
    }

    private void addAmount(long delta) {
      if (!isClosed) {
        amount += delta;
        account.amount += delta;
        totalAmount += delta;
      }
    }
  }
}
