package org.wuhollow.orderer.rpc;

import io.grpc.Status;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.orderer.runtime.MessageSender;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.protocol.replication.OrdererEnvelope;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.ReplicateResponse;
import org.wuhollow.protocol.replication.ReplicationServiceGrpc;
import org.wuhollow.transport.StreamWriter;
import org.wuhollow.transport.Transport;

/**
 * Sends to each orderer on one stream: the own call, or its {@link ReplyRoute}. Messages that the
 * event loop produces in a row share an envelope, because a message costs more CPU than its bytes.
 * Used on the event loop only.
 */
public final class StreamMessageSender implements MessageSender {
  private static final Logger LOG = LoggerFactory.getLogger(StreamMessageSender.class);
  private static final int MAX_ENVELOPE_BYTES = 1 << 20;
  static final int MAX_QUEUED_BYTES = 12 << 20;
  private static final long REOPEN_DELAY_MS = 50;

  private final int selfId;
  private final Transport transport;
  private final InboundLinks inboundLinks;
  private final SecureRandom random = new SecureRandom();
  private final Scheduler scheduler;
  private final OrdererMetrics metrics;
  private final Map<Integer, Link> links = new TreeMap<>();
  private boolean isFlushScheduled;

  public StreamMessageSender(
      int selfId,
      Transport transport,
      InboundLinks inboundLinks,
      Scheduler scheduler,
      OrdererMetrics metrics) {
    this.selfId = selfId;
    this.inboundLinks = inboundLinks;
    this.transport = transport;
    this.scheduler = scheduler;
    this.metrics = metrics;
  }

  @Override
  public void send(int ordererId, OrdererMessage message) {
    links.computeIfAbsent(ordererId, Link::new).add(message);
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      scheduler.execute(
          () -> {
            isFlushScheduled = false;
            links.values().forEach(Link::flush);
          });
    }
  }

  private final class Link {
    private final int ordererId;
    private final InboundLink inbound;
    private final OrdererEnvelope.Builder envelope = OrdererEnvelope.newBuilder();
    private long envelopeBytes;
    private @Nullable StreamWriter<OrdererEnvelope> writer;

    /** The token of the call of {@link #writer}, if this orderer has the higher ID. */
    private long token;

    private long reopenTimeMs = Long.MIN_VALUE;

    Link(int ordererId) {
      inbound = inboundLinks.getLink(ordererId);
      this.ordererId = ordererId;
    }

    void add(OrdererMessage message) {
      if (envelopeBytes + message.getSerializedSize() > MAX_ENVELOPE_BYTES) {
        flush();
      }
      envelope.addMessages(message);
      envelopeBytes += message.getSerializedSize();
    }

    void flush() {
      if (envelope.getMessagesCount() == 0) {
        return;
      }
      if ((writer == null || writer.isClosed()) && scheduler.getMonotonicTimeMs() >= reopenTimeMs) {
        reopenTimeMs = scheduler.getMonotonicTimeMs() + REOPEN_DELAY_MS;
        token = random.nextLong() | 1;
        writer = openStream();
      }
      boolean isSent = writer != null && offerEnvelope(writer);
      metrics.countEvent(isSent ? "envelope_sent" : "envelope_dropped");
      envelope.clear();
      envelopeBytes = 0;
    }

    /** The own call stays open beside a reply route, since its probes detect a dead orderer. */
    private boolean offerEnvelope(StreamWriter<OrdererEnvelope> requests) {
      ReplyRoute route = inbound.getReplyRoute();
      if (selfId < ordererId) {
        return requests.offer(envelope.setEchoedToken(route.getOfferedToken()).build());
      }
      StreamWriter<ReplicateResponse> responses = route.findResponses(token);
      return responses == null
          ? requests.offer(envelope.setOfferedToken(token).build())
          : responses.offer(ReplicateResponse.newBuilder().setEnvelope(envelope).build());
    }

    private @Nullable StreamWriter<OrdererEnvelope> openStream() {
      ResponseObserver observer = new ResponseObserver(ordererId, inbound);
      try {
        var _ = ReplicationServiceGrpc.newStub(transport.getChannel(ordererId)).replicate(observer);
        inbound.replaceStream(InboundLink.Source.RESPONSES, observer);
      } catch (IllegalArgumentException e) {
        LOG.debug("Orderer {} has left the configuration", ordererId, e);
      }
      return observer.writer;
    }
  }

  private static final class ResponseObserver
      implements ClientResponseObserver<OrdererEnvelope, ReplicateResponse>,
          InboundLink.EnvelopeStream {
    private final int ordererId;
    private final InboundLink inbound;
    private volatile @Nullable ClientCallStreamObserver<OrdererEnvelope> call;
    private volatile @Nullable StreamWriter<OrdererEnvelope> writer;

    ResponseObserver(int ordererId, InboundLink inbound) {
      this.inbound = inbound;
      this.ordererId = ordererId;
    }

    @Override
    public void beforeStart(ClientCallStreamObserver<OrdererEnvelope> requests) {
      requests.disableAutoRequestWithInitial(0);
      call = requests;
      writer = StreamWriter.forClient(requests, MAX_QUEUED_BYTES);
    }

    @Override
    public void requestEnvelope() {
      Objects.requireNonNull(call).request(1);
    }

    @Override
    public void cancel() {
      Objects.requireNonNull(writer).fail(Status.CANCELLED);
    }

    @Override
    public void onNext(ReplicateResponse response) {
      inbound.acceptEnvelope(this, response.getEnvelope());
    }

    @Override
    public void onError(Throwable cause) {
      LOG.debug("The stream to orderer {} failed: {}", ordererId, cause.getMessage());
      onCompleted();
    }

    @Override
    public void onCompleted() {
      Objects.requireNonNull(writer).discard();
    }
  }
}
