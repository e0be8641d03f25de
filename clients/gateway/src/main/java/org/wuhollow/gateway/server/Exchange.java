package org.wuhollow.gateway.server;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.wuhollow.gateway.http.Endpoint;
import org.wuhollow.gateway.http.MemoryBudget;
import org.wuhollow.gateway.http.Parameters;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.Responder;
import org.wuhollow.gateway.http.Response;

/**
 * One request and its response. The methods of {@link Responder} move to the event loop, to which
 * all others are confined.
 */
final class Exchange implements Responder {
  /** Frames a response in one version of HTTP. */
  interface Framing {
    /** {@code contentBytes} is -1 for a stream, and for the status 304. */
    void writeHead(int status, Map<String, String> headers, int contentBytes);

    ChannelFuture writeContent(ByteBuf content, boolean isLast);
  }

  /** The body is held as bytes, as strings and as a proposal. */
  private static final int BODY_COPY_COUNT = 3;

  /** The objects of one decoded header. */
  private static final int HEADER_OVERHEAD_BYTES = 96;

  /** The part of {@link MemoryBudget#CALL_OVERHEAD_BYTES} that covers the request's head. */
  private static final int INCLUDED_HEAD_BYTES = 1_536;

  /** Netty reports progress only at the end of a write. */
  private static final int MAX_WRITE_BYTES = 16 << 10;

  private static final byte[] NO_BYTES = new byte[0];

  private final Connection connection;
  private final ServerLoop loop;
  private final Framing framing;
  private final List<ByteString> queuedChunks = new ArrayList<>();

  /** Not null exactly while the body is being received. */
  private Endpoint.@Nullable Admission admission;

  private @Nullable Request request;
  private byte[] body = NO_BYTES;
  private int bodyBytes;
  private long reservedBytes;
  private long publicReservedBytes;
  private volatile long writeProgressNanos;
  private boolean isHead;
  private boolean isRunning;
  private boolean hasHead;
  private boolean hasEnded;
  private @Nullable ChannelFuture lastWrite;
  private @Nullable CompletionStage<?> workEnd;

  Exchange(Connection connection, Framing framing) {
    this.connection = connection;
    this.loop = connection.getLoop();
    this.framing = framing;
  }

  /** Returns whether the request is admitted. The body of any other is discarded. */
  boolean receiveHead(
      Request request,
      Iterable<? extends Map.Entry<? extends CharSequence, ? extends CharSequence>> headers) {
    this.request = request;
    request.setSourceAddress(connection.getSourceAddress());
    isHead = request.isHead();
    try {
      Endpoint.Admission admitted = loop.getEndpoint().admitRequest(request);
      if (loop.isStopping() && admitted.access() != Endpoint.Access.IMMEDIATE) {
        throw Problem.ofShutdown();
      }
      String declaredBytes = request.findHeader("content-length");
      if (declaredBytes != null) {
        checkSize(
            admitted, Parameters.parseInteger("Content-Length", declaredBytes, 0, Long.MAX_VALUE));
      }
      long callBytes = estimateCallBytes(request, headers);
      if (admitted.access() == Endpoint.Access.PUBLIC) {
        loop.getPublicRequestMemory().reserveBytes(callBytes);
        publicReservedBytes = callBytes;
      }
      if (admitted.access() != Endpoint.Access.IMMEDIATE) {
        reserveBytes(callBytes);
      }
      admission = admitted;
      if (admitted.access() != Endpoint.Access.PRIVATE) {
        receiveEnd();
      }
      return true;
    } catch (RuntimeException e) {
      refuseRequest(e);
      return false;
    }
  }

  boolean isReceivingBody() {
    return admission != null;
  }

  void receiveContent(ByteBuf content) {
    if (admission == null) {
      return;
    }
    int endOffset = bodyBytes + content.readableBytes();
    try {
      checkSize(admission, endOffset);
      reserveBytes((long) content.readableBytes() * BODY_COPY_COUNT);
    } catch (Problem e) {
      refuseRequest(e);
      return;
    }
    if (endOffset > body.length) {
      body = Arrays.copyOf(body, Math.max(endOffset, 2 * body.length));
    }
    content.getBytes(content.readerIndex(), body, bodyBytes, content.readableBytes());
    bodyBytes = endOffset;
  }

  void receiveEnd() {
    if (admission == null) {
      return;
    }
    Endpoint.Action action = admission.action();
    byte[] completeBody = bodyBytes == body.length ? body : Arrays.copyOf(body, bodyBytes);
    admission = null;
    body = NO_BYTES;
    isRunning = true;
    connection.recordRequestStart();
    try {
      action.handleBody(completeBody, this);
    } catch (RuntimeException e) {
      refuseRequest(e);
    }
  }

  /** A running request keeps its reservation, since the SDK holds it until its outcome. */
  void handleDisconnect() {
    if (admission != null) {
      admission = null;
      body = NO_BYTES;
      releaseResources();
    }
  }

  void refuseRequest(Throwable cause) {
    admission = null;
    body = NO_BYTES;
    sendResponse(Problem.fromFailure(cause).toResponse());
  }

