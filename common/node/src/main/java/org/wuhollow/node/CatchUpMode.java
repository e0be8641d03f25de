package org.wuhollow.node;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** How a peer that is behind reaches the head. */
public enum CatchUpMode {
  /** Whichever of the other two is predicted to be faster. */
  AUTO,
  REPLAY,
  SNAPSHOT;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
