package org.wuhollow.orderer.marker;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import org.wuhollow.core.block.MarkerQuorums;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.VoteMarker;

/**
 * Compares the state on the disk with the markers of earlier votes.
 *
 * @param answers by holder ID; a holder that has not answered is absent
 */
record DiskCheck(MarkerQuorums quorums, VoteMarker state, Map<Integer, OptionalMarker> answers) {
  /** Returns whether the state covers every vote that this orderer has sent. */
  boolean isDiskCurrent() {
    return coversPeerMarkers() && quorums.hasReadQuorum(this::coversMarker);
  }

  /** Returns whether this orderer has sent no vote since {@code change}, and so forgot none. */
  boolean hasMissedChange(OwnPeerChange change) {
    return !isRefutedByOwnPeer() && change.isMissed(this::getAnswer);
  }

  /** Omits the holders that may have been restored from a snapshot within {@code durationMs}. */
  DiskCheck restrictToContinuousHolders(long durationMs) {
    return new DiskCheck(
        quorums,
        state,
        Maps.filterValues(answers, answer -> answer.getContinuousMs() >= durationMs));
  }

  /** Returns the most favorable check that later answers could yield. */
  DiskCheck assumeMissingAnswersConfirm() {
    OptionalMarker lowest =
        OptionalMarker.newBuilder().setMarker(VoteMarker.getDefaultInstance()).build();
    return new DiskCheck(
        quorums,
        state,
        Maps.toMap(
            quorums.listHolderIds(),
            id ->
                answers.containsKey(id) && !getAnswer(id).getIsUnconfirmed()
                    ? getAnswer(id)
                    : lowest));
  }

  boolean haveAllHoldersLostMarkers() {
    return quorums.hasHolders() && answers.values().stream().noneMatch(OptionalMarker::hasMarker);
  }

  boolean coversPeerMarkers() {
    return quorums.hasHolders()
        && !isRefutedByOwnPeer()
        && quorums.hasPeerReadQuorum(this::coversMarker);
  }

  /** Like {@link #isDiskCurrent}, but orderers without a confirmed marker count. */
  boolean isUnrefuted() {
    return coversPeerMarkers()
        && quorums.hasReadQuorum(id -> answers.containsKey(id) && !hasLaterMarker(id));
  }

  List<Integer> listRefutingHolderIds() {
    return quorums.listHolderIds().stream().filter(this::hasLaterMarker).toList();
  }

  List<Integer> listSilentPeerIds() {
    return quorums.listPeerIds().stream().filter(id -> !answers.containsKey(id)).toList();
  }

  /** One peer of another organization must not be able to prevent a restart. */
  private boolean isRefutedByOwnPeer() {
    return !quorums.otherOrdererIds().isEmpty()
        && quorums.ownPeers().peerIds().stream().anyMatch(this::hasLaterMarker);
  }

  private boolean coversMarker(int holderId) {
    return VoteMarkers.isConfirmed(getAnswer(holderId), state.getEpoch())
        && !hasLaterMarker(holderId);
  }

  private boolean hasLaterMarker(int holderId) {
    return !VoteMarkers.covers(state, getAnswer(holderId).getMarker());
  }

  OptionalMarker getAnswer(int holderId) {
    return answers.getOrDefault(holderId, OptionalMarker.getDefaultInstance());
  }
}
