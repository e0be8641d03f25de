package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.system.TestCluster;

class LoweredLimitTest {
  @Test
  void onlyARepeatMayExceedALoweredTransactionLimit(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory.resolve("cluster"))) {
      cluster.startCluster("--orderers", "1").assertSuccess();
      var minHeight = new AtomicLong();
      try (var gateway = new TestGateway(cluster, "warehouse1", minHeight)) {
        gateway.commitCall("register_site site=ames unit=lb location=Iowa license=L");
        JsonNode original = issueReceipt(gateway, 1, "first").assertSuccess();
        String file = directory.resolve("limits").toString();
        cluster
            .runCommand("config propose limits max_transaction_bytes=4096 --as bank1 --out", file)
            .assertSuccess();
        for (String name : List.of("shipper1", "bank1", "trader1")) {
          cluster.runCommand("config sign --as " + name, file).assertSuccess();
        }
        JsonNode update =
            cluster.runCommand("config submit --json --as bank1", file).assertSuccess().parseJson();
        minHeight.set(update.path("height").asLong());

        JsonNode repeat = issueReceipt(gateway, 1, "first").assertSuccess();
        assertThat(repeat.path("replayed").asBoolean()).isTrue();
        assertThat(repeat.required("height")).isEqualTo(original.required("height"));
        assertThat(issueReceipt(gateway, 2, "first").body().path("detail").asText())
            .contains("other arguments");
        issueReceipt(gateway, 2, "second")
            .assertProblem(400, "invalid_request", "max_transaction_bytes is 4096");
      }
      cluster.assertConsistent();
    }
  }

  private static TestGateway.Answer issueReceipt(TestGateway gateway, int serial, String key) {
    String call =
        "issue_receipt site=ames owner=trader1 commodity=corn grade=2 gross=56000 serial=%s ticket=T%s memo=%s"
            .formatted(serial, serial, "x".repeat(6_000));
    return gateway.submitCall(call, "Idempotency-Key", key).join();
  }
}
