package org.wuhollow.chaos;

import java.util.List;
import java.util.Locale;

/**
 * One fault of a round.
 *
 * @param targets peer names, and orderers as {@link #formatOrdererTarget} gives them
 * @param startMs the delay after the start of the round
 * @param parameter the clock offset in ms, the fsync delay in ms, the file size limit in bytes, or
 *     the seed of a power loss or of a damaged file; 0 for the other kinds
 * @param subdirectory the part of {@code data/} in which a file is damaged; empty for any
 */
public record Fault(
    FaultKind kind,
    List<String> targets,
    long startMs,
    long durationMs,
    long parameter,
    String subdirectory) {
  public Fault {
    targets = List.copyOf(targets);
  }

  public Fault(
      FaultKind kind, List<String> targets, long startMs, long durationMs, long parameter) {
    this(kind, targets, startMs, durationMs, parameter, "");
  }

  /** Names an orderer by its distance from the one that leads when the round starts. */
  public static String formatOrdererTarget(int distanceFromLeader) {
    return distanceFromLeader == 0 ? "leader" : "leader+" + distanceFromLeader;
  }

  @Override
  public String toString() {
    String detail =
        switch (kind) {
          case CLOCK_SKEW, SLOW_DISK -> " by " + parameter + " ms";
          case FULL_DISK -> " at " + parameter + " bytes";
          case POWER_LOSS, DAMAGED_FILE, RESTART_ALL -> " with seed " + parameter;
          default -> "";
        };
    return String.format(
        Locale.ROOT,
        "at %.1f s for %.1f s: %s %s%s",
        startMs / 1e3,
        durationMs / 1e3,
        kind,
        String.join(",", targets),
        detail);
  }
}
