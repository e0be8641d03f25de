package org.wuhollow.client.internal.routing;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.core.rate.DecayingRate;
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

  /** The operations that have conflicted at the previous peer are retried within this time. */
  private static final long JOIN_DELAY_MS = 1_000;

  /** Two clients that each lose some accounts to the other must not swap their peers. */
  private static final long LATER_PEER_JOIN_DELAY_MS = 1_500;

  /** A slower client wins few accounts, so nobody joins it, and it need not wait. */
  private static final double MIN_WINNING_PROPOSALS_PER_SECOND = 20;

  /** Near saturation every peer is slow now and then, and moves cost more than they gain. */
  private static final long FREQUENT_MOVE_INTERVAL_MS = 10_000;

  private static final long PINNED_TIME_MS = 30_000;
  private static final long IDLE_TIMEOUT_MS = 60_000;
  private static final long SLOT_MS = 1_000;

  /** A prime, since the IDs of members of one role can have a common stride. */
  private static final int SLOT_COUNT = 7;

  private final EventLoop loop;
  private final NodeSelector<Peer> selector;
  private final List<Peer> peers;
  private final int memberId;
  private final Consumer<Peer> prober;
  private final DecayingRate proposalRate = new DecayingRate(SETTLING_TIME_MS);
  private int index;
  private long moveTimeMs = Long.MIN_VALUE;
  private long pinnedEndMs = Long.MIN_VALUE;
  private long idleTimeMs;
  private long lastSlot;
  // The current peer's utilization before the debits moved there, and the least that they added.
  private int arrivalPercent;
  private int ownPercent;
  private int rivalIndex = -1;
  private long rivalStartMs;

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
  int selectIndex(int proposalCount) {
    proposalRate.add(proposalCount, loop.getTimeMs());
    if (loop.getTimeMs() >= idleTimeMs) {
      index = 0;
      ownPercent = 0;
    }
    idleTimeMs = loop.getTimeMs() + IDLE_TIMEOUT_MS;
    if (peers.size() < 2) {
      return 0;
    }
    Peer peer =
        selector.selectNode(
            index,
            isSettling() || loop.getTimeMs() < pinnedEndMs ? Affinity.PINNED : Affinity.PREFERRED,
            List.of());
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
    long nowMs = loop.getTimeMs();
    int winnerIndex = 0;
    while (winnerIndex < peers.size()
        && !Reservation.isTableOf(tableId, peers.get(winnerIndex).getDefinition().getId())) {
      winnerIndex++;
    }
    if (winnerIndex == peers.size()
        || winnerIndex == getIndex()
        || nowMs < moveTimeMs + JOIN_DELAY_MS) {
      return;
    }
    // A single debit of another client causes only one conflict.
    if (winnerIndex != rivalIndex || nowMs >= rivalStartMs + SETTLING_TIME_MS) {
      rivalIndex = winnerIndex;
      rivalStartMs = nowMs;
    } else if (winnerIndex < index
        || nowMs > rivalStartMs + LATER_PEER_JOIN_DELAY_MS
        || proposalRate.getPerSecond(nowMs) < MIN_WINNING_PROPOSALS_PER_SECOND) {
      moveTo(winnerIndex);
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
    return loop.getTimeMs() < moveTimeMs + SETTLING_TIME_MS;
  }

  private void moveTo(int newIndex) {
    long nowMs = loop.getTimeMs();
    if (!peers.get(index).breaker.isOpen()) {
      boolean isFrequent = nowMs < pinnedEndMs + FREQUENT_MOVE_INTERVAL_MS;
      pinnedEndMs = nowMs + (isFrequent ? PINNED_TIME_MS : SETTLING_TIME_MS);
    }
    index = newIndex;
    arrivalPercent = peers.get(newIndex).getUtilizationPercent();
    ownPercent = 100;
    rivalIndex = -1;
    moveTimeMs = nowMs;
    idleTimeMs = nowMs + IDLE_TIMEOUT_MS;
  }
}
