package org.wuhollow.orderer.marker;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.MarkerQuorums;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.store.ConfigurationChain;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.SuspensionRequest;
import org.wuhollow.protocol.replication.SuspensionResponse;
import org.wuhollow.protocol.replication.VoteMarker;

/** The part of the marker protocol that outlives an epoch. */
public final class MarkerExchange {
  private static final long UNKNOWN_EPOCH = Long.MAX_VALUE;

  private final int selfId;
  private final ConfigurationChain configurations;
  private final OrdererMarkerClient ordererClient;
  private final MarkerAuthenticator authenticator;
  private final MarkerReader reader;
  private final DiskAge diskAge;
  private final MarkerRegistry registry;

  /** The state of the first plugin of this process. */
  private @Nullable VoteMarker startState;

  /** The epoch of the first catch-up. No earlier process has run in a later one. */
  private long catchUpEpoch = UNKNOWN_EPOCH;

  public MarkerExchange(
      OrdererEnvironment environment, ConfigurationChain configurations, MarkerClient peerClient) {
    selfId = environment.selfId();
    this.configurations = configurations;
    ordererClient = new OrdererMarkerClient(environment);
    diskAge = new DiskAge(environment);
    registry = new MarkerRegistry(environment, diskAge);
    diskAge.startWriting();
    authenticator = new MarkerAuthenticator(environment.signer());
    reader =
        new MarkerReader(
            (holderId, request, callback) ->
                (configurations.getCurrent().findOrderer(holderId) == null
                        ? peerClient
                        : ordererClient)
                    .exchangeMarker(holderId, prepareRequest(request), callback));
  }

  private OptionalMarker prepareRequest(OptionalMarker request) {
    OptionalMarker.Builder prepared = authenticator.addTags(request).toBuilder();
    if (request.hasMarker()) {
      prepared.getMarkerBuilder().setIsProvisional(catchUpEpoch == UNKNOWN_EPOCH);
    }
    return prepared.build();
  }

  /** Records that the orderer holds the blocks of all decisions from before this process. */
  public void recordCatchUp() {
    catchUpEpoch = Math.min(catchUpEpoch, configurations.getCurrent().getNumber());
    diskAge.recordCatchUp();
  }

  /**
   * Returns whether the disk is a copy or a replacement, on which this orderer has never caught up.
   */
  public boolean isUnverifiedCopy() {
    return diskAge.isUnverifiedCopy();
  }

  public void acceptRequest(int senderId, SuspensionRequest request) {
    registry.acceptRequest(senderId, request);
  }

  public void acceptResponse(int senderId, SuspensionResponse response) {
    ordererClient.acceptResponse(senderId, response);
  }

  /** Keeps the answers from this process's start from confirming the emptied consensus state. */
  public void recordDiscardedState() {
    reader.discardAnswers();
  }

  /** Confirms the other orderers' markers once the peers show that the disk was current. */
  public void confirmStoredMarkers() {
    VoteMarker state = startState;
    if (state != null) {
      registry.confirmMarkers(
          earlier ->
              earlier.getEpoch() > state.getEpoch()
                  ? countConfirmedEpochs(state)
                  : Math.min(countConfirmedEpochs(earlier), countConfirmedEpochs(state)));
    }
  }

  /**
   * Returns the first epoch for which the peers do not confirm a disk in {@code state}, or 0. Each
   * epoch has its own holders, and the disk has no state of the later epochs.
   */
  private long countConfirmedEpochs(VoteMarker state) {
    if (!coversPeerMarkers(state)) {
      return 0;
    }
    long epoch = state.getEpoch() + 1;
    while (epoch <= catchUpEpoch && coversPeerMarkers(VoteMarkers.create(epoch, 0, 0, 0))) {
      epoch++;
    }
    return epoch > catchUpEpoch ? MarkerRegistry.ALL_EPOCHS : epoch;
  }

  /**
   * Returns the holders of later markers, unless other members may have invented them all. A marker
   * of release 0.2.0, or from before a change of the signing key, has no valid tag either.
   */
  List<Integer> listRefutingHolderIds(DiskCheck check) {
    NetworkConfiguration configuration = configurations.getCurrent();
    List<Integer> holderIds = check.listRefutingHolderIds();
    Set<Integer> organizationIds =
        holderIds.stream().map(this::getOrganizationId).collect(Collectors.toSet());
    boolean isCredible =
        holderIds.stream()
                .anyMatch(id -> authenticator.isAuthentic(check.getAnswer(id).getMarker()))
            || organizationIds.contains(getOrganizationId(selfId))
            || organizationIds.size() >= Math.max(2, configuration.getHeaderSignatureThreshold());
    return isCredible ? holderIds : List.of();
  }

  private int getOrganizationId(int nodeId) {
    return configurations.getCurrentNode(nodeId).getOrganizationId();
  }

  OwnPeerChange findOwnPeerChange(MarkerQuorums quorums) {
    return OwnPeerChange.findLastChange(configurations, selfId, quorums);
  }

  /**
   * Returns whether this disk started empty, although its orderer may have voted for the existing
   * blocks. A backup of the node's directory can lack the file that would show its run.
   */
  boolean isEmptyDiskOfEarlierOrderer() {
    NetworkConfiguration previous =
        configurations.findConfiguration(Math.max(0, configurations.getCurrent().getNumber() - 1));
    return diskAge.isUnverifiedEmptyDisk()
        && previous != null
        && previous.findOrderer(selfId) != null;
  }

  DiskAge getDiskAge() {
    return diskAge;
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
