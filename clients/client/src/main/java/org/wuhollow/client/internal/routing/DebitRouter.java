package org.wuhollow.client.internal.routing;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.core.transaction.Reservation;

/**
 * Selects the one peer of a bank that reserves this client's debits. Concurrent debits of an
 * account conflict unless one peer reserves them, so each change of peer costs a commit latency of
 * conflicts. All debits therefore move together, and do not return when the old peer recovers.
 *
 * <p>An account's debits come from its owner, so members can use different peers.
 */
public final class DebitRouter {
  /** For this long, conflicts and delays can be effects of the last move. */
  private static final long SETTLING_TIME_MS = 3_000;

  private static final long IDLE_TIMEOUT_MS = 60_000;
  private static final long SLOT_MS = 1_000;

  /** A prime, since the IDs of members of one role can have a common stride. */
  private static final int SLOT_COUNT = 7;

  private final EventLoop loop;
  private final NodeSelector<Peer> selector;
  private final List<Peer> peers;
  private final int memberId;
  private final Consumer<Peer> prober;
  private int index;
  private long settledTimeMs;
  private long idleTimeMs;
  private long lastSlot;
  // The current peer's utilization before the debits moved there, and the least that they added.
  private int arrivalPercent;
  private int ownPercent;
  private int rivalIndex = -1;
  private long rivalExpiryMs;

  /** {@code memberId} is the client's own organization. */
  DebitRouter(EventLoop loop, NodeSelector<Peer> selector, int memberId, Consumer<Peer> prober) {
    this.loop = loop;
    this.selector = selector;
    this.peers = selector.getNodes();
    this.memberId = memberId;
    this.prober = prober;
  }

  /** Returns the index of the current peer, whatever its condition. */
  public int getIndex() {
    // Without debits in flight, a return is free, and saves the network a signer.
    return loop.getTimeMs() < idleTimeMs ? index : 0;
  }

  /** Returns the index of the peer for a request with debits. */
  int selectIndex() {
    if (loop.getTimeMs() >= idleTimeMs) {
      index = 0;
      ownPercent = 0;
    }
    idleTimeMs = loop.getTimeMs() + IDLE_TIMEOUT_MS;
    if (peers.size() < 2) {
      return 0;
    }
    Peer peer =
        selector.selectNode(index, isSettling() ? Affinity.PINNED : Affinity.PREFERRED, List.of());
    if (peer != null && peers.indexOf(peer) != index) {
      moveTo(peers.indexOf(peer));
    } else {
      relieveBusyPeer();
    }
    return index;
  }

  /**
   * Records that an operation has conflicted, and that {@code tableId} has just debited its
   * account. That table wins for as long as another client uses it, so this one must join.
   */
  public void recordWinningTable(long tableId) {
    int winnerIndex = 0;
    while (winnerIndex < peers.size()
        && !Reservation.isTableOf(tableId, peers.get(winnerIndex).getDefinition().getId())) {
      winnerIndex++;
    }
    if (winnerIndex == peers.size() || winnerIndex == getIndex() || isSettling()) {
      return;
    }
    // A single debit of another client causes only one conflict.
    if (winnerIndex == rivalIndex && loop.getTimeMs() < rivalExpiryMs) {
      moveTo(winnerIndex);
    } else {
      rivalIndex = winnerIndex;
      rivalExpiryMs = loop.getTimeMs() + SETTLING_TIME_MS;
    }
  }

  /**
   * The slots let members leave a busy peer one at a time, and all clients of one member at once.
   */
  private void relieveBusyPeer() {
    long slot = loop.getWallClockMs() / SLOT_MS;
    Peer current = peers.get(index);
    if (slot == lastSlot || !current.isBusy()) {
      return;
    }
    lastSlot = slot;
    peers.stream().filter(peer -> peer != current).forEach(prober);
    if (Math.floorMod(slot - memberId, SLOT_COUNT) != 0 || isSettling()) {
      return;
    }
    ownPercent = Math.clamp(current.getUtilizationPercent() - arrivalPercent, 0, ownPercent);
    // The own load would make any peer as busy, so leaving it behind would never end.
    int othersPercent = current.getUtilizationPercent() - ownPercent;
    if (othersPercent > Peer.SPILLOVER_UTILIZATION_PERCENT) {
      peers.stream()
          .filter(Peer::hasCurrentUtilization)
          .filter(peer -> peer.getShare() == 1)
          .filter(peer -> 2 * peer.getUtilizationPercent() < othersPercent)
          .min(Comparator.comparingInt(Peer::getUtilizationPercent))
          .ifPresent(peer -> moveTo(peers.indexOf(peer)));
    }
  }

  private boolean isSettling() {
    return loop.getTimeMs() < settledTimeMs;
  }

  private void moveTo(int newIndex) {
    index = newIndex;
    arrivalPercent = peers.get(newIndex).getUtilizationPercent();
    ownPercent = 100;
    rivalIndex = -1;
    settledTimeMs = loop.getTimeMs() + SETTLING_TIME_MS;
    idleTimeMs = loop.getTimeMs() + IDLE_TIMEOUT_MS;
  }
}
