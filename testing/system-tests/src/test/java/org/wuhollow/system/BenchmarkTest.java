package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.protocol.HistoryEvent;
import org.wuhollow.protocol.HistoryEvent.Result;
import org.wuhollow.protocol.HistoryEvent.Result.Kind;
import org.wuhollow.protocol.HistoryHeader;

/** Runs the benchmark on a real cluster, and audits its histories with and without faults. */
class BenchmarkTest {
  private static final String WORKLOAD =
      """
      key_count: 5000
      account_count: 100
      client_count: 20
      phases: [{duration_s: 1, rate: 20, warmup: true}, {duration_s: 4, rate: 60}]
      hot: {fraction: 0.1, read_fraction: 0.1}
      receipt_zipf: 0.8
      chain_fraction: 0.1
      race_fraction: 0.05
      duplicate_fraction: 0.1
      memo_bytes: {p50: 20, p99: 200}
      reads: {point_rate: 30, range_rate: 2}
      """;

  @TempDir Path directory;

  @Test
  void runsRepeatedlyAndInPartsAndPassesOnlyATruthfulHistory() throws Exception {
    String workload = Files.writeString(directory.resolve("w.yaml"), WORKLOAD).toString();
    try (var cluster = new TestCluster(directory.resolve("cluster"))) {
      cluster
          .startCluster("--orgs", "3", "--orderers", "1", "--workload", workload)
          .assertSuccess();

      JsonNode report = runBench(cluster, "whole", "--sdk-instances 5");
      assertThat(report.at("/reads/answered").asLong()).isPositive();
      assertThat(report.at("/windows")).hasSize(5);
      JsonNode viaGateway = runBench(cluster, "http", "--via gateway --affected bank1");
      assertThat(viaGateway.at("/reads/answered"))
          .as("%s", viaGateway.at("/failure_reasons"))
          .isEqualTo(viaGateway.at("/reads/offered"));
      assertThat(viaGateway.at("/unresolved").asLong()).isZero();
      assertThat(viaGateway.at("/unaffected/committed").asLong())
          .isPositive()
          .isLessThan(viaGateway.at("/committed").asLong());
      assertThat(viaGateway.at("/windows/2/unaffected/offered").asLong()).isPositive();
      assertThat(cluster.getDirectory().getOrganizationPath("bank1").resolve("tokens"))
          .isDirectoryNotContaining("glob:**.json");

      try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
        var first = executor.submit(() -> runBench(cluster, "part0", "--partition 0/2"));
        assertThat(runBench(cluster, "part1", "--partition 1/2").at("/organizations")).hasSize(1);
        assertThat(first.get().at("/organizations")).hasSize(2);
      }
      Files.writeString(Path.of(workload), WORKLOAD + "mix: {atomic_payment: 50}");
      assertThat(runBench(cluster, "atomic", "--sdk-instances 3").toString())
          .contains("atomic_payment");

      cluster
          .runCommand(
              "audit --history",
              getPath("atomic"),
              getPath("whole"),
              getPath("http"),
              getPath("part0"),
              getPath("part1"))
          .assertSuccess();
      assertPlantedFaultsAreFound(cluster);

      String larger = WORKLOAD.replace("client_count: 20", "client_count: 21");
      Files.writeString(Path.of(workload), larger);
      cluster.runCommand("bench --workload", workload).assertFailure("client_count is 21");
    }
  }

  private JsonNode runBench(TestCluster cluster, String history, String options)
      throws IOException {
    JsonNode report =
        cluster
            .runCommand(
                "bench --json --timeout-s 120 " + options,
                "--workload",
                getPath("w.yaml"),
                "--history",
                getPath(history))
            .assertSuccess()
            .parseJson();
    assertThat(report.at("/committed").asLong()).isPositive();
    assertThat(report.at("/rejected").asLong()).as("%s", report.at("/failure_reasons")).isZero();
    return report;
  }

  private void assertPlantedFaultsAreFound(TestCluster cluster) throws IOException {
    record Fault(Kind kind, UnaryOperator<Result.Builder> change, String expectedMessage) {}
    var faults =
        List.of(
            new Fault(Kind.COMMITTED, r -> r.setIndex(r.getIndex() + 1), "reported as VALID"),
            new Fault(Kind.ANSWERED, r -> r.setHeight(0), "its height fell"),
            new Fault(Kind.ANSWERED, BenchmarkTest::changeStatus, "differs from the state"));
    for (Fault fault : faults) {
      rewriteResults(fault.kind, fault.change);
      cluster.runCommand("audit --history", getPath("faulty")).assertFailure(fault.expectedMessage);
    }

    // One false result breaks two rules, and the report must list both.
    AtomicBoolean isChanged = new AtomicBoolean();
    rewriteResults(Kind.COMMITTED, r -> isChanged.getAndSet(true) ? r : r.setKind(Kind.FAILED));
    CommandResult audit = cluster.runCommand("audit --history", getPath("faulty"));
    assertThat(audit.assertFailure("FAILED before its last transaction").output())
        .contains("FAILED, but applied");
  }

  private static Result.Builder changeStatus(Result.Builder result) {
    return result.getIsCompressed()
        ? result
        : result.setValue(
            ByteString.copyFromUtf8(result.getValue().toStringUtf8().replace("live", "pledged")));
  }

  private void rewriteResults(Kind kind, UnaryOperator<Result.Builder> change) throws IOException {
    try (InputStream input = Files.newInputStream(directory.resolve("whole"));
        OutputStream output = Files.newOutputStream(directory.resolve("faulty"))) {
      output.write(input.readNBytes(8));
      HistoryHeader.parseDelimitedFrom(input).writeDelimitedTo(output);
      for (HistoryEvent event; (event = HistoryEvent.parseDelimitedFrom(input)) != null; ) {
        HistoryEvent.Builder copy = event.toBuilder();
        if (event.getResult().getKind() == kind) {
          copy.setResult(change.apply(event.getResult().toBuilder()));
        }
        copy.build().writeDelimitedTo(output);
      }
    }
  }

  private String getPath(String name) {
    return directory.resolve(name).toString();
  }
}
