package org.wuhollow.peer.sync;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.wuhollow.core.config.DeliveryTree;
import org.wuhollow.protocol.NodeDefinition;

/** Whom a peer asks for their heads, and how often, under one configuration. */
final class HeadCheckPlan {
  private static final long MIN_READINESS_INTERVAL_MS = 200;

  /** How often each orderer should hear from each organization, whose reporters share that work. */
  private static final long ORGANIZATION_REPORT_INTERVAL_MS = 500;

  private static final long MIN_ORDERER_INTERVAL_MS = 50;

  /**
   * The organizations share this many reporters. If they are more, each has one, which asks less
   * often, so that the request rate of an orderer stops growing.
   */
  private static final int REPORTER_COUNT = 64;

  /** Bounds the connections that exist only to compare commit hashes. */
  private static final int MAX_PROBE_TARGET_COUNT = 3;

  private final List<Integer> ordererIds;
  private final List<Integer> probeTargetIds;
  private final List<Integer> ownPeerSampleIds;

  /** All peers of other organizations. Consecutive ones belong to different organizations. */
  private final List<Integer> foreignPeerIds;

  private final OptionalInt delegateId;
  private final long ordererIntervalMs;
  private final long readinessIntervalMs;
  private long ordererTurn;
  private long probeTargetTurn;
  private long foreignPeerTurn;

  HeadCheckPlan(int peerId, List<NodeDefinition> orderers, List<NodeDefinition> peers) {
    NodeDefinition self = DeliveryTree.findPeer(peers, peerId);
    ordererIds = orderers.stream().map(NodeDefinition::getId).toList();
    ordererTurn = self.getId();
    int[] ownPeerIds =
        peers.stream()
            .filter(peer -> peer.getOrganizationId() == self.getOrganizationId())
            .mapToInt(NodeDefinition::getId)
            .toArray();
    long organizationCount =
        Math.max(1, peers.stream().map(NodeDefinition::getOrganizationId).distinct().count());
    long reporterCount =
        Math.min(ownPeerIds.length, Math.ceilDiv(REPORTER_COUNT, organizationCount));
    int[] higherIds = Arrays.stream(ownPeerIds).filter(id -> id > peerId).toArray();
    delegateId =
        higherIds.length < reporterCount ? OptionalInt.empty() : Arrays.stream(higherIds).min();
    long intervalMs =
        Math.clamp(
            ORGANIZATION_REPORT_INTERVAL_MS * reporterCount / orderers.size(),
            MIN_ORDERER_INTERVAL_MS,
            ORGANIZATION_REPORT_INTERVAL_MS);
    ordererIntervalMs = Math.max(intervalMs, intervalMs * organizationCount / REPORTER_COUNT);
    // If all peers start at once, an orderer gets at most one such request per millisecond.
    readinessIntervalMs = Math.max(MIN_READINESS_INTERVAL_MS, peers.size());
    foreignPeerIds = listForeignPeerIds(self, peers);
    long foreignOrganizationCount = organizationCount - (ownPeerIds.length > 0 ? 1 : 0);
    probeTargetIds =
        foreignPeerIds.stream()
            .limit(Math.min(MAX_PROBE_TARGET_COUNT, foreignOrganizationCount))
            .toList();
    ownPeerSampleIds =
        Arrays.stream(ownPeerIds)
            .filter(id -> id != peerId)
            .limit(MAX_PROBE_TARGET_COUNT)
            .boxed()
            .toList();
  }

  /** Returns the peers whose heads a starting peer must reach, if they answer. */
  List<Integer> listStartTargetIds() {
    return Stream.concat(ownPeerSampleIds.stream(), probeTargetIds.stream()).toList();
  }

  /** Continues through all peers of other organizations, for when the probe targets are too few. */
  List<Integer> takeNextForeignPeerIds(int maxCount) {
    return Stream.generate(
            () -> foreignPeerIds.get(Math.floorMod(foreignPeerTurn++, foreignPeerIds.size())))
        .limit(Math.min(maxCount, foreignPeerIds.size()))
        .toList();
  }

  /** Returns the interval between two reports to orderers while blocks arrive. */
  long getOrdererIntervalMs() {
    return ordererIntervalMs;
  }

  /** Returns the interval between two requests to an orderer whose answer readiness needs. */
  long getReadinessIntervalMs() {
    return readinessIntervalMs;
  }

  /**
   * Returns the next higher-numbered peer of the organization, unless this peer is a reporter.
   * While that peer is ready, it or its own delegate reports to the orderers.
   */
  OptionalInt findDelegateId() {
    return delegateId;
  }

  int takeNextOrdererId() {
    return ordererIds.get(Math.floorMod(ordererTurn++, ordererIds.size()));
  }

  /** Returns a peer of another organization, if there is one. */
  OptionalInt takeNextProbeTargetId() {
    return probeTargetIds.isEmpty()
        ? OptionalInt.empty()
        : OptionalInt.of(
            probeTargetIds.get(Math.floorMod(probeTargetTurn++, probeTargetIds.size())));
  }

  private static List<Integer> listForeignPeerIds(NodeDefinition self, List<NodeDefinition> peers) {
    List<NodeDefinition> candidates = new ArrayList<>(peers);
    Collections.rotate(candidates, -candidates.indexOf(self));
    candidates.removeIf(peer -> peer.getOrganizationId() == self.getOrganizationId());
    Map<Integer, Integer> countByOrganizationId = new HashMap<>();
    Map<Integer, List<Integer>> peerIdsByRank = new TreeMap<>();
    for (NodeDefinition peer : candidates) {
      int rank = countByOrganizationId.merge(peer.getOrganizationId(), 1, Integer::sum);
      peerIdsByRank.computeIfAbsent(rank, _ -> new ArrayList<>()).add(peer.getId());
    }
    return peerIdsByRank.values().stream().flatMap(List::stream).toList();
  }
}
