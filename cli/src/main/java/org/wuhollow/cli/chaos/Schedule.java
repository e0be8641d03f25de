package org.wuhollow.cli.chaos;

import java.util.List;
import java.util.StringJoiner;

/** Rounds of concurrent faults. No node has two faults in one round. */
public record Schedule(List<List<Fault>> rounds) {
  public Schedule {
    rounds = List.copyOf(rounds);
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
