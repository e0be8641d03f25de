package org.wuhollow.orderer.marker;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.SuspensionRequest;
import org.wuhollow.protocol.replication.SuspensionResponse;

/** Calls the {@link MarkerRegistry} of other orderers, through messages that can be lost. */
final class OrdererMarkerClient implements MarkerClient {
  private static final long RESEND_INTERVAL_MS = 200;

  private record CallId(int ordererId, long nonce) {}

  private final OrdererEnvironment environment;
  private final Map<CallId, Consumer<@Nullable OptionalMarker>> callbacks = new HashMap<>();
  private final Map<Integer, Long> tokensByOrderer = new HashMap<>();

  OrdererMarkerClient(OrdererEnvironment environment) {
    this.environment = environment;
  }

  @Override
  public void exchangeMarker(
      int ordererId, OptionalMarker request, Consumer<@Nullable OptionalMarker> callback) {
    CallId id = new CallId(ordererId, environment.random().nextLong());
    callbacks.put(id, callback);
    SuspensionRequest.Builder body =
        SuspensionRequest.newBuilder()
            .setNonce(id.nonce())
            .setSuspends(request.hasMarker())
            .setRequest(request)
            .setEchoedToken(tokensByOrderer.getOrDefault(ordererId, 0L));
    sendRequest(id, OrdererMessage.newBuilder().setSuspensionRequest(body).build(), TIMEOUT_MS);
  }

  private void sendRequest(CallId id, OrdererMessage request, long remainingMs) {
    if (remainingMs <= 0) {
      finishCall(id, null);
    } else if (callbacks.containsKey(id)) {
      environment.sender().send(id.ordererId(), request);
      environment
          .scheduler()
          .schedule(
              RESEND_INTERVAL_MS, () -> sendRequest(id, request, remainingMs - RESEND_INTERVAL_MS));
    }
  }

  void acceptResponse(int senderId, SuspensionResponse response) {
    tokensByOrderer.put(senderId, response.getToken());
    finishCall(
        new CallId(senderId, response.getNonce()),
        response.hasResponse() ? response.getResponse() : null);
  }

  private void finishCall(CallId id, @Nullable OptionalMarker response) {
    Consumer<@Nullable OptionalMarker> callback = callbacks.remove(id);
    if (callback != null) {
      callback.accept(response);
    }
  }
}
