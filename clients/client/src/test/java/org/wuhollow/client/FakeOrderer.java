package org.wuhollow.client;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.protocol.SubmitResponse;

/** An orderer whose answer and whose action are scripted separately. */
final class FakeOrderer extends FakeNode<SubmitRequest, SubmitResponse> {
  final List<ByteString> receivedBundles = new ArrayList<>();
  SubmitResponse.Status status = SubmitResponse.Status.ACCEPTED;
  Predicate<ByteString> ordersBundle = _ -> true;
  long orderingDelayMs;
  int queueTimeMs;

  private final FakeLedger ledger;

  FakeOrderer(EventLoop loop, FakeLedger ledger) {
    super(loop);
    this.ledger = ledger;
  }

  void censor() {
    ordersBundle = _ -> false;
  }

  @Override
  void handleRequest(SubmitRequest request, Session session) {
    receivedBundles.add(request.getBundle());
    if (request.getConfigurationNumber() < ledger.configuration.getSecrecyVersion()) {
      session.respond(
          SubmitResponse.newBuilder()
              .setRequestId(request.getRequestId())
              .setStatus(SubmitResponse.Status.INVALID)
              .build());
      return;
    }
    session.respond(
        SubmitResponse.newBuilder()
            .setRequestId(request.getRequestId())
            .setStatus(status)
            .setQueueTimeMs(queueTimeMs)
            .build());
    if (ordersBundle.test(request.getBundle())) {
      loop.schedule(orderingDelayMs, () -> ledger.order(request.getBundle()));
    }
  }
}
