package org.wuhollow.cli.warmup;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeRole;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.transport.Transport;

/**
 * Runs a {@link ScratchNetwork} in a client, or in a node that has caught up, unless and until real
 * load does the same job. The process serves meanwhile, and only its status says that it is not
 * ready. See journal/warm-up.md.
 */
public final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration TRAINING_DURATION = Duration.ofSeconds(1);
  private static final int RECEIVED_BYTES_PER_CALL = 250;

  /** After an outage of the whole network, every node is idle until the clients reconnect. */
  private static final Duration LOAD_RESUMPTION_TIMEOUT = Duration.ofSeconds(5);

  /** An {@link OutOfMemoryError} in the scratch network would end the process. */
  private static final long MIN_HEAP_BYTES = 500L << 20;

  private final ScratchNetwork network;
  private final Duration minDuration;
  private final LoadDetector loadDetector;

  WarmUp(ScratchNetwork network, Duration minDuration, LongSupplier callCounter) {
    this.network = network;
    this.minDuration = minDuration;
    loadDetector = new LoadDetector(callCounter, Ticker.systemTicker());
  }

  /** Call this before the node starts. */
  public static void start(
      NodeContext context, Duration duration, Supplier<List<ContractDefinition>> contracts) {
    var network =
        new ScratchNetwork(
            context.getDirectory().path().resolve("warm-up"),
            DiskReserve.DEFAULT,
            context.getSettings().role() == NodeRole.PEER ? WarmUpPlan.PEER : WarmUpPlan.ORDERER,
            context.getConfiguration().getMessage().getOrderingPlugin(),
            contracts);
    LongAdder receivedBytes = context.getTransport().getCounters().received().bytes();
    var warmUp = new WarmUp(network, duration, () -> receivedBytes.sum() / RECEIVED_BYTES_PER_CALL);
    context.setWarmingUp(true);
    Thread.ofPlatform().daemon().name("warm-up").start(() -> warmUp.warmNode(context));
  }

  /** Loads the classes for an {@link AotCache}, in a process of its own. */
  public static void runTraining(Path directory, Supplier<List<ContractDefinition>> contracts) {
    new ScratchNetwork(
            directory.resolve("warm-up"), DiskReserve.DEFAULT, WarmUpPlan.PEER, "bft", contracts)
        .runLoad(TRAINING_DURATION, () -> false);
  }

  /** Blocks until the process's code is warm. {@code callCounter} counts its real calls. */
  public static void warmClient(
      WarmUpPlan plan,
      LongSupplier callCounter,
      Duration duration,
      Supplier<List<ContractDefinition>> contracts) {
    CompilerPriority.startThread();
    try (var directory = new TemporaryDirectory(Path.of(System.getProperty("java.io.tmpdir")))) {
      Runtime.getRuntime().addShutdownHook(new Thread(directory::close));
      Path path = directory.getPath().resolve("scratch");
      var network = new ScratchNetwork(path, DiskReserve.DEFAULT, plan, "raft", contracts);
      new WarmUp(network, duration, callCounter).runNetwork(() -> {});
    } catch (IOException e) {
      LOG.warn("Skipping the warm-up, which needs a temporary directory: {}", e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void warmNode(NodeContext context) {
    try {
      do {
        Thread.sleep(POLL_INTERVAL);
        loadDetector.detectLoad();
      } while (!context.isServing());
      loadDetector.clearPastLoad();
      Optional<AotCache> cache =
          AotCache.findMissing(context.getSettings().role()).filter(_ -> hasMemoryForNetwork());
      // Without load the node is not ready until it has a cache, so that its first restart is fast.
      Runnable updateReadiness =
          () -> context.setWarmingUp(cache.isPresent() && loadDetector.isIdle());
      if (!waitForLoad()) {
        runNetwork(updateReadiness);
      }
      if (cache.isPresent()) {
        createCacheWhenIdle(cache.get(), context);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      context.setWarmingUp(false);
    }
  }

  /** Returns false if there is no load within {@link #LOAD_RESUMPTION_TIMEOUT}. */
  private boolean waitForLoad() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + LOAD_RESUMPTION_TIMEOUT.toNanos();
    while (!loadDetector.detectLoad()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  /** A training run that load has cancelled is repeated when the node is idle again. */
  private void createCacheWhenIdle(AotCache cache, NodeContext context)
      throws InterruptedException {
    do {
      while (!loadDetector.isIdle() || !context.isServing()) {
        context.setWarmingUp(false);
        Thread.sleep(POLL_INTERVAL);
        loadDetector.detectLoad();
      }
    } while (!cache.createFile(loadDetector::detectLoad));
  }

  private static boolean hasMemoryForNetwork() {
    return Runtime.getRuntime().maxMemory() >= MIN_HEAP_BYTES;
  }

  /**
   * Loads the scratch network until the compiler is nearly idle after {@link #minDuration}. Real
   * load stops it earlier, and so does twice that duration, which includes the network's creation.
   * {@code onStop} then runs repeatedly while the network closes.
   */
  void runNetwork(Runnable onStop) throws InterruptedException {
    if (!hasMemoryForNetwork()) {
      LOG.info("Skipping the warm-up, which needs a heap of {} MiB", MIN_HEAP_BYTES >> 20);
      return;
    }
    LOG.info("Warming up on a scratch network, since the process is idle");
    Duration maxDuration = minDuration.multipliedBy(2);
    long deadlineNanos = System.nanoTime() + maxDuration.toNanos();
    var compiler = new CompilerActivity(minDuration);
    // Shared threads must not start in the scratch network's group.
    Transport.runOnEventLoops(() -> {});
    ThreadGroup group = createIsolatedGroup();
    TurboFilter filter = createLogFilter(group);
    var logging = (LoggerContext) LoggerFactory.getILoggerFactory();
    logging.addTurboFilter(filter);
    Thread thread =
        Thread.ofPlatform()
            .group(group)
            .daemon()
            .name("scratch")
            .start(() -> network.runLoad(maxDuration, compiler::isNearlyIdle));
    boolean isLoaded = false;
    while (!thread.join(POLL_INTERVAL)) {
      isLoaded |= loadDetector.detectLoad();
      if (isLoaded || System.nanoTime() - deadlineNanos >= 0) {
        network.requestStop();
        onStop.run();
      }
    }
    logging.getTurboFilterList().remove(filter);
    if (!network.hasFailed()) {
      LOG.info(isLoaded ? "Ended the warm-up, since the process has load" : "Warmed up");
    }
  }

  /** The default handler of uncaught exceptions would stop the real node. */
  private ThreadGroup createIsolatedGroup() {
    return new ThreadGroup("scratch") {
      @Override
      public void uncaughtException(Thread thread, Throwable failure) {
        network.abortLoad(failure);
      }
    };
  }

  /** The scratch nodes' messages would read as the real node's. */
  private static TurboFilter createLogFilter(ThreadGroup group) {
    return new TurboFilter() {
      @Override
      public FilterReply decide(
          Marker marker,
          ch.qos.logback.classic.Logger logger,
          Level level,
          String format,
          Object[] arguments,
          Throwable failure) {
        return group.equals(Thread.currentThread().getThreadGroup())
                && !logger.getName().equals(ScratchNetwork.class.getName())
            ? FilterReply.DENY
            : FilterReply.NEUTRAL;
      }
    };
  }
}
