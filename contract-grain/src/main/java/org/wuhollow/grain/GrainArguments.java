package org.wuhollow.grain;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.wuhollow.contract.Arguments;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.Organization;
import org.wuhollow.grain.model.Commodity;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Money;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.WeightUnit;
import org.wuhollow.grain.model.Weights;

/** Parses and checks arguments in the contract's terms. */
final class GrainArguments {
  static final int MAX_LIST_ITEMS = 32;
  static final int MAX_TEXT_BYTES = 256;
  static final int MAX_MEMO_BYTES = 16_384;

  private static final Pattern IDENTIFIER = Pattern.compile("[A-Za-z0-9._-]{1,32}");
  private static final Pattern CURRENCY = Pattern.compile("[A-Za-z]{3}");
  private static final Pattern ORGANIZATION_ID = Pattern.compile("[0-9]{1,9}");
  private static final Pattern SHA256_HEX = Pattern.compile("[0-9a-fA-F]{64}");
  private static final String BUSHEL_SUFFIX = "bu";

  private final ContractContext context;
  private final Arguments arguments;

  GrainArguments(ContractContext context) {
    this(context, context.getArguments());
  }

  private GrainArguments(ContractContext context, Arguments arguments) {
    this.context = context;
    this.arguments = arguments;
  }

  boolean isPresent(String name) {
    return arguments.isPresent(name);
  }

  /** Returns text that can be a key segment. */
  String getIdentifier(String name) {
    return getMatch(name, IDENTIFIER, "1 to 32 letters, digits, '.', '_' or '-'");
  }

  String getText(String name, int maxBytes) {
    String text = arguments.getText(name, maxBytes);
    if (text.isBlank()) {
      throw new ContractRejection("argument " + name + " must not be blank");
    }
    return text;
  }

  /** Returns {@code receipt} with the memo argument, if there is one. An empty one clears it. */
  Receipt applyMemo(Receipt receipt) {
    return isPresent("memo")
        ? receipt.withMemo(arguments.getText("memo", MAX_MEMO_BYTES))
        : receipt;
  }

  void checkOptionalHash(String name) {
    if (isPresent(name)) {
      getMatch(name, SHA256_HEX, "64 hexadecimal digits");
    }
  }

  /** Returns the ID of an organization that is given by name or by ID. */
  int getOrganizationId(String name) {
    return getOrganization(name).id();
  }

  int getOrganizationId(String name, String role) {
    Organization organization = getOrganization(name);
    if (!organization.roles().contains(role)) {
      throw new ContractRejection(
          "argument "
              + name
              + " is "
              + organization.name()
              + ", which does not have the role "
              + role);
    }
    return organization.id();
  }

