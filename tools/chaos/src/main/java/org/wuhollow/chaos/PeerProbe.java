package org.wuhollow.chaos;

import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.wuhollow.chaos.MarkerWriter.Marker;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SessionServiceGrpc;
import org.wuhollow.protocol.StatusRequest;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.TransactionLocator;
import org.wuhollow.transport.Transport;

/** Asks one peer directly, without the SDK's failover, for statuses and stored blocks. */
final class PeerProbe implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(50);
  private static final long TIMEOUT_SECONDS = 20;
  private static final int MARKERS_PER_REQUEST = 4;

  private final NodeDefinition peer;
  private final Transport transport;
  private final List<Marker> markers;
  private final AnswerChecker checker;
  private final Thread thread = Thread.ofVirtual().unstarted(this::probeStatuses);

  /** The probe closes {@code transport}. */
  PeerProbe(NodeDefinition peer, Transport transport, List<Marker> markers, AnswerChecker checker) {
    this.peer = peer;
    this.transport = transport;
    this.markers = markers;
    this.checker = checker;
  }

  String getPeerName() {
    return peer.getName();
  }

  void start() {
    thread.start();
  }

  /** Streams blocks from {@code firstHeight}, and returns the first height that was not served. */
  long readBlocks(long firstHeight, long lastHeight, BiConsumer<Long, StoredBlock> consumer)
      throws InterruptedException {
    BlockingClientCall<?, StoredBlock> call =
        DeliveryServiceGrpc.newBlockingV2Stub(transport.getChannel(peer.getId()))
            .withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .deliverCommitted(DeliverRequest.newBuilder().setStartHeight(firstHeight).build());
    long height = firstHeight;
    try {
      for (StoredBlock block; height <= lastHeight && (block = call.read()) != null; height++) {
        consumer.accept(height, block);
      }
    } catch (StatusException _) {
      // A peer refuses a block that it lacks or that is damaged.
    } finally {
      call.cancel("the probe has its blocks", null);
    }
    return height;
  }

  private void probeStatuses() {
    try {
      while (true) {
        Thread.sleep(INTERVAL);
        requestStatuses();
      }
    } catch (InterruptedException _) {
      // The run has ended.
    }
  }

  private void requestStatuses() throws InterruptedException {
    List<Marker> sample = drawMarkers();
    var request = StatusRequest.newBuilder();
    for (Marker marker : sample) {
      request.addTransactions(
          TransactionLocator.newBuilder()
              .setTransactionId(marker.transactionId().toByteString())
              .setExpiryHeight(marker.expiryHeight()));
    }
    long minHeight = checker.getMinHeight(peer.getName());
    BlockingClientCall<SessionRequest, SessionResponse> call =
        SessionServiceGrpc.newBlockingV2Stub(transport.getChannel(peer.getId()))
            .withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .openSession();
    try {
      call.write(SessionRequest.newBuilder().setRequestId(1).setStatus(request).build());
      SessionResponse response = call.read();
      while (response != null && response.getRequestId() == 0) {
        response = call.read();
      }
      if (response != null && response.hasStatus()) {
        checker.checkAnswer(peer.getName(), minHeight, sample, response);
      }
    } catch (StatusException _) {
      // A peer may refuse or be down.
    } finally {
      call.cancel("the probe has its answer", null);
    }
  }

  private List<Marker> drawMarkers() {
    int count = markers.size();
    return count == 0
        ? List.of()
        : ThreadLocalRandom.current()
            .ints(MARKERS_PER_REQUEST, 0, count + count / 2)
            .mapToObj(index -> markers.get(Math.min(index, count - 1)))
            .toList();
  }

  @Override
  public void close() {
    thread.interrupt();
    transport.close();
  }
}
