package org.wuhollow.peer.sync;

import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import java.util.HashSet;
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
    HeadRequest request =
        builder
            .setNonce(ByteString.copyFrom(nonce))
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
