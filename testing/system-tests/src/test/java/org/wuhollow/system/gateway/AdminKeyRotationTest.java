package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.Query;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.EventFilter;
import org.wuhollow.client.reader.EventStream;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.governance.ProposalFile;
import org.wuhollow.system.TestCluster;

/** Admin tokens and loaded admins follow a rotation of the admin key. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AdminKeyRotationTest {
  private final AtomicLong minHeight = new AtomicLong();
  private Path directory;
  private Path bankDirectory;
  private TestCluster cluster;
  private TestGateway gateway;
  private String governanceToken;

  @BeforeAll
  void startNetwork(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster.startCluster("--orderers", "1").assertSuccess();
    bankDirectory = cluster.getDirectory().getOrganizationPath("bank1");
    gateway = new TestGateway(cluster, "bank1", minHeight);
    governanceToken = TestGateway.createToken(cluster, "--governance --as bank1");
    gateway.commitCall("open_account owner=trader1 account=main");
  }

  @AfterAll
  void auditAndStopNetwork() throws IOException, InterruptedException {
    try (var _ = cluster) {
      gateway.close();
      cluster.assertConsistent();
    }
  }

  @BeforeEach
  void activateKey() throws Exception {
    // The command takes the configuration of any own peer, so each must have the last update.
    waitUntilCaughtUp();
    cluster.runCommand("member sync --as bank1").assertSuccess();
  }

  @Test
  void noRequestFailsDuringARotation() throws IOException {
    var isRotated = new AtomicBoolean();
    List<Future<?>> loops = new ArrayList<>();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (Callable<?> request : listRequests()) {
          loops.add(
              executor.submit(
                  () -> {
                    while (!isRotated.get()) {
                      request.call();
                      Thread.sleep(20);
                    }
                    return request.call();
                  }));
        }
        rotateKey("bank1");
      } finally {
        isRotated.set(true);
      }
    }
    assertAll(loops.stream().map(loop -> loop::get));
  }

  @Test
  void everyRouteWorksBeforeTheKeyIsActivated() throws IOException {
    rotateKey("trader1");
    assertAll(listRequests().stream().map(request -> request::call));
    var draft =
        (ObjectNode)
            postJson("governance/draft", "{\"change\":\"suspend\",\"organization\":\"shipper1\"}");
    postJson("governance/approve", draft.retain("proposal").toString());
  }

  @Test
  void onlyAnAdminWhoseDirectoryHasTheNewKeyKeepsAccess() throws Exception {
    Path copyDirectory = directory.resolve("copy");
    copyKeys(copyDirectory);
    ClientIdentity loaded = ClientIdentity.load(bankDirectory, "admin");
    ClientIdentity copied = ClientIdentity.load(copyDirectory, "admin");
    var explicit = new ClientIdentity("admin", loaded.signingKey());
    try (LedgerClient client = LedgerClient.open(bankDirectory);
        LedgerReader reader = LedgerReader.open(bankDirectory, client)) {
      long height = rotateKey("trader1");
      client.evaluate(createQuery(loaded).withMinHeight(height)).join();
      assertAccepted(client, reader, loaded);
      assertRefused(client, reader, explicit);
      assertRefused(client, reader, copied);

      activateKey();
      copyKeys(copyDirectory);
      assertAccepted(client, reader, copied);
      assertRefused(client, reader, explicit);
    }
  }

  @Test
  void newClientsLearnOfTheRotationFromARefusal() throws Exception {
    rotateKey("trader1");
    waitUntilCaughtUp();
    try (LedgerClient client = LedgerClient.open(bankDirectory);
        LedgerReader reader = LedgerReader.open(bankDirectory)) {
      assertAll(
          () -> client.evaluate(createQuery(ClientIdentity.load(bankDirectory, "admin"))).join(),
          () -> assertThat(reader.findBlock(1)).isPresent());
    }
  }

  @Test
  void refusalByAPeerWithoutTheClientsConfigurationIsNotFinal() throws Exception {
    String file = approveRotation();
    try (LedgerClient client = LedgerClient.open(bankDirectory)) {
      NetworkConfiguration rotated =
          client
              .refreshConfiguration()
              .join()
              .applyUpdate(new ProposalFile(Path.of(file)).readProposal().toSignedUpdate());
      var admin =
          new ClientIdentity(
              "admin",
              ClientIdentity.load(bankDirectory, "admin")
                  .selectSigningKey(rotated, client.getOrganizationId()));
      try (LedgerReader reader =
              LedgerReader.open(
                  bankDirectory, overrideResult(client, "getConfiguration", rotated));
          EventStream events =
              reader.withIdentity(admin).openEvents(EventCursor.atEndOfBlock(0), EventFilter.ALL)) {
        assertAll(
            () -> assertThat(events.pollEvent(Duration.ofSeconds(15))).isEmpty(),
            () ->
                assertThatThrownBy(() -> reader.findBlock(1))
                    .isInstanceOfSatisfying(
                        LedgerException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE)));
      }
    } finally {
      submitUpdate("bank1", file);
    }
  }

  @Test
  void refusalByAPeerBelowTheClientsHeightEndsNoEventStream() throws Exception {
    var identity = new ClientIdentity("unknown", SigningKey.generate());
    EventCursor start = EventCursor.atEndOfBlock(0);
    try (LedgerClient client = LedgerClient.open(bankDirectory);
        LedgerReader higherReader =
            LedgerReader.open(bankDirectory, overrideResult(client, "getHeight", 1_000_000L));
        LedgerReader reader = LedgerReader.open(bankDirectory, client);
        EventStream retried =
            higherReader.withIdentity(identity).openEvents(start, EventFilter.ALL);
        EventStream refused = reader.withIdentity(identity).openEvents(start, EventFilter.ALL)) {
      assertThat(retried.pollEvent(Duration.ofSeconds(5))).isEmpty();
      assertThatThrownBy(() -> refused.pollEvent(TestCluster.TIMEOUT))
          .isInstanceOfSatisfying(
              LedgerException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAUTHORIZED));
    }
  }

  private static LedgerClient overrideResult(
      LedgerClient client, String methodName, Object result) {
    return (LedgerClient)
        Proxy.newProxyInstance(
            LedgerClient.class.getClassLoader(),
            new Class<?>[] {LedgerClient.class},
            (_, method, arguments) ->
                method.getName().equals(methodName) ? result : method.invoke(client, arguments));
  }

  private static void assertAccepted(
      LedgerClient client, LedgerReader reader, ClientIdentity admin) {
    client.evaluate(createQuery(admin)).join();
    assertThat(client.cancel(admin, generateName(), TestCluster.TIMEOUT).join())
        .isInstanceOf(Outcome.Settled.class);
    assertThat(reader.withIdentity(admin).findBlock(1)).isPresent();
  }

  private static void assertRefused(
      LedgerClient client, LedgerReader reader, ClientIdentity admin) {
    assertThatThrownBy(() -> client.evaluate(createQuery(admin)).join())
        .hasMessageContaining("did not sign");
    assertThat(client.cancel(admin, generateName(), TestCluster.TIMEOUT).join())
        .isInstanceOfSatisfying(
            Outcome.Failed.class,
            failed -> assertThat(failed.code()).isEqualTo(ErrorCode.UNAUTHORIZED));
    assertThatThrownBy(() -> reader.withIdentity(admin).findBlock(1))
        .hasMessageContaining("another key");
  }

  private static Query createQuery(ClientIdentity admin) {
    return Query.of(admin, "identity", "list_identities", Map.of())
        .withTimeout(TestCluster.TIMEOUT);
  }

  private void waitUntilCaughtUp() throws IOException, InterruptedException {
    var processes = cluster.getProcesses();
    processes.waitUntilCaughtUp(processes.listNodeNames(), TestCluster.TIMEOUT);
  }

  private void copyKeys(Path targetDirectory) throws IOException {
    Files.createDirectories(targetDirectory.resolve("keys"));
    for (String name : List.of("keys/tls.pem", "keys/admin.key")) {
      Files.copy(
          bankDirectory.resolve(name),
          targetDirectory.resolve(name),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  /** Each request asserts its own success. */
  private List<Callable<?>> listRequests() {
    List<Callable<?>> requests = new ArrayList<>();
    for (String path :
        List.of(
            "blocks",
            "blocks/1",
            "session",
            "network",
            "metrics",
            "governance",
            "contracts/grain/reports/holdings",
            "contracts/identity/queries/list_identities")) {
      requests.add(() -> gateway.readPath("/v1/" + path));
    }
    for (String kind : List.of("transactions", "previews")) {
      requests.add(
          () ->
              postJson(
                  "contracts/grain/" + kind + "/open_account",
                  "{\"owner\":\"trader1\",\"account\":\"" + generateName() + "\"}"));
    }
    requests.add(
        () ->
            Curl.sendRequest(
                    "--request",
                    "POST",
                    "--oauth2-bearer",
                    governanceToken,
                    "--header",
                    "Timeout-Seconds: " + TestCluster.TIMEOUT.toSeconds(),
                    gateway.getUrl() + "/v1/references/cancel?key=" + generateName())
                .assertSuccess());
    return requests;
  }

  private JsonNode postJson(String path, String body) {
    return gateway
        .postJson("/v1/" + path, TestGateway.parseJson(body), governanceToken)
        .assertSuccess();
  }

  /** Returns the update's height. Only bank1's own submission activates the key. */
  private long rotateKey(String submitter) throws IOException {
    return submitUpdate(submitter, approveRotation());
  }

  /** Returns the proposal's file. */
  private String approveRotation() throws IOException {
    String file = directory.resolve(generateName()).toString();
    cluster.runCommand("config propose rotate-keys --admin --as bank1 --out", file).assertSuccess();
    for (String name : List.of("shipper1", "bank1", "trader1")) {
      cluster.runCommand("config sign --as " + name, file).assertSuccess();
    }
    return file;
  }

  private long submitUpdate(String submitter, String file) throws IOException {
    long height =
        cluster
            .runCommand("config submit --json --as " + submitter, file)
            .assertSuccess()
            .parseJson()
            .path("height")
            .asLong();
    minHeight.accumulateAndGet(height, Math::max);
    return height;
  }

  private static String generateName() {
    return UUID.randomUUID().toString().substring(24);
  }
}
