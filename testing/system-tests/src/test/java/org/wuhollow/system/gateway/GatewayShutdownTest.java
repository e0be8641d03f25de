package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.system.TestCluster;

class GatewayShutdownTest {
  @Test
  void endsStreamsAndWaitsForTheCommitOfAnAdmittedTransaction(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.startCluster("--orgs", "3", "--orderers", "1", "--ordering", "raft").assertSuccess();
      try (var gateway = new TestGateway(cluster, "bank1", new AtomicLong())) {
        gateway.commitCall("open_account owner=trader1 account=first");
        waitForRequestMemory(gateway, false);
        CompletableFuture<TestGateway.Answer> answer;
        cluster.signalNode("orderer1", "STOP");
        try {
          answer = gateway.submitCall("open_account owner=trader1 account=second");
          waitForRequestMemory(gateway, true);
          URLConnection events =
              URI.create(gateway.getUrl() + "/v1/events").toURL().openConnection();
          events.setRequestProperty("Authorization", "Bearer " + gateway.getToken());
          try (InputStream stream = events.getInputStream()) {
            Thread.ofPlatform().start(gateway::close);
            assertThat(stream).asString(StandardCharsets.UTF_8).contains("the gateway is stopping");
          }
        } finally {
          cluster.signalNode("orderer1", "CONT");
        }
        answer.join().assertSuccess();
      }
    }
  }

  /** The request for the metrics itself reserves 2,048 bytes. */
  private static void waitForRequestMemory(TestGateway gateway, boolean hasOtherRequest)
      throws Exception {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    while (true) {
      try (InputStream input = URI.create(gateway.getUrl() + "/metrics").toURL().openStream()) {
        String metrics = new String(input.readAllBytes(), StandardCharsets.UTF_8);
        if (metrics.contains("wuhollow_gateway_request_memory_bytes 2048.0") != hasOtherRequest) {
          return;
        }
        assertThat(System.nanoTime() - deadlineNanos).as(metrics).isNegative();
      }
      Thread.sleep(20);
    }
  }
}
