package org.wuhollow.transport;

import io.grpc.Attributes;
import io.grpc.ClientStreamTracer;
import io.grpc.ClientTransportFilter;
import io.grpc.Metadata;
import io.grpc.ServerBuilder;
import io.grpc.ServerStreamTracer;
import io.grpc.ServerTransportFilter;
import org.jspecify.annotations.Nullable;

/** Connects gRPC's hooks to {@link TrafficCounters}. */
final class TrafficTracing {
  /** gRPC also reports the end of a connection whose handshake failed. */
  private static final Attributes.Key<Boolean> IS_COUNTED = Attributes.Key.create("is-counted");

  private final TrafficCounters counters;

  TrafficTracing(TrafficCounters counters) {
    this.counters = counters;
  }

  void instrumentServer(ServerBuilder<?> builder) {
    builder.addTransportFilter(
        new ServerTransportFilter() {
          @Override
          public Attributes transportReady(Attributes attributes) {
            return recordOpen(attributes);
          }

          @Override
          public void transportTerminated(@Nullable Attributes attributes) {
            recordClose(attributes);
          }
        });
    builder.addStreamTracerFactory(
        new ServerStreamTracer.Factory() {
          @Override
          public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
            return new ServerTracer();
          }
        });
  }

  ClientTransportFilter createClientFilter() {
    return new ClientTransportFilter() {
      @Override
      public Attributes transportReady(Attributes attributes) {
        return recordOpen(attributes);
      }

      @Override
      public void transportTerminated(@Nullable Attributes attributes) {
        recordClose(attributes);
      }
    };
  }

  ClientStreamTracer.Factory createClientTracerFactory() {
    return new ClientStreamTracer.Factory() {
      @Override
      public ClientStreamTracer newClientStreamTracer(
          ClientStreamTracer.StreamInfo info, Metadata headers) {
        return new ClientTracer();
      }
    };
  }

  private Attributes recordOpen(Attributes attributes) {
    counters.openedConnections().increment();
    return attributes.toBuilder().set(IS_COUNTED, true).build();
  }

  private void recordClose(@Nullable Attributes attributes) {
    if (attributes != null && attributes.get(IS_COUNTED) != null) {
      counters.closedConnections().increment();
    }
  }

  private final class ServerTracer extends ServerStreamTracer {
    @Override
    public void outboundMessageSent(int sequence, long wireSize, long uncompressedSize) {
      counters.sent().recordMessage(wireSize);
    }

    @Override
    public void inboundMessageRead(int sequence, long wireSize, long uncompressedSize) {
      counters.received().recordMessage(wireSize);
    }
  }

  private final class ClientTracer extends ClientStreamTracer {
    @Override
    public void outboundMessageSent(int sequence, long wireSize, long uncompressedSize) {
      counters.sent().recordMessage(wireSize);
    }

    @Override
    public void inboundMessageRead(int sequence, long wireSize, long uncompressedSize) {
      counters.received().recordMessage(wireSize);
    }
  }
}
