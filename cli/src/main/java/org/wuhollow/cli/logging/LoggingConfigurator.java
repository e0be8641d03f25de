package org.wuhollow.cli.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/**
 * Sends logs to standard error: warnings as text for commands, and JSON lines for nodes. The
 * environment variable {@code WUHOLLOW_LOG_LEVEL} sets the level of the project's own loggers.
 */
public final class LoggingConfigurator extends ContextAwareBase implements Configurator {
  @Override
  public ExecutionStatus configure(LoggerContext context) {
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setPattern("%d{HH:mm:ss.SSS} %level %logger{0}: %msg%n");
    installEncoder(context, encoder, Level.WARN);
    redirectGrpcLogs();
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  public static void configureForNode() {
    JsonEncoder encoder = new JsonEncoder();
    encoder.setWithFormattedMessage(true);
    encoder.setWithMessage(false);
    encoder.setWithArguments(false);
    encoder.setWithContext(false);
    encoder.setWithMDC(false);
    encoder.setWithNanoseconds(false);
    encoder.setWithSequenceNumber(false);
    installEncoder((LoggerContext) LoggerFactory.getILoggerFactory(), encoder, Level.INFO);
  }

  /** gRPC logs through java.util.logging. */
  private static void redirectGrpcLogs() {
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
  }

  private static void installEncoder(
      LoggerContext context, Encoder<ILoggingEvent> encoder, Level defaultLevel) {
    encoder.setContext(context);
    encoder.start();
    String logFile = System.getProperty(LogRotation.FILE_PROPERTY);
    var appender =
        new BoundedWaitAppender(
            encoder, System.err, logFile == null ? null : new LogRotation(Path.of(logFile)));
    appender.setContext(context);
    appender.start();
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
    root.setLevel(Level.WARN);
    // It logs a stack trace for each stream that a client resets, which could fill the disk.
    context.getLogger("io.grpc.netty.NettyServerHandler").setLevel(Level.ERROR);
    // The raft servers of two epochs overlap, with one JMX name. Nothing reads their beans.
    context.getLogger("org.apache.ratis.util.JmxRegister").setLevel(Level.OFF);
    context
        .getLogger("org.wuhollow")
        .setLevel(Level.toLevel(System.getenv("WUHOLLOW_LOG_LEVEL"), defaultLevel));
  }
}
