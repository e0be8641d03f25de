package org.wuhollow.grain;

import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.Lot;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;
import org.wuhollow.grain.model.Weights;

/** Turns a receipt into a bill of lading, and that into a receipt at the destination. */
final class ShippingOperations {
  private ShippingOperations() {}

  static void shipLot(Request request) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    Title.OfReceipt origin = arguments.getReceiptTitle();
    Receipt receipt = state.getOwnLiveReceipt(origin);
    Title.OfShipment title =
        new Title.OfShipment(
            arguments.getOrganizationId("shipper", Roles.SHIPPER),
            arguments.getIdentifier("shipment"));
    int destinationId = arguments.getOrganizationId("destination", Roles.WAREHOUSE);
    String destinationSite = arguments.getIdentifier("destination_site");
    // A shipment to an unregistered site could never be delivered.
    state.getSite(destinationId, destinationSite);
    state.requireAbsent(title.buildKey(), () -> state.describeTitle(title));
    state.putShipment(
        title,
        new Shipment(
            receipt.goods(),
            receipt.quantity(),
            receipt.holding(),
            origin,
            destinationId,
            destinationSite,
            null));
    state.putReceipt(origin, receipt.withStatus(TitleStatus.SHIPPED));
    state.addStock(origin.warehouseId(), receipt.goods(), -receipt.quantity());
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
    Goods shipped = shipment.goods();
    String grade =
        arguments.isPresent("grade")
            ? arguments.getText("grade", WarehouseOperations.MAX_GRADE_BYTES)
            : shipped.grade();
    Goods delivered =
        new Goods(
            shipment.destinationSite(),
            shipped.commodity(),
            grade,
            state.getSite(warehouseId, shipment.destinationSite()).unit());
    Lot lot =
        WarehouseOperations.parseLot(arguments, delivered, shipment.holding().holderId(), title);
    WarehouseOperations.receiveLot(request, warehouseId, lot);
    long outturnWeight = Weights.convertUnit(lot.net(), delivered.unit(), shipped.unit());
    state.putShipment(
        title,
        shipment.withOutturn(
            new Shipment.Outturn(arguments.getIdentifier("ticket"), outturnWeight)));
  }
}
