package org.wuhollow.orderer.rpc;

import io.grpc.Channel;
import io.grpc.stub.StreamObserver;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.transport.Transport;

/** Makes unary calls to peers, and passes the results to the event loop. */
record PeerCalls(Transport transport, Scheduler scheduler) {
  /** {@code callback} gets null if the call fails. */
  <T> void startCall(
      int peerId, BiConsumer<Channel, StreamObserver<T>> call, Consumer<@Nullable T> callback) {
    var observer =
        new StreamObserver<T>() {
          private @Nullable T response;

          @Override
          public void onNext(T value) {
            response = value;
          }

          @Override
          public void onError(Throwable cause) {
            onCompleted();
          }

          @Override
          public void onCompleted() {
            scheduler.execute(() -> callback.accept(response));
          }
        };
    try {
      call.accept(transport.getChannel(peerId), observer);
    } catch (IllegalArgumentException e) {
      observer.onError(e); // The peer has left the configuration.
    }
  }
}
