package org.wuhollow.cli.command;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.wuhollow.cli.cluster.LocalCluster;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.storage.LocalFileSystem;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs ordinary commands and prints each, so that the output is also a tutorial. */
@Command(
    name = "demo",
    description =
        "Starts a small cluster, takes a lot from delivery through sale and pledge to load-out,"
            + " runs a short load, audits, and stops.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class DemoCommand implements Callable<Integer> {
  private static final String WORKLOAD =
      """
      key_count: 20000
      account_count: 200
      client_count: 40
      phases:
        - {duration_s: 5, rate: 5, end_rate: %1$s, warmup: true}
        - {duration_s: 10, rate: %1$s}
      """
          // Eight cold JVMs share the cores with the load generator.
          .formatted(Math.min(200, 12 * Runtime.getRuntime().availableProcessors()));

  /** The serial is far above those that the workload uses. */
  private static final String RECEIPT = "warehouse=warehouse1 serial=99000000001";

  @Spec private CommandSpec specification;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "A new directory to keep the cluster in (default: a temporary one).")
  private @Nullable Path keptDirectory;

  @Option(
      names = "--ordering",
      paramLabel = "bft|raft",
      description = "Consensus plugin (default: ${DEFAULT-VALUE}).")
  private String orderingPlugin = NetworkConfiguration.BFT;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "First of up to 16 ports (default: a free range).")
  private int basePort;

  private Path directory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path root = keptDirectory == null ? Files.createTempDirectory("wuhollow-demo") : keptDirectory;
    directory = root.resolve("cluster");
    if (Files.exists(directory)) {
      throw new IOException(directory + " exists; the demo needs a new directory");
    }
    Path workloadFile =
        Files.writeString(Files.createDirectories(root).resolve("workload.yaml"), WORKLOAD);
    // The nodes are detached, so an interrupt at the terminal does not reach them.
    Thread interruptHook = new Thread(this::stopCluster);
    Runtime.getRuntime().addShutdownHook(interruptHook);
    try {
      printHeading("Start four organizations and their orderers");
      runCommand(
          "cluster up",
          "--orgs",
          "4",
          "--ordering",
          orderingPlugin,
          "--base-port",
          String.valueOf(basePort),
          "--workload",
          workloadFile.toString());
      runTrade();
      printHeading("Run a short load");
      runCommand(
          "bench",
          "--workload",
          workloadFile.toString(),
          "--report",
          root.resolve("report.json").toString());
      printHeading("Validate every stored block again, and compare the peers");
      runCommand("audit");
      printHeading("Stop");
      runCommand("cluster down");
    } finally {
      stopCluster();
    }
    Runtime.getRuntime().removeShutdownHook(interruptHook);
    if (keptDirectory == null) {
      LocalFileSystem.INSTANCE.deleteRecursively(root);
    }
    printHeading("The demo passed" + (keptDirectory == null ? ", and its files are deleted" : ""));
    return ExitCodes.SUCCESS;
  }

  private void runTrade() throws IOException, InterruptedException {
    printHeading("The warehouse registers a site; the bank opens two accounts and funds the buyer");
    invokeGrain("warehouse1", "register_site site=ames location=Ames license=IA-1042");
    invokeGrain("bank1", "open_account owner=trader1 account=demo");
    invokeGrain("bank1", "open_account owner=shipper1 account=demo");
    invokeGrain("bank1", "deposit_cash owner=shipper1 account=demo amount=10000.00");
    printHeading("A truck delivers corn for trader1, who gets a receipt for the dry weight");
    invokeGrain(
        "warehouse1",
        "issue_receipt site=ames ticket=demo-1 serial=99000000001 owner=trader1 commodity=corn"
            + " grade=2 gross=80000 tare=26480 moisture=18.5");
    queryGrain("trader1", "get_receipt " + RECEIPT);
    printHeading("trader1 sells to shipper1: the receipt and the cash move together");
    invokeGrain(
        "trader1",
        "offer_trade " + RECEIPT + " buyer=shipper1 bank=bank1 account=demo price=4064.97");
    invokeGrain(
        "shipper1",
        "settle_trade "
            + RECEIPT
            + " account=demo price=4064.97"
            + " quantity=50897.52 unit=lb commodity=corn grade=2 site=ames");
    queryGrain("shipper1", "get_account bank=bank1 owner=shipper1 account=demo");

    printHeading("warehouse1 endorsed that sale, but can read neither its price nor the balance");
    runCommand(
        "events",
        "--as",
        "warehouse1",
        "--after",
        "start",
        "--function",
        "settle_trade",
        "--count",
        "1");
    queryGrain("warehouse1", "get_account bank=bank1 owner=shipper1 account=demo");
    printHeading("shipper1 pledges the receipt, and cannot load out until the bank releases it");
    invokeGrain("shipper1", "pledge_receipt " + RECEIPT + " bank=bank1");
    if (executeCommand("invoke", createCall("shipper1", "redeem_receipt " + RECEIPT))
        != ExitCodes.FAILURE) {
      throw new IllegalStateException("redeem_receipt of a pledged receipt was not rejected");
    }
    invokeGrain("bank1", "release_pledge " + RECEIPT);
    printHeading("shipper1 loads the grain out");
    invokeGrain("shipper1", "redeem_receipt " + RECEIPT);
    queryGrain("shipper1", "get_balance warehouse=warehouse1 site=ames commodity=corn");
  }

  private void invokeGrain(String organization, String call)
      throws IOException, InterruptedException {
    runCommand("invoke", createCall(organization, call));
    waitForPeers();
  }

  private void queryGrain(String organization, String call) throws IOException {
    runCommand("query", createCall(organization, call));
  }

  /** The next command is a new client, often of another organization, whose peer may lag. */
  private void waitForPeers() throws IOException, InterruptedException {
    var cluster = new LocalCluster(new ClusterDirectory(directory));
    cluster.waitUntilCaughtUp(cluster.listNodeNames(), Duration.ofMinutes(1));
  }

  private static String[] createCall(String organization, String call) {
    return ("--as " + organization + " grain " + call).split(" ", -1);
  }

  private void runCommand(String command, String... arguments) throws IOException {
    int exitCode = executeCommand(command, arguments);
    String message = "the demo stopped at '" + command + "'; its files are in " + directory;
    if (exitCode == ExitCodes.INVALID_REQUEST) {
      throw new UsageException(message);
    }
    if (exitCode != ExitCodes.SUCCESS) {
      throw new IOException(message);
    }
  }

  private int executeCommand(String command, String... arguments) {
    List<String> words = new ArrayList<>(List.of(command.split(" ", -1)));
    words.addAll(List.of("--dir", directory.toString()));
    words.addAll(List.of(arguments));
    CommandLine commandLine = specification.commandLine();
    commandLine.getOut().println("$ wuhollow " + String.join(" ", words));
    return WuhollowCommand.execute(
        commandLine.getOut(), commandLine.getErr(), words.toArray(String[]::new));
  }

  private void printHeading(String text) {
    specification.commandLine().getOut().printf("%n== %s%n", text);
  }

  private void stopCluster() {
    var clusterDirectory = new ClusterDirectory(directory);
    try {
      if (clusterDirectory.hasGenesis()) {
        new LocalCluster(clusterDirectory).stopNodes(clusterDirectory.listNodeNames());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
