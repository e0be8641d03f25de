package org.example.forward;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.example.forward.Forward.Status;
import org.wuhollow.contract.CallResult;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.Secrets;

/**
 * Forwards: two members agree today on goods and a confidential price in dollars. Later the seller
 * delivers a receipt, and the buyer pays for it, through the grain contract.
 */
public final class ForwardContract implements Contract {
  /** The parameters of {@code grain.settle_trade} that say what is bought. */
  static final List<String> GOODS =
      List.of("warehouse", "site", "commodity", "grade", "quantity", "unit");

  private static final int CENT_SCALE = 2;

  /** Such text needs no escaping in a key or in JSON. */
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,32}");

  private static final Pattern QUANTITY = Pattern.compile("[0-9]+(\\.[0-9]+)?");

  @Override
  public ContractDescriptor getDescriptor() {
    return new ContractDescriptor(
        "forward",
        1,
        "AnyOf(2)",
        // forward/<seller>/<buyer>/<id> changes only with the endorsements of both.
        List.of(GuardRule.of("forward", 1, 2)),
        List.of(
            ContractFunction.ofTransaction(
                    "offer_forward",
                    ForwardContract::offerForward,
                    "buyer",
                    "id",
                    "warehouse",
                    "site",
                    "commodity",
                    "grade",
                    "quantity",
                    "unit",
                    "price",
                    "deliver_by")
                .withSecretParameters("price"),
            ContractFunction.ofTransaction(
                    "accept_forward", ForwardContract::acceptForward, "seller", "id", "price")
                .withSecretParameters("price"),
            ContractFunction.ofTransaction(
                "deliver_forward", ForwardContract::deliverForward, "buyer", "id", "serial"),
            ContractFunction.ofTransaction(
                "pay_forward", ForwardContract::payForward, "seller", "id"),
            ContractFunction.ofQuery(
                "get_forward", ForwardContract::getForward, "seller", "buyer", "id")));
  }

  private static void offerForward(ContractContext context) {
    int buyerId = getMemberId(context, "buyer");
    String key = buildKey(context, getTraderId(context), buyerId);
    if (context.get(key).isPresent()) {
      throw new ContractRejection("forward " + getName(context, "id") + " already exists");
    }
    if (!QUANTITY.matcher(getName(context, "quantity")).matches()) {
      throw new ContractRejection("quantity must be a number, in the receipt's unit");
    }
    Secrets secrets = context.getSecrets();
    SecretAmount price = secrets.getAmount("price", CENT_SCALE, 1, List.of(buyerId));
    var forward =
        new Forward(
            Status.OFFERED,
            GOODS.stream().map(name -> getName(context, name)).toList(),
            secrets.encodeAmount(price),
            context.getArguments().getTimeMs("deliver_by"),
            "");
    context.put(key, forward.encode());
  }

  /** The buyer restates the price, since only its signature is its consent. */
  private static void acceptForward(ContractContext context) {
    int sellerId = getMemberId(context, "seller");
    String key = buildKey(context, sellerId, getTraderId(context));
    Forward forward = loadForward(context, key, Status.OFFERED);
    requirePrice(
        context,
        forward,
        context.getSecrets().getAmount("price", CENT_SCALE, 1, List.of(sellerId)));
    context.put(key, forward.withStatus(Status.AGREED, "").encode());
  }

  /** Offers the receipt to the buyer. A later delivery replaces one that is not paid yet. */
  private static void deliverForward(ContractContext context) {
    String key = buildKey(context, getTraderId(context), getMemberId(context, "buyer"));
    Forward forward = loadForward(context, key, Status.AGREED, Status.DELIVERED);
    if (context.getTimestampMs() > forward.deliverByMs()) {
      throw new ContractRejection(
          "the forward was due by " + Instant.ofEpochMilli(forward.deliverByMs()));
    }
    context.requireBlockTime(0, forward.deliverByMs());
    String serial = getName(context, "serial");
    CallResult offer =
        context.callContract(
            "grain",
            "offer_trade",
            Map.of(
                "warehouse",
                forward.goods().getFirst(),
                "serial",
                serial,
                "buyer",
                context.getArguments().getText("buyer"),
                "currency",
                "USD"));
    requirePrice(context, forward, offer.getAmount("price"));
    Receipt receipt =
        loadSellerReceipt(context, forward, serial, context.getCaller().organization().name());
    if (!receipt.hasGoodsOf(forward)) {
      throw new ContractRejection("receipt " + serial + " is not for the goods of the forward");
    }
    context.put(key, forward.withStatus(Status.DELIVERED, serial).encode());
  }

  /** Swaps the receipt for the price. The grain contract checks that it holds the agreed goods. */
  private static void payForward(ContractContext context) {
    String key = buildKey(context, getMemberId(context, "seller"), getTraderId(context));
    Forward forward = loadForward(context, key, Status.DELIVERED);
    // Grain pays whoever holds the receipt, which the buyer can have got in another way.
    var unused =
        loadSellerReceipt(
            context, forward, forward.serial(), context.getArguments().getText("seller"));
    Map<String, String> arguments =
        new HashMap<>(Map.of("serial", forward.serial(), "currency", "USD"));
    for (int i = 0; i < GOODS.size(); i++) {
      arguments.put(GOODS.get(i), forward.goods().get(i));
    }
    CallResult settlement = context.callContract("grain", "settle_trade", arguments);
    requirePrice(context, forward, settlement.getAmount("price"));
    context.put(key, forward.withStatus(Status.SETTLED, forward.serial()).encode());
  }

  private static void getForward(ContractContext context) {
    String key = buildKey(context, getMemberId(context, "seller"), getMemberId(context, "buyer"));
    Forward forward = loadForward(context, key, Status.values());
    var json = new StringBuilder("{\"status\":\"" + formatStatus(forward.status()) + "\"");
    for (int i = 0; i < GOODS.size(); i++) {
      json.append(",\"%s\":\"%s\"".formatted(GOODS.get(i), forward.goods().get(i)));
    }
    if (forward.status() == Status.DELIVERED) {
      // A delivery locks nothing: the seller can cancel its offer, even in the same transaction.
      Receipt receipt = Receipt.load(context, forward, forward.serial());
      boolean isOffered =
          receipt.isHeldBy(context.getArguments().getText("seller"))
              && receipt.isOfferedTo(context.getArguments().getText("buyer"));
      json.append(",\"is_offered\":").append(isOffered);
    }
    String price =
        context
            .getSecrets()
            .findAmount(SecretAmount.decode(forward.price()))
            .map(cents -> "\"" + new BigDecimal(cents, CENT_SCALE) + "\"")
            .orElse("null");
    json.append(
        ",\"serial\":\"%s\",\"deliver_by\":\"%s\",\"price\":%s}"
            .formatted(forward.serial(), Instant.ofEpochMilli(forward.deliverByMs()), price));
    context.setReturnValue(json.toString().getBytes(UTF_8));
  }

  private static Receipt loadSellerReceipt(
      ContractContext context, Forward forward, String serial, String seller) {
    Receipt receipt = Receipt.load(context, forward, serial);
    if (!receipt.isHeldBy(seller)) {
      throw new ContractRejection(seller + " does not itself hold receipt " + serial);
    }
    return receipt;
  }

  private static void requirePrice(ContractContext context, Forward forward, SecretAmount price) {
    context
        .getSecrets()
        .requireEqual(
            price,
            SecretAmount.decode(forward.price()),
            reader -> "price is not that of the forward");
  }

  private static Forward loadForward(
      ContractContext context, String key, Status... expectedStatuses) {
    String name = "forward " + getName(context, "id");
    Forward forward =
        Forward.decode(
            context
                .get(key)
                .orElseThrow(() -> new ContractRejection(name + " does not exist"))
                .value());
    if (!List.of(expectedStatuses).contains(forward.status())) {
      throw new ContractRejection(name + " is " + formatStatus(forward.status()));
    }
    return forward;
  }

  private static String formatStatus(Status status) {
    return status.name().toLowerCase(Locale.ROOT);
  }

  private static String buildKey(ContractContext context, int sellerId, int buyerId) {
    return "forward/" + sellerId + "/" + buyerId + "/" + getName(context, "id");
  }

  private static int getTraderId(ContractContext context) {
    if (!context.getCaller().hasRole("trader")) {
      throw new ContractRejection("the caller needs the role trader");
    }
    return context.getCaller().organization().id();
  }

  private static int getMemberId(ContractContext context, String parameterName) {
    String name = context.getArguments().getText(parameterName);
    return context
        .findOrganization(name)
        .orElseThrow(() -> new ContractRejection("no member is named " + name))
        .id();
  }

  private static String getName(ContractContext context, String parameterName) {
    String text = context.getArguments().getText(parameterName);
    if (!NAME.matcher(text).matches()) {
      throw new ContractRejection(
          parameterName + " must have 1 to 32 letters, digits, '.', '_' or '-'");
    }
    return text;
  }
}
