package org.wuhollow.grain;

import org.wuhollow.contract.IntegerValues;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.GrainKeys;

/** Opens cash accounts, and records the money that enters and leaves a bank. */
final class CashOperations {
  private CashOperations() {}

  static void openAccount(Request request) {
    int bankId = request.requireRole(Roles.BANK);
    int ownerId = request.arguments().getOrganizationId("owner");
    String currency = request.arguments().getCurrency();
    String account = request.arguments().getIdentifier("account");
    request
        .state()
        .createRecord(
            GrainKeys.buildAccountKey(bankId, ownerId, currency, account),
            IntegerValues.encode(0),
            () -> request.state().describeAccount(bankId, ownerId, currency, account));
  }

  static void depositCash(Request request) {
    GrainArguments arguments = request.arguments();
    int bankId = request.requireRole(Roles.BANK);
    request
        .state()
        .depositCash(
            new Account(
                bankId,
                arguments.getOrganizationId("owner"),
                arguments.getCurrency(),
                arguments.getIdentifier("account")),
            arguments.getMoney("amount", 1));
  }

  static void withdrawCash(Request request) {
    GrainArguments arguments = request.arguments();
    int ownerId = request.requireOwnerRole();
    request
        .state()
        .withdrawCash(
            new Account(
                arguments.getOrganizationId("bank"),
                ownerId,
                arguments.getCurrency(),
                arguments.getIdentifier("account")),
            arguments.getMoney("amount", 1));
  }
}
