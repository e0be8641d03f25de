package org.wuhollow.grain;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.wuhollow.contract.Arguments;
import org.wuhollow.contract.CommodityDefinition;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.Organization;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.Commodity;
import org.wuhollow.grain.model.Document;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Money;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.SecretMoney;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.WeightUnit;
import org.wuhollow.grain.model.Weights;

/** Parses and checks arguments in the contract's terms. */
final class GrainArguments {
  static final int MAX_LIST_ITEMS = 32;
  static final int MAX_TEXT_BYTES = 256;
  static final int MAX_MEMO_BYTES = 16_384;

  private static final int MAX_IDENTIFIER_LENGTH = 32;
  private static final int MAX_ID_DIGITS = 9;
  private static final int MAX_GRADE_BYTES = 32;
  private static final int ONE_PERCENT = 100;
  private static final Pattern SHA256_HEX = Pattern.compile("[0-9a-fA-F]{64}");
  private static final Pattern THOUSANDS_GROUP = Pattern.compile("[0-9]{3}([^0-9].{0,40})?");
  private static final String BUSHEL_SUFFIX = "bu";

  private final ContractContext context;
  private final Arguments arguments;

  /** Reads can name a former member, whose records remain. Transactions cannot. */
  private final boolean acceptsFormerMembers;

  GrainArguments(ContractContext context, boolean acceptsFormerMembers) {
    this(context, context.getArguments(), acceptsFormerMembers);
  }

  private GrainArguments(
      ContractContext context, Arguments arguments, boolean acceptsFormerMembers) {
    this.context = context;
    this.arguments = arguments;
    this.acceptsFormerMembers = acceptsFormerMembers;
  }

  boolean isPresent(String name) {
    return arguments.isPresent(name);
  }

  /** Returns text that can be a key segment. */
  String getIdentifier(String name) {
    String text = arguments.getText(name, MAX_TEXT_BYTES);
    if (!isIdentifier(text)) {
      throw rejectValue(name, "1 to 32 letters, digits, '.', '_' or '-'");
    }
    return text;
  }

  /** Returns the empty string if the argument is omitted. */
  String getCustomer(String name) {
    return isPresent(name) ? getIdentifier(name) : "";
  }

  Party getParty(String memberName, String customerName) {
    return new Party(getOrganizationId(memberName), getCustomer(customerName));
  }

  /** Returns the account that the arguments owner, customer, currency and account name. */
  Account getAccount(int bankId) {
    return getAccount(bankId, getParty("owner", "customer"));
  }

  /** Returns the account of {@code owner} that the arguments currency and account name. */
  Account getAccount(int bankId, Party owner) {
    return new Account(bankId, owner, getCurrency(), getIdentifier("account"));
  }

  /** Returns the empty string if the argument is omitted. */
  String getOptionalText(String name) {
    return isPresent(name) ? getText(name, MAX_TEXT_BYTES) : "";
  }

  String getGrade() {
    return getText("grade", MAX_GRADE_BYTES);
  }

  String getGradeOrDefault(String defaultGrade) {
    return isPresent("grade") ? getGrade() : defaultGrade;
  }

  String getText(String name, int maxBytes) {
    String text = arguments.getText(name, maxBytes);
    if (text.isBlank()) {
      throw new ContractRejection("argument " + name + " must not be blank");
    }
    return text;
  }

  String getMemo() {
    return isPresent("memo") ? arguments.getText("memo", MAX_MEMO_BYTES) : "";
  }

  /** Returns the empty string if the argument is omitted. */
  String getOptionalHash(String name) {
    if (!isPresent(name)) {
      return "";
    }
    String text = arguments.getText(name, MAX_TEXT_BYTES);
    if (!SHA256_HEX.matcher(text).matches()) {
      throw rejectValue(name, "64 hexadecimal digits");
    }
    return text;
  }

