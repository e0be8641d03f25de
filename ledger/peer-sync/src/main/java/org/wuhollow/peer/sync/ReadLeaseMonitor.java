package org.wuhollow.peer.sync;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.wuhollow.core.config.DeliveryTree;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Renews a {@link ReadLease} at the organization's other peers. It asks orderers only while one of
 * those does not answer, since they would otherwise need a connection to every peer. Confined to
 * the scheduler.
 */
final class ReadLeaseMonitor {
  private static final long INTERVAL_MS = 1_000;

  /** The golden section of the interval, which spreads any range of peer IDs evenly. */
  private static final long PHASE_STEP_MS = 618;

  private final int peerId;
  private final LocalPeer peer;
  private final SyncScheduler scheduler;
  private final HeadPoller poller;
  private final ReadLease lease;
  private ReadLease.Grantors grantors;
  private long startTimeMs;

  ReadLeaseMonitor(int peerId, LocalPeer peer, DeliveryClient client, SyncScheduler scheduler) {
    this.peerId = peerId;
    this.peer = peer;
    this.scheduler = scheduler;
    poller = new HeadPoller(peer, client, scheduler, () -> {});
    grantors = selectGrantors(peer.getConfiguration());
    lease = new ReadLease(scheduler::getTimeMs, peer::getCommittedHeight, grantors);
  }

  void start() {
    startTimeMs = scheduler.getTimeMs();
    scheduler.schedule(0, this::requestHeads);
    // Peers that start together must not connect to the orderers together when a site is lost.
    scheduler.schedule(Math.floorMod(peerId * PHASE_STEP_MS, INTERVAL_MS), this::renewLease);
  }

  ReadLease getLease() {
    return lease;
  }

  void setConfiguration(NetworkConfiguration configuration) {
    grantors = selectGrantors(configuration);
    lease.setGrantors(grantors);
  }

  /** Counts the known height, so that the lower heads of other orderers do not hide this one. */
  void recordOrdererHead(int ordererId, long requestTimeMs, HeadPoller.Head head) {
    if (head.response().getIsCurrent()) {
      lease.recordAnswer(ordererId, requestTimeMs, peer.getKnownHeight(), 0);
    }
  }

  private void renewLease() {
    requestHeads();
    scheduler.schedule(INTERVAL_MS, this::renewLease);
  }

  private void requestHeads() {
    long nowMs = scheduler.getTimeMs();
    for (int siblingId : grantors.siblingIds()) {
      poller.requestHead(
          siblingId,
          HeadRequest.newBuilder(),
          head ->
              lease.recordAnswer(
                  siblingId, nowMs, head.height(), head.response().getReadLeaseMs()));
    }
    for (int ordererId : selectOrdererIds(nowMs)) {
      poller.requestHead(
          ordererId,
          HeadRequest.newBuilder().setNeedsReceivedHead(true),
          head -> recordOrdererHead(ordererId, nowMs, head));
    }
  }

  /**
   * The highest-numbered peer that runs, which is a reporter, asks as few orderers as a renewal
   * needs. Its siblings give it one more interval before they too ask all orderers.
   */
  private List<Integer> selectOrdererIds(long nowMs) {
    long minTimeMs = nowMs - 3 * INTERVAL_MS / 2;
    List<Integer> answeredIds =
        grantors.siblingIds().stream().filter(id -> lease.hasAnswerSince(id, minTimeMs)).toList();
    if (minTimeMs < startTimeMs || answeredIds.size() == grantors.siblingIds().size()) {
      return List.of();
    }
    boolean isHighest = answeredIds.stream().allMatch(id -> id < peerId);
    if (!lease.isRenewableSince(minTimeMs - (isHighest ? 1 : 2) * INTERVAL_MS)) {
      return grantors.ordererIds();
    }
    return isHighest ? lease.listResponsiveOrdererIds() : List.of();
  }

  private ReadLease.Grantors selectGrantors(NetworkConfiguration configuration) {
    int organizationId =
        DeliveryTree.findPeer(configuration.getPeers(), peerId).getOrganizationId();
    List<Integer> ordererIds =
        new ArrayList<>(configuration.getOrderers().stream().map(NodeDefinition::getId).toList());
    // Spreads the peers over the orderers.
    Collections.rotate(ordererIds, peerId);
    return new ReadLease.Grantors(
        configuration.findPeer(peerId) != null,
        configuration.getPeers().stream()
            .filter(node -> node.getOrganizationId() == organizationId && node.getId() != peerId)
            .map(NodeDefinition::getId)
            .toList(),
        List.copyOf(ordererIds),
        ordererIds.size() - configuration.getOrdererQuorum() + 1);
  }
}
