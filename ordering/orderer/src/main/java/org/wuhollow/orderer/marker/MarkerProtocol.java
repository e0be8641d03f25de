package org.wuhollow.orderer.marker;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.MarkerQuorums;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.consensus.DiskAttestor;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.protocol.replication.VoteMarker;
import org.wuhollow.storage.DirectoryStamp;

/** This orderer's own markers during one epoch. */
public final class MarkerProtocol implements DiskAttestor {
  private static final long TICK_MS = 100;

  private final EpochContext context;
  private final MarkerExchange exchange;
  private final MarkerQuorums quorums;
  private final OwnPeerChange ownPeerChange;
  private final VoteGate gate;
  private @Nullable VoteMarker recoveredState;

  public MarkerProtocol(EpochContext context, MarkerExchange exchange) {
    this.context = context;
    this.exchange = exchange;
    // The epoch's scheduler drops the responses that arrive after its end.
    MarkerClient client =
        (holderId, request, callback) ->
            exchange
                .getReader()
                .exchangeMarker(
                    holderId,
                    request,
                    response -> context.getScheduler().execute(() -> callback.accept(response)));
    quorums = MarkerQuorums.of(context.getConfiguration(), context.getSelfId());
    ownPeerChange = exchange.findOwnPeerChange(quorums);
    gate =
        new VoteGate(
            context,
            client,
            quorums,
            () -> ownPeerChange.isRecorded(exchange.getReader()::getMarkerEpoch));
  }

  public MarkerState getState() {
    return gate.getMarkerState();
  }

  public static List<Integer> listHolderPeerIds(NetworkConfiguration configuration, int ordererId) {
    return MarkerQuorums.of(configuration, ordererId).listPeerIds();
  }

  /** Returns the peers among the holders that do not acknowledge markers. */
  public List<Integer> listFailingPeerIds() {
    return gate.listFailingPeerIds();
  }

  /** Lets a blocked orderer vote, on its operator's responsibility. */
  public void releaseVotes() {
    gate.releaseByOperator();
  }

  public boolean hasRecoveredState() {
    return recoveredState != null;
  }

  /** Asks the holders that have not answered. Returns null until the plugin has read its disk. */
  public @Nullable DiskVerdict checkDisk() {
    if (recoveredState == null) {
      return null;
    }
    DiskCheck check = exchange.getReader().checkDisk(quorums, recoveredState);
    return new DiskVerdict(
        isDiskCurrent(check),
        isDiskCurrent(check) || check.isUnrefuted(),
        isDiskCurrent(check.assumeMissingAnswersConfirm()),
        (exchange.isUnverifiedCopy() || exchange.isEmptyDiskOfEarlierOrderer())
            && check.haveAllHoldersLostMarkers(),
        computeSnapshotAgeMs(check),
        exchange.listRefutingHolderIds(check),
        check.listSilentPeerIds());
  }

  private boolean isDiskCurrent(DiskCheck check) {
    return check.hasMissedChange(ownPeerChange) || check.isDiskCurrent();
  }

  private long computeSnapshotAgeMs(DiskCheck check) {
    long outageMs = exchange.getDiskAge().getOutageMs();
    boolean isRecent =
        outageMs <= DirectoryStamp.LONG_OUTAGE_MS
            || (outageMs != DiskAge.UNKNOWN_OUTAGE_MS
                && isDiskCurrent(check.restrictToContinuousHolders(outageMs)));
    return isRecent ? 0 : outageMs;
  }

  @Override
  public boolean checksPeers() {
    return true;
  }

  @Override
  public void reportRecoveredState(VoteMarker state) {
    recoveredState = state;
    exchange.recordRecoveredState(state);
    if (quorums.hasHolders()) {
      runTick();
    }
  }

  private void runTick() {
    context.getScheduler().schedule(TICK_MS, this::runTick);
    gate.onTick();
  }

  @Override
  public void reportLearnedState(VoteMarker state) {
    gate.setLearnedState(state);
  }

  @Override
  public void runWhenRecorded(VoteMarker state, VoteMarker requiredMarker, Runnable action) {
    gate.runWhenRecorded(state, requiredMarker, action);
  }

  @Override
  public boolean isBacklogged() {
    return gate.isBacklogged();
  }
}
