package org.wuhollow.grain;

import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.Lot;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;
import org.wuhollow.grain.model.WeightUnit;
import org.wuhollow.grain.model.Weights;

/**
 * Turns a receipt into a bill of lading, and that into a receipt at the destination. The holder
 * requests the shipment and the shipper accepts it; the holder also accepts an outturn that is
 * outside the tolerance.
 */
final class ShippingOperations {
  private ShippingOperations() {}

  static void shipLot(Request request) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    Title.OfReceipt origin = arguments.getReceiptTitle();
    Receipt receipt = state.getOwnLiveReceipt(origin);
    state.requireMarkAllows(origin, receipt, TitleStatus.SHIPPED);
    Title.OfShipment title =
        new Title.OfShipment(
            arguments.getOrganizationId("shipper", Roles.SHIPPER),
            arguments.getIdentifier("shipment"));
    int destinationId = arguments.getOrganizationId("destination", Roles.WAREHOUSE);
    String destinationSite = arguments.getIdentifier("destination_site");
    int tolerance =
        arguments.getPercentage(
            "tolerance",
            Shipment.DEFAULT_TOLERANCE_BASIS_POINTS,
            Shipment.MAX_TOLERANCE_BASIS_POINTS);
    // A shipment to an unregistered site could never be delivered.
    state.getSite(destinationId, destinationSite);
    state.requireAbsent(title.buildKey(), () -> state.describeTitle(title));
    state.putShipment(
        title,
        new Shipment(
            receipt.goods(),
            receipt.quantity(),
            receipt.holding().withStatus(TitleStatus.REQUESTED),
            origin,
            destinationId,
            destinationSite,
            null,
            tolerance,
            null,
            arguments.getDocuments()));
  }

  static void acceptShipment(Request request) {
    GrainState state = request.state();
    var title =
        new Title.OfShipment(
            request.requireRole(Roles.SHIPPER), request.arguments().getIdentifier("shipment"));
    Shipment shipment = state.getShipment(title);
    Title.OfReceipt origin = shipment.origin();
    Receipt receipt = getShippableReceipt(state, title, shipment);
    state.putShipment(
        title,
        shipment
            .withStatus(TitleStatus.LIVE)
            .withAddedDocuments(request.arguments().getDocuments()));
    state.putReceipt(origin, receipt.withStatus(TitleStatus.SHIPPED));
    state.addStock(origin.warehouseId(), receipt.goods(), -receipt.quantity());
  }

  /** Rejects unless the shipper can accept {@code shipment} now. */
  static Receipt getShippableReceipt(GrainState state, Title.OfShipment title, Shipment shipment) {
    state.requireStatus(title, shipment.holding(), TitleStatus.REQUESTED);
    if (!state.hasRole(shipment.destinationId(), Roles.WAREHOUSE)) {
      throw new ContractRejection(
          state.describeTitle(title)
              + " goes to "
              + state.getName(shipment.destinationId())
              + ", which is no longer a warehouse of the network; cancel it");
    }
    Title.OfReceipt origin = shipment.origin();
    Receipt receipt = state.getReceipt(origin);
    state.requireLiveHolder(origin, receipt.holding(), shipment.holding().getHolder());
    state.requireQuantity(origin, receipt, shipment.quantity());
    state.requireGoods(origin, receipt, shipment.goods());
    state.requireMarkAllows(origin, receipt, TitleStatus.SHIPPED);
    return receipt;
  }

  static void cancelShipment(Request request) {
    GrainState state = request.state();
    Title.OfShipment title = request.arguments().getShipmentTitle();
    Shipment shipment = state.getShipment(title);
    Roles.requireIssuerOrOwner(
            request.context(), title.shipperId(), Roles.SHIPPER, shipment.holding().holderId())
        .ifPresent(holder -> state.requireHolder(title, shipment.holding(), holder));
    state.requireStatus(title, shipment.holding(), TitleStatus.REQUESTED);
    state.putShipment(title, shipment.withStatus(TitleStatus.CANCELLED));
  }

  /** Only the destination can deliver, so a bill of lading needs a new one after it has left. */
  static void divertShipment(Request request) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    Title.OfShipment title = arguments.getShipmentTitle();
    Shipment shipment = state.getShipment(title);
    state.requireLiveHolder(title, shipment.holding(), request.requireOwner());
    if (state.hasRole(shipment.destinationId(), Roles.WAREHOUSE)) {
      throw new ContractRejection(
          state.describeTitle(title)
              + " goes to "
              + state.getName(shipment.destinationId())
              + ", which can still take its delivery");
    }
    int destinationId = arguments.getOrganizationId("destination", Roles.WAREHOUSE);
    String destinationSite = arguments.getIdentifier("destination_site");
    state.getSite(destinationId, destinationSite);
    state.putShipment(title, shipment.withDestination(destinationId, destinationSite));
  }

  static void acceptOutturn(Request request) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    Title.OfShipment title = arguments.getShipmentTitle();
    Shipment shipment = state.getShipment(title);
    state.requireLiveHolder(title, shipment.holding(), request.requireOwner());
    Goods delivered = parseDeliveredGoods(request, shipment);
    state.putShipment(
        title,
        shipment.withAcceptedOutturn(
            new Shipment.AcceptedOutturn(
                arguments.getWeight("quantity", delivered), delivered.unit(), delivered.grade())));
  }

  static void deliverShipment(Request request) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    int warehouseId = request.requireRole(Roles.WAREHOUSE);
    Title.OfShipment title = arguments.getShipmentTitle();
    Shipment shipment = state.getShipment(title);
    if (shipment.destinationId() != warehouseId) {
      throw new ContractRejection(
          state.describeTitle(title)
              + " goes to "
              + state.getName(shipment.destinationId())
              + ", not to "
              + state.getName(warehouseId));
    }
    state.requireStatus(title, shipment.holding(), TitleStatus.LIVE);
    Goods delivered = parseDeliveredGoods(request, shipment);
    Lot lot =
        WarehouseOperations.parseLot(arguments, delivered, shipment.holding().getHolder(), title);
    WeightUnit unit = shipment.goods().unit();
    // A conversion to the destination's unit and back must not show a loss.
    long outturnWeight =
        lot.net() == Weights.convertUnit(shipment.quantity(), unit, delivered.unit())
            ? shipment.quantity()
            : Weights.convertUnit(lot.net(), delivered.unit(), unit);
    boolean isAsShipped =
        delivered.grade().equals(shipment.goods().grade())
            && Weights.isWithinTolerance(
                outturnWeight, shipment.quantity(), shipment.toleranceBasisPoints());
    var outturn = new Shipment.AcceptedOutturn(lot.net(), delivered.unit(), delivered.grade());
    if (!isAsShipped && !outturn.equals(shipment.acceptedOutturn())) {
      throw new ContractRejection(
          state.describeTitle(title)
              + " is for "
              + describeLoad(shipment.quantity(), unit, shipment.goods().grade())
              + " with a tolerance of "
              + Weights.formatPercentage(shipment.toleranceBasisPoints())
              + "%, so "
              + state.getName(shipment.holding().holderId())
              + " must first accept "
              + describeLoad(lot.net(), delivered.unit(), delivered.grade())
              + " as its outturn"
              + describeAcceptedOutturn(shipment));
    }
    WarehouseOperations.receiveLot(request, warehouseId, lot);
    state.putShipment(
        title,
        shipment.withOutturn(
            new Shipment.Outturn(arguments.getIdentifier("ticket"), outturnWeight)));
  }

  private static Goods parseDeliveredGoods(Request request, Shipment shipment) {
    return new Goods(
        shipment.destinationSite(),
        shipment.goods().commodity(),
        request.arguments().getGradeOrDefault(shipment.goods().grade()),
        request.state().getSite(shipment.destinationId(), shipment.destinationSite()).unit());
  }

  private static String describeAcceptedOutturn(Shipment shipment) {
    Shipment.AcceptedOutturn accepted = shipment.acceptedOutturn();
    return accepted == null
        ? ""
        : "; it has accepted "
            + describeLoad(accepted.net(), accepted.unit(), accepted.grade())
            + ", which needs exactly that net weight and that argument grade";
  }

  private static String describeLoad(long weight, WeightUnit unit, String grade) {
    return Weights.formatWeight(weight)
        + " "
        + GrainState.formatConstant(unit)
        + " of grade "
        + grade;
  }
}