  /** Returns the optional argument documents, whose author is the caller. */
  List<Document> getDocuments() {
    if (!isPresent("documents")) {
      return List.of();
    }
    List<Document> documents = getList("documents", ",", GrainArguments::getDocument);
    if (documents.size() > Document.MAX_COUNT) {
      throw new ContractRejection(
          "argument documents has more than " + Document.MAX_COUNT + " items");
    }
    if (documents.stream().map(Document::name).distinct().count() < documents.size()) {
      throw new ContractRejection("argument documents has a name twice");
    }
    return documents;
  }

  private Document getDocument() {
    String[] parts = arguments.getText("documents", MAX_TEXT_BYTES).split(":", -1);
    if (parts.length != 2 || !isIdentifier(parts[0]) || !SHA256_HEX.matcher(parts[1]).matches()) {
      throw rejectValue(
          "documents",
          "a name of 1 to 32 letters, digits, '.', '_' or '-', a colon, and a SHA-256 in 64 hexadecimal digits");
    }
    return new Document(
        parts[0], parts[1].toLowerCase(Locale.ROOT), context.getCaller().organization().id());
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

  Commodity getCommodity() {
    String text = arguments.getText("commodity", MAX_TEXT_BYTES);
    for (CommodityDefinition definition : context.listCommodities()) {
      if (definition.name().equalsIgnoreCase(text)) {
        return Commodity.of(definition);
      }
    }
    throw rejectValue(
        "commodity",
        "one of " + context.listCommodities().stream().map(CommodityDefinition::name).toList());
  }

  /** Returns a commodity of which more may enter the ledger. */
  Commodity getActiveCommodity() {
    Commodity commodity = getCommodity();
    if (getDefinition(commodity).isRetired()) {
      throw new ContractRejection("the members have retired the commodity " + commodity.name());
    }
    return commodity;
  }

  /** Rejects a commodity that a record's guards have made up. */
  CommodityDefinition getDefinition(Commodity commodity) {
    for (CommodityDefinition definition : context.listCommodities()) {
      if (Commodity.of(definition).equals(commodity)) {
        return definition;
      }
    }
    throw new ContractRejection("the network has no such commodity as " + commodity.name());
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
    return getPercentage(name, defaultBasisPoints, Weights.HUNDRED_PERCENT);
  }

  int getPercentage(String name, int defaultBasisPoints, int maxBasisPoints) {
    if (!isPresent(name)) {
      return defaultBasisPoints;
    }
    String text = arguments.getText(name);
    GrainArguments number =
        text.endsWith("%") ? withValue(name, text.substring(0, text.length() - 1).strip()) : this;
    return (int) number.arguments.getDecimal(name, Weights.PERCENT_SCALE, 0, maxBasisPoints);
  }

  /**
   * Returns a moisture or a shrink factor. One below 1 is probably a fraction, so it needs a '%'.
   */
  int getDryingPercentage(String name, int defaultBasisPoints) {
    int basisPoints = getPercentage(name, defaultBasisPoints);
    if (basisPoints > 0 && basisPoints < ONE_PERCENT && !arguments.getText(name).endsWith("%")) {
      String text = arguments.getText(name);
      throw new ContractRejection(
          "argument "
              + name
              + " '"
              + text
              + "' is ambiguous; write "
              + basisPoints
              + "% or "
              + text
              + "%");
    }
    return basisPoints;
  }

  String getCurrency() {
    if (!isPresent("currency")) {
      return Money.DEFAULT_CURRENCY;
    }
    String text = arguments.getText("currency", MAX_TEXT_BYTES);
    if (!consistsOf(text, 3, 3, GrainArguments::isLetter)) {
      throw rejectValue("currency", "three letters, such as USD");
    }
    return text.toUpperCase(Locale.ROOT);
  }

  Money getMoney(String name, long minimum) {
    return getMoney(name, getCurrency(), minimum);
  }

  Money getMoney(String name, String currency, long minimum) {
    return new Money(currency, arguments.getAmount(name, Money.getScale(currency), minimum));
  }

  /** Returns a secret argument, which the caller and {@code readerIds} may read. */
  SecretMoney getSecretMoney(
      String name, String currency, long minimum, Collection<Integer> readerIds) {
    return new SecretMoney(
        currency,
        context.getSecrets().getAmount(name, Money.getScale(currency), minimum, readerIds));
  }

  /** Returns an ISO 8601 duration of at least {@code minimumMs}, which is also the default. */
  long getDurationMs(String name, long minimumMs) {
    if (!isPresent(name)) {
      return minimumMs;
    }
    long durationMs;
    try {
      durationMs = Duration.parse(arguments.getText(name, MAX_TEXT_BYTES)).toMillis();
    } catch (DateTimeParseException | ArithmeticException unused) {
      throw rejectValue(name, "an ISO 8601 duration in days or shorter units, such as P30D");
    }
    if (durationMs < minimumMs) {
      throw rejectValue(name, "at least " + Duration.ofMillis(minimumMs));
    }
    return durationMs;
  }

  /** Returns a positive number with up to three decimals, in thousandths. */
  long getShare(String name) {
    return arguments.getDecimal(name, Weights.SCALE, 1, Long.MAX_VALUE);
  }

  long getFutureTimeMs(String name) {
    long timeMs = arguments.getTimeMs(name);
    if (timeMs <= context.getTimestampMs()) {
      context.requireBlockTime(timeMs, Long.MAX_VALUE);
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
    List<T> values = new ArrayList<>(items.length);
    for (String item : items) {
      values.add(parser.apply(withValue(name, item.strip())));
    }
    return values;
  }

  /** Refuses "25,500", which is one weight to most people and would be two here. */
  List<Long> getWeightList(String name, Goods goods) {
    String[] items = arguments.getText(name).split(",", MAX_LIST_ITEMS + 1);
    for (int index = 1; index < items.length; index++) {
      String previous = items[index - 1].strip();
      if (consistsOf(previous, 1, 3, GrainArguments::isDigit)
          && THOUSANDS_GROUP.matcher(items[index]).matches()) {
        throw new ContractRejection(
            "argument "
                + name
                + " '"
                + previous
                + ","
                + items[index]
                + "' is ambiguous; write '"
                + previous
                + items[index]
                + "' for one weight, or '"
                + previous
                + ", "
                + items[index]
                + "' for two");
      }
    }
    return getList(name, ",", item -> item.getWeight(name, goods));
  }

  <T> List<T> getDistinctList(String name, Function<GrainArguments, T> parser) {
    List<T> items = getList(name, ",", parser);
    if (Set.copyOf(items).size() < items.size()) {
      throw new ContractRejection("argument " + name + " names an item twice");
    }
    return items;
  }

  private GrainArguments withValue(String name, String value) {
    return new GrainArguments(
        context, new Arguments(List.of(name), List.of(value)), acceptsFormerMembers);
  }

  static boolean isIdentifier(String text) {
    return consistsOf(text, 1, MAX_IDENTIFIER_LENGTH, GrainArguments::isIdentifierCharacter);
  }

  static boolean isOrganizationId(String text) {
    return consistsOf(text, 1, MAX_ID_DIGITS, GrainArguments::isDigit);
  }

  private Organization getOrganization(String name) {
    String text = arguments.getText(name, MAX_TEXT_BYTES);
    return (isOrganizationId(text)
            ? Parties.findParty(context, Integer.parseInt(text))
            : Parties.findParty(context, text))
        .filter(party -> acceptsFormerMembers || context.findOrganization(party.id()).isPresent())
        .orElseThrow(() -> rejectValue(name, "the name or ID of an organization of the network"));
  }

  private static boolean consistsOf(
      String text, int minLength, int maxLength, IntPredicate isAllowed) {
    for (int index = 0; index < text.length(); index++) {
      if (!isAllowed.test(text.charAt(index))) {
        return false;
      }
    }
    return text.length() >= minLength && text.length() <= maxLength;
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isLetter(int character) {
    return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z');
  }

  private static boolean isIdentifierCharacter(int character) {
    return isLetter(character)
        || isDigit(character)
        || character == '.'
        || character == '_'
        || character == '-';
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
