package org.wuhollow.peer.commit;

import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.wuhollow.peer.ledger.LedgerSnapshot;

/**
 * Pins the state at exact heights, although blocks are published in groups: the committer ends a
 * group at a requested height. Thread-safe.
 */
final class HeightPins {
  private final PublishedState published;
  private final ConcurrentNavigableMap<Long, CompletableFuture<LedgerSnapshot>> futureByHeight =
      new ConcurrentSkipListMap<>();

  HeightPins(PublishedState published) {
    this.published = published;
  }

  /** The future fails if the ledger is past {@code height}. Cancelling it withdraws the request. */
  CompletableFuture<LedgerSnapshot> requestPin(long height) {
    CompletableFuture<LedgerSnapshot> future = new CompletableFuture<>();
    if (futureByHeight.putIfAbsent(height, future) != null) {
      throw new IllegalStateException("height " + height + " is requested already");
    }
    var _ = future.whenComplete((_, _) -> futureByHeight.remove(height, future));
    completePins();
    return future;
  }

  /** Returns the highest height that a group which starts at {@code firstHeight} may reach. */
  long getGroupLimit(long firstHeight) {
    return Objects.requireNonNullElse(futureByHeight.ceilingKey(firstHeight), Long.MAX_VALUE);
  }

  void completePins() {
    if (futureByHeight.isEmpty()) {
      return;
    }
    futureByHeight.headMap(published.getHead().height(), true).forEach(this::completePin);
  }

  private void completePin(long height, CompletableFuture<LedgerSnapshot> future) {
    LedgerSnapshot snapshot = published.acquire();
    long actualHeight = snapshot.getHeight();
    if (actualHeight != height || !future.complete(snapshot)) {
      snapshot.close();
      future.completeExceptionally(
          new IllegalStateException(
              String.format(
                  Locale.ROOT, "the ledger is at height %d, past %d", actualHeight, height)));
    }
  }
}
