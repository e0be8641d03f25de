package org.wuhollow.grain;

import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.Commodity;
import org.wuhollow.grain.model.Freeze;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Lot;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Site;
import org.wuhollow.grain.model.Title;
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
    page.writeEntries(
            json,
            "receipts",
            (entry, item) ->
                writeReceipt(
                    request.state(),
                    new Title.OfReceipt(warehouseId, GrainKeys.parseSerial(entry.key())),
                    GrainState.decodeReceipt(entry),
                    item))
        .ifPresent(key -> json.putNumber("next_serial", GrainKeys.parseSerial(key), 0));
  }

  static void getBalance(Request request, JsonObject json) {
    int warehouseId = request.arguments().getOrganizationId("warehouse");
    String site = request.arguments().getIdentifier("site");
    Commodity commodity = request.arguments().getCommodity();
    WeightUnit unit = request.state().getSite(warehouseId, site).unit();
    long stock =
        request
            .context()
            .get(GrainKeys.buildBalanceKey(warehouseId, site, commodity))
            .map(entry -> IntegerValues.decode(entry.value()))
            .orElse(0L);
    json.putText("warehouse", request.state().getName(warehouseId));
    new RecordJson(request.state(), json).writeGoods(new Goods(site, commodity, "", unit), stock);
  }

  static void listCommodities(Request request, JsonObject json) {
    json.putObjects(
        "commodities",
        request.context().listCommodities(),
        (definition, row) -> {
          row.putText("commodity", definition.name());
          row.putNumber("pounds_per_bushel", definition.poundsPerBushel(), 0);
          row.putNumber(
              "base_moisture", definition.baseMoistureBasisPoints(), Weights.PERCENT_SCALE);
          row.putFlag("retired", definition.isRetired());
        });
  }

  static void getSite(Request request, JsonObject json) {
    String site = request.arguments().getIdentifier("site");
    new RecordJson(request.state(), json)
        .writeSite(
            site,
            request.state().getSite(request.arguments().getOrganizationId("warehouse"), site));
  }

  static void listSites(Request request, JsonObject json) {
    String prefix = GrainKeys.buildSiteKey(request.arguments().getOrganizationId("warehouse"), "");
    Page page = scanPage(request, prefix, prefix + getStartIdentifier(request, "from_site"));
    page.writeEntries(
            json,
            "sites",
            (entry, item) ->
                new RecordJson(request.state(), item)
                    .writeSite(entry.key().substring(prefix.length()), Site.decode(entry.value())))
        .ifPresent(key -> json.putText("next_site", key.substring(prefix.length())));
  }

  static void getLot(Request request, JsonObject json) {
    GrainState state = request.state();
    int warehouseId = request.arguments().getOrganizationId("warehouse");
    String ticket = request.arguments().getIdentifier("ticket");
    StateEntry entry =
        Lots.searchLot(request, warehouseId, ticket)
            .orElseThrow(
                () ->
                    new ContractRejection(
                        state.describeRecord("ticket", warehouseId, ticket) + " does not exist"));
    new RecordJson(state, json).writeLot(entry.key(), Lot.decode(entry.value()));
  }

  static void getAccount(Request request, JsonObject json) {
    GrainState state = request.state();
    Account account = request.arguments().getAccount(request.arguments().getOrganizationId("bank"));
    String key = account.buildKey();
    var unused = state.getValue(key, () -> state.describeAccount(account));
    writeAccount(state, key, json);
  }

  static void listAccounts(Request request, JsonObject json) {
    GrainArguments arguments = request.arguments();
    String prefix =
        new Account(
                arguments.getOrganizationId("bank"),
                arguments.getParty("owner", "customer"),
                arguments.getCurrency(),
                "")
            .buildKey();
    Page page = scanPage(request, prefix, prefix + getStartIdentifier(request, "from_account"));
    page.writeEntries(
            json, "accounts", (entry, item) -> writeAccount(request.state(), entry.key(), item))
        .ifPresent(key -> json.putText("next_account", key.substring(prefix.length())));
  }

  static void getShipment(Request request, JsonObject json) {
    GrainState state = request.state();
    Title.OfShipment title = request.arguments().getShipmentTitle();
    new RecordJson(state, json).writeShipment(title, state.getShipment(title));
  }

  static void writeReceipt(
      GrainState state, Title.OfReceipt title, Receipt receipt, JsonObject json) {
    ReceiptMemos memos = state.getMemos(title, receipt);
    String memo = memos.readMemo();
    new RecordJson(state, json)
        .writeReceipt(title, receipt, memo, memo.isEmpty() || memos.isFromWarehouse());
  }

  /** Writes the receipt or the bill of lading in {@code entry}. */
  static void writeTitleEntry(GrainState state, StateEntry entry, JsonObject json) {
    KeySegments key = KeySegments.parse(entry.key());
    if (key.getType().equals("receipt")) {
      writeReceipt(state, key.toReceiptTitle(), GrainState.decodeReceipt(entry), json);
    } else {
      new RecordJson(state, json)
          .writeShipment(key.toShipmentTitle(), GrainState.decodeShipment(entry));
    }
  }

  static void writeAccount(GrainState state, String key, JsonObject json) {
    Account account = Account.parseKey(key);
    new RecordJson(state, json)
        .writeAccount(
            account, "balance", state.getSecretReader(account.getOwner()).findBalance(key));
    Optional<Freeze> freeze = state.findFreeze(account);
    json.putFlag("frozen", freeze.isPresent());
    freeze.ifPresent(found -> json.putNonEmptyText("freeze_reason", found.reason()));
  }

  record Page(List<StateEntry> entries, Optional<String> nextKey) {
    /** Writes the entries that fit, and returns the key at which the next page starts. */
    Optional<String> writeEntries(
        JsonObject json, String name, BiConsumer<StateEntry, JsonObject> entryWriter) {
      int count = json.putPage(name, entries, entryWriter);
      return count < entries.size() ? Optional.of(entries.get(count).key()) : nextKey;
    }
  }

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
