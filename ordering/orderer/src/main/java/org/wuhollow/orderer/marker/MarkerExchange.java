package org.wuhollow.orderer.marker;

import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.store.ConfigurationChain;
import org.wuhollow.protocol.replication.SuspensionRequest;
import org.wuhollow.protocol.replication.SuspensionResponse;
import org.wuhollow.protocol.replication.VoteMarker;

/** The part of the marker protocol that outlives an epoch. */
public final class MarkerExchange {
  private final int selfId;
  private final ConfigurationChain configurations;
  private final OrdererMarkerClient ordererClient;
  private final MarkerReader reader;
  private final MarkerRegistry registry;

  /** The state of the first plugin of this process. */
  private @Nullable VoteMarker startState;

  public MarkerExchange(
      OrdererEnvironment environment, ConfigurationChain configurations, MarkerClient peerClient) {
    selfId = environment.selfId();
    this.configurations = configurations;
    ordererClient = new OrdererMarkerClient(environment);
    registry = new MarkerRegistry(environment);
    reader =
        new MarkerReader(
            (holderId, request, callback) ->
                (configurations.getCurrent().findOrderer(holderId) == null
                        ? peerClient
                        : ordererClient)
                    .exchangeMarker(holderId, request, callback));
  }

  public void acceptRequest(int senderId, SuspensionRequest request) {
    registry.acceptRequest(senderId, request);
  }

  public void acceptResponse(int senderId, SuspensionResponse response) {
    ordererClient.acceptResponse(senderId, response);
  }

  /** Confirms the other orderers' markers once the peers show that the disk was current. */
  public void confirmStoredMarkers() {
    VoteMarker state = startState;
    if (state != null) {
      registry.confirmMarkers(earlier -> coversPeerMarkers(earlier) && coversPeerMarkers(state));
    }
  }

  MarkerReader getReader() {
    return reader;
  }

  void recordRecoveredState(VoteMarker state) {
    if (startState == null) {
      startState = state;
      registry.recordStartState(state);
    }
  }

  private boolean coversPeerMarkers(VoteMarker state) {
    NetworkConfiguration configuration = configurations.findConfiguration(state.getEpoch());
    return configuration != null
        && reader.checkDisk(MarkerQuorums.of(configuration, selfId), state).coversPeerMarkers();
  }
}
