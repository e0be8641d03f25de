package org.wuhollow.grain.model;

/** A bank's latest decision on the debits of an account. Only the bank guards it. */
public record Freeze(boolean isFrozen, String reason) {
  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    writer.writeBoolean(isFrozen);
    writer.writeText(reason);
    return writer.toBytes();
  }

  public static Freeze decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    return new Freeze(reader.readBoolean(), reader.readText());
  }
}
