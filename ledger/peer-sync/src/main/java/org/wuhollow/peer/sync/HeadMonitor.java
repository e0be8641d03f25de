package org.wuhollow.peer.sync;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.wuhollow.peer.sync.SourceMonitor.SLOW_INTERVAL_MS;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Asks orderers and distant peers for their heads. The answers establish readiness, carry commit
 * hashes, and expose neighbors that all withhold blocks; the requests report this peer's progress
 * to the orderers. Confined to the scheduler.
 */
final class HeadMonitor {
  private static final long IDLE_PROBE_INTERVAL_MS = 10_000;
  private static final long NOT_READY_INTERVAL_MS = 50;

  /** How many further peers are asked per interval, after a mismatch or without contact. */
  private static final int SEARCH_PEER_COUNT = 8;

  private final int peerId;
  private final LocalPeer peer;
  private final DeliveryClient client;
  private final SyncScheduler scheduler;
  private final SourceMonitor source;
  private final CommitHashComparator comparator;
  private final RecentWaste recentWaste;
  private final HeadPoller poller;
  private final ReadinessTracker readiness;
  private final HeadPoller startPoller;
  private final ContactTracker contact;
  private final ReadLeaseMonitor readLease;

  private NetworkConfiguration configuration;
  private HeadCheckPlan plan;

  /** Until this time, the delegate asks the orderers on this peer's behalf. */
  private long delegationEndMs;

  private long nextReadinessRequestMs;
  private boolean isCertificateAccepted = true;

  HeadMonitor(
      int peerId,
      LocalPeer peer,
      DeliveryClient client,
      SyncScheduler scheduler,
      SourceMonitor source,
      CommitHashComparator comparator,
      RecentWaste recentWaste) {
    this.peerId = peerId;
    this.peer = peer;
    this.client = client;
    this.scheduler = scheduler;
    this.source = source;
    this.comparator = comparator;
    this.recentWaste = recentWaste;
    poller = new HeadPoller(peer, client, scheduler, source::suspectSource);
    configuration = peer.getConfiguration();
    plan = new HeadCheckPlan(peerId, configuration.getOrderers(), configuration.getPeers());
    readiness =
        new ReadinessTracker(
            () -> MILLISECONDS.toNanos(scheduler.getTimeMs()),
            configuration.getNumber(),
            configuration.getOrdererQuorum());
    startPoller = new HeadPoller(peer, client, scheduler, source::suspectSource);
    contact = new ContactTracker(peer, scheduler::getTimeMs, plan.listStartTargetIds().size());
    readLease = new ReadLeaseMonitor(peerId, peer, client, scheduler);
    delegationEndMs = scheduler.getTimeMs();
    nextReadinessRequestMs = scheduler.getTimeMs();
  }

  void start() {
    scheduler.schedule(0, this::requestStartHeads);
    scheduler.schedule(0, this::checkReadiness);
    scheduler.schedule(0, this::reportProgress);
    scheduler.schedule(0, this::checkDelegate);
    scheduler.schedule(SLOW_INTERVAL_MS, this::checkProbeTarget);
    scheduler.schedule(SLOW_INTERVAL_MS, this::searchForeignPeers);
    readLease.start();
  }

  ReadLease getReadLease() {
    return readLease.getLease();
  }

  /** Thread-safe. */
  boolean isCutOff() {
    return contact.isCutOff();
  }

  /** Returns the orderers that could complete the quorum for readiness. Thread-safe. */
  List<NodeDefinition> listAwaitedOrderers() {
    return peer.getConfiguration().getOrderers().stream()
        .filter(orderer -> readiness.isWaitingFor(orderer.getId()))
        .toList();
  }

  /** Orderers that returned from old disks can agree on a head below those of running peers. */
  private void requestStartHeads() {
    for (int targetId : plan.listStartTargetIds()) {
      startPoller.requestHead(
          targetId,
          HeadRequest.newBuilder(),
          head -> recordPeerHead(targetId, head),
          contact::recordEndOfStartRequest);
    }
  }

  private void searchForeignPeers() {
    isCertificateAccepted = client.isOwnCertificateAccepted();
    boolean isDelegated = scheduler.getTimeMs() < delegationEndMs;
    if (contact.shouldSearchOrderers(isDelegated)) {
      checkOrderers();
    }
    if (contact.shouldSearchPeers(isDelegated)) {
      plan.takeNextForeignPeerIds(SEARCH_PEER_COUNT).forEach(this::checkPeer);
    } else if (!comparator.listMismatches().isEmpty()) {
      plan.takeNextForeignPeerIds(Math.min(SEARCH_PEER_COUNT, comparator.listMismatches().size()))
          .forEach(this::checkPeer);
    }
    scheduler.schedule(SLOW_INTERVAL_MS, this::searchForeignPeers);
  }

  void checkOrderers() {
    configuration.getOrderers().forEach(orderer -> checkOrderer(orderer.getId()));
  }

  private void checkPeer(int targetId) {
    poller.requestHead(targetId, HeadRequest.newBuilder(), head -> recordPeerHead(targetId, head));
  }

