package org.wuhollow.transport;

import io.grpc.Context;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/** Charges one call, and the request that it has received in part, to its connection. */
final class CallMeter extends ServerStreamTracer {
  static final Context.Key<CallMeter> CONTEXT_KEY = Context.key("wuhollow-call-meter");

  /** The stream's state, and headers of up to 8 KiB. */
  private static final int CALL_BYTES = 16 << 10;

  /** A buffered fragment of any size keeps its whole decrypted TLS record in direct memory. */
  static final int TLS_RECORD_BYTES = 16 << 10;

  /** Measured; see journal/bugs/direct-memory-in-a-small-heap.md. */
  private static final int BUFFER_BYTES_PER_BYTE = 2;

  private Budget.@Nullable Lease memory;
  private long partialBytes;
  private boolean isClosed;

  /** Returns the lease of the connection whose handler runs on this thread, if there is one. */
  static Budget.@Nullable Lease findCurrentLease() {
    CallMeter meter = CONTEXT_KEY.get();
    return meter == null ? null : meter.memory;
  }

  @Override
  public Context filterContext(Context context) {
    return context.withValue(CONTEXT_KEY, this);
  }

  synchronized void chargeCall(Budget.Lease connectionMemory) {
    if (!isClosed) {
      memory = connectionMemory;
      connectionMemory.acquire(CALL_BYTES);
    }
  }

  @Override
  public synchronized void inboundWireSize(long sizeBytes) {
    if (memory != null) {
      long retainedBytes = BUFFER_BYTES_PER_BYTE * Math.max(sizeBytes, TLS_RECORD_BYTES);
      partialBytes += retainedBytes;
      memory.acquire(retainedBytes);
    }
  }

  @Override
  public synchronized void inboundMessageRead(int sequence, long wireSize, long uncompressedSize) {
    if (memory != null) {
      memory.release(partialBytes);
    }
    partialBytes = 0;
  }

  @Override
  public synchronized void streamClosed(Status status) {
    if (memory != null) {
      memory.release(CALL_BYTES + partialBytes);
    }
    memory = null;
    isClosed = true;
  }
}
