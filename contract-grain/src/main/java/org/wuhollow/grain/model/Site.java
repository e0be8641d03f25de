package org.wuhollow.grain.model;

/** A warehouse's location. It has no stored guards. */
public record Site(String location, String license, WeightUnit unit) {
  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    writer.writeText(location);
    writer.writeText(license);
    writer.writeEnum(unit);
    return writer.toBytes();
  }

  public static Site decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    return new Site(reader.readText(), reader.readText(), reader.readEnum(WeightUnit.VALUES));
  }
}
