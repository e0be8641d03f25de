package org.wuhollow.peer.index;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.StoredBlock;

/**
 * Computes by how much each block after a scan changes the invariants. A block lacks the values
 * that it replaces, so the tracker holds an earlier snapshot until it is idle. Thread-safe.
 */
final class InvariantTracker implements AutoCloseable {
  /** A snapshot keeps the state's replaced files on disk. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(30);

  /** What the next change of a key depends on. {@code integer} is 0 for any other value. */
  private record KeyState(Map<String, BigInteger> amounts, List<Integer> guards, long integer) {
    static final KeyState ABSENT = new KeyState(Map.of(), List.of(), 0);
  }

  private final IndexEnvironment environment;
  private final InvariantAmounts amounts;

  /** The keys that have changed above {@link #base}, and may change again up to {@link #target}. */
  private final Map<ByteString, KeyState> overlay = new HashMap<>();

  private @Nullable LedgerSnapshot base;
  private @Nullable LedgerSnapshot target;
  private long height;
  private long lastUseNanos;
  private boolean isTimerScheduled;

  InvariantTracker(IndexEnvironment environment, Indexer indexer) {
    this.environment = environment;
    amounts = new InvariantAmounts(indexer);
  }

  /** Continues from {@code snapshot}, and takes its ownership. */
  synchronized void startTracking(LedgerSnapshot snapshot) {
    close();
    base = snapshot;
    height = snapshot.getHeight();
    lastUseNanos = System.nanoTime();
  }

  synchronized void scheduleIdleTimeout() {
    if (!isTimerScheduled) {
      closeWhenIdle();
    }
  }

  /** Returns whether the block after {@code lastHeight} can be added, and restarts the timeout. */
  synchronized boolean canContinueFrom(long lastHeight) {
    lastUseNanos = System.nanoTime();
    return base != null && height == lastHeight && overlay.size() <= environment.runPostingCount();
  }

  /** Returns the changes by the next block that are not 0. */
  synchronized Map<String, BigInteger> addBlock(StoredBlock block, ContractDefinition contract) {
    try {
      if (target == null) {
        target = environment.ledger().acquireSnapshot();
      }
      LedgerSnapshot end = target;
      Map<String, BigInteger> changes = new HashMap<>();
      amounts.streamChanges(block, contract).forEach(change -> addChange(change, end, changes));
      if (++height == end.getHeight()) {
        target = null;
        startTracking(end);
      }
      return changes;
    } catch (RuntimeException e) {
      // The overlay can hold a part of the block.
      close();
      throw e;
    }
  }

  @Override
  public synchronized void close() {
    if (base != null) {
      base.close();
      base = null;
    }
    if (target != null) {
      target.close();
      target = null;
    }
    overlay.clear();
  }

  private void addChange(KeyChange change, LedgerSnapshot end, Map<String, BigInteger> changes) {
    ByteString key = change.entry().stateKey();
    KeyState before = Objects.requireNonNullElseGet(overlay.remove(key), () -> readBase(key));
    KeyState after =
        switch (Objects.requireNonNull(change.entry().change())) {
          case Change.Write write ->
              createState(
                  key,
                  write.value().toByteArray(),
                  write.guards() == null ? before.guards() : write.guards().toList());
          case Change.Add _ ->
              createState(
                  key,
                  IntegerValues.encode(before.integer() + change.sumDeltas()),
                  before.guards());
          case Change.Delete _ -> KeyState.ABSENT;
        };
    InvariantAmounts.addDifference(changes, before.amounts(), after.amounts());
    StateEntry last = end.get(key);
    if (last == null || last.version() != Versions.of(height + 1, change.transactionIndex())) {
      overlay.put(key, after);
    }
  }

  private KeyState readBase(ByteString key) {
    StateEntry entry = Objects.requireNonNull(base).get(key);
    return entry == null
        ? KeyState.ABSENT
        : createState(key, entry.value().toByteArray(), entry.storedGuards().toList());
  }

  private KeyState createState(ByteString key, byte[] value, List<Integer> guards) {
    return new KeyState(
        amounts.computeAmounts(key, value, guards),
        guards,
        value.length == Long.BYTES ? IntegerValues.decode(value) : 0);
  }

  private synchronized void closeWhenIdle() {
    long remainingNanos = IDLE_TIMEOUT.toNanos() - (System.nanoTime() - lastUseNanos);
    isTimerScheduled = remainingNanos > 0;
    if (isTimerScheduled) {
      CompletableFuture.delayedExecutor(remainingNanos, TimeUnit.NANOSECONDS)
          .execute(this::closeWhenIdle);
    } else {
      close();
    }
  }
}
