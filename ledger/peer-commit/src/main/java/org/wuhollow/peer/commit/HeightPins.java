package org.wuhollow.peer.commit;

import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.wuhollow.peer.ledger.LedgerSnapshot;

/**
 * Pins the state at exact heights, although blocks are published in groups: the committer ends a
 * group at a requested height. Thread-safe.
 */
final class HeightPins {
  private record Pin(long height, CompletableFuture<LedgerSnapshot> future) {}

  private final PublishedState published;
  private final Queue<Pin> pins = new ConcurrentLinkedQueue<>();

  HeightPins(PublishedState published) {
    this.published = published;
  }

  /** The future fails if the ledger is past {@code height}. Cancelling it withdraws the request. */
  CompletableFuture<LedgerSnapshot> requestPin(long height) {
    CompletableFuture<LedgerSnapshot> future = new CompletableFuture<>();
    var pin = new Pin(height, future);
    pins.add(pin);
    var _ = future.whenComplete((_, _) -> pins.remove(pin));
    completePins();
    return future;
  }

  /** Returns the highest height that a group which starts at {@code firstHeight} may reach. */
  long getGroupLimit(long firstHeight) {
    long limit = Long.MAX_VALUE;
    for (Pin pin : pins) {
      if (pin.height() >= firstHeight) {
        limit = Math.min(limit, pin.height());
      }
    }
    return limit;
  }

  void completePins() {
    for (Pin pin : pins) {
      if (pin.height() <= published.getHead().height()) {
        completePin(pin.height(), pin.future());
      }
    }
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
