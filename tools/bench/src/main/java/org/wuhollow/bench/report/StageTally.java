package org.wuhollow.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.TreeMap;
import org.wuhollow.client.OperationTrace;
import org.wuhollow.client.OperationTrace.Event;
import org.wuhollow.client.OperationTrace.Stage;

/** The sum of the SDK's traces of one class of operations. Not thread-safe. */
@SuppressWarnings("EnumOrdinal") // Ordinals index arrays that never leave the process.
public final class StageTally {
  private static final Stage[] STAGES = Stage.values();
  private static final Event[] EVENTS = Event.values();
  private static final int MAX_SUMMARIZED_WAIT_COUNT = 20;

  private final long[] durationSumsMs = new long[STAGES.length];
  private final long[] eventCounts = new long[EVENTS.length];
  // Bounded by the stages times the network's nodes.
  private final Map<String, Long> longestWaitCounts = new TreeMap<>();
  private long operationCount;
  private long latencySumMicros;

  public void recordTrace(OperationTrace trace, long latencyNanos) {
    operationCount++;
    latencySumMicros += latencyNanos / 1000;
    for (Stage stage : STAGES) {
      durationSumsMs[stage.ordinal()] += trace.getDurationMs(stage);
    }
    for (Event event : EVENTS) {
      eventCounts[event.ordinal()] += trace.getCount(event);
    }
  }

  long getCount() {
    return operationCount;
  }

  /** Counts the stage of the longest wait, alone and with each of its nodes. */
  void recordLongestWait(OperationTrace trace) {
    String stageName = RunStatistics.toFieldName(trace.getLongestWaitStage());
    longestWaitCounts.merge(stageName, 1L, Long::sum);
    for (String nodeName : trace.getLongestWaitNodes()) {
      longestWaitCounts.merge(stageName + "@" + nodeName, 1L, Long::sum);
    }
  }

  /** Returns the mean of each stage. With {@code generator}, they add up to the mean latency. */
  ObjectNode summarizeMeans() {
    ObjectNode json = Report.MAPPER.createObjectNode();
    long generatorSumMs = latencySumMicros / 1000;
    for (Stage stage : STAGES) {
      json.put(RunStatistics.toFieldName(stage), computeMean(durationSumsMs[stage.ordinal()]));
      generatorSumMs -= durationSumsMs[stage.ordinal()];
    }
    return json.put("generator", computeMean(Math.max(0, generatorSumMs)));
  }

  ObjectNode summarize() {
    ObjectNode json = Report.MAPPER.createObjectNode().put("count", operationCount);
    json.set("mean_ms", summarizeMeans());
    putEventCounts(json.putObject("events"));
    ObjectNode waitsJson = json.putObject("longest_waits");
    longestWaitCounts.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MAX_SUMMARIZED_WAIT_COUNT)
        .forEach(entry -> waitsJson.put(entry.getKey(), entry.getValue()));
    return json;
  }

  private double computeMean(long sumMs) {
    return operationCount == 0 ? 0 : Math.round(10.0 * sumMs / operationCount) / 10.0;
  }

  private void putEventCounts(ObjectNode json) {
    for (Event event : EVENTS) {
      json.put(RunStatistics.toFieldName(event), eventCounts[event.ordinal()]);
    }
  }

  ObjectNode toJson() {
    ObjectNode json = Report.MAPPER.createObjectNode();
    json.put("count", operationCount).put("latency_sum_us", latencySumMicros);
    for (Stage stage : STAGES) {
      json.put(RunStatistics.toFieldName(stage), durationSumsMs[stage.ordinal()]);
    }
    putEventCounts(json);
    return json.set("longest_waits", Report.MAPPER.valueToTree(longestWaitCounts));
  }

  void addJson(JsonNode json) {
    operationCount += json.required("count").asLong();
    latencySumMicros += json.required("latency_sum_us").asLong();
    for (Stage stage : STAGES) {
      durationSumsMs[stage.ordinal()] += json.required(RunStatistics.toFieldName(stage)).asLong();
    }
    for (Event event : EVENTS) {
      eventCounts[event.ordinal()] += json.required(RunStatistics.toFieldName(event)).asLong();
    }
    for (var entry : json.required("longest_waits").properties()) {
      longestWaitCounts.merge(entry.getKey(), entry.getValue().asLong(), Long::sum);
    }
  }
}
