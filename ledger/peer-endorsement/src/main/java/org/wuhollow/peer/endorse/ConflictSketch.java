package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;

/**
 * The keys that conflict most, in bounded memory (the Space-Saving algorithm). It holds every key
 * with more than 1/{@value #CAPACITY} of the conflicts. Counts halve every minute. Thread-safe.
 */
public final class ConflictSketch {
  static final int CAPACITY = 64;
  private static final long HALF_LIFE_NANOS = Duration.ofMinutes(1).toNanos();

  /**
   * Lower bounds of a key's recent conflicts.
   *
   * @param busyCount proposals that this peer refused as {@code KEY_BUSY}
   * @param invalidCount ordered transactions that got {@code READ_CONFLICT}
   */
  public record KeyConflicts(ByteString stateKey, long busyCount, long invalidCount) {}

  private static final class Counter {
    final ByteString stateKey;

    /** An upper bound, which includes the weight of the evicted key. */
    long weight;

    long busyCount;
    long invalidCount;

    Counter(ByteString stateKey) {
      this.stateKey = stateKey;
    }
  }

  private final LongSupplier nanoTime;
  private final Map<ByteString, Counter> counters = new HashMap<>();
  private long lastDecayNanos;

  public ConflictSketch(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    lastDecayNanos = nanoTime.getAsLong();
  }

  synchronized void recordBusy(ByteString stateKey) {
    incrementWeight(stateKey).busyCount++;
  }

  public void recordBlock(CommittedBlock block) {
    for (CommittedTransaction transaction : block.transactions()) {
      ByteString stateKey = transaction.findConflictingKey();
      if (stateKey != null) {
        recordInvalid(stateKey);
      }
    }
  }

  /** Returns at most {@code maxCount} keys, the most conflicting first. */
  public synchronized List<KeyConflicts> listTopKeys(int maxCount) {
    decayCounts();
    return counters.values().stream()
        .map(counter -> new KeyConflicts(counter.stateKey, counter.busyCount, counter.invalidCount))
        .sorted(Comparator.comparingLong(key -> -(key.busyCount() + key.invalidCount())))
        .limit(maxCount)
        .toList();
  }

  private synchronized void recordInvalid(ByteString stateKey) {
    incrementWeight(stateKey).invalidCount++;
  }

  private Counter incrementWeight(ByteString stateKey) {
    decayCounts();
    Counter counter = counters.get(stateKey);
    if (counter == null) {
      // A copy, because the key can be a view of a whole block.
      counter = new Counter(ByteString.copyFrom(stateKey.asReadOnlyByteBuffer()));
      if (counters.size() == CAPACITY) {
        Counter evicted =
            Collections.min(counters.values(), Comparator.comparingLong(other -> other.weight));
        counters.remove(evicted.stateKey);
        counter.weight = evicted.weight;
      }
      counters.put(counter.stateKey, counter);
    }
    counter.weight++;
    return counter;
  }

  private void decayCounts() {
    long halvingCount = (nanoTime.getAsLong() - lastDecayNanos) / HALF_LIFE_NANOS;
    if (halvingCount > 0) {
      lastDecayNanos += halvingCount * HALF_LIFE_NANOS;
      int shift = (int) Math.min(halvingCount, Long.SIZE - 1);
      for (Counter counter : counters.values()) {
        counter.weight >>= shift;
        counter.busyCount >>= shift;
        counter.invalidCount >>= shift;
      }
      counters.values().removeIf(counter -> counter.busyCount + counter.invalidCount == 0);
    }
  }
}
