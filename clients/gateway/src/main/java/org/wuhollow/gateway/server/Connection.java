package org.wuhollow.gateway.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;

/** The accounting and the timeouts of one connection. Confined to its event loop. */
final class Connection {
  /** What a queued write holds besides its content, including a response's headers. */
  private static final int WRITE_OVERHEAD_BYTES = 512;

  private final ServerLoop loop;
  private final Channel channel;
  private int runningCount;
  private long unsentBytes;
  private long idleSinceNanos = System.nanoTime();
  private long writeProgressNanos;

  Connection(ServerLoop loop, Channel channel) {
    this.loop = loop;
    this.channel = channel;
  }

  ServerLoop getLoop() {
    return loop;
  }

  long getUnsentBytes() {
    return unsentBytes;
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
    int byteCount = contentBytes + WRITE_OVERHEAD_BYTES;
    if (unsentBytes == 0) {
      writeProgressNanos = System.nanoTime();
    }
    unsentBytes += byteCount;
    loop.recordWrite(this, byteCount);
    var _ =
        write.addListener(
            _ -> {
              unsentBytes -= byteCount;
              writeProgressNanos = System.nanoTime();
              loop.recordWriteEnd(byteCount);
            });
  }

  void flushWrites() {
    channel.flush();
  }

  void checkTimeouts() {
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
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      var _ = first.close();
    }
  }
}
