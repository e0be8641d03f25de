package org.wuhollow.transport;

import io.grpc.Context;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What one organization's nodes, or its clients, hold at a server. Thread-safe. */
final class CallerQuota {
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final AtomicInteger callCount = new AtomicInteger();
  private final AtomicLong partialBytes = new AtomicLong();
  private final RequestMemory serverMemory;

  CallerQuota(RequestMemory serverMemory) {
    this.serverMemory = serverMemory;
  }

  void addConnection() {
    if (connectionCount.incrementAndGet() > TransportLimits.MAX_CONNECTIONS_PER_ORGANIZATION) {
      removeConnection();
      throw createRefusal(TransportLimits.MAX_CONNECTIONS_PER_ORGANIZATION + " connections");
    }
  }

  void removeConnection() {
    connectionCount.decrementAndGet();
  }

  private static StatusRuntimeException createRefusal(String limit) {
    return Status.RESOURCE_EXHAUSTED
        .withDescription("the organization has reached this node's limit of " + limit)
        .asRuntimeException();
  }

  /** Charges one call, and the requests that it has received in part, until the call ends. */
  static final class CallTracer extends ServerStreamTracer {
    static final Context.Key<CallTracer> CONTEXT_KEY = Context.key("wuhollow-call-tracer");

    /** A buffered fragment of any size keeps its whole decrypted TLS record in direct memory. */
    private static final int TLS_RECORD_BYTES = 16 << 10;

    /** A small request can span two frames. */
    private static final int EXEMPT_FRAGMENT_COUNT = 2;

    private @Nullable CallerQuota quota;
    private int fragmentCount;
    private long chargedBytes;
    private long reservedBytes;
    private boolean isClosed;

    @Override
    public Context filterContext(Context context) {
      return context.withValue(CONTEXT_KEY, this);
    }

    /** Returns the status with which to refuse the call, or OK. */
    synchronized Status chargeCall(CallerQuota callerQuota) {
      if (isClosed) {
        return Status.CANCELLED;
      }
      quota = callerQuota;
      return callerQuota.callCount.incrementAndGet() > TransportLimits.MAX_CALLS_PER_ORGANIZATION
          ? createRefusal(TransportLimits.MAX_CALLS_PER_ORGANIZATION + " open calls").getStatus()
          : Status.OK;
    }

    /** An exception from here cancels the call and frees its buffers. */
    @Override
    public synchronized void inboundWireSize(long sizeBytes) {
      if (quota == null || isClosed) {
        return;
      }
      long retainedBytes =
          ++fragmentCount > EXEMPT_FRAGMENT_COUNT
              ? Math.max(sizeBytes, TLS_RECORD_BYTES)
              : sizeBytes;
      chargedBytes += retainedBytes;
      long totalBytes = quota.partialBytes.addAndGet(retainedBytes);
      // Small requests go on while large ones of the same organization are refused.
      if (chargedBytes <= TransportLimits.SMALL_REQUEST_BYTES) {
        return;
      }
      if (totalBytes > TransportLimits.MAX_PARTIAL_BYTES_PER_ORGANIZATION) {
        releaseBytes();
        throw createRefusal(
            TransportLimits.MAX_PARTIAL_BYTES_PER_ORGANIZATION + " bytes of incomplete requests");
      }
      if (!quota.serverMemory.tryReserveBytes(quota, chargedBytes - reservedBytes)) {
        releaseBytes();
        throw createRefusal("an equal share of the memory for incomplete requests");
      }
      reservedBytes = chargedBytes;
    }

    @Override
    public void inboundMessageRead(int sequence, long wireSize, long uncompressedSize) {
      releaseBytes();
    }

    @Override
    public synchronized void streamClosed(Status status) {
      isClosed = true;
      releaseBytes();
      if (quota != null) {
        quota.callCount.decrementAndGet();
      }
    }

    private synchronized void releaseBytes() {
      if (quota != null) {
        quota.partialBytes.addAndGet(-chargedBytes);
        if (reservedBytes > 0) {
          quota.serverMemory.releaseBytes(quota, reservedBytes);
        }
      }
      reservedBytes = 0;
      chargedBytes = 0;
      fragmentCount = 0;
    }
  }
}
