package org.wuhollow.node;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** Whether a peer keeps the history from which it serves reports. */
public enum HistoryMode {
  /** If it is one of its member's two default peers for that, or a report finds those absent. */
  AUTO,
  ALWAYS,
  NEVER;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
