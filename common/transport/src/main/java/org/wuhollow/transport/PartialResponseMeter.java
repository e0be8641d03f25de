package org.wuhollow.transport;

import io.grpc.Attributes;
import io.grpc.ClientStreamTracer;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.net.SocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Charges the responses that one channel has received in part to a budget of the whole process.
 * Past its limit, the node whose responses hold the most loses a connection.
 */
final class PartialResponseMeter extends ClientStreamTracer.Factory {
  private static final Logger LOG = LoggerFactory.getLogger(PartialResponseMeter.class);
  private static final Budget BUDGET = new Budget(TransportLimits.MEMORY_BUDGET_BYTES);

  private final String nodeName;

  /** After a GOAWAY, a channel has several sockets. */
  private final Map<Channel, Budget.Lease> leasesBySocket = new ConcurrentHashMap<>();

  PartialResponseMeter(String nodeName) {
    this.nodeName = nodeName;
  }

  void addSocket(Channel socket) {
    Budget.Lease lease =
        BUDGET.openLease(nodeName, () -> socket.eventLoop().execute(() -> closeSocket(socket)));
    leasesBySocket.put(socket, lease);
    socket.pipeline().addFirst(new ResponseBackpressureHandler(lease));
    var unused = socket.closeFuture().addListener(ignored -> leasesBySocket.remove(socket));
  }

  @Override
  public ClientStreamTracer newClientStreamTracer(
      ClientStreamTracer.StreamInfo info, Metadata headers) {
    return new CallTracer();
  }

  /** Closes it below HTTP/2, which would first wait for the open calls. */
  private void closeSocket(Channel socket) {
    ChannelHandlerContext first = socket.pipeline().firstContext();
    if (first != null) {
      LOG.warn(
          "Closing a connection with {}: partly received responses exceed the limit of {} bytes, which depends on the heap's size",
          nodeName,
          TransportLimits.MEMORY_BUDGET_BYTES);
      var unused = first.close();
    }
  }

  private final class CallTracer extends ClientStreamTracer {
    private Budget.@Nullable Lease memory;
    private long partialBytes;

    @Override
    public synchronized void streamCreated(Attributes transport, Metadata headers) {
      SocketAddress address = transport.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR);
      leasesBySocket.forEach(
          (socket, lease) -> {
            if (socket.isActive() && Objects.equals(socket.localAddress(), address)) {
              memory = lease;
            }
          });
    }

    @Override
    public synchronized void inboundWireSize(long sizeBytes) {
      if (memory != null) {
        long retainedBytes = Math.max(sizeBytes, CallMeter.TLS_RECORD_BYTES);
        partialBytes += retainedBytes;
        memory.acquire(retainedBytes);
      }
    }

    @Override
    public void inboundMessageRead(int sequence, long wireSize, long uncompressedSize) {
      releaseBytes();
    }

    @Override
    public synchronized void streamClosed(Status status) {
      releaseBytes();
      memory = null;
    }

    private synchronized void releaseBytes() {
      if (memory != null) {
        memory.release(partialBytes);
      }
      partialBytes = 0;
    }
  }
}
