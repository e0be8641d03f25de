package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;
import org.wuhollow.cli.logging.LoggingConfigurator;
import org.wuhollow.cli.warmup.CompilerPriority;
import org.wuhollow.cli.warmup.WarmUp;
import org.wuhollow.core.crypto.Ed25519Provider;
import org.wuhollow.node.FailureText;
import org.wuhollow.node.FatalErrorHandler;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeRole;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LocalFileSystem;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one node in the foreground, until a signal or a fatal error ends the process. */
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
public abstract class NodeCommand implements Callable<Integer> {

  /** ACCP reports ENOSPC, EFBIG and EDQUOT only as text. */
  private static final Pattern FULL_DISK_ERROR =
      Pattern.compile("No space left|File too large|Disk quota exceeded");

  private final NodeRole role;

  @Mixin private ConfigurationDirectoryOption configurationDirectory;

  @Option(names = "--dir", required = true, paramLabel = "N", description = "Node directory.")
  private Path path;

  @Option(
      names = "--warm-up-s",
      paramLabel = "S",
      defaultValue = "30",
      description =
          "An idle node is ready after S to 2S seconds of synthetic load; 0 for none (default: ${DEFAULT-VALUE}).")
  private int warmUpSeconds;

  @Option(names = "--train", hidden = true, description = "The training run of an AOT cache.")
  private boolean isTraining;

  NodeCommand(NodeRole role) {
    this.role = role;
  }

  abstract AutoCloseable startNode(NodeContext context) throws IOException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    if (isTraining) {
      LoggingConfigurator.configureForNode();
      WarmUp.runTraining(path, BundledDefinitions::createDefinitions);
      return ExitCodes.SUCCESS;
    }
    configurationDirectory.linkInto(path);
    NodeDirectory directory = NodeDirectory.ofProcess(path);
    NodeRole actualRole = directory.loadSettings().role();
    if (actualRole != role) {
      throw new IllegalArgumentException(
          "%s has role %s; run 'wuhollow %s --dir %s'"
              .formatted(path, actualRole, actualRole, path));
    }
    return runNode(directory, Clock.systemUTC(), LocalFileSystem.INSTANCE);
  }

  /** Runs a node of either role with the caller's clock and file system. */
  public static int runInEnvironment(NodeDirectory directory, Clock clock, FileSystem fileSystem)
      throws IOException, InterruptedException {
    NodeCommand command =
        directory.loadSettings().role() == NodeRole.PEER ? new PeerCommand() : new OrdererCommand();
    return command.runNode(directory, clock, fileSystem);
  }

  private int runNode(NodeDirectory directory, Clock clock, FileSystem fileSystem)
      throws IOException, InterruptedException {
    LoggingConfigurator.configureForNode();
    CompilerPriority.startThread();
    // A node without one of its threads would look alive and do nothing.
    Thread.setDefaultUncaughtExceptionHandler(
        (_, cause) -> FatalErrorHandler.HALT.handleFatalError(cause));
    Ed25519Provider.findLoadingError().ifPresent(NodeCommand::warnOfSlowSignatures);
    NodeContext context;
    AutoCloseable node;
    try {
      context = NodeContext.open(directory, clock, fileSystem, FatalErrorHandler.HALT);
      Thread.setDefaultUncaughtExceptionHandler((_, cause) -> context.reportFatalError(cause));
      if (warmUpSeconds > 0) {
        WarmUp.start(
            context,
            Duration.ofSeconds(warmUpSeconds),
            () -> BundledDefinitions.createDefinitionsInForce(context.getConfiguration()));
      }
      node = startNode(context);
      // Last, because an error in the data directory names a more useful path.
      checkSignatureLibraryWasWritten();
    } catch (IOException | RuntimeException e) {
      if (FailureText.findDiskError(e).isPresent()) {
        throw new IOException(FailureText.describeNodeFailure(e), e);
      }
      throw e;
    }
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(context, node), "shutdown"));
    LoggerFactory.getLogger(NodeCommand.class)
        .info(
            "Started {} {} on port {}",
            role,
            context.getSettings().name(),
            context.getSettings().listenPort());
    new CountDownLatch(1).await();
    return ExitCodes.SUCCESS;
  }

  /** Leaves the context open, so that the directory stays locked until the process has exited. */
  private static void stopNode(NodeContext context, AutoCloseable node) {
    try {
      node.close();
      LoggerFactory.getLogger(NodeCommand.class).info("Stopped");
    } catch (Exception e) {
      context.reportFatalError(e);
    }
  }

  /** ACCP loads only once, so the node would stay too slow to keep up after space is freed. */
  private static void checkSignatureLibraryWasWritten() throws FileSystemException {
    String cause = Ed25519Provider.findLoadingError().map(FailureText::describeFailure).orElse("");
    if (FULL_DISK_ERROR.matcher(cause).find()) {
      throw new FileSystemException(
          System.getProperty("java.io.tmpdir"), null, "cannot unpack ACCP: " + cause);
    }
  }

  private static void warnOfSlowSignatures(Throwable cause) {
    LoggerFactory.getLogger(NodeCommand.class)
        .warn(
            "Signatures use the JDK's much slower Ed25519, because ACCP did not load: {}. It needs Linux"
                + " with glibc, and free space in {} on a mount without noexec.",
            FailureText.describeFailure(cause),
            System.getProperty("java.io.tmpdir"));
  }
}
