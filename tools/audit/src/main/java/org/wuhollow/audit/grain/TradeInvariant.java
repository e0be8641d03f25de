package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import java.util.List;
import java.util.Optional;
import org.wuhollow.audit.grain.GrainRecords.Offer;
import org.wuhollow.audit.grain.GrainRecords.SecretMoney;

/** Only its parties can read an offer's price, and a settlement pays the seller that price. */
final class TradeInvariant {
  private static final String WRONG_PRICE = "the buyer does not pay the seller the offer's price";

  private TradeInvariant() {}

  static void checkOffer(Effects effects, GrainRecords.Title title) {
    Offer offer = title.offer();
    if (offer == null
        || !effects.isFunction("offer_trade")
        || effects.result.secrets().values().isEmpty()) {
      return;
    }
    Effects.requireReaders(offer.price().amount(), title.holderId(), offer.buyerId());
    effects
        .findSecretArgument("price", title.holderId(), offer.buyerId())
        .ifPresent(
            argument -> {
              require(
                  argument.equals(offer.price().amount()),
                  "its offer does not hold the argument price");
              CashInvariant.requireScale(offer.price());
            });
  }

  /**
   * The buyer encrypts the price anew for the banks, so only a key shows that the two are equal.
   */
  static void checkPayment(Effects effects, Offer offer, Party seller) {
    int buyerBankId = findBuyerBankId(effects, offer);
    String currency = offer.price().currency();
    var paid =
        new SecretMoney(
            currency,
            effects
                .findSecretArgument(
                    "price", offer.buyerId(), seller.memberId(), buyerBankId, offer.bankId())
                .orElse(offer.price().amount()));
    CashInvariant.requireScale(paid);
    // A bank that buys for itself needs no standing consent of its own.
    if (buyerBankId != offer.bankId() && !Party.ofMember(buyerBankId).equals(offer.getBuyer())) {
      var _ = checkCorrespondent(effects, buyerBankId, offer.bankId(), paid);
    }
    effects.requirePayment(
        buyerBankId, offer.getBuyer(), offer.bankId(), seller, paid, WRONG_PRICE);
    effects.requireLeg(
        new AccountName(
            buyerBankId, offer.getBuyer(), currency, effects.findArgument("account").orElse("")),
        -1);
    effects.requireLeg(new AccountName(offer.bankId(), seller, currency, offer.account()), 1);
    Optional<Long> offeredUnits = effects.opener.findUnits(offer.price().amount());
    Optional<Long> paidUnits = effects.opener.findUnits(paid.amount());
    require(
        offeredUnits.isEmpty() || paidUnits.isEmpty() || offeredUnits.equals(paidUnits),
        WRONG_PRICE);
  }

  private static int findBuyerBankId(Effects effects, Offer offer) {
    // A bank that buys for itself pays between two of its own accounts, which changes no position.
    if (!effects.result.secrets().payments().isEmpty()
        && effects.findArgument("bank").isPresent()) {
      return effects.getArgumentMemberId("bank");
    }
    int buyerBankId = offer.bankId();
    for (Effects.CashPosition position : effects.cashDeltas.keySet()) {
      buyerBankId = position.bankId() == offer.bankId() ? buyerBankId : position.bankId();
    }
    return buyerBankId;
  }

  /** Returns the bank's account that the payer credits, and the one that pays at the other bank. */
  static List<AccountName> checkCorrespondent(
      Effects effects, int buyerBankId, int sellerBankId, SecretMoney paid) {
    GrainRecords.Correspondent correspondent =
        GrainRecords.decodeCorrespondent(
            effects.getRecord(
                "correspondent/" + buyerBankId + "/" + sellerBankId + "/" + paid.currency()));
    require(
        effects.opener.findUnits(paid.amount()).orElse(0L) <= correspondent.limit(),
        "the price exceeds the limit of the buyer's bank");
    Party bank = Party.ofMember(buyerBankId);
    var credited = new AccountName(buyerBankId, bank, paid.currency(), correspondent.bankAccount());
    var debited = new AccountName(sellerBankId, bank, paid.currency(), correspondent.account());
    effects.requireLeg(credited, 1);
    effects.requireLeg(debited, -1);
    return List.of(credited, debited);
  }
}
