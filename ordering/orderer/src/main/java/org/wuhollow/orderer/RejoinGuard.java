package org.wuhollow.orderer;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.orderer.OrdererWait.Reason;
import org.wuhollow.orderer.catchup.PeerHeadSurvey;
import org.wuhollow.orderer.consensus.Consensus;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.marker.DiskVerdict;
import org.wuhollow.orderer.marker.MarkerProtocol;
import org.wuhollow.orderer.marker.MarkerState;
import org.wuhollow.orderer.runtime.EpochContext;

/**
 * Decides, from the peers' blocks and markers, when the plugin may vote although too few
 * established orderers have answered it. ordering/models/restored-orderers.pml is its model.
 */
final class RejoinGuard {
  private static final Logger LOG = LoggerFactory.getLogger(RejoinGuard.class);
  private static final long TICK_MS = 100;

  /** The rejoin rule needs fewer assumptions and can keep the leader, so it gets the first try. */
  private static final long REJOIN_WAIT_MS = 1_500;

  /** The wait for the last peers, once the markers or the operator have accepted the disk. */
  private static final long SURVEY_TIMEOUT_MS = 5_000;

  /**
   * The wait for a block whose header a peer has shown. After it, intact disks rebuild the block
   * from its decision, so that one member cannot halt ordering by withholding it.
   */
  private static final long BLOCK_TIMEOUT_MS = 15_000;

  /** The peers can receive further blocks while this orderer waits. */
  private static final long SURVEY_INTERVAL_MS = 30_000;

  private static final long NEVER = Long.MAX_VALUE;

  private enum Vouch {
    NONE,
    FOR_DISK,
    FOR_PEERS
  }

  private final EpochContext context;
  private final MarkerProtocol markers;
  private final PeerHeadSurvey survey;
  private final Supplier<Consensus> consensus;
  private final long startTimeMs;
  private Vouch vouch = Vouch.NONE;
  private long acceptTimeMs = NEVER;

  /** The plugin has been given the position of this block. */
  private long durableHeight;

  private long progressTimeMs;
  private long surveyTimeMs;
  private boolean isEstablished;
  private boolean isSelfVouched;
  private @Nullable OrdererWait wait;

  RejoinGuard(
      EpochContext context,
      MarkerProtocol markers,
      PeerHeadSurvey survey,
      Supplier<Consensus> consensus) {
    this.context = context;
    this.markers = markers;
    this.survey = survey;
    this.consensus = consensus;
    startTimeMs = context.getTimeMs();
    surveyTimeMs = startTimeMs;
  }

  void start() {
    context.getScheduler().execute(this::runTick);
  }

  void setDurableHeight(long height) {
    durableHeight = Math.max(durableHeight, height);
    progressTimeMs = context.getTimeMs();
  }

  boolean isReadingDisk() {
    return !isEstablished && !markers.hasRecoveredState();
  }

  boolean isDiskAccepted() {
    return isEstablished || acceptTimeMs != NEVER;
  }

  /** Returns whether the operator's statement about the peers has not taken effect yet. */
  boolean isContinuingFromPeers() {
    return vouch == Vouch.FOR_PEERS && !isEstablished;
  }

  boolean isVouchedByOperator() {
    return vouch != Vouch.NONE;
  }

  @Nullable OrdererWait findWait() {
    return markers.getState() == MarkerState.BLOCKED
        ? new OrdererWait(
            Reason.MARKER_WRITES,
            MarkerProtocol.listHolderPeerIds(context.getConfiguration(), context.getSelfId()))
        : wait;
  }

  /** Returns false if markers contradict the statement. Otherwise it applies after a new survey. */
  boolean acceptVouch(boolean continuesFromPeers) {
    if (isEstablished) {
      consensus.get().vouchForDisk();
    } else {
      DiskVerdict verdict = checkDisk();
      if (!continuesFromPeers && verdict != null && !verdict.refutingHolderIds().isEmpty()) {
        return false;
      }
      if (vouch == Vouch.NONE) {
        acceptTimeMs = NEVER;
        survey.restartSurvey();
      }
      vouch = continuesFromPeers ? Vouch.FOR_PEERS : Vouch.FOR_DISK;
    }
    markers.releaseVotes();
    return true;
  }

