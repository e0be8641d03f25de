package org.wuhollow.system.faulty;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.slf4j.LoggerFactory;
import org.wuhollow.cli.command.BundledDefinitions;
import org.wuhollow.cli.logging.LoggingConfigurator;
import org.wuhollow.cli.warmup.WarmUp;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.FatalErrorHandler;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.node.OrdererNode;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The main class. It runs a correct orderer until an assignment names it. */
@Command(name = "FaultyOrderer", mixinStandardHelpOptions = true)
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
public final class FaultyOrderer implements Callable<Integer> {
  @Option(names = "--dir", required = true, paramLabel = "N", description = "Node directory.")
  private Path path;

  @Option(
      names = "--fault",
      paramLabel = "WHO=BEHAVIOR[+BEHAVIOR...]",
      description =
          "WHO is an orderer's name, 'leader' or 'next'. Give the same options to all that collude.")
  private List<String> assignments = new ArrayList<>();

  @Option(
      names = "--start-at",
      paramLabel = "S",
      defaultValue = "0",
      description = "Unix time of the faults' start. Repeatable, in ascending order.")
  private List<Long> startTimesS = new ArrayList<>();

  @Option(
      names = "--duration-s",
      paramLabel = "S",
      description = "Seconds after each start at which the orderer is correct again; 0 for never.")
  private int durationS;

  @Option(
      names = "--warm-up-s",
      paramLabel = "S",
      description = "As for wuhollow orderer, but 0 by default.")
  private int warmUpS;

  @Option(
      names = "--stdin",
      description = "Each input line replaces the faults by its space-separated assignments.")
  private boolean readsInput;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FaultyOrderer()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    LoggingConfigurator.configureForNode();
    Thread.setDefaultUncaughtExceptionHandler(
        (_, cause) -> FatalErrorHandler.HALT.handleFatalError(cause));
    NodeContext context =
        NodeContext.open(new NodeDirectory(path), Clock.systemUTC(), FatalErrorHandler.HALT);
    NetworkConfiguration genesis = context.getGenesisConfiguration();
    // Refuses a mistyped option now, and not at the start time.
    new Faults(genesis, context.getNodeId()).assignBehaviors(assignments, context.getNodeId());
    Faults faults = new Faults(genesis, context.getNodeId());
    if (warmUpS > 0) {
      WarmUp.start(context, Duration.ofSeconds(warmUpS), BundledDefinitions::createDefinitions);
    }
    OrdererNode node = OrdererNode.start(context, new FaultyWiring(faults).createWiring());
    Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));

    for (long startTimeS : startTimesS) {
      Thread.sleep(Math.max(0, startTimeS * 1000 - System.currentTimeMillis()));
      applyAssignments(node, faults, assignments);
      if (durationS > 0) {
        Thread.sleep(Duration.ofSeconds(durationS));
        applyAssignments(node, faults, List.of());
      }
    }
    if (readsInput) {
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
          .lines()
          .map(line -> line.isBlank() ? List.<String>of() : List.of(line.split(" ", -1)))
          .forEach(words -> applyAssignments(node, faults, words));
    } else {
      new CountDownLatch(1).await();
    }
    return 0;
  }

  private static void applyAssignments(OrdererNode node, Faults faults, List<String> words) {
    ConsensusStatus status = node.getStatus().consensus();
    int leaderId = status == null ? 0 : status.leaderId();
    faults.assignBehaviors(words, leaderId);
    LoggerFactory.getLogger(FaultyOrderer.class).info("Faults: {}; leader: {}", words, leaderId);
  }
}
