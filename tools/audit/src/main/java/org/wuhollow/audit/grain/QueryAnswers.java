package org.wuhollow.audit.grain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.wuhollow.audit.format.BadDataException.require;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Amount;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.SecretValue;
import org.wuhollow.audit.grain.GrainRecords.TitleStatus;
import org.wuhollow.audit.model.CallModel;
import org.wuhollow.audit.model.CallModel.Answer;
import org.wuhollow.audit.secret.SecretOpener;
import org.wuhollow.audit.state.PaymentSums;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;

/** Computes from the state what the benchmark's queries must answer, without the contract. */
public final class QueryAnswers {
  /** A rounded conversion of the quantity, which these answers leave out. */
  public static final String DISPLAY_FIELD = "bushels";

  static final List<String> SECRET_FIELDS = List.of("price", "balance");

  private static final int MAX_DISPLAY_FIELD_BYTES = 40;
  private static final int MAX_PAGE_BYTES = 2 << 20;
  private static final JsonMapper JSON = new JsonMapper();
  private static final int WEIGHT_SCALE = 3;
  private static final List<String> UNITS = List.of("lb", "kg");

  private record StoredReceipt(
      long serial, GrainRecords.Receipt receipt, @Nullable StateValue memo, String memoField) {}

  private final StateView state;
  private final SecretOpener opener;
  private final PaymentSums sums;
  private final int contractId;
  private final Map<Integer, String> organizationNames = new HashMap<>();

  public QueryAnswers(
      StateView state, Configuration configuration, SecretOpener opener, PaymentSums sums) {
    this.sums = sums;
    this.opener = opener;
    this.state = state;
    contractId = GrainModel.findContract(configuration).map(ContractDefinition::getId).orElse(-1);
    configuration
        .getOrganizationsList()
        .forEach(o -> organizationNames.put(o.getId(), o.getName()));
  }

  /**
   * Reads the records that a query needs from the current state.
   *
   * @param arguments all of them, in parameter order, with organizations as decimal IDs
   * @throws BadDataException for another function or other arguments
   */
  public Answer prepareAnswer(int callerId, String function, List<String> arguments) {
    require(contractId >= 0, "the network has no grain contract");
    try {
      if (function.equals("get_account")) {
        return getAccount(callerId, arguments);
      }
      int warehouseId = Integer.parseInt(arguments.get(0));
      return switch (function) {
        case "get_receipt" -> getReceipt(callerId, warehouseId, Long.parseLong(arguments.get(1)));
        case "list_receipts" ->
            listReceipts(
                callerId,
                warehouseId,
                Long.parseLong(arguments.get(1)),
                Integer.parseInt(arguments.get(2)));
        case "get_balance" -> getBalance(warehouseId, arguments.get(1), arguments.get(2));
        default -> throw new BadDataException("the audit has no model of " + function);
      };
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      throw new BadDataException("the audit has no model of the arguments " + arguments);
    }
  }

  /**
   * Returns what the size limit can leave of a page of receipts, which ends with the first row that
   * exceeds it. Several rows can qualify, because the size of {@link #DISPLAY_FIELD} is unknown.
   */
  public static List<ObjectNode> listSizeLimitedPages(@Nullable JsonNode answer) {
    List<JsonNode> rows = new ArrayList<>();
    if (answer != null) {
      answer.path("receipts").forEach(rows::add);
    }
    List<ObjectNode> pages = new ArrayList<>();
    long sizeBytes = "{\"receipts\":".length();
    for (int count = 1; count < rows.size() && sizeBytes <= MAX_PAGE_BYTES; count++) {
      sizeBytes += 1 + computeSizeBytes(rows.get(count - 1));
      if (sizeBytes + (long) count * MAX_DISPLAY_FIELD_BYTES > MAX_PAGE_BYTES) {
        ObjectNode page = JsonNodeFactory.instance.objectNode();
        page.putArray("receipts").addAll(rows.subList(0, count));
        pages.add(page.put("next_serial", rows.get(count).path("serial").asText()));
      }
    }
    return pages;
  }

