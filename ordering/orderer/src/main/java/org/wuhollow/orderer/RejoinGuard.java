package org.wuhollow.orderer;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.orderer.OrdererWait.Reason;
import org.wuhollow.orderer.catchup.PeerHeadSurvey;
import org.wuhollow.orderer.catchup.StatusExchange;
import org.wuhollow.orderer.consensus.Consensus;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.marker.DiskVerdict;
import org.wuhollow.orderer.marker.MarkerProtocol;
import org.wuhollow.orderer.marker.MarkerState;
import org.wuhollow.orderer.runtime.EpochContext;

/**
 * Decides, from the peers' blocks and markers, when the plugin may vote although too few
 * established orderers have answered it. ordering/models/restored-orderers.pml and
 * restored-nodes.pml are its models.
 */
final class RejoinGuard {
  private static final Logger LOG = LoggerFactory.getLogger(RejoinGuard.class);
  private static final long TICK_MS = 100;

  /** The rejoin rule needs fewer assumptions and can keep the leader, so it gets the first try. */
  private static final long REJOIN_WAIT_MS = 1_500;

  /** The wait for the last peers, once the markers or the operator have accepted the disk. */
  static final long SURVEY_TIMEOUT_MS = 5_000;

  /**
   * The same wait if the markers confirm the disk, and half of each organization's peers show no
   * later block. After a power loss some peer is always late. It could hold a forgotten block only
   * if every organization had restored peers, and the holders had kept their old markers.
   */
  private static final long STRAGGLER_TIMEOUT_MS = 1_000;

  /**
   * The wait for a block whose header a peer has shown. After it, intact disks rebuild the block
   * from its decision, so that one member cannot halt ordering by withholding it.
   */
  private static final long BLOCK_TIMEOUT_MS = 15_000;

  private static final long NEVER = Long.MAX_VALUE;

  /** The operator's statement. */
  enum Vouch {
    NONE,
    FOR_DISK,
    FOR_PEERS
  }

  private final EpochContext context;
  private final MarkerProtocol markers;
  private final PeerHeadSurvey survey;
  private final StatusExchange statusExchange;
  private final Supplier<Consensus> consensus;
  private final long startTimeMs;
  private Vouch vouch = Vouch.NONE;
  private long acceptTimeMs = NEVER;

  /** The plugin has been given the position of this block. */
  private long durableHeight;

  private long progressTimeMs;
  private boolean isEstablished;
  private boolean isSelfVouched;
  private @Nullable OrdererWait wait;

  RejoinGuard(
      EpochContext context,
      MarkerProtocol markers,
      PeerHeadSurvey survey,
      StatusExchange statusExchange,
      Supplier<Consensus> consensus) {
    this.statusExchange = statusExchange;
    this.context = context;
    this.markers = markers;
    this.survey = survey;
    this.consensus = consensus;
    startTimeMs = context.getTimeMs();
  }

  void start() {
    context.getScheduler().execute(this::runTick);
  }

  long getDurableHeight() {
    return durableHeight;
  }

  void setDurableHeight(long height) {
    durableHeight = Math.max(durableHeight, height);
    progressTimeMs = context.getTimeMs();
  }

  boolean isEstablished() {
    return isEstablished;
  }

  boolean isReadingDisk() {
    return !isEstablished && !markers.hasRecoveredState();
  }

  boolean isDiskAccepted() {
    return isEstablished || acceptTimeMs != NEVER;
  }

  /** Returns the statement that still applies in the next epoch. One about the disk always does. */
  Vouch getRemainingVouch() {
    return vouch == Vouch.FOR_PEERS && isEstablished ? Vouch.NONE : vouch;
  }

  boolean isVouchedByOperator() {
    return vouch != Vouch.NONE;
  }

  @Nullable OrdererWait findWait() {
    return markers.getState() == MarkerState.BLOCKED
        ? new OrdererWait(Reason.MARKER_WRITES, markers.listFailingPeerIds())
        : wait;
  }

