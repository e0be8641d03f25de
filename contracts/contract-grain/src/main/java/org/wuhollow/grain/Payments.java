package org.wuhollow.grain;

import java.util.List;
import java.util.function.UnaryOperator;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.Secrets;
import org.wuhollow.contract.SnapshotKeys;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.Correspondent;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Money;
import org.wuhollow.grain.model.Offer;
import org.wuhollow.grain.model.SecretMoney;
import org.wuhollow.grain.model.Title;

/**
 * The cash leg of a trade, within one bank or through the buyer's bank's account at the seller's.
 */
final class Payments {
  private Payments() {}

  static void setCorrespondent(Request request) {
    GrainArguments arguments = request.arguments();
    int bankId = request.requireRole(Roles.BANK);
    int otherBankId = request.getCounterpartyId("bank");
    Money limit = arguments.getMoney("limit", 0);
    var correspondent =
        new Correspondent(
            limit.minorUnits(),
            arguments.getIdentifier("account"),
            arguments.getIdentifier("bank_account"));
    request.state().requireAccount(otherBankId, bankId, limit.currency(), correspondent.account());
    request.state().requireAccount(bankId, bankId, limit.currency(), correspondent.bankAccount());
    String key = GrainKeys.buildCorrespondentKey(bankId, otherBankId, limit.currency());
    // Reports at earlier heights follow the version that a write read.
    var _ = request.context().get(key);
    request.context().put(key, correspondent.encode());
  }

  static void payForOffer(Request request, Title title, int buyerId, int sellerId, Offer offer) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    String account = arguments.getIdentifier("account");
    int buyerBankId = offer.bankId();
    if (arguments.isPresent("bank")) {
      buyerBankId = arguments.getOrganizationId("bank");
    } else {
      requireUniqueAccountName(request, buyerId, account, offer);
    }
    String currency = offer.price().currency();
    var payer = new Account(buyerBankId, buyerId, currency, account);
    SecretMoney price =
        arguments.getSecretMoney(
            "price", arguments.getCurrency(), 1, List.of(sellerId, buyerBankId, offer.bankId()));
    requireOfferedPrice(request, title, offer, price);
    if (buyerBankId != offer.bankId()) {
      Correspondent correspondent = getCorrespondent(request, buyerBankId, offer.bankId(), price);
      state.transferCash(
          payer,
          new Account(buyerBankId, buyerBankId, currency, correspondent.bankAccount()),
          price);
      payer = new Account(offer.bankId(), buyerBankId, currency, correspondent.account());
    }
    state.transferCash(
        payer, new Account(offer.bankId(), sellerId, currency, offer.account()), price);
  }

  /** Checks that the buyer accepts this offer, and not one that the seller has since replaced. */
  private static void requireOfferedPrice(
      Request request, Title title, Offer offer, SecretMoney accepted) {
    Secrets.Message message =
        reader ->
            request.state().describeTitle(title)
                + " is offered at "
                + offer.price().describe(reader)
                + ", not at "
                + accepted.describe(reader);
    if (!accepted.currency().equals(offer.price().currency())) {
      throw new ContractRejection(
          request.state().describeTitle(title)
              + " is offered in "
              + offer.price().currency()
              + ", not in "
              + accepted.currency());
    }
    request.context().getSecrets().requireEqual(accepted.amount(), offer.price().amount(), message);
  }

  /** The seller chooses the offer's bank, which must not choose among the buyer's accounts. */
  private static void requireUniqueAccountName(
      Request request, int buyerId, String account, Offer offer) {
    SnapshotKeys keys = request.context().getSnapshotKeys();
    for (Organization bank : request.context().listOrganizations()) {
      if (bank.id() != offer.bankId()
          && bank.roles().contains(Roles.BANK)
          && keys.containsKey(
              GrainKeys.buildAccountKey(bank.id(), buyerId, offer.price().currency(), account))) {
        throw new ContractRejection(
            "the offer is payable at "
                + request.state().getName(offer.bankId())
                + ", and there is an "
                + request
                    .state()
                    .describeAccount(bank.id(), buyerId, offer.price().currency(), account)
                + "; name the bank that pays with the argument bank");
      }
    }
  }

  /** Checks the limit before any transfer, so that a payer can test no balance above it. */
  private static Correspondent getCorrespondent(
      Request request, int buyerBankId, int sellerBankId, SecretMoney price) {
    GrainState state = request.state();
    UnaryOperator<String> message =
        payment ->
            state.getName(buyerBankId)
                + " has not agreed with set_correspondent to pay "
                + payment
                + " at "
                + state.getName(sellerBankId);
    Correspondent correspondent =
        state
            .findRecord(
                GrainKeys.buildCorrespondentKey(buyerBankId, sellerBankId, price.currency()),
                Correspondent::decode)
            .orElseThrow(() -> new ContractRejection(message.apply(price.currency())));
    request
        .context()
        .getSecrets()
        .requireAtLeast(
            SecretAmount.ofPublic(correspondent.limit()),
            price.amount(),
            reader -> message.apply(price.describe(reader)));
    return correspondent;
  }
}
