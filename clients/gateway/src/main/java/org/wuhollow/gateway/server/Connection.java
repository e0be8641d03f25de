package org.wuhollow.gateway.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/** The accounting and the timeouts of one connection. Confined to its event loop. */
final class Connection {
  /** What a queued write holds besides its content, including its headers and its stream. */
  private static final int WRITE_OVERHEAD_BYTES = 1_024;

  private final ServerLoop loop;
  private final Channel channel;
  private final InetAddress sourceAddress;
  private int runningCount;
  private long unsentBytes;
  private long idleSinceNanos = System.nanoTime();
  private long writeProgressNanos;
  private boolean isInputPaused;
  private boolean isClosed;
  private Runnable inputResumer = () -> {};
  private Runnable streamTimeoutChecker = () -> {};

  Connection(ServerLoop loop, Channel channel) {
    this.loop = loop;
    this.channel = channel;
    sourceAddress = ((InetSocketAddress) channel.remoteAddress()).getAddress();
  }

  InetAddress getSourceAddress() {
    return sourceAddress;
  }

  ServerLoop getLoop() {
    return loop;
  }

  long getUnsentBytes() {
    return unsentBytes;
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean acceptsInput() {
    return !isInputPaused && !isClosed;
  }

  void setInputResumer(Runnable inputResumer) {
    this.inputResumer = inputResumer;
  }

  void setStreamTimeoutChecker(Runnable streamTimeoutChecker) {
    this.streamTimeoutChecker = streamTimeoutChecker;
  }

  void setInputPaused(boolean isPaused) {
    if (isInputPaused && !isPaused) {
      inputResumer.run();
    }
    isInputPaused = isPaused;
  }

  /** A request runs from the end of its body, so a slow sender counts as idle. */
  void recordRequestStart() {
    runningCount++;
  }

  void recordRequestEnd() {
    if (--runningCount == 0) {
      idleSinceNanos = System.nanoTime();
    }
  }

  void trackWrite(ChannelFuture write, int contentBytes) {
    if (isClosed) {
      return;
    }
    int byteCount = contentBytes + WRITE_OVERHEAD_BYTES;
    if (unsentBytes == 0) {
      writeProgressNanos = System.nanoTime();
    }
    unsentBytes += byteCount;
    loop.recordWrite(this, byteCount);
    var _ =
        write.addListener(
            _ -> {
              if (!isClosed) {
                unsentBytes -= byteCount;
                writeProgressNanos = System.nanoTime();
                loop.recordWriteEnd(byteCount);
              }
            });
  }

  /** A client that is reading a long response is not idle. */
  void recordWriteProgress() {
    writeProgressNanos = System.nanoTime();
    idleSinceNanos = writeProgressNanos;
  }

  /** Netty fails the unsent writes only in a later task. */
  void recordClose() {
    isClosed = true;
    loop.recordWriteEnd(unsentBytes);
    unsentBytes = 0;
  }

  void flushWrites() {
    channel.flush();
  }

  void checkTimeouts() {
    streamTimeoutChecker.run();
    long timeoutNanos = loop.getLimits().idleTimeout().toNanos();
    if (unsentBytes > 0) {
      if (System.nanoTime() - writeProgressNanos > timeoutNanos) {
        closeNow();
      }
    } else if (runningCount == 0 && System.nanoTime() - idleSinceNanos > timeoutNanos) {
      var _ = channel.close();
    }
  }

  /** Skips the closing messages of HTTP/2 and TLS, which would wait behind the unsent bytes. */
  void closeNow() {
    recordClose();
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      var _ = first.close();
    }
  }
}
