package org.wuhollow.governance;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.wuhollow.core.block.MarkerQuorums;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.transport.Transport;

/**
 * Refuses an update after which too few running nodes could store the orderers' vote markers. An
 * added peer counts towards their quorums at once, but stores none until it has caught up.
 */
record MarkerHolderCheck(NetworkConfiguration current, NetworkConfiguration next) {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

  /** Waits up to {@code timeout} for the nodes that the update needs. */
  void checkRunningNodes(Member member, Duration timeout) throws IOException, InterruptedException {
    if (!changesHolders() && listNodes().stream().noneMatch(this::isMoved)) {
      return;
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try (Transport transport = member.organization().openTransport(() -> current)) {
      Set<Integer> runningIds = findRunningIds(transport);
      while (losesQuorum(runningIds)) {
        if (!canVoteWithAllNodes()) {
          throw new IOException(
              "the update would stop the votes: too few of the peers that then store the orderers' vote markers run before it; add, move or remove one peer at a time");
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw createRefusal(runningIds);
        }
        Thread.sleep(PROBE_INTERVAL);
        runningIds.addAll(findRunningIds(transport));
      }
    }
  }

  /**
   * Returns false if the update would stop the votes even with all nodes running, unless smaller
   * updates can avoid that. It can be the only way to move a single peer, or to replace lost keys.
   */
  boolean losesQuorum(Set<Integer> runningIds) {
    return canVote(current, runningIds)
        && !canVote(next, removeMovedIds(runningIds))
        && (canVoteWithAllNodes() || changesOnlySeveralPeers());
  }

  private boolean canVoteWithAllNodes() {
    return canVote(
        next,
        removeMovedIds(
            listNodes().stream().map(NodeDefinition::getId).collect(Collectors.toSet())));
  }

  private boolean changesOnlySeveralPeers() {
    long changedPeerCount =
        Sets.symmetricDifference(Set.copyOf(current.getPeers()), Set.copyOf(next.getPeers()))
            .stream()
            .map(NodeDefinition::getId)
            .distinct()
            .count();
    return changedPeerCount > 1
        && current.getOrderers().equals(next.getOrderers())
        && current.getOrganizations().equals(next.getOrganizations());
  }

  /** A moved node is unreachable from the update until its restart at the new address. */
  private Set<Integer> removeMovedIds(Set<Integer> nodeIds) {
    return listNodes().stream()
        .filter(node -> nodeIds.contains(node.getId()) && !isMoved(node))
        .map(NodeDefinition::getId)
        .collect(Collectors.toSet());
  }

  private boolean isMoved(NodeDefinition node) {
    NodeDefinition updated = next.findNode(node.getName());
    return updated != null
        && (!updated.getHost().equals(node.getHost()) || updated.getPort() != node.getPort());
  }

  private IOException createRefusal(Set<Integer> runningIds) {
    return new IOException(
        "the update would lose the quorum: it changes or moves the nodes that store the orderers' vote markers, and too few of them would run while %s do not answer; start those first, or change one node at a time"
            .formatted(
                listNodes().stream()
                    .filter(node -> !runningIds.contains(node.getId()))
                    .map(NodeDefinition::getName)
                    .toList()));
  }

  private boolean changesHolders() {
    return next.getOrderers().stream()
        .map(NodeDefinition::getId)
        .anyMatch(id -> !MarkerQuorums.of(current, id).equals(MarkerQuorums.of(next, id)));
  }

  private boolean canVote(NetworkConfiguration configuration, Set<Integer> runningIds) {
    long voterCount =
        configuration.getOrderers().stream()
            .map(NodeDefinition::getId)
            .filter(runningIds::contains)
            .filter(
                id ->
                    MarkerQuorums.of(configuration, id)
                        .canReleaseFirstVote(runningIds::contains, MarkerQuorums.of(current, id)))
            .count();
    return voterCount >= configuration.getOrdererQuorum();
  }

  /** Returns the current orderers, and the peers that hold their markers before or after. */
  private List<NodeDefinition> listNodes() {
    Set<Integer> holderIds = new HashSet<>();
    for (NetworkConfiguration configuration : List.of(current, next)) {
      for (NodeDefinition orderer : configuration.getOrderers()) {
        holderIds.addAll(MarkerQuorums.of(configuration, orderer.getId()).listPeerIds());
      }
    }
    return Stream.concat(
            current.getOrderers().stream(),
            current.getPeers().stream().filter(peer -> holderIds.contains(peer.getId())))
        .toList();
  }

  private Set<Integer> findRunningIds(Transport transport) throws InterruptedException {
    Map<Integer, Future<HeadResponse>> responses = new LinkedHashMap<>();
    for (NodeDefinition node : listNodes()) {
      responses.put(
          node.getId(),
          DeliveryServiceGrpc.newFutureStub(transport.getChannel(node.getId()))
              .withDeadlineAfter(PROBE_TIMEOUT)
              .getHead(HeadRequest.getDefaultInstance()));
    }
    Set<Integer> runningIds = new HashSet<>();
    for (var response : responses.entrySet()) {
      try {
        var _ = response.getValue().get();
        runningIds.add(response.getKey());
      } catch (ExecutionException e) {
        // The node is down, or still starting.
      }
    }
    return runningIds;
  }
}
