package org.wuhollow.audit.grain;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.state.StateValue;

/** Computes what the grain contract's records add to a peer's report indexes. */
public final class GrainIndexEntries {
  public static final String CONTRACT_NAME = "grain";

  /** Of the contract's indexer that this class implements a second time. */
  public static final int INDEXER_VERSION = 4;

  public static final String BALANCE_PREFIX = "balance/";
  private static final String RECEIPT_PREFIX = "receipt/";
  private static final Pattern INDEXED_RECEIPT_KEY = Pattern.compile("receipt/[^/]*/[0-9]{12}");

  /** A part of the sum {@code name}. */
  public record Amount(String name, long value) {}

  private GrainIndexEntries() {}

  /** Returns no term for a record that cannot be decoded. */
  public static List<String> listTerms(String key, StateValue value) {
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
  public static @Nullable Amount findInvariantAmount(String key, StateValue value) {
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

  /**
   * {@code change} is null if the amount by which {@code function} changed the stock is unknown.
   */
  public static Amount computeTotalAmount(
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
    }
    return List.copyOf(terms);
  }

  private static String parseIssuerId(String receiptKey) {
    int start = RECEIPT_PREFIX.length();
    return Integer.toString(
        Integer.parseInt(receiptKey, start, receiptKey.indexOf('/', start), 10));
  }
}
