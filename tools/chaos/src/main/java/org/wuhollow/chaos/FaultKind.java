package org.wuhollow.chaos;

import java.util.Locale;

/** The faults that docs/reference/chaos.md describes. */
public enum FaultKind {
  KILL,
  POWER_LOSS,
  PAUSE,
  PARTITION,
  PARTITION_INBOUND,
  PARTITION_OUTBOUND,
  OLD_DISK,
  EMPTY_DISK,
  SLOW_DISK,
  FULL_DISK,
  DAMAGED_FILE,
  CLOCK_SKEW,
  RESTART_ALL;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
