package org.wuhollow.audit.grain;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Amount;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.model.IndexModel;
import org.wuhollow.audit.state.StateValue;

/** Computes what the grain contract's records add to a peer's report indexes. */
final class GrainIndexEntries implements IndexModel {

  /** Of the contract's indexer that this class implements a second time. */
  private static final int INDEXER_VERSION = 5;

  private static final String BALANCE_PREFIX = "balance/";
  private static final String RECEIPT_PREFIX = "receipt/";
  private static final Pattern INDEXED_RECEIPT_KEY = Pattern.compile("receipt/[^/]*/[0-9]{12}");

  @Override
  public int getIndexerVersion() {
    return INDEXER_VERSION;
  }

  @Override
  public boolean hasTotals(String key) {
    return key.startsWith(BALANCE_PREFIX);
  }

  @Override
  public List<String> listTerms(String key, StateValue value) {
    try {
      if (INDEXED_RECEIPT_KEY.matcher(key).matches()) {
        return listTitleTerms(GrainRecords.decodeReceipt(value).title(), parseIssuerId(key));
      }
      return key.startsWith("shipment/")
          ? listTitleTerms(
              GrainRecords.decodeTitle(value, false),
              "~" + GrainRecords.decodeCarriage(value).origin().warehouseId())
          : List.of();
    } catch (BadDataException | NumberFormatException _) {
      return List.of();
    }
  }

  /** Returns a record's part of its stock's receipts, less its balance, plus its adjustments. */
  @Override
  public @Nullable Amount findInvariantAmount(String key, StateValue value) {
    try {
      if (key.startsWith(RECEIPT_PREFIX)) {
        GrainRecords.Title title = GrainRecords.decodeReceipt(value).title();
        return TitleInvariant.hasExpectedGuards(title, value.guards())
            ? new Amount(title.goods().buildStockName(parseIssuerId(key)), title.getLiveQuantity())
            : null;
      }
      boolean isBalance = key.startsWith(BALANCE_PREFIX);
      if (!isBalance && !key.startsWith("adjustment/")) {
        return null;
      }
      long integer = GrainRecords.decodeInteger(value);
      return new Amount(
          key.substring(key.indexOf('/') + 1), isBalance ? Math.negateExact(integer) : integer);
    } catch (BadDataException
        | ArithmeticException
        | NumberFormatException
        | IndexOutOfBoundsException _) {
      return null;
    }
  }

  @Override
  public Amount computeTotalAmount(
      String balanceKey, String function, @Nullable BigInteger change) {
    if (change == null || change.bitLength() >= Long.SIZE) {
      return new Amount(balanceKey + "/UNKNOWN", 1);
    }
    String movement =
        switch (function) {
          case "issue_receipt" -> "ISSUED";
          case "deliver_shipment" -> "DELIVERED";
          case "redeem_receipt" -> "REDEEMED";
          case "ship_lot", "accept_shipment" -> "SHIPPED";
          case "approve_correction" -> "CORRECTED";
          default -> "ADJUSTED";
        };
    return new Amount(balanceKey + "/" + movement, change.longValueExact());
  }

  private static List<String> listTitleTerms(GrainRecords.Title title, String warehouse) {
    if (!title.status().isInForce()) {
      return List.of();
    }
    List<String> terms = new ArrayList<>();
    if (!title.goods().site().contains("/")) {
      terms.add(
          "holding/"
              + title.goods().buildStockName(warehouse)
              + "/"
              + title.holderId()
              + "/"
              + title.bankId());
      if (title.bankId() != 0) {
        terms.add("collateral/" + title.bankId() + "/" + title.holderId() + "/");
      }
    }
    if (title.offer() != null) {
      terms.add("offer/" + title.offer().buyerId() + "/");
      terms.add("offer-party/" + title.offer().buyerId() + "/");
      terms.add("offer-party/" + title.holderId() + "/");
    }
    return List.copyOf(terms);
  }

  private static String parseIssuerId(String receiptKey) {
    int start = RECEIPT_PREFIX.length();
    return Integer.toString(
        Integer.parseInt(receiptKey, start, receiptKey.indexOf('/', start), 10));
  }
}