  <T extends Enum<T>> T getConstant(String name, Class<T> type) {
    String text = arguments.getText(name, MAX_TEXT_BYTES);
    for (T constant : type.getEnumConstants()) {
      if (constant.name().equalsIgnoreCase(text)) {
        return constant;
      }
    }
    throw rejectValue(
        name, "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT));
  }

  WeightUnit getUnit() {
    return isPresent("unit") ? getConstant("unit", WeightUnit.class) : WeightUnit.LB;
  }

  long getLong(String name, long minimum, long maximum) {
    return arguments.getLong(name, minimum, maximum);
  }

  long getSerial(String name) {
    return getLong(name, 0, GrainKeys.MAX_SERIAL);
  }

  /** Returns the receipt that the arguments warehouse and serial name. */
  Title.OfReceipt getReceiptTitle() {
    return new Title.OfReceipt(getOrganizationId("warehouse"), getSerial("serial"));
  }

  /** Returns the receipt that is written as {@code warehouse/serial}. */
  Title.OfReceipt getReceiptTitle(String name) {
    String[] parts = arguments.getText(name).split("/", -1);
    if (parts.length != 2) {
      throw rejectValue(name, "warehouse/serial");
    }
    return new Title.OfReceipt(
        withValue(name, parts[0]).getOrganizationId(name),
        withValue(name, parts[1]).getSerial(name));
  }

  /** Returns the bill of lading that the arguments shipper and shipment name. */
  Title.OfShipment getShipmentTitle() {
    return new Title.OfShipment(getOrganizationId("shipper"), getIdentifier("shipment"));
  }

  /** Returns a weight that is given in {@code unit}, or in bushels with the suffix "bu". */
  long getWeight(String name, Commodity commodity, WeightUnit unit, long minimum) {
    String text = arguments.getText(name);
    if (!text.endsWith(BUSHEL_SUFFIX)) {
      return arguments.getDecimal(name, Weights.SCALE, minimum, Long.MAX_VALUE);
    }
    String number = text.substring(0, text.length() - BUSHEL_SUFFIX.length()).strip();
    long thousandths =
        withValue(name, number).arguments.getDecimal(name, Weights.SCALE, minimum, Long.MAX_VALUE);
    return Weights.convertFromBushels(
        BigDecimal.valueOf(thousandths, Weights.SCALE), commodity, unit);
  }

  long getWeight(String name, Goods goods) {
    return getWeight(name, goods.commodity(), goods.unit(), 1);
  }

  /** Returns a percentage from 0 to 100 in basis points. */
  int getPercentage(String name, int defaultBasisPoints) {
    return isPresent(name)
        ? (int) arguments.getDecimal(name, Weights.PERCENT_SCALE, 0, Weights.HUNDRED_PERCENT)
        : defaultBasisPoints;
  }

  String getCurrency() {
    return isPresent("currency")
        ? getMatch("currency", CURRENCY, "three letters, such as USD").toUpperCase(Locale.ROOT)
        : Money.DEFAULT_CURRENCY;
  }

  Money getMoney(String name, long minimum) {
    String currency = getCurrency();
    return new Money(
        currency, arguments.getDecimal(name, Money.getScale(currency), minimum, Long.MAX_VALUE));
  }

  /** Returns a positive price in minor units, which is given with up to six decimals. */
  BigDecimal getUnitPrice(String name) {
    int scale = 6;
    return BigDecimal.valueOf(
        arguments.getDecimal(name, scale, 1, Long.MAX_VALUE),
        scale - Money.getScale(getCurrency()));
  }

  long getFutureTimeMs(String name) {
    long timeMs = arguments.getTimeMs(name);
    if (timeMs <= context.getTimestampMs()) {
      throw rejectValue(name, "later than " + Instant.ofEpochMilli(context.getTimestampMs()));
    }
    return timeMs;
  }

  /** Splits an argument and applies {@code parser} to each item as if it were the argument. */
  <T> List<T> getList(String name, String separator, Function<GrainArguments, T> parser) {
    String[] items = arguments.getText(name).split(separator, MAX_LIST_ITEMS + 1);
    if (items.length > MAX_LIST_ITEMS) {
      throw new ContractRejection(
          "argument " + name + " has more than " + MAX_LIST_ITEMS + " items");
    }
    return Arrays.stream(items).map(item -> parser.apply(withValue(name, item.strip()))).toList();
  }

  <T> List<T> getDistinctList(String name, Function<GrainArguments, T> parser) {
    List<T> items = getList(name, ",", parser);
    if (Set.copyOf(items).size() < items.size()) {
      throw new ContractRejection("argument " + name + " names an item twice");
    }
    return items;
  }

  private GrainArguments withValue(String name, String value) {
    return new GrainArguments(context, new Arguments(List.of(name), List.of(value)));
  }

  private Organization getOrganization(String name) {
    String text = arguments.getText(name, MAX_TEXT_BYTES);
    return (ORGANIZATION_ID.matcher(text).matches()
            ? context.findOrganization(Integer.parseInt(text))
            : context.findOrganization(text))
        .orElseThrow(() -> rejectValue(name, "the name or ID of an organization of the network"));
  }

  private String getMatch(String name, Pattern pattern, String expectation) {
    String text = arguments.getText(name, MAX_TEXT_BYTES);
    if (!pattern.matcher(text).matches()) {
      throw rejectValue(name, expectation);
    }
    return text;
  }

  private ContractRejection rejectValue(String name, String expectation) {
    return new ContractRejection(
        "argument "
            + name
            + " is '"
            + arguments.getText(name, MAX_TEXT_BYTES)
            + "', but must be "
            + expectation);
  }
}
