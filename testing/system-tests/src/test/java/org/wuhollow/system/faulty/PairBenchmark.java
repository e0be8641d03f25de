package org.wuhollow.system.faulty;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Measures pairs of behaviors, one after the other, and prints a table. The arguments are a new
 * directory, the rate, the seconds per pair, and pairs of the form {@code leader/successor}. The
 * pair {@code kill} kills both, and must be last.
 */
public final class PairBenchmark {
  private static final long WARMUP_MS = 12_000;
  private static final long PAUSE_MS = 1_000;
  private static final int RECOVERED_WINDOW_COUNT = 3;

  private record Run(String pair, long startTimeMs, boolean isLeaderReplaced) {}

  private PairBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    int durationS = Integer.parseInt(arguments[2]);
    try (var cluster = new FaultyCluster(Files.createDirectories(Path.of(arguments[0])))) {
      cluster.start(4, Integer.parseInt(arguments[1]));
      Thread.sleep(WARMUP_MS);
      List<Run> runs = new ArrayList<>();
      for (String pair : List.of(arguments).subList(3, arguments.length)) {
        cluster.assignBehaviors("");
        Thread.sleep(PAUSE_MS);
        runs.add(runPair(cluster, pair, durationS));
      }
      Thread.sleep(2 * PAUSE_MS);
      JsonNode report = cluster.stopLoadAndAudit();
      System.out.println(
          "audit passed; refused " + report.path("refused") + " " + report.path("failure_reasons"));
      runs.forEach(run -> printRun(run, report, durationS));
    }
  }

  private static Run runPair(FaultyCluster cluster, String pair, int durationS) throws Exception {
    List<String> names = cluster.findLeaderAndSuccessor();
    long startTimeMs = System.currentTimeMillis();
    if (pair.equals("kill")) {
      cluster.killNodes(names);
    } else {
      cluster.assignBehaviors(names.get(0) + "=" + pair.replace("/", " " + names.get(1) + "="));
    }
    Thread.sleep(durationS * 1000L);
    return new Run(pair, startTimeMs, !names.contains(cluster.findLeaderAndSuccessor().getFirst()));
  }

  private static void printRun(Run run, JsonNode report, int durationS) {
    long firstIndex = (run.startTimeMs() - report.at("/run/start_time_ms").asLong()) / 1000;
    // A null percentile stands for refused or unresolved operations.
    List<Long> p99Ms =
        report
            .path("windows")
            .valueStream()
            .skip(firstIndex)
            .limit(durationS)
            .map(window -> window.at("/p99_ms").asLong(99_999))
            .toList();
    System.out.printf(
        "%s: correct_leader=%b worst_p99_ms=%d final_p99_ms=%d %s%n",
        run.pair(),
        run.isLeaderReplaced(),
        Collections.max(p99Ms),
        Collections.max(p99Ms.subList(p99Ms.size() - RECOVERED_WINDOW_COUNT, p99Ms.size())),
        p99Ms);
  }
}
