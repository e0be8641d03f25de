package org.wuhollow.grain;

import java.util.List;
import java.util.Optional;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.grain.model.Commodity;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Lot;
import org.wuhollow.grain.model.Money;
import org.wuhollow.grain.model.Offer;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.Site;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;
import org.wuhollow.grain.model.WeightUnit;
import org.wuhollow.grain.model.Weights;

/** Queries for sites, stock, titles and accounts. */
final class RecordQueries {
  private static final int DEFAULT_PAGE_ROWS = 100;
  private static final int MAX_PAGE_ROWS = 1000;

  private RecordQueries() {}

  static void getReceipt(Request request, JsonObject json) {
    Title.OfReceipt title = request.arguments().getReceiptTitle();
    writeReceipt(request.state(), title, request.state().getReceipt(title), json);
  }

  static void listReceipts(Request request, JsonObject json) {
    GrainArguments arguments = request.arguments();
    int warehouseId = arguments.getOrganizationId("warehouse");
    long fromSerial = arguments.isPresent("from_serial") ? arguments.getSerial("from_serial") : 0;
    Page page =
        scanPage(
            request,
            GrainKeys.buildReceiptPrefix(warehouseId),
            GrainKeys.buildReceiptKey(warehouseId, fromSerial));
    json.putObjects(
        "receipts",
        page.entries(),
        (entry, item) ->
            writeReceipt(
                request.state(),
                new Title.OfReceipt(warehouseId, GrainKeys.parseSerial(entry.key())),
                Receipt.decode(entry.value()),
                item));
    page.nextKey().ifPresent(key -> json.putNumber("next_serial", GrainKeys.parseSerial(key), 0));
  }

  static void getBalance(Request request, JsonObject json) {
    int warehouseId = request.arguments().getOrganizationId("warehouse");
    String site = request.arguments().getIdentifier("site");
    Commodity commodity = request.arguments().getConstant("commodity", Commodity.class);
    WeightUnit unit = request.state().getSite(warehouseId, site).unit();
    long stock =
        request
            .context()
            .get(GrainKeys.buildBalanceKey(warehouseId, site, commodity))
            .map(entry -> IntegerValues.decode(entry.value()))
            .orElse(0L);
    json.putText("warehouse", request.state().getName(warehouseId));
    writeGoods(new Goods(site, commodity, "", unit), stock, json);
  }

  static void getSite(Request request, JsonObject json) {
    String site = request.arguments().getIdentifier("site");
    writeSite(
        site,
        request.state().getSite(request.arguments().getOrganizationId("warehouse"), site),
        json);
  }

  static void listSites(Request request, JsonObject json) {
    String prefix = GrainKeys.buildSiteKey(request.arguments().getOrganizationId("warehouse"), "");
    Page page = scanPage(request, prefix, prefix + getStartIdentifier(request, "from_site"));
    json.putObjects(
        "sites",
        page.entries(),
        (entry, item) ->
            writeSite(entry.key().substring(prefix.length()), Site.decode(entry.value()), item));
    page.nextKey().ifPresent(key -> json.putText("next_site", key.substring(prefix.length())));
  }

  static void getLot(Request request, JsonObject json) {
    GrainState state = request.state();
    int warehouseId = request.arguments().getOrganizationId("warehouse");
    String ticket = request.arguments().getIdentifier("ticket");
    Lot lot =
        Lot.decode(
            state.getValue(
                GrainKeys.buildLotKey(warehouseId, ticket),
                () -> state.describeRecord("ticket", warehouseId, ticket)));
    writeLot(state, warehouseId, ticket, lot, json);
  }

  static void writeLot(GrainState state, int warehouseId, String ticket, Lot lot, JsonObject json) {
    writeTitle(state, new Title.OfReceipt(warehouseId, lot.serial()), json);
    json.putText("ticket", ticket);
    writeGoods(lot.goods(), lot.net(), json);
    json.putWeight("gross", lot.gross());
    json.putWeight("tare", lot.tare());
    if (lot.moistureBasisPoints() != 0) {
      json.putNumber("moisture", lot.moistureBasisPoints(), Weights.PERCENT_SCALE);
    }
    if (lot.cropYear() != 0) {
      json.putNumber("crop_year", lot.cropYear(), 0);
    }
    json.putText("owner", state.getName(lot.ownerId()));
    if (lot.shipment() != null) {
      writeTitle(state, lot.shipment(), json);
    }
  }

  static void getAccount(Request request, JsonObject json) {
    int bankId = request.arguments().getOrganizationId("bank");
    int ownerId = request.arguments().getOrganizationId("owner");
    String currency = request.arguments().getCurrency();
    String account = request.arguments().getIdentifier("account");
    byte[] value =
        request
            .state()
            .getValue(
                GrainKeys.buildAccountKey(bankId, ownerId, currency, account),
                () -> request.state().describeAccount(bankId, ownerId, currency, account));
    writeAccount(account, currency, value, json);
  }

