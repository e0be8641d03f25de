package org.wuhollow.chaos;

import java.util.List;
import java.util.StringJoiner;

/**
 * Rounds of concurrent faults. No node has two faults in one round.
 *
 * @param gateways the names of the gateways that carry one organization's load, if any
 */
public record Schedule(List<List<Fault>> rounds, List<String> gateways) {
  public Schedule {
    rounds = List.copyOf(rounds);
  }

  public Schedule(List<List<Fault>> rounds) {
    this(rounds, List.of());
  }

  public String formatText() {
    var lines = new StringJoiner("\n");
    for (int index = 0; index < rounds.size(); index++) {
      lines.add("Round " + (index + 1));
      rounds.get(index).forEach(fault -> lines.add("  " + fault));
    }
    return lines.toString();
  }
}
