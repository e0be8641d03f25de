package org.wuhollow.client.internal.submission;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongConsumer;
import org.wuhollow.client.internal.routing.HeightWaiter;
import org.wuhollow.client.internal.routing.Peer;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.SessionResponse;

/** Matches the turns that endorsers announce with the operations that wait for a busy key. */
final class KeyTurns implements Peer.Listener {
  // The notification is lost if the endorser restarts.
  private static final long MAX_WAIT_MS = 1_000;
  private static final int MAX_EARLY_TURN_COUNT = 4_096;

  private final EventLoop loop;
  private final HeightWaiter heightWaiter;
  private final Map<Hash, LongConsumer> waitersById = new HashMap<>();
  // A notification can overtake the refusal, which waits for the endorser's next root.
  // Each organization has its own map, so that none can evict the turns of another.
  private final Map<Integer, SequencedMap<Hash, Long>> earlyTurnsByOrganizationId = new HashMap<>();

  KeyTurns(EventLoop loop, HeightWaiter heightWaiter) {
    this.loop = loop;
    this.heightWaiter = heightWaiter;
  }

  /** Runs {@code callback} once: when the client has reached the turn's height, or on a timeout. */
  void awaitTurn(int organizationId, Hash transactionId, Runnable callback) {
    Runnable resume =
        () -> {
          waitersById.remove(transactionId);
          callback.run();
        };
    EventLoop.Timer timer = loop.schedule(MAX_WAIT_MS, resume);
    LongConsumer waiter =
        height ->
            heightWaiter.awaitHeight(
                height,
                () -> waitersById.containsKey(transactionId),
                () -> {
                  timer.cancel();
                  resume.run();
                });
    waitersById.put(transactionId, waiter);
    Long earlyHeight = getEarlyTurnHeights(organizationId).remove(transactionId);
    if (earlyHeight != null) {
      handleTurn(organizationId, transactionId, earlyHeight);
    }
  }

  @Override
  public void onMessage(Peer peer, SessionResponse response) {
    for (ByteString id : response.getKeyTurnsList()) {
      if (id.size() == Hash.BYTES) {
        handleTurn(
            peer.getDefinition().getOrganizationId(), Hash.fromBytes(id), response.getHeight());
      }
    }
  }

  private SequencedMap<Hash, Long> getEarlyTurnHeights(int organizationId) {
    return earlyTurnsByOrganizationId.computeIfAbsent(organizationId, id -> new LinkedHashMap<>());
  }

  private void handleTurn(int organizationId, Hash transactionId, long height) {
    // Further notifications for this ID have no effect.
    LongConsumer waiter = waitersById.replace(transactionId, laterHeight -> {});
    if (waiter != null) {
      waiter.accept(height);
      return;
    }
    SequencedMap<Hash, Long> earlyTurnHeights = getEarlyTurnHeights(organizationId);
    earlyTurnHeights.put(transactionId, height);
    if (earlyTurnHeights.size() > MAX_EARLY_TURN_COUNT) {
      earlyTurnHeights.pollFirstEntry();
    }
  }
}
