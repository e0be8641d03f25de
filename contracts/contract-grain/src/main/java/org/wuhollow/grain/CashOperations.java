package org.wuhollow.grain;

import java.util.HexFormat;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.Deposit;
import org.wuhollow.grain.model.Freeze;
import org.wuhollow.grain.model.SecretMoney;

/** Opens and freezes cash accounts, and records the money that enters a bank. */
final class CashOperations {
  private CashOperations() {}

  static void openAccount(Request request) {
    Account account = request.arguments().getAccount(request.requireRole(Roles.BANK));
    request
        .state()
        .createRecord(
            account.buildKey(),
            IntegerValues.encode(0),
            () -> request.state().describeAccount(account));
  }

  static void depositCash(Request request) {
    Account account = request.arguments().getAccount(request.requireRole(Roles.BANK));
    SecretMoney amount = getAmount(request, account);
    request.state().depositCash(account, amount);
    ContractContext context = request.context();
    String key = account.buildDepositKey(HexFormat.of().formatHex(context.getTransactionId()));
    // The operations of an atomic transaction share its ID.
    SecretMoney total =
        request
            .state()
            .findRecord(key, Deposit::decode)
            .map(earlier -> amount.withAmount(amount.amount().add(earlier.remainder().amount())))
            .orElse(amount);
    context.put(key, new Deposit(total.toStorable(context.getSecrets())).encode());
  }

  static void freezeAccount(Request request) {
    putFreeze(request, new Freeze(true, request.arguments().getOptionalText("reason")));
  }

  static void unfreezeAccount(Request request) {
    putFreeze(request, new Freeze(false, ""));
  }

  /** Returns the argument {@code amount}, for the readers of {@code account}. */
  static SecretMoney getAmount(Request request, Account account) {
    return request
        .arguments()
        .getSecretMoney("amount", account.currency(), 1, account.listReaderIds());
  }

  /** Changes no key that the owner guards, so the owner cannot block it. */
  private static void putFreeze(Request request, Freeze freeze) {
    GrainState state = request.state();
    Account account = request.arguments().getAccount(request.requireRole(Roles.BANK));
    state.requireAccount(account);
    if (state.isFrozen(account) == freeze.isFrozen()) {
      throw new ContractRejection(
          state.describeAccount(account)
              + (freeze.isFrozen() ? " is already frozen" : " is not frozen"));
    }
    request.context().put(account.buildFreezeKey(), freeze.encode());
  }
}
