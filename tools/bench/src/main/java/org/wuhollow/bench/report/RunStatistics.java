package org.wuhollow.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Everything that a run counts, in a form that adds up across load hosts. Not thread-safe. */
public final class RunStatistics {
  private static final int MAX_REASON_COUNT = 200;
  private static final int MAX_REASON_LENGTH = 240;
  private static final Pattern VARIABLE_TOKEN = Pattern.compile("\\b\\w*\\d\\w*");

  /** The classes of the measured phases. The last two hold delays, recorded as commits. */
  public enum Series {
    WRITES,
    HOT,
    EXACT,
    /** Writes that no organization of {@code --affected} calls or guards. */
    UNAFFECTED,
    POINT_READS,
    RANGE_READS,
    REFUSAL_DELAY,
    DISPATCH_DELAY
  }

  public enum Counter {
    REDRAWS,
    SUBSTITUTIONS,
    CHAINED,
    RACES,
    DUPLICATES,
    /** Commits notified more than a second after the schedule ended. They are not goodput. */
    LATE_COMMITS
  }

  /** One second: the writes that arrived in it, and the number of commits notified in it. */
  public static final class Window {
    public final Tally arrivals = Tally.createCompact();
    public final Tally unaffected = Tally.createCompact();
    public final StageTally committedStages = new StageTally();
    public long notifiedCommitCount;
  }

  private final Map<Series, Tally> series = new EnumMap<>(Series.class);
  private final Map<String, Tally> organizations = new TreeMap<>();
  private final Map<String, Tally> functions = new TreeMap<>();
  private final Map<Counter, Long> counters = new EnumMap<>(Counter.class);
  private final Map<String, Long> reasons = new TreeMap<>();
  private final Map<String, PeerUsage> peers = new TreeMap<>();
  private final List<Window> windows = new ArrayList<>();
  private final List<PhaseStatistics> phases = new ArrayList<>();
  private final StageStatistics stages = new StageStatistics();
  private List<String> affectedOrganizations = List.of();
  private String lastMessage = "";
  private String lastTemplate = "";

  public void setAffectedOrganizations(List<String> names) {
    affectedOrganizations = names;
  }

  List<String> getAffectedOrganizations() {
    return affectedOrganizations;
  }

  public Tally getTally(Series name) {
    return series.computeIfAbsent(name, _ -> new Tally());
  }

  public Tally getOrganizationTally(String name) {
    return organizations.computeIfAbsent(name, _ -> new Tally());
  }

  public Tally getFunctionTally(String name) {
    return functions.computeIfAbsent(name, _ -> new Tally());
  }

  /** Returns the stages of the measured phases. */
  public StageStatistics getStages() {
    return stages;
  }

  public Window getWindow(int second) {
    while (windows.size() <= second) {
      windows.add(new Window());
    }
    return windows.get(second);
  }

  public PhaseStatistics getPhase(int index) {
    while (phases.size() <= index) {
      phases.add(new PhaseStatistics());
    }
    return phases.get(index);
  }

  public void recordDelay(Series name, long delayNanos) {
    getTally(name).recordDelay(delayNanos);
  }

  public void addCount(Counter counter, long count) {
    counters.merge(counter, count, Long::sum);
  }

  public long getCount(Counter counter) {
    return counters.getOrDefault(counter, 0L);
  }

  /** Groups messages that differ only in numbers and IDs. */
  public void recordReason(Outcome outcome, String message) {
    // Overload repeats one message at a rate at which the pattern would slow the generator.
    if (!message.equals(lastMessage)) {
      lastMessage = message;
      String prefix = message.substring(0, Math.min(message.length(), MAX_REASON_LENGTH));
      lastTemplate = VARIABLE_TOKEN.matcher(prefix).replaceAll("#");
    }
    addReason(toFieldName(outcome) + ": " + lastTemplate, 1);
  }

