package org.wuhollow.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.function.Consumer;

/**
 * The daemon threads that run all connections of the process, with their handlers and callbacks.
 * Each starts at its first use.
 */
final class EventLoops {
  static final int THREAD_COUNT =
      Integer.getInteger(
          "wuhollow.eventLoopThreads",
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8));

  static final EventLoopGroup GROUP =
      new MultiThreadIoEventLoopGroup(
          THREAD_COUNT,
          new DefaultThreadFactory("event-loop", true),
          Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());

  static {
    reportTermination(
        GROUP,
        failure ->
            Thread.currentThread()
                .getUncaughtExceptionHandler()
                .uncaughtException(Thread.currentThread(), failure));
  }

  static {
    // By default, Netty records a stack trace for every 128th buffer and wraps it in another class.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    FrameLogSuppressor.install(GROUP);
  }

  private EventLoops() {}

  /** Netty only logs the error that ends a loop, and keeps assigning connections to that loop. */
  static void reportTermination(EventLoopGroup group, Consumer<Throwable> onFailure) {
    for (EventExecutor loop : group) {
      var unused =
          loop.terminationFuture()
              .addListener(
                  ignored ->
                      onFailure.accept(
                          new IllegalStateException(
                              "a network event loop has ended; an earlier log message gives the cause")));
    }
  }

  static SocketChannel createSocketChannel() {
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  static ServerChannel createServerChannel() {
    return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }
}
