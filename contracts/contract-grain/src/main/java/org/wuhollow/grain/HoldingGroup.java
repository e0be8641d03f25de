package org.wuhollow.grain;

import org.wuhollow.grain.model.Commodity;

/**
 * What the filters of the holdings ask about a title, as a part of a term or of a sum's name.
 *
 * @param warehouseId for a bill of lading, that of its origin
 * @param bankId 0 unless a bank controls the title
 * @param isOwn whether the holder holds it for no customer
 */
record HoldingGroup(
    boolean isShipment,
    int warehouseId,
    String site,
    Commodity commodity,
    int holderId,
    int bankId,
    boolean isOwn) {
  /** Sorts bills of lading after all receipts. */
  static final String SHIPMENT_MARKER = "~";

  private static final int SEGMENT_COUNT = 7;

  /** Parses what {@link #format} returned for that {@code separator}, and ignores what follows. */
  static HoldingGroup parse(String text, String separator) {
    String[] parts = text.split(separator, SEGMENT_COUNT + 1);
    boolean isShipment = text.startsWith(SHIPMENT_MARKER);
    return new HoldingGroup(
        isShipment,
        Integer.parseInt(parts[0].substring(isShipment ? 1 : 0)),
        parts[1],
        new Commodity(parts[2], Integer.parseInt(parts[6])),
        Integer.parseInt(parts[3]),
        Integer.parseInt(parts[4]),
        parts[5].equals(CustomerScope.OWN_SEGMENT));
  }

  /** {@code separator} must not occur in the site. */
  String format(String separator) {
    return (isShipment ? SHIPMENT_MARKER : "")
        + warehouseId
        + separator
        + site
        + separator
        + commodity.name()
        + separator
        + holderId
        + separator
        + bankId
        + separator
        + (isOwn ? CustomerScope.OWN_SEGMENT : CustomerScope.ANY_CUSTOMER_SEGMENT)
        + separator
        + commodity.poundsPerBushel();
  }

  HoldingGroup withoutSite() {
    return new HoldingGroup(isShipment, warehouseId, "", commodity, holderId, bankId, isOwn);
  }

  Shortfalls.Stock toStock() {
    return new Shortfalls.Stock(warehouseId, site, commodity.name());
  }
}
