package org.wuhollow.peer.endorse;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.transport.Budget;

/** A cache with one partition per organization. An eviction empties a partition. Thread-safe. */
final class OrganizationCache<K, V> {
  private record Partition<K, V>(Map<K, V> entries, Budget.Lease lease) {}

  private final Budget budget;
  private final Map<Integer, Partition<K, V>> partitions = new ConcurrentHashMap<>();

  OrganizationCache(Budget budget) {
    this.budget = budget;
  }

  @Nullable V get(int organizationId, K key) {
    Partition<K, V> partition = partitions.get(organizationId);
    return partition == null ? null : partition.entries().get(key);
  }

  /** A replaced entry stays charged until the next eviction. */
  synchronized void put(int organizationId, K key, V value, long heapBytes) {
    Partition<K, V> partition =
        partitions.computeIfAbsent(
            organizationId,
            id ->
                new Partition<>(
                    new ConcurrentHashMap<>(), budget.openLease(id, () -> partitions.remove(id))));
    partition.entries().put(key, value);
    partition.lease().acquire(heapBytes);
  }
}
