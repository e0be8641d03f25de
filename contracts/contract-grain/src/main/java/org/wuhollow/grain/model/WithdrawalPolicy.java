package org.wuhollow.grain.model;

import java.util.List;

/** Whether a bank must confirm withdrawals. */
public enum WithdrawalPolicy {
  NONE,
  REQUIRED,
  /** For one owner, the policy of the whole bank; for the whole bank, NONE. */
  DEFAULT;

  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    writer.writeEnum(this);
    return writer.toBytes();
  }

  public static WithdrawalPolicy decode(byte[] value) {
    return new ValueReader(value).readEnum(List.of(values()));
  }
}
