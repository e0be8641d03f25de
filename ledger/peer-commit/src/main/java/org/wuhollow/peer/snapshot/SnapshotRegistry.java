package org.wuhollow.peer.snapshot;

import io.grpc.Status;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.SnapshotRange;

/**
 * The snapshots that a peer holds: one per requesting organization, and few in all. Rivals cannot
 * take the slots of the peer's own organization and of its backup. One thread uses it.
 */
final class SnapshotRegistry implements AutoCloseable {
  /** Stands for the organization in the requests of this peer's backup. No organization has it. */
  static final int BACKUP_ID = -1;

  private static final int MAX_FOREIGN_SNAPSHOTS = 2;

  /** It is released once every organization that uses it has requested another. */
  private record Entry(Set<Integer> organizationIds, PinnedSnapshot snapshot) {}

  private final Ledger ledger;
  private final SigningKey signingKey;
  private final int ownOrganizationId;
  private final Throttle throttle;
  private final Map<SnapshotRange, Entry> entryByRange = new LinkedHashMap<>();

  SnapshotRegistry(Ledger ledger, SigningKey signingKey, int ownOrganizationId, Throttle throttle) {
    this.ledger = ledger;
    this.signingKey = signingKey;
    this.ownOrganizationId = ownOrganizationId;
    this.throttle = throttle;
  }

  synchronized List<SnapshotRange> listSnapshots() {
    entryByRange.values().removeIf(entry -> entry.snapshot().isReleased());
    return List.copyOf(entryByRange.keySet());
  }

  /**
   * Returns the lowest height from which this peer knows all later changes, and its commit hash.
   */
  long getMinBaseHeight() {
    try (LedgerSnapshot state = ledger.acquireSnapshot()) {
      long firstHeight = ledger.getFirstHeight();
      return Math.max(state.getMinBaseHeight(), firstHeight > 1 ? firstHeight : 0);
    }
  }

  /** Returns the default instance if the organization has no snapshot here. */
  synchronized SnapshotRange findRequestedSnapshot(int organizationId) {
    return entryByRange.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().organizationIds().contains(organizationId)
                    && !entry.getValue().snapshot().isReleased())
        .map(Map.Entry::getKey)
        .findAny()
        .orElse(SnapshotRange.getDefaultInstance());
  }

  synchronized PinnedSnapshot getSnapshot(SnapshotRange range) {
    if (!listSnapshots().contains(range)) {
      throw Status.NOT_FOUND
          .withDescription("no snapshot at height " + range.getHeight())
          .asRuntimeException();
    }
    return Objects.requireNonNull(entryByRange.get(range)).snapshot();
  }

  /** Returns the snapshot of {@code range}. A new one replaces the organization's previous one. */
  synchronized PinnedSnapshot prepareSnapshot(int organizationId, SnapshotRange range) {
    if (!listSnapshots().contains(range)) {
      checkRequest(organizationId, range);
      entryByRange.put(
          range,
          new Entry(new HashSet<>(), new PinnedSnapshot(ledger, signingKey, throttle, range)));
    }
    Entry requested = Objects.requireNonNull(entryByRange.get(range));
    requested.organizationIds().add(organizationId);
    for (Entry entry : entryByRange.values()) {
      if (!entry.equals(requested)
          && entry.organizationIds().remove(organizationId)
          && (entry.organizationIds().isEmpty()
              || countForeignSnapshots(ownOrganizationId) > MAX_FOREIGN_SNAPSHOTS)) {
        entry.snapshot().close();
      }
    }
    return getSnapshot(range);
  }

  @Override
  public synchronized void close() {
    entryByRange.values().forEach(entry -> entry.snapshot().close());
  }

  /** Omits those of the own organization, and one that only {@code organizationId} uses. */
  private long countForeignSnapshots(int organizationId) {
    return entryByRange.values().stream()
        .map(Entry::organizationIds)
        .filter(
            ids -> ids.stream().allMatch(this::isForeign) && !ids.equals(Set.of(organizationId)))
        .count();
  }

  private boolean isForeign(int organizationId) {
    return organizationId != ownOrganizationId && organizationId != BACKUP_ID;
  }

  private void checkRequest(int organizationId, SnapshotRange range) {
    long height = range.getHeight();
    long firstHeight = range.getFirstHeight();
    if (firstHeight != 0 && (firstHeight <= getMinBaseHeight() || firstHeight > height)) {
      throw Status.FAILED_PRECONDITION
          .withDescription("this peer lacks the changes from first_height " + firstHeight)
          .asRuntimeException();
    }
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
    long foreignCount = countForeignSnapshots(organizationId);
    if (isForeign(organizationId) && foreignCount >= MAX_FOREIGN_SNAPSHOTS) {
      throw Status.RESOURCE_EXHAUSTED
          .withDescription("this peer holds " + foreignCount + " snapshots for other organizations")
          .asRuntimeException();
    }
  }
}
