package org.wuhollow.orderer.marker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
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
  private final MarkerRegistry registry;

  /** A cache, since each search can read all configurations. */
  private final Map<Long, OwnPeerChange> ownPeerChangesByEpoch = new HashMap<>();

  /** The state of the first plugin of this process. */
  private @Nullable VoteMarker startState;

  /** The epoch of the first catch-up. No earlier process has run in a later one. */
  private long catchUpEpoch = UNKNOWN_EPOCH;

  public MarkerExchange(
      OrdererEnvironment environment, ConfigurationChain configurations, MarkerClient peerClient) {
    selfId = environment.selfId();
    this.configurations = configurations;
    ordererClient = new OrdererMarkerClient(environment);
    registry = new MarkerRegistry(environment);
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
      registry.confirmMarkersInMissedEpoch(
          configurations.getCurrent().getNumber(),
          earlier ->
              hasMissedOwnPeerChange()
                  && passesCheck(earlier, DiskCheck::coversForeignMarkers)
                  && passesCheck(state, DiskCheck::coversForeignMarkers));
    }
  }

  /**
   * Returns whether the holders show that no earlier process voted in the current epoch, although
   * new own peers have no marker and removed ones need not answer.
   */
  private boolean hasMissedOwnPeerChange() {
    OwnPeerChange change = findOwnPeerChange();
    return change.epoch() > 0
        && passesCheck(
            VoteMarkers.create(configurations.getCurrent().getNumber(), 0, 0, 0),
            check -> check.hasMissedChange(change) && check.haveOwnPeersAnswered());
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
    while (epoch <= catchUpEpoch && hasNoEarlierVote(epoch)) {
      epoch++;
    }
    return epoch > catchUpEpoch ? MarkerRegistry.ALL_EPOCHS : epoch;
  }

  /** Returns whether the holders show that no earlier process voted in {@code epoch}. */
  private boolean hasNoEarlierVote(long epoch) {
    return coversPeerMarkers(VoteMarkers.create(epoch, 0, 0, 0))
        || (epoch == configurations.getCurrent().getNumber() && hasMissedOwnPeerChange());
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

  OwnPeerChange findOwnPeerChange() {
    NetworkConfiguration current = configurations.getCurrent();
    return ownPeerChangesByEpoch.computeIfAbsent(
        current.getNumber(),
        _ ->
            OwnPeerChange.findLastChange(
                configurations, selfId, MarkerQuorums.of(current, selfId)));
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
    return passesCheck(state, DiskCheck::coversPeerMarkers);
  }

  /** Compares {@code state} with the markers at the holders of its epoch. */
  private boolean passesCheck(VoteMarker state, Predicate<DiskCheck> condition) {
    NetworkConfiguration configuration = configurations.findConfiguration(state.getEpoch());
    return configuration != null
        && condition.test(reader.checkDisk(MarkerQuorums.of(configuration, selfId), state));
  }
}
