package org.wuhollow.grain;

import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.SnapshotKeys;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.Correspondent;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Money;
import org.wuhollow.grain.model.Offer;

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

  static void payForOffer(Request request, int buyerId, int sellerId, Offer offer) {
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
    if (buyerBankId != offer.bankId()) {
      Correspondent correspondent = getCorrespondent(state, buyerBankId, offer);
      state.transferCash(
          payer,
          new Account(buyerBankId, buyerBankId, currency, correspondent.bankAccount()),
          offer.price());
      payer = new Account(offer.bankId(), buyerBankId, currency, correspondent.account());
    }
    state.transferCash(
        payer, new Account(offer.bankId(), sellerId, currency, offer.account()), offer.price());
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

  private static Correspondent getCorrespondent(GrainState state, int buyerBankId, Offer offer) {
    return state
        .findRecord(
            GrainKeys.buildCorrespondentKey(buyerBankId, offer.bankId(), offer.price().currency()),
            Correspondent::decode)
        .filter(correspondent -> offer.price().minorUnits() <= correspondent.limit())
        .orElseThrow(
            () ->
                new ContractRejection(
                    state.getName(buyerBankId)
                        + " has not agreed with set_correspondent to pay "
                        + offer.price()
                        + " at "
                        + state.getName(offer.bankId())));
  }
}
