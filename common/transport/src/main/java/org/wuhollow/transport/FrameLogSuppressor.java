package org.wuhollow.transport;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import io.netty.util.internal.logging.InternalLogLevel;
import io.netty.util.internal.logging.InternalLogger;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.JdkLoggerFactory;
import io.netty.util.internal.logging.Log4J2LoggerFactory;
import io.netty.util.internal.logging.Slf4JLoggerFactory;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.function.Function;

/**
 * Disables gRPC's log of HTTP/2 frames for the ledger's connections. At the level DEBUG, which is
 * Logback's default, it has the reader credential and the start of each message. gRPC has no option
 * for that, so this wraps Netty's logger factory. The application's own connections log as before.
 */
final class FrameLogSuppressor extends InternalLoggerFactory {
  private static final Set<String> FRAME_LOGGER_NAMES =
      Set.of("io.grpc.netty.NettyClientHandler", "io.grpc.netty.NettyServerHandler");

  private final Function<String, InternalLogger> loggerFactory;
  private final EventExecutorGroup loops;

  private FrameLogSuppressor(
      Function<String, InternalLogger> loggerFactory, EventExecutorGroup loops) {
    this.loggerFactory = loggerFactory;
    this.loops = loops;
  }

  /** Affects the later connections that run on {@code loops}. Other factories cannot be wrapped. */
  static void install(EventExecutorGroup loops) {
    switch (getDefaultFactory()) {
      case Slf4JLoggerFactory factory ->
          setDefaultFactory(new FrameLogSuppressor(factory::newInstance, loops));
      case Log4J2LoggerFactory factory ->
          setDefaultFactory(new FrameLogSuppressor(factory::newInstance, loops));
      case JdkLoggerFactory factory ->
          setDefaultFactory(new FrameLogSuppressor(factory::newInstance, loops));
      default -> {}
    }
  }

  @Override
  protected InternalLogger newInstance(String name) {
    InternalLogger logger = loggerFactory.apply(name);
    if (!FRAME_LOGGER_NAMES.contains(name)) {
      return logger;
    }
    return (InternalLogger)
        Proxy.newProxyInstance(
            InternalLogger.class.getClassLoader(),
            new Class<?>[] {InternalLogger.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "isEnabled" ->
                      logger.isEnabled((InternalLogLevel) arguments[0]) && !isInOwnLoop();
                  case "log" -> isInOwnLoop() ? null : method.invoke(logger, arguments);
                  default -> method.invoke(logger, arguments);
                });
  }

  private boolean isInOwnLoop() {
    for (EventExecutor loop : loops) {
      if (loop.inEventLoop()) {
        return true;
      }
    }
    return false;
  }
}
