package org.wuhollow.peer.sync;

import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.wuhollow.peer.validate.ChainVerifier;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;

/** Requests and verifies heads, one at a time from each node. Confined to the scheduler. */
final class HeadPoller {
  private static final int NONCE_BYTES = 16;

  /** A response whose nonce matches, and whose head is final or is not ahead of this peer. */
  record Head(long height, HeadResponse response) {}

  private final LocalPeer peer;
  private final DeliveryClient client;
  private final SyncScheduler scheduler;
  private final Runnable onLaterConfiguration;
  private final SecureRandom random = new SecureRandom();
  private final Set<Integer> pendingNodeIds = new HashSet<>();

  /** Each orderer's last {@code clock_stamp_ms}, minus the scheduler's time at its arrival. */
  private final Map<Integer, Long> stampOffsetsMs = new HashMap<>();

  /** {@code onLaterConfiguration} runs for each head that this peer cannot verify yet. */
  HeadPoller(
      LocalPeer peer,
      DeliveryClient client,
      SyncScheduler scheduler,
      Runnable onLaterConfiguration) {
    this.peer = peer;
    this.client = client;
    this.scheduler = scheduler;
    this.onLaterConfiguration = onLaterConfiguration;
  }

  /** Does nothing while a request to {@code nodeId} is pending. Drops an invalid response. */
  void requestHead(int nodeId, HeadRequest.Builder builder, Consumer<Head> onHead) {
    requestHead(nodeId, builder, onHead, () -> {});
  }

  /**
   * {@code onEnd} runs once a request that was sent has ended, with or without a valid response.
   */
  void requestHead(int nodeId, HeadRequest.Builder builder, Consumer<Head> onHead, Runnable onEnd) {
    if (!pendingNodeIds.add(nodeId)) {
      return;
    }
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    Long stampOffsetMs = stampOffsetsMs.get(nodeId);
    HeadRequest request =
        builder
            .setNonce(ByteString.copyFrom(nonce))
            .setEchoedClockStampMs(
                stampOffsetMs == null ? 0 : stampOffsetMs + scheduler.getTimeMs())
            .setWallTimeMs(scheduler.getWallTimeMs())
            .build();
    var _ =
        client
            .getHead(nodeId, request)
            .whenComplete(
                (response, _) ->
                    scheduler.schedule(
                        0,
                        () -> {
                          pendingNodeIds.remove(nodeId);
                          if (response != null && response.getNonce().equals(request.getNonce())) {
                            verifyResponse(nodeId, response, onHead);
                          }
                          onEnd.run();
                        }));
  }

  private void verifyResponse(int nodeId, HeadResponse response, Consumer<Head> onHead) {
    if (response.getClockStampMs() != 0) {
      stampOffsetsMs.put(nodeId, response.getClockStampMs() - scheduler.getTimeMs());
    }
    if (!response.hasHead()) {
      onHead.accept(new Head(0, response));
      return;
    }
    switch (peer.verifyHead(nodeId, response.getHead())) {
      case ChainVerifier.FinalHead(long height) -> onHead.accept(new Head(height, response));
      case ChainVerifier.LaterConfigurationHead _ -> onLaterConfiguration.run();
      case ChainVerifier.InvalidHead _ -> {}
    }
  }
}
