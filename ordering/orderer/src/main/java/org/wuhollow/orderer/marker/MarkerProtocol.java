package org.wuhollow.orderer.marker;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.consensus.DiskAttestor;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.protocol.replication.SuspensionResponse;
import org.wuhollow.protocol.replication.VoteMarker;

/** This orderer's own markers during one epoch. */
public final class MarkerProtocol implements DiskAttestor {
  private static final Logger LOG = LoggerFactory.getLogger(MarkerProtocol.class);
  private static final long TICK_MS = 100;

  /** The rejoin rule needs fewer assumptions and can keep the leader, so it gets the first try. */
  private static final long REJOIN_WAIT_MS = 1_500;

  private final EpochContext context;
  private final MarkerClient client;
  private final SuspensionRegistry registry;
  private final Runnable onDiskCurrent;
  private final MarkerQuorums quorums;
  private final VoteGate gate;
  private final long startTimeMs;
  private @Nullable DiskCheck check;
  private boolean hasVouched;

  /** {@code onDiskCurrent} runs from a timer, repeatedly, until the plugin votes. */
  public MarkerProtocol(
      EpochContext context,
      MarkerClient client,
      SuspensionRegistry registry,
      Runnable onDiskCurrent) {
    this.context = context;
    // The epoch's scheduler drops the responses that arrive after its end.
    this.client =
        (peerId, request, callback) ->
            client.exchangeMarker(
                peerId,
                request,
                response -> context.getScheduler().execute(() -> callback.accept(response)));
    this.registry = registry;
    this.onDiskCurrent = onDiskCurrent;
    quorums = MarkerQuorums.of(context.getConfiguration(), context.getSelfId());
    gate = new VoteGate(context, this.client, quorums);
    startTimeMs = context.getTimeMs();
  }

  /** Returns whether a check under one configuration also finds the votes under the other. */
  public static boolean haveSameMarkerHolders(
      NetworkConfiguration first, NetworkConfiguration second, int ordererId) {
    return MarkerQuorums.of(first, ordererId).equals(MarkerQuorums.of(second, ordererId));
  }

  public MarkerState getState() {
    return gate.getMarkerState();
  }

  /** Records that a peer of any organization is running. */
  public void recordPeerContact() {
    gate.recordPeerContact();
  }

  /** Lets a blocked orderer vote, on its operator's responsibility. */
  public void releaseVotes() {
    gate.releaseByOperator();
  }

  public void acceptResponse(int senderId, SuspensionResponse response) {
    gate.acceptResponse(senderId, response);
    if (check != null) {
      check.acceptResponse(senderId, response);
    }
  }

  @Override
  public void reportRecoveredState(VoteMarker state) {
    if (quorums.hasHolders()) {
      check = new DiskCheck(context, client, quorums, state);
      check.sendQuestions();
      context.getScheduler().schedule(TICK_MS, this::runTick);
    }
  }

  private void runTick() {
    context.getScheduler().schedule(TICK_MS, this::runTick);
    gate.onTick();
    if (check != null) {
      advanceCheck(check);
    }
  }

  private void advanceCheck(DiskCheck running) {
    if (running.coversMarkers() || gate.hasVoted()) {
      registry.resolveStoredRecords(running.coversMarkers());
    }
    if (gate.hasVoted()) {
      check = null;
      return;
    }
    running.sendQuestions();
    if (running.isDiskCurrent() && context.getTimeMs() - startTimeMs >= REJOIN_WAIT_MS) {
      if (!hasVouched) {
        LOG.info("The peers' markers show that this disk is current");
      }
      hasVouched = true;
      onDiskCurrent.run();
    }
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
