package org.wuhollow.grain;

import java.util.HexFormat;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.Deposit;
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
    SecretMoney amount = getAmount(request, account);
    request.state().depositCash(account, amount);
    ContractContext context = request.context();
    String id = HexFormat.of().formatHex(context.getTransactionId());
    request
        .state()
        .createRecord(
            GrainKeys.buildDepositKey(bankId, account.ownerId(), id),
            new Deposit(amount.toStorable(context.getSecrets()), account.name()).encode(),
            () -> "deposit " + id);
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