  @Override
  public void sendResponse(Response response) {
    loop.enqueueWrite(
        () -> {
          // After the start of a stream, a failure can only end it early.
          ByteString content = hasHead ? ByteString.EMPTY : response.body();
          writeHead(response, response.status() == 304 ? -1 : content.size());
          writeContent(List.of(content), true);
        });
  }

  @Override
  public void startStream(String contentType) {
    // By default, nginx holds back a response until its buffer is full.
    Response head = Response.ofText(contentType, "").withHeader("x-accel-buffering", "no");
    loop.enqueueWrite(() -> writeHead(head, -1));
  }

  @Override
  public void writeChunk(ByteString chunk) {
    synchronized (queuedChunks) {
      queuedChunks.add(chunk);
      if (queuedChunks.size() == 1) {
        loop.enqueueWrite(() -> writeContent(takeChunks(), false));
      }
    }
  }

  @Override
  public void awaitWrites() throws IOException {
    CompletableFuture<Boolean> isWritten = new CompletableFuture<>();
    loop.enqueueWrite(
        () -> {
          if (lastWrite == null) {
            isWritten.complete(true);
          } else {
            var _ = lastWrite.addListener(write -> isWritten.complete(write.isSuccess()));
          }
        });
    long timeoutMs = loop.getLimits().idleTimeout().toMillis();
    long progressNanos;
    do {
      progressNanos = writeProgressNanos;
      isWritten.copy().completeOnTimeout(false, timeoutMs, TimeUnit.MILLISECONDS).join();
    } while (!isWritten.isDone() && progressNanos != writeProgressNanos);
    if (!isWritten.getNow(false)) {
      throw new IOException(
          "the client has disconnected, or has read nothing for " + timeoutMs + " ms");
    }
  }

  @Override
  public void endStream() {
    loop.enqueueWrite(() -> writeContent(List.of(), true));
  }

  @Override
  public void deferRelease(CompletionStage<?> workEnd) {
    loop.enqueueWrite(() -> this.workEnd = workEnd);
  }

  private List<ByteString> takeChunks() {
    synchronized (queuedChunks) {
      List<ByteString> chunks = List.copyOf(queuedChunks);
      queuedChunks.clear();
      return chunks;
    }
  }

  private void writeHead(Response response, int contentBytes) {
    if (!hasHead && !hasEnded) {
      hasHead = true;
      loop.recordStatus(response.status());
      if (request != null) {
        request.reportResponse(response);
        request = null;
      }
      framing.writeHead(response.status(), response.headers(), contentBytes);
    }
  }

  private void writeContent(List<ByteString> chunks, boolean isLast) {
    if (hasEnded) {
      return;
    }
    byte[] content = isHead || connection.isClosed() ? NO_BYTES : joinChunks(chunks);
    int offset = 0;
    for (; content.length - offset > MAX_WRITE_BYTES; offset += MAX_WRITE_BYTES) {
      var _ =
          framing
              .writeContent(Unpooled.wrappedBuffer(content, offset, MAX_WRITE_BYTES), false)
              .addListener(_ -> recordWriteProgress());
    }
    lastWrite =
        framing.writeContent(
            Unpooled.wrappedBuffer(content, offset, content.length - offset), isLast);
    connection.trackWrite(lastWrite, content.length);
    if (isLast) {
      releaseResources();
    }
  }

  private static byte[] joinChunks(List<ByteString> chunks) {
    var content = ByteBuffer.allocate(chunks.stream().mapToInt(ByteString::size).sum());
    chunks.forEach(chunk -> chunk.copyTo(content));
    return content.array();
  }

  private void recordWriteProgress() {
    writeProgressNanos = System.nanoTime();
    connection.recordWriteProgress();
  }

  private void reserveBytes(long byteCount) {
    loop.getLimits().requestMemory().reserveBytes(byteCount);
    reservedBytes += byteCount;
  }

  private void releaseResources() {
    hasEnded = true;
    if (workEnd == null) {
      releaseReservation();
    } else {
      var _ = workEnd.whenComplete((_, _) -> releaseReservation());
    }
    if (isRunning) {
      connection.recordRequestEnd();
    }
  }

  /** Can run on any thread, since the reservation no longer changes. */
  private void releaseReservation() {
    loop.getLimits().requestMemory().releaseBytes(reservedBytes);
    loop.getPublicRequestMemory().releaseBytes(publicReservedBytes);
  }

  private static long estimateCallBytes(
      Request request,
      Iterable<? extends Map.Entry<? extends CharSequence, ? extends CharSequence>> headers) {
    long targetBytes =
        (long) request.getPath().length()
            + Objects.requireNonNullElse(request.getQuery(), "").length();
    long headBytes = BODY_COPY_COUNT * targetBytes;
    for (var header : headers) {
      headBytes += HEADER_OVERHEAD_BYTES + header.getKey().length() + header.getValue().length();
    }
    return MemoryBudget.CALL_OVERHEAD_BYTES + Math.max(0, headBytes - INCLUDED_HEAD_BYTES);
  }

  private static void checkSize(Endpoint.Admission admission, long sizeBytes) {
    if (sizeBytes > admission.maxBodyBytes()) {
      throw new Problem(
          ProblemCode.TOO_LARGE,
          "the body is over this operation's limit of " + admission.maxBodyBytes() + " bytes");
    }
  }
}
