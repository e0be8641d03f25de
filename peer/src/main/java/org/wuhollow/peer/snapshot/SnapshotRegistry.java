package org.wuhollow.peer.snapshot;

import io.grpc.Status;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.concurrent.Throttle;

/**
 * The snapshots that a peer holds: one per requesting organization, and few in all. Rivals cannot
 * take the slot of the peer's own organization. One thread uses it.
 */
final class SnapshotRegistry implements AutoCloseable {
  private static final int MAX_FOREIGN_SNAPSHOTS = 2;

  private record Entry(int organizationId, PinnedSnapshot snapshot) {}

  private final Ledger ledger;
  private final SigningKey signingKey;
  private final int ownOrganizationId;
  private final Throttle throttle;
  private final Map<Long, Entry> entryByHeight = new TreeMap<>();

  SnapshotRegistry(Ledger ledger, SigningKey signingKey, int ownOrganizationId, Throttle throttle) {
    this.ledger = ledger;
    this.signingKey = signingKey;
    this.ownOrganizationId = ownOrganizationId;
    this.throttle = throttle;
  }

  synchronized List<Long> listHeights() {
    entryByHeight.values().removeIf(entry -> entry.snapshot().isReleased());
    return List.copyOf(entryByHeight.keySet());
  }

  /** Returns 0 if the organization has no snapshot here. */
  synchronized long findRequestedHeight(int organizationId) {
    return entryByHeight.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().organizationId() == organizationId
                    && !entry.getValue().snapshot().isReleased())
        .mapToLong(Map.Entry::getKey)
        .max()
        .orElse(0);
  }

  synchronized PinnedSnapshot getSnapshot(long height) {
    if (!listHeights().contains(height)) {
      throw Status.NOT_FOUND
          .withDescription("no snapshot at height " + height)
          .asRuntimeException();
    }
    return Objects.requireNonNull(entryByHeight.get(height)).snapshot();
  }

  /** Returns the snapshot at {@code height}. A new one replaces the organization's previous one. */
  synchronized PinnedSnapshot prepareSnapshot(int organizationId, long height) {
    if (!listHeights().contains(height)) {
      checkRequest(organizationId, height);
      entryByHeight.values().stream()
          .filter(entry -> entry.organizationId() == organizationId)
          .forEach(entry -> entry.snapshot().close());
      entryByHeight.put(
          height,
          new Entry(organizationId, new PinnedSnapshot(ledger, signingKey, throttle, height)));
    }
    return getSnapshot(height);
  }

  @Override
  public synchronized void close() {
    entryByHeight.values().forEach(entry -> entry.snapshot().close());
  }

  private void checkRequest(int organizationId, long height) {
    if (height < Math.max(1, ledger.getHeight())) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              String.format(
                  Locale.ROOT, "height is %d; the head is %d", height, ledger.getHeight()))
          .asRuntimeException();
    }
    if (ledger.getFirstWindowHeight(height) < ledger.getFirstHeight()) {
      throw Status.FAILED_PRECONDITION
          .withDescription("this peer holds blocks only from " + ledger.getFirstHeight())
          .asRuntimeException();
    }
    long foreignCount =
        entryByHeight.values().stream()
            .map(Entry::organizationId)
            .filter(id -> id != ownOrganizationId && id != organizationId)
            .count();
    if (organizationId != ownOrganizationId && foreignCount >= MAX_FOREIGN_SNAPSHOTS) {
      throw Status.RESOURCE_EXHAUSTED
          .withDescription("this peer holds " + foreignCount + " snapshots for other organizations")
          .asRuntimeException();
    }
  }
}
