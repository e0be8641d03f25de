package org.wuhollow.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.function.Function;
import org.wuhollow.client.OperationTrace;

/** What the committed, the slow and the refused operations waited for. Not thread-safe. */
public final class StageStatistics {
  private static final long SLOW_LATENCY_NANOS = 1_000_000_000;

  private final StageTally committed = new StageTally();
  private final StageTally slow = new StageTally();
  private final StageTally refused = new StageTally();
  private final LatencyBuckets committedByLatency = new LatencyBuckets();

  public void recordTrace(Outcome outcome, OperationTrace trace, long latencyNanos) {
    if (outcome == Outcome.COMMITTED) {
      committed.recordTrace(trace, latencyNanos);
      committedByLatency.recordTrace(trace, latencyNanos);
      if (latencyNanos > SLOW_LATENCY_NANOS) {
        slow.recordTrace(trace, latencyNanos);
        slow.recordLongestWait(trace);
      }
    } else if (outcome == Outcome.REFUSED) {
      refused.recordTrace(trace, latencyNanos);
      refused.recordLongestWait(trace);
    }
  }

  ObjectNode summarize() {
    ObjectNode json = convertTallies(StageTally::summarize);
    json.set("median", committedByLatency.sumQuantiles(0.5, 0.5).summarize());
    json.set("slowest_percent", committedByLatency.sumQuantiles(0.99, 1).summarize());
    json.withObjectProperty("committed").remove("longest_waits");
    json.withObjectProperty("median").remove("longest_waits");
    return json;
  }

  ObjectNode toJson() {
    return convertTallies(StageTally::toJson).set("by_latency", committedByLatency.toJson());
  }

  private ObjectNode convertTallies(Function<StageTally, ObjectNode> converter) {
    ObjectNode json = Report.MAPPER.createObjectNode();
    json.set("committed", converter.apply(committed));
    json.set("slow", converter.apply(slow));
    return json.set("refused", converter.apply(refused));
  }

  void addJson(JsonNode json) {
    committed.addJson(json.required("committed"));
    slow.addJson(json.required("slow"));
    refused.addJson(json.required("refused"));
    // Reports of earlier releases lack it.
    committedByLatency.addJson(json.path("by_latency"));
  }
}
