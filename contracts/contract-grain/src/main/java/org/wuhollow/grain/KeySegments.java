package org.wuhollow.grain;

import java.util.List;
import org.wuhollow.grain.model.Title;

/** A key, split at '/'. Accessors throw {@link IllegalArgumentException} for a malformed one. */
record KeySegments(List<String> segments) {
  static KeySegments parse(String key) {
    return new KeySegments(List.of(key.split("/", -1)));
  }

  String getType() {
    return segments.getFirst();
  }

  String getName() {
    return segments.getLast();
  }

  String getText(int index) {
    if (index >= segments.size()) {
      throw new IllegalArgumentException(
          "key " + String.join("/", segments) + " has no segment " + index);
    }
    return segments.get(index);
  }

  int getOrganizationId(int index) {
    return Integer.parseInt(getText(index));
  }

  /**
   * Returns whether the key has just the IDs of its type and a name. Its guards can write others,
   * which a report would show as a second record of that name.
   */
  boolean hasOneName() {
    int idCount =
        switch (getType()) {
          case "shipment", "credit" -> 1;
          case "credit-terms" -> 3;
          default -> 2;
        };
    return segments.size() == idCount + 2
        && segments.subList(1, idCount + 1).stream()
            .allMatch(id -> GrainArguments.isOrganizationId(id) && !id.startsWith("0"));
  }

  Title.OfReceipt toReceiptTitle() {
    return new Title.OfReceipt(getOrganizationId(1), Long.parseLong(getName()));
  }

  Title.OfShipment toShipmentTitle() {
    return new Title.OfShipment(getOrganizationId(1), getName());
  }

  LoanId toLoanId() {
    return new LoanId(getOrganizationId(1), getOrganizationId(2), getName());
  }

  CreditId toCreditId() {
    return new CreditId(
        getOrganizationId(1), getOrganizationId(2), getOrganizationId(3), getName());
  }
}
