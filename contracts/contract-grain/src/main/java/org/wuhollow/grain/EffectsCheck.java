package org.wuhollow.grain;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.report.CommittedEffects;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Party;

/**
 * Checks that a valid transaction changed each record that its arguments name, and that each party
 * that must endorse it did.
 */
record EffectsCheck(Request request, CommittedEffects effects) {
  private static final List<String> PARTY_PARAMETERS =
      List.of("owner", "to", "borrower", "new_holder", "bank", "to_bank");

  /** These name a party that endorses only a later transaction, or none. */
  private static final Set<String> PREPARING_FUNCTIONS =
      Set.of(
          "offer_trade",
          "set_correspondent",
          "request_correction",
          "freeze_account",
          "unfreeze_account",
          "set_withdrawal_policy");

  private static final List<String> AGREEMENT_PARAMETERS =
      List.of("loan", "credit", "correction", "reversal", "withdrawal");

  void checkEffects() {
    switch (effects.function()) {
      case "tender_repayment", "collect_repayment" -> throw new ContractRejection("it is retired");
      case "dispute_loan", "decide_dispute" -> checkDispute();
      default -> checkRecordsAndParties();
    }
  }

  /** These name parties that need not endorse. */
  private void checkDispute() {
    var id =
        new LoanId(
            getPartyId("bank"), getPartyId("borrower"), request.arguments().getIdentifier("loan"));
    List<String> keys =
        effects.function().equals("dispute_loan")
            ? List.of(id.buildDisputeKey())
            : List.of(id.buildArbitrationKey(getCallerId()), id.buildRulingKey());
    requireChange("the dispute of " + id.describeLoan(request.state()), keys::contains);
  }

  private void checkRecordsAndParties() {
    GrainArguments arguments = request.arguments();
    listExpectedKeys().forEach(key -> requireChange(key, key::equals));
    for (String parameter : AGREEMENT_PARAMETERS) {
      if (isGiven(parameter) && !effects.function().equals("reclaim_documents")) {
        requireAgreementChange(parameter);
      }
    }
    if (List.of("settle_trade", "withdraw_cash", "transfer_cash").contains(effects.function())) {
      requireChange("the caller's account", this::isCallerAccount);
    }
    if ((effects.function().equals("decide_credit") && !canRefuseFrozenTitle())
        || effects.function().equals("enforce_loan")) {
      requireChange("a title", key -> key.startsWith("receipt/") || key.startsWith("shipment/"));
    }
    for (String parameter : PARTY_PARAMETERS) {
      if (isGiven(parameter)
          && !PREPARING_FUNCTIONS.contains(effects.function())
          && !effects.endorserIds().contains(arguments.getOrganizationId(parameter))) {
        throw new ContractRejection(
            "it lacks the endorsement of "
                + request.state().getName(arguments.getOrganizationId(parameter)));
      }
    }
  }

  /** A settlement can omit its bank, and a confined identity its customer. */
  private boolean isCallerAccount(String key) {
    Account account;
    try {
      account = Account.parseKey(key);
    } catch (IllegalArgumentException unused) {
      return false;
    }
    return key.startsWith("account/")
        && account.equals(
            request
                .arguments()
                .getAccount(
                    isGiven("bank") ? getPartyId("bank") : account.bankId(),
                    new Party(
                        getCallerId(),
                        isGiven("customer")
                            ? request.arguments().getCustomer("customer")
                            : account.customer())));
  }

  /** The arguments do not name the title, so any former member can be its issuer. */
  private boolean canRefuseFrozenTitle() {
    return !request.context().listFormerOrganizations().isEmpty()
        && request.arguments().getConstant("decision", PresentationOperations.Decision.class)
            == PresentationOperations.Decision.REFUSE;
  }

  private List<String> listExpectedKeys() {
    GrainArguments arguments = request.arguments();
    return switch (effects.function()) {
      case "register_site" ->
          List.of(GrainKeys.buildSiteKey(getPartyId("warehouse"), arguments.getIdentifier("site")));
      case "adjust_stock" ->
          List.of(
              GrainKeys.buildBalanceKey(
                  getPartyId("warehouse"),
                  arguments.getIdentifier("site"),
                  arguments.getCommodity()));
      case "open_account", "deposit_cash" ->
          List.of(arguments.getAccount(getCallerId()).buildKey());
      case "freeze_account", "unfreeze_account" ->
          List.of(arguments.getAccount(getCallerId()).buildFreezeKey());
      case "set_withdrawal_policy" ->
          List.of(
              GrainKeys.buildWithdrawalPolicyKey(
                  getCallerId(), isGiven("owner") ? getPartyId("owner") : 0));
      case "transfer_cash" ->
          List.of(
              new Account(
                      getPartyId(isGiven("to_bank") ? "to_bank" : "bank"),
                          arguments.getParty("to", "to_customer"),
                      arguments.getCurrency(), arguments.getIdentifier("to_account"))
                  .buildKey());
      case "set_correspondent" ->
          List.of(
              GrainKeys.buildCorrespondentKey(
                  getCallerId(), arguments.getOrganizationId("bank"), arguments.getCurrency()));
      case "reclaim_documents" ->
          List.of(
              GrainKeys.buildPresentationKey(
                  getPartyId("bank"), getCallerId(), arguments.getIdentifier("credit")));
      case "merge_receipts" ->
          arguments.getDistinctList(
              "serials",
              item ->
                  GrainKeys.buildReceiptKey(getPartyId("warehouse"), item.getSerial("serials")));
      case "request_correction", "withdraw_cash" -> List.of();
      default -> listTitleKeys();
    };
  }

  private List<String> listTitleKeys() {
    if (isGiven("shipment")) {
      return List.of(
          GrainKeys.buildShipmentKey(
              getPartyId("shipper"), request.arguments().getIdentifier("shipment")));
    }
    if (isGiven("serial")) {
      return List.of(
          GrainKeys.buildReceiptKey(
              getPartyId("warehouse"), request.arguments().getSerial("serial")));
    }
    if (AGREEMENT_PARAMETERS.stream().noneMatch(this::isGiven)) {
      throw new ContractRejection("its arguments name no record");
    }
    return List.of();
  }

  private void requireAgreementChange(String kind) {
    String name = request.arguments().getIdentifier(kind);
    int issuerId = getPartyId(kind.equals("correction") ? "warehouse" : "bank");
    requireChange(
        request.state().describeRecord(kind, issuerId, name),
        key ->
            (key.startsWith(kind + "/" + issuerId + "/")
                    || key.startsWith(kind + "-terms/" + issuerId + "/"))
                && key.endsWith("/" + name));
  }

  private void requireChange(String description, Predicate<String> isExpectedKey) {
    // A debit key has the guards of its account.
    if (effects.changedKeys().stream()
        .map(key -> key.replaceFirst("^account-debit/", "account/"))
        .noneMatch(isExpectedKey)) {
      throw new ContractRejection("it did not change " + description);
    }
  }

  private boolean isGiven(String parameter) {
    return request.context().getArguments().getParameterNames().contains(parameter)
        && request.arguments().isPresent(parameter);
  }

  /** A function without the parameter is called by that party. */
  private int getPartyId(String parameter) {
    return isGiven(parameter) ? request.arguments().getOrganizationId(parameter) : getCallerId();
  }

  private int getCallerId() {
    return request.context().getCaller().organization().id();
  }
}