  private static int computeSizeBytes(JsonNode row) {
    try {
      return JSON.writeValueAsBytes(row).length;
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Answer getReceipt(int callerId, int warehouseId, long serial) {
    StateValue value = state.get(contractId, buildReceiptKey(warehouseId, serial));
    StoredReceipt receipt = value == null ? null : readReceipt(warehouseId, serial, value);
    return new Answer(
        1, () -> receipt == null ? null : formatReceipt(callerId, warehouseId, receipt));
  }

  private StoredReceipt readReceipt(int warehouseId, long serial, StateValue value) {
    GrainRecords.Receipt receipt = GrainRecords.decodeReceipt(value);
    StateValue memo =
        receipt.hasMemoKey()
            ? state.get(contractId, ("memo/" + warehouseId + "/" + serial).getBytes(UTF_8))
            : null;
    StateValue lot =
        state.get(contractId, ("lot/" + warehouseId + "/" + receipt.ticket()).getBytes(UTF_8));
    // Version 1 stored every lot under its ticket as given, so any other lot is of a later version.
    boolean isOriginal =
        receipt.hasMovedOriginalMemo()
            || (lot == null
                ? !receipt.ticket().isEmpty()
                : lot.version() == (memo == null ? value : memo).version());
    return new StoredReceipt(serial, receipt, memo, isOriginal ? "memo" : "legacy_memo");
  }

  private Answer listReceipts(int callerId, int warehouseId, long fromSerial, int limit) {
    List<Map.Entry<Long, StateValue>> receipts = new ArrayList<>();
    // '0' is the character after '/'.
    byte[] endKey = ("receipt/" + warehouseId + "0").getBytes(UTF_8);
    state.scan(
        contractId,
        buildReceiptKey(warehouseId, fromSerial),
        endKey,
        (key, value) -> {
          long serial = Long.parseLong(new String(key, UTF_8).substring(endKey.length));
          receipts.add(Map.entry(serial, value));
          return receipts.size() <= limit;
        });
    List<StoredReceipt> stored =
        receipts.stream()
            .map(entry -> readReceipt(warehouseId, entry.getKey(), entry.getValue()))
            .toList();
    return new Answer(stored.size(), () -> formatReceipts(callerId, warehouseId, stored, limit));
  }

  private ObjectNode formatReceipts(
      int callerId, int warehouseId, List<StoredReceipt> receipts, int limit) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    ArrayNode rows = json.putArray("receipts");
    for (StoredReceipt receipt : receipts) {
      if (rows.size() == limit) {
        json.put("next_serial", Long.toString(receipt.serial()));
      } else {
        rows.add(formatReceipt(callerId, warehouseId, receipt));
      }
    }
    return json;
  }

  private Answer getAccount(int callerId, List<String> arguments) {
    int bankId = Integer.parseInt(arguments.get(0));
    int ownerId = Integer.parseInt(arguments.get(1));
    String name = arguments.get(2);
    String currency = arguments.get(3).isEmpty() ? "USD" : arguments.get(3);
    String customer = arguments.size() > 4 ? arguments.get(4) : "";
    String path =
        "/"
            + bankId
            + "/"
            + ownerId
            + (customer.isEmpty() ? "" : "/~" + customer)
            + "/"
            + currency
            + "/"
            + name;
    byte[] key = ("account" + path).getBytes(UTF_8);
    StateValue account = state.get(contractId, key);
    if (account == null) {
      return new Answer(0, () -> null);
    }
    BigInteger openingBalance = BigInteger.valueOf(GrainRecords.decodeInteger(account));
    String balance =
        callerId != bankId && callerId != ownerId
            ? null
            : sums.findSum(contractId, ByteString.copyFrom(key))
                .map(
                    sum ->
                        new BigDecimal(sum.add(openingBalance), getScale(currency)).toPlainString())
                .orElse(CallModel.UNKNOWN_AMOUNT);
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("bank", getName(bankId))
            .put("owner", getName(ownerId))
            .put("account", name)
            .put("balance", balance)
            .put("currency", currency);
    putNonEmpty(json, "customer", customer);
    StateValue freeze = state.get(contractId, ("freeze" + path).getBytes(UTF_8));
    if (freeze != null && GrainRecords.isFrozen(freeze)) {
      json.put("frozen", true);
    }
    return new Answer(2, () -> json);
  }

  private Answer getBalance(int warehouseId, String site, String commodity) {
    String sitePath = warehouseId + "/" + site;
    StateValue siteValue = state.get(contractId, ("site/" + sitePath).getBytes(UTF_8));
    if (siteValue == null) {
      return new Answer(0, () -> null);
    }
    StateValue stock =
        state.get(contractId, ("balance/" + sitePath + "/" + commodity).getBytes(UTF_8));
    var goods =
        new GrainRecords.Goods(
            site,
            new GrainRecords.Commodity(commodity, 0),
            "",
            GrainRecords.decodeSiteUnit(siteValue));
    return new Answer(
        2,
        () ->
            formatGoods(warehouseId, goods, stock == null ? 0 : GrainRecords.decodeInteger(stock)));
  }

  private ObjectNode formatReceipt(int callerId, int warehouseId, StoredReceipt stored) {
    GrainRecords.Receipt receipt = stored.receipt();
    GrainRecords.Title title = receipt.title();
    ObjectNode json =
        formatGoods(warehouseId, title.goods(), title.quantity())
            .put("serial", Long.toString(stored.serial()))
            .put("holder", getName(title.holderId()))
            .put("status", title.status().name().toLowerCase(Locale.ROOT));
    if (title.status().isControlledByBank()) {
      json.put("bank", getName(title.bankId()));
      putNonEmpty(
          json, title.status() == TitleStatus.PLEDGED ? "loan" : "credit", title.agreement());
    }
    if (receipt.isPartlyRedeemed()) {
      json.put("partly_redeemed", true);
    }
    if (title.offer() != null) {
      putOffer(callerId, json.putObject("offer"), title.offer());
    }
    if (!receipt.parentSerials().isEmpty()) {
      receipt.parentSerials().stream().map(String::valueOf).forEach(json.putArray("parents")::add);
    }
    putNonEmpty(json, "customer", title.customer());
    putNonEmpty(json, "correction", receipt.correction());
    for (GrainRecords.Document document : receipt.documents()) {
      json.withArrayProperty("documents")
          .addObject()
          .put("name", document.name())
          .put("sha256", document.sha256())
          .put("author", getName(document.authorId()));
    }
    putNonEmpty(json, "ticket", receipt.ticket());
    putNonEmpty(json, receipt.isTextANote() ? "note" : stored.memoField(), receipt.text());
    if (stored.memo() != null) {
      putNonEmpty(json, stored.memoField(), new String(stored.memo().value(), UTF_8));
    }
    return json;
  }

  private void putOffer(int callerId, ObjectNode json, GrainRecords.Offer offer) {
    GrainRecords.SecretMoney price = offer.price();
    json.put("buyer", getName(offer.buyerId()))
        .put("price", formatAmount(callerId, price))
        .put("currency", price.currency())
        .put("bank", getName(offer.bankId()))
        .put("account", offer.account())
        .put("expires", Instant.ofEpochMilli(offer.expiryMs()).toString());
    putNonEmpty(json, "buyer_customer", offer.buyerCustomer());
  }

  /** Returns null if the caller is no reader. */
  private @Nullable String formatAmount(int callerId, GrainRecords.SecretMoney money) {
    if (money.amount() instanceof Amount.Malformed
        || (money.amount() instanceof SecretValue value
            && !value.listReaderIds().contains(callerId))) {
      return null;
    }
    return opener
        .findUnits(money.amount())
        .map(units -> BigDecimal.valueOf(units, getScale(money.currency())).toPlainString())
        .orElse(CallModel.UNKNOWN_AMOUNT);
  }

  /** Returns the decimals that ISO 4217 gives the currency, or 2 if it gives none. */
  private static int getScale(String currency) {
    try {
      int digitCount = Currency.getInstance(currency).getDefaultFractionDigits();
      return digitCount == 0 || digitCount == 3 ? digitCount : 2;
    } catch (IllegalArgumentException _) {
      return 2;
    }
  }

  private ObjectNode formatGoods(int warehouseId, GrainRecords.Goods goods, long quantity) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("warehouse", getName(warehouseId))
            .put("site", goods.site())
            .put("commodity", goods.commodity().name())
            .put("quantity", BigDecimal.valueOf(quantity, WEIGHT_SCALE).toPlainString())
            .put("unit", UNITS.get(goods.unit()));
    putNonEmpty(json, "grade", goods.grade());
    return json;
  }

  private static void putNonEmpty(ObjectNode json, String name, String text) {
    if (!text.isEmpty()) {
      json.put(name, text);
    }
  }

  private String getName(int organizationId) {
    return organizationNames.getOrDefault(organizationId, Integer.toString(organizationId));
  }

  private static byte[] buildReceiptKey(int warehouseId, long serial) {
    return new GrainRecords.Collateral(warehouseId, serial).buildKey().getBytes(UTF_8);
  }
}