  static void listAccounts(Request request, JsonObject json) {
    GrainArguments arguments = request.arguments();
    String currency = arguments.getCurrency();
    String prefix =
        GrainKeys.buildAccountKey(
            arguments.getOrganizationId("bank"),
            arguments.getOrganizationId("owner"),
            currency,
            "");
    Page page = scanPage(request, prefix, prefix + getStartIdentifier(request, "from_account"));
    json.putObjects(
        "accounts",
        page.entries(),
        (entry, item) ->
            writeAccount(entry.key().substring(prefix.length()), currency, entry.value(), item));
    page.nextKey().ifPresent(key -> json.putText("next_account", key.substring(prefix.length())));
  }

  static void getShipment(Request request, JsonObject json) {
    GrainState state = request.state();
    Title.OfShipment title = request.arguments().getShipmentTitle();
    writeShipment(state, title, state.getShipment(title), json);
  }

  static void writeShipment(
      GrainState state, Title.OfShipment title, Shipment shipment, JsonObject json) {
    writeTitle(state, title, json);
    writeTitle(state, shipment.origin(), json);
    writeGoods(shipment.goods(), shipment.quantity(), json);
    writeHolding(state, shipment.holding(), json);
    json.putText("destination", state.getName(shipment.destinationId()));
    json.putText("destination_site", shipment.destinationSite());
    Shipment.Outturn outturn = shipment.outturn();
    if (outturn != null) {
      json.putText("ticket", outturn.ticket());
      json.putWeight("outturn", outturn.weight());
      json.putWeight("loss", shipment.quantity() - outturn.weight());
    }
  }

  static void writeTitle(GrainState state, Title title, JsonObject json) {
    switch (title) {
      case Title.OfReceipt receipt -> {
        json.putText("warehouse", state.getName(receipt.warehouseId()));
        json.putNumber("serial", receipt.serial(), 0);
      }
      case Title.OfShipment shipment -> {
        json.putText("shipper", state.getName(shipment.shipperId()));
        json.putText("shipment", shipment.shipment());
      }
    }
  }

  static void writeReceipt(
      GrainState state, Title.OfReceipt title, Receipt receipt, JsonObject json) {
    writeTitle(state, title, json);
    writeGoods(receipt.goods(), receipt.quantity(), json);
    writeHolding(state, receipt.holding(), json);
    if (receipt.isPartlyRedeemed()) {
      json.putBoolean("partly_redeemed", true);
    }
    Offer offer = receipt.offer();
    if (offer != null) {
      json.putObject("offer", item -> writeOffer(state, offer, item));
    }
    json.putNonEmptyText("ticket", receipt.ticket());
    if (!receipt.parentSerials().isEmpty()) {
      json.putTexts("parents", receipt.parentSerials());
    }
    json.putNonEmptyText("memo", receipt.memo());
  }

  private static void writeOffer(GrainState state, Offer offer, JsonObject json) {
    json.putText("buyer", state.getName(offer.buyerId()));
    json.putText("price", offer.price().formatAmount());
    json.putText("currency", offer.price().currency());
    json.putText("bank", state.getName(offer.bankId()));
    json.putText("account", offer.account());
    json.putTime("expires", offer.expiryMs());
  }

  static void writeGoods(Goods goods, long quantity, JsonObject json) {
    json.putText("site", goods.site());
    json.putText("commodity", goods.commodity().getName());
    json.putNonEmptyText("grade", goods.grade());
    json.putWeight("quantity", quantity);
    json.putConstant("unit", goods.unit());
    json.putText(
        "bushels",
        Weights.convertToBushels(quantity, goods.commodity(), goods.unit()).toPlainString());
  }

  private static void writeHolding(GrainState state, Holding holding, JsonObject json) {
    json.putText("holder", state.getName(holding.holderId()));
    json.putConstant("status", holding.status());
    if (holding.status().isControlledByBank()) {
      json.putText("bank", state.getName(holding.bankId()));
      json.putNonEmptyText(
          holding.status() == TitleStatus.PLEDGED ? "loan" : "credit", holding.agreement());
    }
  }

  private static void writeSite(String name, Site site, JsonObject json) {
    json.putText("site", name);
    json.putText("location", site.location());
    json.putText("license", site.license());
    json.putConstant("unit", site.unit());
  }

  private static void writeAccount(String account, String currency, byte[] value, JsonObject json) {
    json.putText("account", account);
    json.putText("currency", currency);
    json.putText("balance", new Money(currency, IntegerValues.decode(value)).formatAmount());
  }

  record Page(List<StateEntry> entries, Optional<String> nextKey) {}

  private static Page scanPage(Request request, String prefix, String startKey) {
    return scanPage(request, prefix, startKey, MAX_PAGE_ROWS);
  }

  static Page scanPage(Request request, String prefix, String startKey, int maxRowCount) {
    GrainArguments arguments = request.arguments();
    int limit =
        arguments.isPresent("limit")
            ? (int) arguments.getLong("limit", 1, maxRowCount)
            : DEFAULT_PAGE_ROWS;
    List<StateEntry> entries =
        request.context().scan(startKey, GrainKeys.buildPrefixEnd(prefix), limit + 1);
    return entries.size() > limit
        ? new Page(entries.subList(0, limit), Optional.of(entries.getLast().key()))
        : new Page(entries, Optional.empty());
  }

  private static String getStartIdentifier(Request request, String name) {
    return request.arguments().isPresent(name) ? request.arguments().getIdentifier(name) : "";
  }
}