  /**
   * Returns the holders whose markers contradict {@code statement}. Without any, it applies after a
   * new survey.
   */
  List<Integer> acceptVouch(Vouch statement) {
    if (isEstablished) {
      consensus.get().vouchForDisk();
    } else {
      DiskVerdict verdict = markers.checkDisk();
      if (statement == Vouch.FOR_DISK
          && verdict != null
          && !verdict.refutingHolderIds().isEmpty()) {
        return verdict.refutingHolderIds();
      }
      if (vouch == Vouch.NONE || statement == Vouch.FOR_PEERS) {
        acceptTimeMs = NEVER;
        survey.restartSurvey();
      }
      vouch = statement;
    }
    markers.releaseVotes();
    return List.of();
  }

  private void runTick() {
    if (consensus.get().getStatus().role() != ConsensusStatus.Role.REJOINING) {
      isEstablished = true;
      wait = null;
      return;
    }
    context.getScheduler().schedule(TICK_MS, this::runTick);
    DiskVerdict verdict = markers.checkDisk();
    if (verdict != null) {
      applyVerdict(verdict);
    }
    survey.sendQuestions();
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
    // The fetching of blocks and the wait for the last peers overlap the holders' confirmations.
    acceptTimeMs =
        (verdict.isUnrefuted() || isVouchedByOperator()) ? Math.min(acceptTimeMs, nowMs) : NEVER;
    wait = describeWait(verdict, silentIds);
    boolean isSurveyComplete =
        (haveAllAnswered(verdict, silentIds) || hasSurveyTimedOut(verdict))
            && survey.getRunTimeMs() >= getAnnouncementTimeoutMs(verdict)
            && !survey.hasDiscardedHeadWithin(SURVEY_TIMEOUT_MS);
    if (isSurveyComplete && (hasPeerBlocks() || mayOmitWithheldBlocks(verdict))) {
      permitVoting(verdict);
    }
  }

  /**
   * An intact disk has the decisions of any withheld block. A head that no signature proves may be
   * invented, so it cannot outweigh a vouch for the disk. It does outweigh one for the peers, whose
   * operator has stated that the decisions are lost.
   */
  private boolean mayOmitWithheldBlocks(DiskVerdict verdict) {
    return areBlocksOverdue()
        && (verdict.isCurrent() || (vouch == Vouch.FOR_DISK && hasHighestHead()));
  }

  /**
   * A holder without a marker proves nothing: a new network looks like one whose disks are lost.
   */
  private boolean isDiskConfirmed(DiskVerdict verdict) {
    return verdict.isCurrent() || isVouchedByOperator();
  }

  private boolean hasSurveyTimedOut(DiskVerdict verdict) {
    return isDiskConfirmed(verdict)
        && context.getTimeMs() - acceptTimeMs >= getSurveyTimeoutMs(verdict);
  }

  /**
   * Snapshots of this disk and its holders look like an outage that began when they were taken. A
   * wait of that length gives the peer with the later blocks time to return, and at most doubles a
   * real outage.
   */
  private long getSurveyTimeoutMs(DiskVerdict verdict) {
    if (isVouchedByOperator()) {
      return SURVEY_TIMEOUT_MS;
    }
    if (verdict.snapshotAgeMs() > 0) {
      return verdict.snapshotAgeMs();
    }
    boolean areOnlyStragglersSilent =
        context.getTimeMs() - startTimeMs >= SURVEY_TIMEOUT_MS
            && survey.hasHalfOfEachOrganizationAnswered();
    return areOnlyStragglersSilent ? STRAGGLER_TIMEOUT_MS : SURVEY_TIMEOUT_MS;
  }

  /**
   * The known peers answer within milliseconds, before a peer that was added after a backup can
   * announce its update. That peer gets longer if blocks exist and a restore is likely.
   */
  private long getAnnouncementTimeoutMs(DiskVerdict verdict) {
    return (verdict.isCurrent() && verdict.snapshotAgeMs() == 0)
            || survey.getHighestHead().height() == 0
        ? context.getEnvironment().settings().announcementTimeoutMs()
        : SURVEY_TIMEOUT_MS;
  }

