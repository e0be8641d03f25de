package org.wuhollow.node;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The implementations of a peer's state store. */
public enum StateStoreKind {
  SORTED_RUNS,

  /**
   * Gains block compression, so a state of compressible values needs less disk and page cache. Off
   * by default, because it validates grain transactions at about half the rate. Turn it on if the
   * state fits in memory only when compressed. See journal/state-store.md.
   */
  ROCKSDB;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
