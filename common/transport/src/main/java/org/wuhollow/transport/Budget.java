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

  private final long limit;
  private final Map<Object, Account> accounts = new HashMap<>();
  private long totalAmount;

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
      lease.close();
      evicted.add(lease);
    }
    return evicted;
  }

  /** What one connection, queue or cache holds. A closed or evicted lease ignores all calls. */
  public final class Lease {
    private final Account account;
    private final Runnable onEviction;
    private long amount;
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
        if (totalAmount <= limit) {
          return;
        }
        evicted = evictExcess();
      }
      evicted.forEach(lease -> lease.onEviction.run());
    }

    public void release(long releasedAmount) {
      synchronized (Budget.this) {
        addAmount(-releasedAmount);
      }
    }

    public boolean isClosed() {
      return isClosed;
    }

    /** Releases all that the lease holds. */
    public void close() {
      synchronized (Budget.this) {
        addAmount(-amount);
        isClosed = true;
        if (account.leases.remove(this) && account.leases.isEmpty()) {
          accounts.remove(account.key);
        }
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
