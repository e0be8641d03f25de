package org.wuhollow.grain.model;

/** Fungible grain at one site. Receipts can be merged if their goods are equal. */
public record Goods(String site, Commodity commodity, String grade, WeightUnit unit) {
  void write(ValueWriter writer) {
    writer.writeText(site);
    commodity.write(writer);
    writer.writeText(grade);
    writer.writeEnum(unit);
  }

  static Goods read(ValueReader reader) {
    return new Goods(
        reader.readText(),
        Commodity.read(reader),
        reader.readText(),
        reader.readEnum(WeightUnit.VALUES));
  }
}