  private void addReason(String reason, long count) {
    boolean hasCapacity = reasons.size() < MAX_REASON_COUNT || reasons.containsKey(reason);
    reasons.merge(hasCapacity ? reason : "other", count, Long::sum);
  }

  /** Keeps the first usage of a peer that several load hosts sampled. */
  public void recordPeerUsage(String peerName, PeerUsage usage) {
    peers.putIfAbsent(peerName, usage);
  }

  Map<String, Tally> getOrganizations() {
    return organizations;
  }

  Map<String, Tally> getFunctions() {
    return functions;
  }

  public Map<String, Long> getReasons() {
    return reasons;
  }

  Map<String, PeerUsage> getPeers() {
    return peers;
  }

  List<PhaseStatistics> getPhases() {
    return phases;
  }

  List<Window> getWindows() {
    return windows;
  }

  static String toFieldName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  ObjectNode toJson() {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    for (Series name : Series.values()) {
      json.set(toFieldName(name), getTally(name).toJson());
    }
    for (Counter counter : Counter.values()) {
      json.put(toFieldName(counter), getCount(counter));
    }
    ObjectNode organizationsJson = json.putObject("organizations");
    organizations.forEach((name, tally) -> organizationsJson.set(name, tally.toJson()));
    ObjectNode functionsJson = json.putObject("functions");
    functions.forEach((name, tally) -> functionsJson.set(name, tally.toJson()));
    json.set("stages", stages.toJson());
    json.set("affected_organizations", Report.MAPPER.valueToTree(affectedOrganizations));
    json.set("reasons", Report.MAPPER.valueToTree(reasons));
    json.set("peers", Report.MAPPER.valueToTree(peers));
    json.putArray("phases").addAll(phases.stream().map(PhaseStatistics::toJson).toList());
    ArrayNode windowsJson = json.putArray("windows");
    for (Window window : windows) {
      ObjectNode windowJson = window.arrivals.toJson().put("notified", window.notifiedCommitCount);
      windowJson.set("stages", window.committedStages.toJson());
      if (!affectedOrganizations.isEmpty()) {
        windowJson.set("unaffected", window.unaffected.toJson());
      }
      windowsJson.add(windowJson);
    }
    return json;
  }

  void addJson(JsonNode json) throws IOException {
    affectedOrganizations =
        json.path("affected_organizations").valueStream().map(JsonNode::asText).toList();
    for (Series name : Series.values()) {
      if (name != Series.UNAFFECTED || !affectedOrganizations.isEmpty()) {
        getTally(name).addJson(json.required(toFieldName(name)));
      }
    }
    for (Counter counter : Counter.values()) {
      addCount(counter, json.required(toFieldName(counter)).asLong());
    }
    for (var entry : json.required("organizations").properties()) {
      getOrganizationTally(entry.getKey()).addJson(entry.getValue());
    }
    for (var entry : json.required("functions").properties()) {
      getFunctionTally(entry.getKey()).addJson(entry.getValue());
    }
    for (var entry : json.required("reasons").properties()) {
      addReason(entry.getKey(), entry.getValue().asLong());
    }
    for (var entry : json.required("peers").properties()) {
      recordPeerUsage(entry.getKey(), Report.MAPPER.treeToValue(entry.getValue(), PeerUsage.class));
    }
    stages.addJson(json.required("stages"));
    JsonNode phasesJson = json.required("phases");
    for (int index = 0; index < phasesJson.size(); index++) {
      getPhase(index).addJson(phasesJson.get(index));
    }
    JsonNode windowsJson = json.required("windows");
    for (int second = 0; second < windowsJson.size(); second++) {
      Window window = getWindow(second);
      window.arrivals.addJson(windowsJson.get(second));
      if (!affectedOrganizations.isEmpty()) {
        window.unaffected.addJson(windowsJson.get(second).required("unaffected"));
      }
      window.committedStages.addJson(windowsJson.get(second).required("stages"));
      window.notifiedCommitCount += windowsJson.get(second).required("notified").asLong();
    }
  }
}
