package org.wuhollow.grain;

import org.wuhollow.contract.IntegerValues;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.SecretMoney;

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
    var account =
        new Account(
            bankId,
            arguments.getOrganizationId("owner"),
            arguments.getCurrency(),
            arguments.getIdentifier("account"));
    request.state().depositCash(account, getAmount(request, account));
  }

  static void withdrawCash(Request request) {
    GrainArguments arguments = request.arguments();
    int ownerId = request.requireOwnerRole();
    var account =
        new Account(
            arguments.getOrganizationId("bank"),
            ownerId,
            arguments.getCurrency(),
            arguments.getIdentifier("account"));
    request.state().withdrawCash(account, getAmount(request, account));
  }

  /** Returns the argument {@code amount}, for the readers of {@code account}. */
  static SecretMoney getAmount(Request request, Account account) {
    return request
        .arguments()
        .getSecretMoney("amount", account.currency(), 1, account.listReaderIds());
  }
}