  private @Nullable DiskVerdict checkDisk() {
    boolean isNewNetwork = durableHeight == 0 && survey.getHighestHead().height() == 0;
    return markers.checkDisk(isNewNetwork);
  }

  private void runTick() {
    if (consensus.get().getStatus().role() != ConsensusStatus.Role.REJOINING) {
      isEstablished = true;
      wait = null;
      return;
    }
    context.getScheduler().schedule(TICK_MS, this::runTick);
    DiskVerdict verdict = checkDisk();
    if (verdict != null) {
      applyVerdict(verdict);
    }
    if (context.getTimeMs() - surveyTimeMs >= SURVEY_INTERVAL_MS) {
      surveyTimeMs = context.getTimeMs();
      survey.restartSurvey();
    }
    survey.sendQuestions(context.getConfiguration());
  }

  private void applyVerdict(DiskVerdict verdict) {
    long nowMs = context.getTimeMs();
    if (vouch == Vouch.FOR_DISK && !verdict.refutingHolderIds().isEmpty()) {
      LOG.warn(
          "Withdrawing the vouch: the nodes {} hold later markers", verdict.refutingHolderIds());
      vouch = Vouch.NONE;
    }
    List<Integer> silentIds =
        Stream.concat(survey.listSilentPeerIds().stream(), verdict.silentPeerIds().stream())
            .distinct()
            .toList();
    // Most peers stand in for the holders of an orderer that writes no markers.
    boolean isUnrefuted =
        verdict.hasHolders()
            ? verdict.isUnrefuted()
            : 2 * silentIds.size() < context.getConfiguration().getPeers().size();
    acceptTimeMs = (isUnrefuted || isVouchedByOperator()) ? Math.min(acceptTimeMs, nowMs) : NEVER;
    wait = describeWait(verdict, silentIds);
    boolean isSurveyComplete = silentIds.isEmpty() || acceptTimeMs <= nowMs - SURVEY_TIMEOUT_MS;
    if (isSurveyComplete && (hasPeerBlocks() || (verdict.isCurrent() && areBlocksOverdue()))) {
      permitVoting(verdict);
    }
  }

  private void permitVoting(DiskVerdict verdict) {
    if (!isSelfVouched
        && verdict.isCurrent()
        && context.getTimeMs() - startTimeMs >= REJOIN_WAIT_MS) {
      LOG.info("The peers' markers show that this disk is current");
      isSelfVouched = true;
    }
    consensus.get().onPeersChecked();
    if (isSelfVouched || isVouchedByOperator()) {
      consensus.get().vouchForDisk();
    }
  }

  private boolean hasPeerBlocks() {
    return durableHeight >= survey.getHighestHead().height();
  }

  private boolean areBlocksOverdue() {
    return Math.max(acceptTimeMs, progressTimeMs) <= context.getTimeMs() - BLOCK_TIMEOUT_MS;
  }

  private OrdererWait describeWait(DiskVerdict verdict, List<Integer> silentIds) {
    if (!isDiskAccepted() && !verdict.refutingHolderIds().isEmpty()) {
      return new OrdererWait(Reason.OLD_DISK, silentIds);
    }
    if (!isDiskAccepted() && !silentIds.isEmpty()) {
      return new OrdererWait(Reason.MARKER_PEERS, silentIds);
    }
    if (isDiskAccepted() && !hasPeerBlocks()) {
      return new OrdererWait(Reason.PEER_BLOCKS, survey.listPeerIdsAhead());
    }
    return verdict.isCurrent() || isVouchedByOperator()
        ? new OrdererWait(Reason.QUORUM, List.of())
        : new OrdererWait(Reason.ORDERERS, verdict.silentPeerIds());
  }
}
