package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.cluster.LocalGateways;
import org.wuhollow.gateway.server.ServerLimits;
import org.wuhollow.system.TestCluster;

/** A gateway process whose heap is far smaller than what its event consumers have yet to read. */
class SmallHeapGatewayTest {
  private static final int RECEIPT_COUNT = 1_000;
  private static final int SLOW_CONSUMER_COUNT = 40;

  private record SlowConsumer(long startNanos, Stream<String> lines) {}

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
        List<SlowConsumer> slowConsumers = new ArrayList<>();
        for (int index = 0; index < SLOW_CONSUMER_COUNT; index++) {
          slowConsumers.add(
              new SlowConsumer(
                  System.nanoTime(),
                  client.send(request, HttpResponse.BodyHandlers.ofLines()).body()));
        }

        List<String> cursors = new ArrayList<>();
        readCursors(client.send(request, HttpResponse.BodyHandlers.ofLines()).body(), cursors);
        assertThat(cursors).hasSize(RECEIPT_COUNT).doesNotHaveDuplicates();
        assertThat(resumeConsumer(slowConsumers.getFirst(), client, request)).isEqualTo(cursors);
        assertThat(resumeConsumer(slowConsumers.getLast(), client, request)).isEqualTo(cursors);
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

  /** On a busy machine, the consumer can have paused for longer than the gateway's idle timeout. */
  private static List<String> resumeConsumer(
      SlowConsumer consumer, HttpClient client, HttpRequest request)
      throws IOException, InterruptedException {
    List<String> cursors = new ArrayList<>();
    Throwable disconnect = catchThrowable(() -> readCursors(consumer.lines(), cursors));
    if (disconnect != null) {
      assertThat(disconnect).isInstanceOf(UncheckedIOException.class);
    }
    if (cursors.size() < RECEIPT_COUNT) {
      assertThat(Duration.ofNanos(System.nanoTime() - consumer.startNanos()))
          .as("the age of the disconnected stream")
          .isGreaterThan(ServerLimits.createDefaults().idleTimeout());
      HttpRequest resumption =
          HttpRequest.newBuilder(request, (_, _) -> true)
              .header("Last-Event-ID", cursors.isEmpty() ? "start" : cursors.getLast())
              .build();
      readCursors(client.send(resumption, HttpResponse.BodyHandlers.ofLines()).body(), cursors);
    }
    return cursors;
  }

  private static void readCursors(Stream<String> lines, List<String> cursors) {
    assertTimeoutPreemptively(
        TestCluster.TIMEOUT,
        () ->
            lines
                .peek(line -> assertThat(line).isNotEqualTo("event: problem"))
                .filter(line -> line.startsWith("data: ") && line.contains("issue_receipt"))
                .limit((long) RECEIPT_COUNT - cursors.size())
                .map(
                    line ->
                        TestGateway.parseJson(line.substring("data: ".length()))
                            .path("cursor")
                            .asText())
                .forEach(cursors::add));
  }
}
