package org.wuhollow.system.contracts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.ReportPage;
import org.wuhollow.client.reader.ReportQuery;
import org.wuhollow.contract.Contract;
import org.wuhollow.gateway.Gateway;
import org.wuhollow.gateway.GatewaySettings;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeRole;
import org.wuhollow.system.CommandResult;
import org.wuhollow.system.TestCluster;

class InstalledContractTest {
  private static final String BANK = "bank1";
  private static final List<String> ORGANIZATIONS = List.of(BANK, "trader1", "warehouse1");

  /** Half of a peer's 4 to 8 workers. Each of the four nodes is sized for half of the cores. */
  private static final int MAX_FUNCTION_PROCESS_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 4, 8) / 2;

  /** Three for reports, and one each to index and format. */
  private static final int MAX_INSPECTION_PROCESS_COUNT = 5;

  @TempDir private Path directory;
  private final AtomicBoolean isLoadStopped = new AtomicBoolean();
  private final List<NodeDirectory> peers = new ArrayList<>();
  private TestCluster cluster;
  private ClientIdentity admin;

  @Test
  void approvesInstallsIsolatesAndUpgradesUnderLoad() throws Exception {
    try (TestCluster started = new TestCluster(directory.resolve("cluster"))) {
      cluster = started;
      cluster
          .startCluster(
              "--orgs", "3", "--peers-per-org", "1", "--orderers", "1", "--ordering", "raft")
          .assertSuccess();
      for (String name : cluster.getDirectory().listNodeNames()) {
        if (cluster.getDirectory().getNode(name).loadSettings().role() == NodeRole.PEER) {
          peers.add(cluster.getDirectory().getNode(name));
        }
      }
      Path bankPath = cluster.getDirectory().getOrganizationPath(BANK);
      admin = ClientIdentity.load(bankPath, ClientIdentity.ADMIN_NAME);
      try (LedgerClient client = LedgerClient.open(bankPath);
          LedgerClient loadClient = LedgerClient.open(bankPath)) {
        var grainLoad = startLoad(loadClient, index -> createOpening("load" + index));
        approveAndInstall(client);
        waitForAnnotationsAtGateway();
        assertFailuresAreIsolated(client);
        assertBlockedReportsDelayNothingElse(client, bankPath);
        upgradeUnderLoad(client);
        assertThat(grainLoad.join()).isPositive();
        assertBlockedCallsLeaveWorkersFree(client, loadClient);
      } finally {
        isLoadStopped.set(true);
      }
      cluster.assertConsistent();
    }
  }

  private void approveAndInstall(LedgerClient client) throws IOException {
    Path jarFile = createJar(SampleContract.class);
    Path textFile = Files.writeString(directory.resolve("text.jar"), "text");
    runOnPeer(peers.getFirst(), "install", textFile.toString()).assertFailure("is not a JAR");
    ContractDeployment.approveJar(cluster, jarFile, ORGANIZATIONS);
    client.refreshConfiguration().join();
    assertThat(submitSample(client, "create", "id", "a", Duration.ofSeconds(2)).join())
        .isInstanceOf(Outcome.Refused.class);
    ContractDeployment.installJar(cluster, jarFile);
    assertThat(runOnPeer(peers.getFirst(), "list").output()).containsPattern("sample.* installed");

    for (String id : List.of("a", "b")) {
      assertThat(invokeSample(client, "create", "id", id)).isInstanceOf(Outcome.Committed.class);
    }
    assertThat(invokeSample(client, "create", "id", "a")).isInstanceOf(Outcome.Rejected.class);
    cluster.runCommand("invoke --timeout-s 120 --as bank1 sample move from=a to=b").assertSuccess();
    assertThat(querySample("get id=b")).isEqualTo(2);
  }

  private void waitForAnnotationsAtGateway() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    try (Gateway gateway =
        Gateway.start(
            cluster.getDirectory().loadOrganization(BANK),
            new GatewaySettings(InetAddress.getLoopbackAddress(), 0, null))) {
      String document;
      do {
        Thread.sleep(100);
        try (InputStream input = gateway.getUri().resolve("/openapi.json").toURL().openStream()) {
          document = new String(input.readAllBytes(), UTF_8);
        }
      } while (document.contains("x-warnings") && System.nanoTime() - deadlineNanos < 0);
      assertThat(document).contains("Create a sample");
    }
  }

  private void assertFailuresAreIsolated(LedgerClient client) {
    String[][] expectedMessages = {
      {"throw", "mode is throw"},
      {"recurse", "StackOverflowError"},
      {"loop", "exceeded the"},
      {"block", "timeout of 5000 ms"},
      {"allocate", "exhausted its heap"},
      {"exit", "exited with code 42"},
      {"oversize", "exceeds the limit"}
    };
    for (String[] expected : expectedMessages) {
      var failure = submitSample(client, "misbehave", "mode", expected[0], TestCluster.TIMEOUT);
      assertThat(invokeSample(client, "create", "id", "with-" + expected[0]))
          .isInstanceOf(Outcome.Committed.class);
      assertThat(failure.join())
          .isInstanceOfSatisfying(
              Outcome.Refused.class,
              refused -> {
                assertThat(refused.code()).isEqualTo(ErrorCode.CONTRACT_FAILED);
                assertThat(refused.message()).contains(expected[1]);
              });
    }
    Outcome outcome =
        submitSample(client, "misbehave", "mode", "random", Duration.ofSeconds(5)).join();
    assertThat(outcome).isInstanceOf(Outcome.Refused.class);
    assertThat(outcome.orderedAttemptCount()).isZero();
  }

  /** There are more blocked reports than threads for reports, and than processes for functions. */
  private void assertBlockedReportsDelayNothingElse(LedgerClient client, Path bankPath)
      throws IOException {
    ReportQuery sampleReport =
        ReportQuery.of("sample", "misbehave", Map.of("mode", "exit"))
            .withTimeout(TestCluster.TIMEOUT);
    try (LedgerReader reader = LedgerReader.open(bankPath, client)) {
      assertThatThrownBy(() -> reader.runReport(sampleReport))
          .hasMessageContaining("exited with code 42");
      ReportQuery blockedReport =
          ReportQuery.of("sample", "misbehave", Map.of("mode", "block"))
              .withTimeout(TestCluster.TIMEOUT);
      List<CompletableFuture<ReportPage>> blocked =
          Stream.generate(
                  () ->
                      CompletableFuture.supplyAsync(
                          () -> reader.runReport(blockedReport), Thread::startVirtualThread))
              .limit(8)
              .toList();

      assertThat(invokeSample(client, "create", "id", "with-report"))
          .isInstanceOf(Outcome.Committed.class);
      assertThat(
              reader
                  .runReport(
                      ReportQuery.of("grain", "holdings", Map.of())
                          .withTimeout(TestCluster.TIMEOUT))
                  .json())
          .contains("rows");
      assertThat(blocked).noneMatch(CompletableFuture::isDone);
    }
  }

  private void upgradeUnderLoad(LedgerClient client) throws IOException {
    var load =
        startLoad(
            client, index -> createOperation("sample", "create", Map.of("id", "load" + index)));
    Path jarFile = createJar(SampleContract.Version2.class);
    ContractDeployment.installJar(cluster, jarFile);
    // Installed code does not run before its approval.
    assertThat(invokeSample(client, "create", "id", "old")).isInstanceOf(Outcome.Committed.class);
    ContractDeployment.approveJar(cluster, jarFile, ORGANIZATIONS);
    assertThat(invokeSample(client, "create", "id", "new")).isInstanceOf(Outcome.Committed.class);
    assertThat(querySample("get id=old")).isEqualTo(1);
    assertThat(querySample("get id=new")).isEqualTo(2);
    assertThat(querySample("count")).isEqualTo(1);
    isLoadStopped.set(true);
    assertThat(load.join()).isPositive();
  }

  /**
   * There are more blocked requests than session workers. If the contract could use those, it would
   * hold them all, and the grain transaction would wait until the blocked calls had failed.
   */
  private void assertBlockedCallsLeaveWorkersFree(LedgerClient client, LedgerClient grainClient)
      throws IOException, InterruptedException {
    long idleProcessCount = 0;
    for (NodeDirectory peer : peers) {
      idleProcessCount += countChildren(peer, "FUNCTIONS");
    }
    assertThat(idleProcessCount).isPositive();
    List<CompletableFuture<Outcome>> blocked = new ArrayList<>();
    for (int index = 0; index < 16; index++) {
      blocked.add(submitSample(client, "misbehave", "mode", "block", TestCluster.TIMEOUT));
      Thread.sleep(50);
    }
    assertThat(grainClient.submit(createOpening("last")).join())
        .isInstanceOf(Outcome.Committed.class);
    assertThat(blocked)
        .filteredOn(
            future ->
                future.getNow(null) instanceof Outcome.Refused refused
                    && refused.code() == ErrorCode.CONTRACT_FAILED)
        .hasSizeLessThan(8);
    for (NodeDirectory peer : peers) {
      assertThat(countChildren(peer, "FUNCTIONS")).isLessThanOrEqualTo(MAX_FUNCTION_PROCESS_COUNT);
      assertThat(countChildren(peer, "INSPECTION"))
          .isLessThanOrEqualTo(MAX_INSPECTION_PROCESS_COUNT);
    }
  }

  private long countChildren(NodeDirectory peer, String purpose) throws IOException {
    long pid = cluster.getProcesses().findPid(peer.loadSettings().name()).orElseThrow();
    return ProcessHandle.of(pid)
        .orElseThrow()
        .children()
        .flatMap(child -> child.info().commandLine().stream())
        .filter(commandLine -> commandLine.contains("-Dwuhollow.purpose=" + purpose))
        .count();
  }

  /** Submits operations one by one, all of which must commit, and returns their count. */
  private CompletableFuture<Long> startLoad(LedgerClient client, IntFunction<Operation> factory) {
    return CompletableFuture.supplyAsync(
        () ->
            IntStream.iterate(0, index -> index == 0 || !isLoadStopped.get(), index -> index + 1)
                .mapToLong(
                    index -> {
                      assertThat(client.submit(factory.apply(index)).join())
                          .isInstanceOf(Outcome.Committed.class);
                      return 1;
                    })
                .sum(),
        Thread::startVirtualThread);
  }

  private static CommandResult runOnPeer(NodeDirectory peer, String... words) {
    List<String> arguments = new ArrayList<>(List.of(words));
    arguments.addFirst("contract");
    arguments.addAll(List.of("--dir", peer.path().toString()));
    return CommandResult.runCommand(arguments);
  }

  private int querySample(String call) {
    return Integer.parseInt(
        cluster
            .runCommand("query --timeout-s 120 --as bank1 sample " + call)
            .assertSuccess()
            .output()
            .lines()
            .toList()
            .getLast());
  }

  private Outcome invokeSample(LedgerClient client, String function, String name, String value) {
    return submitSample(client, function, name, value, TestCluster.TIMEOUT).join();
  }

  private CompletableFuture<Outcome> submitSample(
      LedgerClient client, String function, String name, String value, Duration timeout) {
    return client.submit(
        createOperation("sample", function, Map.of(name, value)).withTimeout(timeout));
  }

  private Operation createOpening(String account) {
    return createOperation("grain", "open_account", Map.of("owner", "trader1", "account", account));
  }

  private Operation createOperation(
      String contract, String function, Map<String, String> arguments) {
    return Operation.of(admin, contract, function, arguments).withTimeout(TestCluster.TIMEOUT);
  }

  private Path createJar(Class<? extends Contract> contractClass) throws IOException {
    Path file = directory.resolve(contractClass.getSimpleName() + ".jar");
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(file))) {
      jar.putNextEntry(new JarEntry("META-INF/services/" + Contract.class.getName()));
      jar.write(contractClass.getName().getBytes(UTF_8));
      jar.putNextEntry(new JarEntry("META-INF/wuhollow/api/sample.yaml"));
      jar.write("functions: {create: {summary: Create a sample}}".getBytes(UTF_8));
      for (Class<?> member : SampleContract.class.getNestMembers()) {
        String entryName = member.getName().replace('.', '/') + ".class";
        jar.putNextEntry(new JarEntry(entryName));
        try (InputStream input = member.getResourceAsStream("/" + entryName)) {
          input.transferTo(jar);
        }
      }
    }
    return file;
  }
}
