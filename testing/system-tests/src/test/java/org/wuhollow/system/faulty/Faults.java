package org.wuhollow.system.faulty;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.NodeDefinition;

/** Which orderers are faulty now, and how. Faulty orderers collude. Thread-safe. */
final class Faults {
  private final NetworkConfiguration configuration;
  private final int selfId;
  private final List<Integer> ordererIds;
  private volatile Map<Integer, Set<Behavior>> behaviorsByOrderer = Map.of();

  Faults(NetworkConfiguration configuration, int selfId) {
    this.configuration = configuration;
    this.selfId = selfId;
    ordererIds = configuration.getOrderers().stream().map(NodeDefinition::getId).sorted().toList();
  }

  /**
   * Replaces all faults by {@code assignments}, each of the form {@code WHO=behavior+behavior}. WHO
   * is an orderer's name, {@code leader} for {@code leaderId}, or {@code next} for its successor.
   */
  void assignBehaviors(List<String> assignments, int leaderId) {
    Map<Integer, Set<Behavior>> parsed = new HashMap<>();
    for (String assignment : assignments) {
      String[] parts = assignment.split("=", 2);
      if (parts.length != 2) {
        throw new IllegalArgumentException("'" + assignment + "' is not WHO=behavior+behavior");
      }
      Set<Behavior> behaviors = EnumSet.noneOf(Behavior.class);
      for (String name : parts[1].split("\\+", -1)) {
        behaviors.add(Behavior.valueOf(name.toUpperCase(Locale.ROOT)));
      }
      parsed.put(resolveOrdererId(parts[0], leaderId), behaviors);
    }
    behaviorsByOrderer = parsed;
  }

  private int resolveOrdererId(String name, int leaderId) {
    return switch (name) {
      case "leader" -> leaderId;
      case "next" -> ordererIds.get((ordererIds.indexOf(leaderId) + 1) % ordererIds.size());
      default ->
          configuration.getOrderers().stream()
              .filter(orderer -> orderer.getName().equals(name))
              .findFirst()
              .orElseThrow(() -> new IllegalArgumentException("no orderer is named " + name))
              .getId();
    };
  }

  boolean isActive(Behavior behavior) {
    return hasBehavior(selfId, behavior);
  }

  boolean hasBehavior(int ordererId, Behavior behavior) {
    return behaviorsByOrderer.getOrDefault(ordererId, Set.of()).contains(behavior);
  }

  boolean isFaulty(int ordererId) {
    return behaviorsByOrderer.containsKey(ordererId);
  }

  /** Returns whether this orderer and {@code ordererId} are both faulty. */
  boolean colludesWith(int ordererId) {
    return isFaulty(selfId) && isFaulty(ordererId);
  }

  List<Integer> listCorrectIds() {
    return ordererIds.stream().filter(id -> !isFaulty(id)).toList();
  }

  /** Returns whether {@code ordererId} is one of the correct orderers that a quorum can omit. */
  boolean isVictim(int ordererId) {
    int index = listCorrectIds().indexOf(ordererId);
    return index >= 0 && index < ordererIds.size() - configuration.getOrdererQuorum();
  }
}
