package org.wuhollow.grain.model;

import java.util.List;

/** Names a cash account. */
public record Account(int bankId, int ownerId, String currency, String name) {
  public String buildKey() {
    return GrainKeys.buildAccountKey(bankId, ownerId, currency, name);
  }

  /** Returns the members that may read the balance. */
  public List<Integer> listReaderIds() {
    return List.of(bankId, ownerId);
  }
}
