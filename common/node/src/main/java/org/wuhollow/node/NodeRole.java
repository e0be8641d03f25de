package org.wuhollow.node;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

public enum NodeRole {
  PEER,
  ORDERER;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
