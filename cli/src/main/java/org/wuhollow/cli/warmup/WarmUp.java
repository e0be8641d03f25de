package org.wuhollow.cli.warmup;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.wuhollow.core.rate.DecayingRate;
import org.wuhollow.node.NodeContext;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.transport.Transport;

/**
 * Runs a {@link ScratchNetwork} once a node has caught up, unless and until real load does the same
 * job. The node serves meanwhile, and only its status says that it is not ready. See
 * journal/warm-up.md.
 */
public final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** About 800 transactions a second. */
  private static final double LOADED_BYTES_PER_SECOND = 200_000;

  private final NodeContext context;
  private final ScratchNetwork network;
  private final DecayingRate receivedRate = new DecayingRate(1_000);
  private long receivedBytes;

  private WarmUp(
      NodeContext context, Duration duration, Supplier<List<ContractDefinition>> contracts) {
    this.context = context;
    network =
        new ScratchNetwork(
            context.getDirectory().path().resolve("warm-up"),
            context.getSettings().role(),
            context.getConfiguration().getMessage().getOrderingPlugin(),
            duration,
            contracts);
  }

  /** Call this before the node starts. */
  public static void start(
      NodeContext context, Duration duration, Supplier<List<ContractDefinition>> contracts) {
    context.setWarmingUp(true);
    Thread.ofPlatform()
        .daemon()
        .name("warm-up")
        .start(new WarmUp(context, duration, contracts)::warmNode);
  }

  private void warmNode() {
    try {
      boolean isLoaded;
      do {
        Thread.sleep(POLL_INTERVAL);
        isLoaded = detectLoad();
      } while (!context.isServing());
      if (!isLoaded) {
        runNetworkUntilLoaded();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      context.setWarmingUp(false);
    }
  }

  private void runNetworkUntilLoaded() throws InterruptedException {
    LOG.info("Warming up on a scratch network, since the node is idle");
    // Shared threads must not start in the scratch network's group.
    Transport.runOnEventLoops(() -> {});
    ThreadGroup group = createIsolatedGroup();
    TurboFilter filter = createLogFilter(group);
    var logging = (LoggerContext) LoggerFactory.getILoggerFactory();
    logging.addTurboFilter(filter);
    Thread thread =
        Thread.ofPlatform().group(group).daemon().name("scratch").start(network::runLoad);
    boolean isLoaded = false;
    while (!thread.join(POLL_INTERVAL)) {
      isLoaded |= detectLoad();
      if (isLoaded) {
        context.setWarmingUp(false);
        network.requestStop();
      }
    }
    logging.getTurboFilterList().remove(filter);
    LOG.info(isLoaded ? "Ended the warm-up, since the node has load" : "Warmed up");
  }

  private boolean detectLoad() {
    long nowMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    long totalBytes = context.getTransport().getCounters().received().bytes().sum();
    receivedRate.add((double) (totalBytes - receivedBytes), nowMs);
    receivedBytes = totalBytes;
    return receivedRate.getPerSecond(nowMs) > LOADED_BYTES_PER_SECOND;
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
