package org.wuhollow.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/** The writes that arrived in one phase of the workload. Not thread-safe. */
public final class PhaseStatistics {
  public final Tally arrivals = new Tally();
  public final Tally hot = Tally.createCompact();
  public final Tally exact = Tally.createCompact();
  public final StageStatistics stages = new StageStatistics();
  public long notifiedCommitCount;
  public double durationS;

  final Tally refusalDelays = new Tally();
  final Map<String, Tally> organizations = new TreeMap<>();

  public Tally getOrganizationTally(String name) {
    return organizations.computeIfAbsent(name, _ -> Tally.createCompact());
  }

  public void recordRefusal(long delayNanos) {
    refusalDelays.recordDelay(delayNanos);
  }

  ObjectNode toJson() {
    ObjectNode json =
        arrivals.toJson().put("notified", notifiedCommitCount).put("duration_s", durationS);
    json.set("stages", stages.toJson());
    json.set("hot", hot.toJson());
    json.set("exact", exact.toJson());
    json.set("refusal_delay", refusalDelays.toJson());
    ObjectNode organizationsJson = json.putObject("organizations");
    organizations.forEach((name, tally) -> organizationsJson.set(name, tally.toJson()));
    return json;
  }

  void addJson(JsonNode json) throws IOException {
    arrivals.addJson(json);
    notifiedCommitCount += json.required("notified").asLong();
    durationS = json.required("duration_s").asDouble();
    stages.addJson(json.required("stages"));
    hot.addJson(json.required("hot"));
    exact.addJson(json.required("exact"));
    refusalDelays.addJson(json.required("refusal_delay"));
    for (var entry : json.required("organizations").properties()) {
      getOrganizationTally(entry.getKey()).addJson(entry.getValue());
    }
  }
}
