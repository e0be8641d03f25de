package org.wuhollow.grain;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.grain.model.Commodity;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Lot;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Site;
import org.wuhollow.grain.model.Tickets;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;
import org.wuhollow.grain.model.Weights;

/** Registers sites, and records the grain that enters and leaves them. */
final class WarehouseOperations {

  private static final int DEFAULT_SHRINK_BASIS_POINTS = 140;

  private WarehouseOperations() {}

  static void registerSite(Request request) {
    GrainArguments arguments = request.arguments();
    int warehouseId = request.requireRole(Roles.WAREHOUSE);
    String name = arguments.getIdentifier("site");
    Site site =
        new Site(
            arguments.getText("location", GrainArguments.MAX_TEXT_BYTES),
            arguments.getText("license", GrainArguments.MAX_TEXT_BYTES),
            arguments.getUnit(),
            Lots.hasCanonicalTickets(request, warehouseId));
    request
        .state()
        .createRecord(
            GrainKeys.buildSiteKey(warehouseId, name),
            site.encode(),
            () -> request.state().describeRecord("site", warehouseId, name));
  }

  static void issueReceipt(Request request) {
    GrainArguments arguments = request.arguments();
    int warehouseId = request.requireRole(Roles.WAREHOUSE);
    String site = arguments.getIdentifier("site");
    Goods goods =
        new Goods(
            site,
            arguments.getActiveCommodity(),
            arguments.getGrade(),
            request.state().getSite(warehouseId, site).unit());
    receiveLot(
        request,
        warehouseId,
        parseLot(arguments, goods, arguments.getParty("owner", "customer"), null));
  }

  static void redeemReceipt(Request request) {
    GrainArguments arguments = request.arguments();
    Title.OfReceipt title = arguments.getReceiptTitle();
    Receipt receipt = request.state().getOwnLiveReceipt(title);
    long quantity =
        arguments.isPresent("quantity")
            ? arguments.getWeight("quantity", receipt.goods())
            : receipt.quantity();
    if (quantity > receipt.quantity()) {
      throw new ContractRejection(
          "quantity %s exceeds the %s of %s"
              .formatted(
                  Weights.formatWeight(quantity),
                  Weights.formatWeight(receipt.quantity()),
                  request.state().describeTitle(title)));
    }
    Receipt redeemed =
        quantity == receipt.quantity()
            ? receipt.withStatus(TitleStatus.REDEEMED)
            : receipt.withRemainder(receipt.quantity() - quantity);
    request.putReceiptWithNote(title, redeemed);
    request.state().addStock(title.warehouseId(), receipt.goods(), -quantity);
  }

  static void adjustStock(Request request) {
    GrainArguments arguments = request.arguments();
    int warehouseId = request.requireRole(Roles.WAREHOUSE);
    String site = arguments.getIdentifier("site");
    Commodity commodity = arguments.getCommodity();
    String reason = arguments.getText("reason", GrainArguments.MAX_TEXT_BYTES);
    long measured =
        arguments.getWeight(
            "measured", commodity, request.state().getSite(warehouseId, site).unit(), 0);
    String key = GrainKeys.buildBalanceKey(warehouseId, site, commodity);
    long recorded = request.state().getIntegerOrZero(key);
    request.context().put(key, IntegerValues.encode(measured));
    String sumKey = GrainKeys.buildAdjustmentKey(warehouseId, site, commodity);
    request
        .context()
        .put(
            sumKey,
            IntegerValues.encode(
                Math.addExact(request.state().getIntegerOrZero(sumKey), measured - recorded)));
    Consumer<JsonObject> difference = json -> json.putWeight("difference", measured - recorded);
    request
        .context()
        .emitEvent(
            "stock_adjusted",
            JsonObject.encode(difference.andThen(json -> json.putText("reason", reason))));
    request.returnJson(difference);
  }

  /** Reads the scale ticket's arguments, which issue_receipt and deliver_shipment share. */
  static Lot parseLot(
      GrainArguments arguments, Goods goods, Party owner, Title.@Nullable OfShipment shipment) {
    long gross = arguments.getWeight("gross", goods);
    long tare =
        arguments.isPresent("tare")
            ? arguments.getWeight("tare", goods.commodity(), goods.unit(), 0)
            : 0;
    int moisture = arguments.getDryingPercentage("moisture", 0);
    long net =
        Weights.computeNet(
            Math.max(0, gross - tare),
            moisture,
            arguments.getDryingPercentage(
                "base_moisture",
                arguments.getDefinition(goods.commodity()).baseMoistureBasisPoints()),
            arguments.getDryingPercentage("shrink", DEFAULT_SHRINK_BASIS_POINTS));
    if (net <= 0) {
      throw new ContractRejection(
          "gross %s less tare %s and moisture shrink leaves no net weight"
              .formatted(Weights.formatWeight(gross), Weights.formatWeight(tare)));
    }
    int cropYear =
        arguments.isPresent("crop_year") ? (int) arguments.getLong("crop_year", 1900, 9999) : 0;
    long serial = arguments.getLong("serial", 0, GrainKeys.FIRST_DERIVED_SERIAL - 1);
    String ticket = arguments.getIdentifier("ticket");
    return new Lot(
        goods,
        net,
        gross,
        tare,
        moisture,
        cropYear,
        owner.memberId(),
        serial,
        shipment,
        ticket.equals(Tickets.canonicalize(ticket)) ? "" : ticket,
        owner.customer());
  }

  /** Records {@code lot} under the argument ticket, issues its receipt and adds it to the stock. */
  static void receiveLot(Request request, int warehouseId, Lot lot) {
    GrainState state = request.state();
    String ticket = request.arguments().getIdentifier("ticket");
    Lots.createLot(request, warehouseId, ticket, lot);
    Receipt receipt =
        Receipt.ofLot(lot.goods(), lot.net(), lot.getOwner(), ticket)
            .withMemos(new Receipt.Memos(false, false, request.arguments().getMemo(), ""))
            .withDocuments(request.arguments().getDocuments());
    state.createReceipt(new Title.OfReceipt(warehouseId, lot.serial()), receipt, "");
    state.addStock(warehouseId, lot.goods(), lot.net());
  }
}