  private void recordPeerHead(int targetId, HeadPoller.Head head) {
    source.recordHead(targetId, head);
    comparator.recordReport(targetId, head.height(), head.response().getCommitHash());
    if (isForeign(configuration.findPeer(targetId))) {
      recordAnswerAsContact();
    }
  }

  /**
   * A connection outlives its certificate until the server's next update. So the nodes that still
   * answer a peer with an expired certificate may be just those that have missed that update too.
   */
  private void recordAnswerAsContact() {
    if (isCertificateAccepted) {
      contact.recordContact();
    }
  }

  private boolean isForeign(@Nullable NodeDefinition node) {
    NodeDefinition self = configuration.findPeer(peerId);
    return node != null && (self == null || node.getOrganizationId() != self.getOrganizationId());
  }

  /** The own organization's orderer can be cut off with this peer, while the others continue. */
  private boolean provesContact(int ordererId) {
    return isForeign(configuration.findOrderer(ordererId))
        || configuration.getOrderers().stream().filter(this::isForeign).count()
            < configuration.getOrdererQuorum();
  }

  private void checkReadiness() {
    updateReadiness();
    // The answers to a peer that is far behind would be stale before it reached them.
    if (peer.getKnownHeight() - peer.getCommittedHeight() <= SourceSelector.MAX_LIVE_GAP_BLOCKS
        && scheduler.getTimeMs() >= nextReadinessRequestMs) {
      nextReadinessRequestMs = scheduler.getTimeMs() + plan.getReadinessIntervalMs();
      listAwaitedOrderers().forEach(orderer -> checkOrderer(orderer.getId()));
    }
    long readyIntervalMs = source.isIdle() ? SLOW_INTERVAL_MS : plan.getReadinessIntervalMs();
    scheduler.schedule(
        readiness.isReady() ? readyIntervalMs : NOT_READY_INTERVAL_MS, this::checkReadiness);
  }

  private void reportProgress() {
    boolean isDelegated = scheduler.getTimeMs() < delegationEndMs;
    if (!isDelegated) {
      checkOrderer(plan.takeNextOrdererId());
    }
    scheduler.schedule(
        Math.max(plan.getOrdererIntervalMs(), source.isIdle() ? SLOW_INTERVAL_MS : 0),
        this::reportProgress);
  }

  private void checkDelegate() {
    plan.findDelegateId()
        .ifPresent(
            delegateId ->
                poller.requestHead(
                    delegateId,
                    HeadRequest.newBuilder(),
                    head -> {
                      source.recordHead(delegateId, head);
                      // A peer that lags as much as its delegate has nothing to add.
                      if (head.response().getIsCurrent() || !readiness.isReady()) {
                        delegationEndMs = scheduler.getTimeMs() + 2 * SLOW_INTERVAL_MS;
                      }
                    }));
    scheduler.schedule(SLOW_INTERVAL_MS, this::checkDelegate);
  }

  private void checkProbeTarget() {
    plan.takeNextProbeTargetId().ifPresent(this::checkPeer);
    scheduler.schedule(
        source.isIdle() ? IDLE_PROBE_INTERVAL_MS : SLOW_INTERVAL_MS, this::checkProbeTarget);
  }

  private void updateReadiness() {
    // Read first: the configuration is then at least as new as this height.
    long committedHeight = peer.getCommittedHeight();
    NetworkConfiguration latest = peer.getConfiguration();
    if (latest.getNumber() != configuration.getNumber()) {
      configuration = latest;
      plan = new HeadCheckPlan(peerId, latest.getOrderers(), latest.getPeers());
      readiness.setConfiguration(latest.getNumber(), latest.getOrdererQuorum());
      readLease.setConfiguration(latest);
    }
    // A network of one organization has nobody else to hear from.
    if (configuration.getActiveOrganizationIds().size() < 2) {
      contact.recordContact();
    }
    boolean hasContact = contact.updateProgress(committedHeight);
    peer.setReady(readiness.updateProgress(committedHeight, peer.getKnownHeight()) && hasContact);
  }

  private void checkOrderer(int ordererId) {
    if (configuration.findOrderer(ordererId) == null) {
      return;
    }
    long round = readiness.getRound();
    long requestTimeMs = scheduler.getTimeMs();
    boolean isAwaited = readiness.isWaitingFor(ordererId);
    poller.requestHead(
        ordererId,
        HeadRequest.newBuilder()
            .setCommittedHeight(peer.getCommittedHeight())
            .addAllWaste(recentWaste.listPayloads())
            .setNeedsSequences(isAwaited),
        head -> {
          source.recordHead(ordererId, head);
          peer.recordVouch(ordererId, requestTimeMs, head.response());
          readLease.recordOrdererHead(ordererId, requestTimeMs, head);
          if (provesContact(ordererId)) {
            recordAnswerAsContact();
          }
          HeadResponse response = head.response();
          if (isAwaited
              && response.getIsCurrent()
              && readiness.isSettled(
                  round, ordererId, response.getAcceptedSequence(), response.getFinalSequence())) {
            readiness.recordAnswer(round, ordererId, peer.getKnownHeight());
          }
          updateReadiness();
        });
  }
}
