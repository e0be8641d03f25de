package org.wuhollow.grain.model;

/**
 * A warehouse's location. It has no stored guards.
 *
 * @param hasCanonicalTickets true if the warehouse had no site under version 1 of the contract, so
 *     that the keys of all its lots are {@linkplain Tickets#canonicalize canonical}
 */
public record Site(String location, String license, WeightUnit unit, boolean hasCanonicalTickets) {
  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    writer.writeText(location);
    writer.writeText(license);
    writer.writeEnum(unit);
    writer.writeBoolean(hasCanonicalTickets);
    return writer.toBytes();
  }

  public static Site decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    return new Site(
        reader.readText(),
        reader.readText(),
        reader.readEnum(WeightUnit.VALUES),
        reader.hasMoreFields() && reader.readBoolean());
  }
}
