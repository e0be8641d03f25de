package org.wuhollow.grain;

import java.util.List;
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
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.SecretMoney;
import org.wuhollow.grain.model.Title;

/**
 * Payments between parties, within one bank or through the payer's bank's account at the payee's.
 */
final class Payments {
  private Payments() {}

  static void setCorrespondent(Request request) {
    GrainArguments arguments = request.arguments();
    int bankId = request.requireRole(Roles.BANK);
    int otherBankId = request.getCounterpartyId("bank");
    Money limit = arguments.getMoney("limit", 0);
    request.state().countMoney(SecretMoney.ofPublic(limit));
    var correspondent =
        new Correspondent(
            limit.minorUnits(),
            arguments.getIdentifier("account"),
            arguments.getIdentifier("bank_account"));
    request
        .state()
        .requireAccount(
            new Account(otherBankId, bankId, limit.currency(), correspondent.account()));
    request
        .state()
        .requireAccount(new Account(bankId, bankId, limit.currency(), correspondent.bankAccount()));
    String key = GrainKeys.buildCorrespondentKey(bankId, otherBankId, limit.currency());
    // Reports at earlier heights follow the version that a write read.
    var unused = request.context().get(key);
    request.context().put(key, correspondent.encode());
  }

  static void transferCash(Request request) {
    GrainArguments arguments = request.arguments();
    Party owner = request.requireOwner();
    Account payer = arguments.getAccount(arguments.getOrganizationId("bank"), owner);
    var payee =
        new Account(
            arguments.isPresent("to_bank")
                ? arguments.getOrganizationId("to_bank")
                : payer.bankId(),
            arguments.getParty("to", "to_customer"),
            payer.currency(),
            arguments.getIdentifier("to_account"));
    // The ledger keeps the memo as an argument.
    var unused = arguments.getOptionalText("memo");
    SecretMoney amount =
        arguments.getSecretMoney(
            "amount",
            payer.currency(),
            1,
            List.of(payer.bankId(), payee.ownerId(), payee.bankId()));
    payAmount(request, payer, payee, amount);
  }

  static void payForOffer(Request request, Title title, Party seller, Offer offer) {
    GrainArguments arguments = request.arguments();
    String currency = offer.price().currency();
    var payer =
        new Account(
            arguments.isPresent("bank") ? arguments.getOrganizationId("bank") : offer.bankId(),
            offer.getBuyer(),
            currency,
            arguments.getIdentifier("account"));
    if (!arguments.isPresent("bank")) {
      requireUniqueAccountName(request, payer);
    }
    SecretMoney price =
        arguments.getSecretMoney(
            "price",
            arguments.getCurrency(),
            1,
            List.of(seller.memberId(), payer.bankId(), offer.bankId()));
    requireOfferedPrice(request, title, offer, price);
    payAmount(
        request, payer, new Account(offer.bankId(), seller, currency, offer.account()), price);
  }

  private static void payAmount(Request request, Account payer, Account payee, SecretMoney amount) {
    GrainState state = request.state();
    Account debited = payer;
    if (payer.bankId() != payee.bankId()) {
      Correspondent correspondent = getCorrespondent(state, payer, payee.bankId());
      state.transferCash(
          payer,
          new Account(
              payer.bankId(), payer.bankId(), payer.currency(), correspondent.bankAccount()),
          amount);
      // A limit bounds the transfers after it. Here that is only the debit of the correspondent
      // account, so that a payer can test no balance above it.
      request
          .context()
          .getSecrets()
          .requireAtLeast(
              SecretAmount.ofPublic(correspondent.limit()),
              amount.amount(),
              unused ->
                  describeRefusal(
                      state,
                      payer,
                      payee.bankId(),
                      "more than " + new Money(payer.currency(), correspondent.limit())));
      debited =
          new Account(payee.bankId(), payer.bankId(), payer.currency(), correspondent.account());
    }
    if (debited.equals(payee)) {
      throw new ContractRejection(
          state.describeAccount(payee) + " would pay itself; name another account");
    }
    state.transferCash(debited, payee, amount);
  }

  /** Checks that the buyer accepts this offer, and not one that the seller has since replaced. */
  private static void requireOfferedPrice(
      Request request, Title title, Offer offer, SecretMoney accepted) {
    Secrets.Message message =
        reader ->
            request.state().describeTitle(title)
                + " is offered at "
                + offer.price().describe(GrainState.selectReader(reader, offer.getBuyer()))
                + ", not at "
                + accepted.describe(GrainState.selectReader(reader, offer.getBuyer()));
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
  private static void requireUniqueAccountName(Request request, Account payer) {
    SnapshotKeys keys = request.context().getSnapshotKeys();
    for (Organization bank : request.context().listOrganizations()) {
      if (bank.id() == payer.bankId() || !bank.roles().contains(Roles.BANK)) {
        continue;
      }
      var other = new Account(bank.id(), payer.getOwner(), payer.currency(), payer.name());
      if (keys.containsKey(other.buildKey())) {
        throw new ContractRejection(
            "the offer is payable at "
                + request.state().getName(payer.bankId())
                + ", and there is an "
                + request.state().describeAccount(other)
                + "; name the bank that pays with the argument bank");
      }
    }
  }

  private static Correspondent getCorrespondent(GrainState state, Account payer, int payeeBankId) {
    return state
        .findRecord(
            GrainKeys.buildCorrespondentKey(payer.bankId(), payeeBankId, payer.currency()),
            Correspondent::decode)
        .filter(found -> found.limit() > 0)
        .orElseThrow(
            () ->
                new ContractRejection(
                    describeRefusal(state, payer, payeeBankId, payer.currency())));
  }

  private static String describeRefusal(
      GrainState state, Account payer, int payeeBankId, String amount) {
    return state.getName(payer.bankId())
        + " does not pay "
        + amount
        + " at "
        + state.getName(payeeBankId)
        + "; pay from an account there, or ask "
        + state.getName(payer.bankId())
        + " to extend its correspondent agreement";
  }
}
