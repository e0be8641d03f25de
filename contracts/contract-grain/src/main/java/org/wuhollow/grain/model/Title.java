package org.wuhollow.grain.model;

/** Names a document of title: a warehouse receipt or a bill of lading. */
public sealed interface Title {
  String buildKey();

  int getIssuerId();

  /** A warehouse receipt. */
  record OfReceipt(int warehouseId, long serial) implements Title {
    @Override
    public String buildKey() {
      return GrainKeys.buildReceiptKey(warehouseId, serial);
    }

    @Override
    public int getIssuerId() {
      return warehouseId;
    }

    void write(ValueWriter writer) {
      writer.writeNumber(warehouseId);
      writer.writeNumber(serial);
    }

    static OfReceipt read(ValueReader reader) {
      return new OfReceipt(reader.readInt(), reader.readNumber());
    }
  }

  /** A bill of lading. */
  record OfShipment(int shipperId, String shipment) implements Title {
    @Override
    public String buildKey() {
      return GrainKeys.buildShipmentKey(shipperId, shipment);
    }

    @Override
    public int getIssuerId() {
      return shipperId;
    }

    void write(ValueWriter writer) {
      writer.writeNumber(shipperId);
      writer.writeText(shipment);
    }

    static OfShipment read(ValueReader reader) {
      return new OfShipment(reader.readInt(), reader.readText());
    }
  }
}