  /**
   * A vote in an ended epoch could replace the update's block, which an unknown node may hold. An
   * accepted disk votes after the timeout, since a power loss can leave only that block's decision.
   */
  private boolean isUpdateBlockMissing() {
    return survey.hasMissedUpdate()
        || !survey.listPeerIdsWithLaterUpdate().isEmpty()
        || statusExchange.isLaterUpdateReported();
  }

  /** Without markers or a vouch the plugin needs all orderers, and any may know a later update. */
  private boolean haveAllAnswered(DiskVerdict verdict, List<Integer> silentIds) {
    return silentIds.isEmpty()
        && !isUpdateBlockMissing()
        && (isDiskConfirmed(verdict)
            || (statusExchange.haveAllReported() && !isNetworkCopied(verdict)));
  }

  /**
   * If this disk and all its holders are copies, their updates.bin can be as old. "All peers" then
   * omits those that were added later, and only the operator knows of them.
   */
  private boolean isNetworkCopied(DiskVerdict verdict) {
    return verdict.isCopiedWithAllHolders() && survey.getHighestHead().height() > 0;
  }

  /** All orderers have answered the plugin, too many without state, and no marker can help. */
  private boolean needsVouch(DiskVerdict verdict) {
    return !verdict.isConfirmable()
        && !isNetworkCopied(verdict)
        && statusExchange.haveAllReported()
        && !consensus.get().getStatus().awaitedOrdererIds().isEmpty();
  }

  private void permitVoting(DiskVerdict verdict) {
    if (!isSelfVouched
        && verdict.isCurrent()
        && context.getTimeMs() - startTimeMs >= REJOIN_WAIT_MS) {
      LOG.info("The peers' markers show that this disk is current");
      isSelfVouched = true;
    }
    consensus
        .get()
        .onPeersChecked(
            hasPeerBlocks() && !isUpdateBlockMissing() && survey.listSilentPeerIds().isEmpty());
    if (isSelfVouched || isVouchedByOperator()) {
      consensus.get().vouchForDisk();
    }
  }

  private boolean hasPeerBlocks() {
    return hasHighestHead() && survey.listPeerIdsAhead().isEmpty();
  }

  private boolean hasHighestHead() {
    return durableHeight >= survey.getRequiredHeight();
  }

  private boolean areBlocksOverdue() {
    return Math.max(acceptTimeMs, progressTimeMs) <= context.getTimeMs() - BLOCK_TIMEOUT_MS;
  }

  private OrdererWait describeWait(DiskVerdict verdict, List<Integer> silentIds) {
    // The other reasons would advise a vouch.
    if (survey.isUnknownPeerAhead()) {
      return new OrdererWait(Reason.PEER_BLOCKS, List.of());
    }
    if (!isDiskAccepted() && !verdict.refutingHolderIds().isEmpty()) {
      return new OrdererWait(Reason.OLD_DISK, silentIds);
    }
    if (!isDiskConfirmed(verdict) && needsVouch(verdict)) {
      return new OrdererWait(Reason.LOST_STATE, silentIds);
    }
    if (!isDiskConfirmed(verdict) && !silentIds.isEmpty()) {
      return new OrdererWait(Reason.MARKER_PEERS, silentIds);
    }
    if (!silentIds.isEmpty()
        && getSurveyTimeoutMs(verdict) > SURVEY_TIMEOUT_MS
        && !hasSurveyTimedOut(verdict)) {
      return new OrdererWait(Reason.SILENT_PEERS, silentIds);
    }
    if (isDiskAccepted() && !hasPeerBlocks()) {
      return new OrdererWait(Reason.PEER_BLOCKS, survey.listPeerIdsAhead());
    }
    if (hasPeerBlocks() && isUpdateBlockMissing() && !hasSurveyTimedOut(verdict)) {
      return new OrdererWait(Reason.UPDATE_BLOCK, survey.listPeerIdsWithLaterUpdate());
    }
    if (!isDiskConfirmed(verdict) && isNetworkCopied(verdict) && statusExchange.haveAllReported()) {
      return new OrdererWait(Reason.COPIED_NETWORK, List.of());
    }
    return isDiskConfirmed(verdict)
        ? new OrdererWait(Reason.QUORUM, List.of())
        : new OrdererWait(Reason.ORDERERS, verdict.silentPeerIds());
  }
}
