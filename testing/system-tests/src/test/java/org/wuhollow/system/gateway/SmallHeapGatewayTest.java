package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.cluster.LocalGateways;
import org.wuhollow.system.TestCluster;

/** A gateway process whose heap is far smaller than what its event consumers have yet to read. */
class SmallHeapGatewayTest {
  private static final int RECEIPT_COUNT = 1_000;
  private static final int SLOW_CONSUMER_COUNT = 40;

  @Test
  void slowConsumersStopNobodyAndMissNoEvent(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory.resolve("cluster"))) {
      cluster.startCluster("--orgs", "3").assertSuccess();
      cluster
          .invokeGrain("warehouse1", "register_site site=ames location=Iowa license=IA-1")
          .assertSuccess();
      importReceipts(cluster, directory.resolve("tickets.csv"));
      HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
      try (var gateways =
          new LocalGateways(
              cluster.getDirectory().loadOrganization("warehouse1").getPath(),
              1,
              List.of("-Xmx160m", "-XX:ActiveProcessorCount=2"))) {
        gateways.startProcess(0);
        gateways.waitUntilListening(0);
        HttpRequest request =
            HttpRequest.newBuilder(
                    gateways
                        .getEndpoint(0)
                        .url()
                        .resolve("/v1/events?after=start&function=issue_receipt"))
                .header("Authorization", "Bearer " + gateways.createToken("admin"))
                .header("Timeout-Seconds", Long.toString(TestCluster.TIMEOUT.toSeconds()))
                .build();
        List<Stream<String>> slowConsumers = new ArrayList<>();
        for (int index = 0; index < SLOW_CONSUMER_COUNT; index++) {
          slowConsumers.add(client.send(request, HttpResponse.BodyHandlers.ofLines()).body());
        }

        List<String> cursors =
            readCursors(client.send(request, HttpResponse.BodyHandlers.ofLines()).body());
        assertThat(cursors).hasSize(RECEIPT_COUNT).doesNotHaveDuplicates();
        assertThat(readCursors(slowConsumers.getFirst())).isEqualTo(cursors);
        assertThat(readCursors(slowConsumers.getLast())).isEqualTo(cursors);
      } finally {
        client.shutdownNow();
      }
    }
  }

  private static void importReceipts(TestCluster cluster, Path file) throws IOException {
    List<String> rows =
        new ArrayList<>(List.of("ticket,serial,site,owner,commodity,grade,gross,tare,memo"));
    for (int serial = 1; serial <= RECEIPT_COUNT; serial++) {
      rows.add(
          "T" + serial + "," + serial + ",ames,trader1,corn,2,80000,26480," + "m".repeat(16_000));
    }
    cluster
        .runCommand(
            "import tickets --as warehouse1 --timeout-s " + TestCluster.TIMEOUT.toSeconds(),
            Files.write(file, rows).toString())
        .assertSuccess();
  }

  private static List<String> readCursors(Stream<String> lines) {
    return assertTimeoutPreemptively(
        TestCluster.TIMEOUT,
        () ->
            lines
                .filter(line -> line.startsWith("data: ") && line.contains("issue_receipt"))
                .limit(RECEIPT_COUNT)
                .map(
                    line ->
                        TestGateway.parseJson(line.substring("data: ".length()))
                            .path("cursor")
                            .asText())
                .toList());
  }
}
