package org.wuhollow.grain;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.Secrets;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Money;
import org.wuhollow.grain.model.Offer;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.SecretMoney;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;
import org.wuhollow.grain.model.Weights;

/** Moves the title to a receipt, or the control over it, between organizations. */
final class TradeOperations {
  private static final long DEFAULT_OFFER_DURATION_MS = Duration.ofHours(24).toMillis();
  private static final int UNIT_PRICE_SCALE = 6;

  private TradeOperations() {}

  static void transferReceipt(Request request) {
    Title.OfReceipt title = request.arguments().getReceiptTitle();
    Receipt receipt = request.state().getOwnLiveReceipt(title);
    // The ledger keeps terms_hash as an argument, so the record need not.
    var unused = request.arguments().getOptionalHash("terms_hash");
    request.putReceiptWithNote(
        title, receipt.withHolding(Holding.ofHolder(request.getCounterparty("to", "to_customer"))));
    request.emitCustomerEvent(receipt.holding().getHolder());
  }

  static void offerTrade(Request request) {
    GrainArguments arguments = request.arguments();
    Title.OfReceipt title = arguments.getReceiptTitle();
    Receipt receipt = request.state().getOwnLiveReceipt(title);
    long expiryMs =
        arguments.isPresent("expires")
            ? arguments.getFutureTimeMs("expires")
            : request.context().getTimestampMs() + DEFAULT_OFFER_DURATION_MS;
    Party buyer = request.getCounterparty("buyer", "buyer_customer");
    Offer offer =
        new Offer(
            buyer.memberId(),
            buyer.customer(),
            countPrice(request, parsePrice(request, receipt, buyer.memberId()))
                .toStorable(request.context().getSecrets()),
            arguments.getOrganizationId("bank", Roles.BANK),
            arguments.getIdentifier("account"),
            expiryMs);
    request
        .state()
        .requireAccount(
            new Account(
                offer.bankId(),
                receipt.holding().getHolder(),
                offer.price().currency(),
                offer.account()));
    request.putReceiptWithNote(title, receipt.withOffer(offer));
  }

  static void cancelOffer(Request request) {
    Title.OfReceipt title = request.arguments().getReceiptTitle();
    Receipt receipt = request.state().getOwnLiveReceipt(title);
    if (receipt.offer() == null) {
      throw new ContractRejection(request.state().describeTitle(title) + " has no open offer");
    }
    request.state().putReceipt(title, receipt.withOffer(null));
  }

  static void settleTrade(Request request) {
    GrainState state = request.state();
    Party buyer = request.requireOwner();
    Title.OfReceipt title = request.arguments().getReceiptTitle();
    Receipt receipt = state.getReceipt(title);
    state.requireStatus(title, receipt.holding(), TitleStatus.LIVE);
    Offer offer = receipt.offer();
    if (offer == null || !offer.getBuyer().equals(buyer)) {
      throw new ContractRejection(
          state.describeTitle(title) + " has no open offer to " + state.describeParty(buyer));
    }
    request.requireBefore(
        offer.expiryMs(), () -> "the offer of " + state.describeTitle(title) + " expired at ");
    checkAcceptedGoods(request, title, receipt);
    state.requireIssuerRole(title);
    CorrectionOperations.requireAcknowledgement(request, title, receipt);
    Payments.payForOffer(request, title, receipt.holding().getHolder(), offer);
    request.putReceiptWithNote(title, receipt.withHolding(Holding.ofHolder(buyer)));
  }

  static void pledgeReceipt(Request request) {
    Title.OfReceipt title = request.arguments().getReceiptTitle();
    Receipt receipt = request.state().getOwnLiveReceipt(title);
    int bankId = request.arguments().getOrganizationId("bank", Roles.BANK);
    request.putReceiptWithNote(
        title, receipt.withHolding(Holding.ofPledge(receipt.holding().getHolder(), bankId)));
  }

  static void releasePledge(Request request) {
    GrainState state = request.state();
    Title.OfReceipt title = request.arguments().getReceiptTitle();
    Receipt receipt = state.getReceipt(title);
    Holding holding = receipt.holding();
    if (holding.status() == TitleStatus.PLEDGED && !state.isMember(holding.bankId())) {
      requireReleasableByHolder(request, title, holding);
    } else {
      requirePledgedToCaller(request, title, holding);
    }
    if (!holding.agreement().isEmpty()) {
      throw new ContractRejection(
          state.describeTitle(title)
              + " secures loan "
              + holding.agreement()
              + "; the pledge ends with its repayment or enforcement");
    }
    request.putReceiptWithNote(title, receipt.withStatus(TitleStatus.LIVE));
  }

