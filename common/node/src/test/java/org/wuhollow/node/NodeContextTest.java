package org.wuhollow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.core.config.GenesisApprovals;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.transport.ApprovalFiles;

class NodeContextTest {
  private NodeDirectory node;

  @BeforeEach
  void generateNetwork(@TempDir Path directory) throws IOException {
    var specification = new NetworkSpecification().setOrganizationCount(1).setOrdererCount(1);
    node = NetworkGenerator.generate(directory, specification).getNode("trader1-peer1");
  }

  @Test
  void monitoringReportsTheSuppliedStatus() throws Exception {
    try (NodeContext context = NodeContext.open(node)) {
      assertThat(sendGet("/health/live").statusCode()).isEqualTo(200);
      assertThat(sendGet("/health/ready").statusCode()).isEqualTo(503);
      assertThat(sendGet("/status").body()).contains("\"height\":null");
      assertThat(sendGet("/metrics").body()).contains("wuhollow_node_height NaN");

      context.setStatusSupplier(() -> new NodeStatus(true, 7, "ab", false, Map.of("lag", 1)));

      assertThat(sendGet("/health/ready").statusCode()).isEqualTo(200);
      assertThat(sendGet("/status").body())
          .contains("\"state\":\"ready\"", "\"height\":7", "\"commit_hash\":\"ab\"", "\"lag\":1");
      assertThat(sendGet("/metrics").body())
          .contains("wuhollow_node_height 7", "process_cpu_time_ns_total");
      assertThat(sendGet("/other").statusCode()).isEqualTo(404);
    }
  }

  @Test
  void approvalByAKeyOfAMissingUpdateNamesTheUpdatesFile() throws IOException {
    ApprovalFiles.writeApproval(
        node.getGenesisApprovalFile(),
        GenesisApprovals.createApproval(
            node.loadGenesisConfiguration().getNetworkId(), 1, SigningKey.generate()));

    assertThatThrownBy(() -> NodeContext.open(node))
        .hasMessageContaining("updates.bin is missing or outdated")
        .hasMessageNotContaining("holds no signature");
  }

  @Test
  void laterFatalErrorReportsTheFirst() throws IOException {
    List<Throwable> fatalErrors = new ArrayList<>();
    var firstError = new IOException("No space left on device");

    try (NodeContext context = NodeContext.open(node, Clock.systemUTC(), fatalErrors::add)) {
      context.reportFatalError(firstError);
      context.reportFatalError(new IllegalStateException("the log is closed"));
    }

    assertThat(fatalErrors).containsExactly(firstError, firstError);
  }

  @Test
  void errorsDuringAnAbortedStartDoNotReplaceItsCause() throws IOException {
    List<Throwable> fatalErrors = new ArrayList<>();
    var startFailure = new IOException("No space left on device");

    try (NodeContext context = NodeContext.open(node, Clock.systemUTC(), fatalErrors::add)) {
      context.abortStart(
          () -> {
            context.reportFatalError(new IllegalStateException("a thread failed"));
            throw new IOException("the cleanup failed");
          },
          startFailure);
    }

    assertThat(fatalErrors).containsExactly(startFailure);
  }

  @Test
  void directoryIsLockedUntilTheContextCloses() throws IOException {
    try (NodeContext _ = NodeContext.open(node)) {
      assertThatThrownBy(() -> NodeContext.open(node))
          .hasMessageContaining("in use by process " + ProcessHandle.current().pid());
    }
    assertThat(DirectoryLock.findOwnerPid(node.path())).isEmpty();
    NodeContext.open(node).close();
  }

  @Test
  void portInUseIsReportedAndReleasesTheLock() throws IOException {
    int port = node.loadSettings().monitoringPort();
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> NodeContext.open(node)).hasMessageContaining("127.0.0.1:" + port);
    }
    assertThat(DirectoryLock.findOwnerPid(node.path())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "listen_host | listen_hots: a | unknown setting 'listen_hots'",
        "listen_port | listen_port: 70000 | listen_port is 70000",
        "listen_port | listen_port: abc | bad value for listen_port",
        "role | role: judge | bad value for role: it must be one of [peer, orderer]",
        "catch_up_mode | catch_up_mode: 1 | bad value for catch_up_mode",
        "catch_up_mode | catch_up_mode: [a] | bad value for catch_up_mode",
        "listen_host | listen_host: {a: b} | bad value for listen_host",
        "listen_port | listen_port: 1.5 | bad value for listen_port: it must be an integer",
        "listen_port | listen_port: 07050 | is an octal number",
        "memory_budget_mib | memory_budget_mib: \"\" | bad value for memory_budget_mib",
        "catch_up_mode | --- | several documents",
        "name | '' | setting 'name' needs a value",
        "name | node_id: 5 | Duplicate field 'node_id'",
        "name | name: [ | invalid YAML"
      })
  void badSettingIsNamed(String setting, String replacement, String expectedMessage)
      throws IOException {
    String text = Files.readString(node.getSettingsFile());
    Files.writeString(
        node.getSettingsFile(), text.replaceFirst("(?m)^" + setting + ":.*$", replacement));

    assertThatThrownBy(node::loadSettings).hasMessageContaining(expectedMessage);
  }

  private HttpResponse<String> sendGet(String path) throws IOException, InterruptedException {
    URI uri = URI.create("http://127.0.0.1:" + node.loadSettings().monitoringPort() + path);
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
