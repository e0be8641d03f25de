package org.wuhollow.orderer;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.marker.MarkerState;
import org.wuhollow.protocol.NodeDefinition;

/**
 * A snapshot of an orderer's state.
 *
 * @param isCurrent whether it has rejoined and keeps up with the other orderers
 * @param consensus null while it is not an orderer of the configuration, and between two epochs
 * @param awaitedOrdererIds whose answers or blocks it waits for before it is current
 * @param currentWait null while nothing keeps it from voting
 */
public record OrdererStatus(
    boolean isCurrent,
    long epoch,
    boolean isInConfiguration,
    @Nullable ConsensusStatus consensus,
    List<Integer> awaitedOrdererIds,
    boolean isThrottling,
    MarkerState markerState,
    @Nullable OrdererWait currentWait) {
  /** Returns whether it is current, and nothing keeps it from ordering. */
  public boolean isReady() {
    return isCurrent
        && markerState != MarkerState.BLOCKED
        && (currentWait == null
            || (currentWait.reason() != OrdererWait.Reason.BATCH
                && currentWait.reason() != OrdererWait.Reason.ISOLATED
                && currentWait.reason() != OrdererWait.Reason.DISK));
  }

  public OrdererStatus withWait(OrdererWait wait) {
    return new OrdererStatus(
        isCurrent,
        epoch,
        isInConfiguration,
        consensus,
        awaitedOrdererIds,
        isThrottling,
        markerState,
        wait);
  }

  public List<String> listAwaitedOrdererNames(NetworkConfiguration configuration) {
    return listNames(awaitedOrdererIds, configuration::findOrderer, "orderer #");
  }

  public List<String> listAwaitedPeerNames(NetworkConfiguration configuration) {
    return currentWait == null
        ? List.of()
        : listNames(currentWait.peerIds(), configuration::findPeer, "peer #");
  }

  private static List<String> listNames(
      List<Integer> ids, IntFunction<@Nullable NodeDefinition> findNode, String unknownPrefix) {
    return ids.stream()
        .map(
            id -> {
              NodeDefinition node = findNode.apply(id);
              return node == null ? unknownPrefix + id : node.getName();
            })
        .toList();
  }
}