  private static void requirePledgedToCaller(Request request, Title title, Holding holding) {
    GrainState state = request.state();
    int bankId = request.requireRole(Roles.BANK);
    state.requireStatus(title, holding, TitleStatus.PLEDGED);
    if (holding.bankId() != bankId) {
      throw new ContractRejection(
          state.describeTitle(title)
              + " is pledged to "
              + state.getName(holding.bankId())
              + ", not to "
              + state.getName(bankId));
    }
  }

  /**
   * For a pledge to a former member. A plain one has overridable guards only if a majority's
   * release has restored it, which it would not do now.
   */
  private static void requireReleasableByHolder(Request request, Title title, Holding holding) {
    GrainState state = request.state();
    Caller caller = request.context().getCaller();
    String pledge =
        state.describeTitle(title)
            + " is pledged to the former member "
            + state.getName(holding.bankId());
    if (!state.hasOverridableGuards(title)) {
      throw new ContractRejection(pledge + ", whose endorsement no majority can replace");
    }
    if (caller.organization().id() != holding.holderId()) {
      throw new ContractRejection(
          pledge + ", so only " + state.getName(holding.holderId()) + " can release it");
    }
    Roles.requireOwnerRole(caller);
  }

  private static SecretMoney countPrice(Request request, SecretMoney price) {
    request.state().countMoney(price);
    return price;
  }

  private static SecretMoney parsePrice(Request request, Receipt receipt, int buyerId) {
    GrainArguments arguments = request.arguments();
    if (arguments.isPresent("price") == arguments.isPresent("price_per_bushel")) {
      throw new ContractRejection(
          "exactly one of the arguments price and price_per_bushel is required");
    }
    String currency = arguments.getCurrency();
    if (arguments.isPresent("price")) {
      return arguments.getSecretMoney("price", currency, 1, List.of(buyerId));
    }
    Secrets secrets = request.context().getSecrets();
    SecretAmount total =
        Weights.computePrice(
            receipt.quantity(),
            receipt.goods().commodity(),
            receipt.goods().unit(),
            secrets.getAmount("price_per_bushel", UNIT_PRICE_SCALE, 1, List.of(buyerId)),
            UNIT_PRICE_SCALE - Money.getScale(currency));
    secrets.requireAtLeast(
        total,
        SecretAmount.ofPublic(1),
        unused -> "argument price_per_bushel gives a total price of 0");
    return new SecretMoney(currency, total);
  }

  /**
   * The buyer does not guard the receipt yet, so only its own arguments say what it buys. No
   * default can come from the receipt, which its guards can rewrite.
   */
  private static void checkAcceptedGoods(Request request, Title title, Receipt receipt) {
    GrainArguments arguments = request.arguments();
    Goods goods = receipt.goods();
    List<String> missingNames =
        Stream.of("quantity", "site", "commodity", "grade", "unit")
            .filter(name -> !arguments.isPresent(name))
            .filter(name -> !name.equals("grade") || !goods.grade().isEmpty())
            .toList();
    if (!missingNames.isEmpty()) {
      throw new ContractRejection(
          "the buyer must state the goods that it accepts; the missing arguments are "
              + String.join(", ", missingNames));
    }
    Goods accepted =
        new Goods(
            arguments.getIdentifier("site"),
            arguments.getCommodity(),
            arguments.getGradeOrDefault(""),
            arguments.getUnit());
    if (!accepted.equals(goods)) {
      throw new ContractRejection(
          request.state().describeTitle(title)
              + " is for "
              + describeGoods(goods)
              + ", not for "
              + describeGoods(accepted));
    }
    if (arguments.getWeight("quantity", goods) != receipt.quantity()) {
      throw new ContractRejection(
          "%s is %sfor %s; accept that with the argument quantity"
              .formatted(
                  request.state().describeTitle(title),
                  receipt.isPartlyRedeemed() ? "partly redeemed and now " : "",
                  Weights.formatWeight(receipt.quantity())));
    }
  }

  static String describeGoods(Goods goods) {
    return goods.commodity().getName()
        + " of grade "
        + goods.grade()
        + " in "
        + GrainState.formatConstant(goods.unit())
        + " at "
        + goods.site();
  }
}
