package org.wuhollow.grain.model;

/** Names a cash account. */
public record Account(int bankId, int ownerId, String currency, String name) {
  public String buildKey() {
    return GrainKeys.buildAccountKey(bankId, ownerId, currency, name);
  }
}
