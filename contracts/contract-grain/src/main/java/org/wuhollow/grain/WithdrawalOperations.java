package org.wuhollow.grain;

import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.SecretMoney;
import org.wuhollow.grain.model.Withdrawal;
import org.wuhollow.grain.model.WithdrawalPolicy;

/** Records the money that leaves a bank: at once, or on the bank's confirmation of a request. */
final class WithdrawalOperations {
  private static final int ALL_OWNERS = 0;

  private record WithdrawalId(int bankId, int ownerId, String name) {
    String buildKey() {
      return GrainKeys.buildWithdrawalKey(bankId, ownerId, name);
    }

    String describeWithdrawal(GrainState state) {
      return "withdrawal "
          + name
          + " of "
          + state.getName(ownerId)
          + " at "
          + state.getName(bankId);
    }

    Withdrawal getWithdrawal(GrainState state) {
      return Withdrawal.decode(state.getValue(buildKey(), () -> describeWithdrawal(state)));
    }
  }

  private WithdrawalOperations() {}

  static void setPolicy(Request request) {
    int bankId = request.requireRole(Roles.BANK);
    WithdrawalPolicy policy =
        request.arguments().getConstant("confirmation", WithdrawalPolicy.class);
    String key = GrainKeys.buildWithdrawalPolicyKey(bankId, getPolicyOwnerId(request));
    // Reports at earlier heights follow the version that a write read.
    var unused = request.context().get(key);
    request.context().put(key, policy.encode());
  }

  static void withdrawCash(Request request) {
    GrainState state = request.state();
    Account account = parseOwnAccount(request);
    SecretMoney amount = CashOperations.getAmount(request, account);
    if (getPolicy(state, account.bankId(), account.ownerId()) == WithdrawalPolicy.REQUIRED) {
      throw new ContractRejection(
          state.getName(account.bankId())
              + " must confirm withdrawals from "
              + state.describeAccount(account)
              + "; request the withdrawal instead");
    }
    state.withdrawCash(account, amount);
  }

  static void requestWithdrawal(Request request) {
    GrainState state = request.state();
    Account account = parseOwnAccount(request);
    var id =
        new WithdrawalId(
            account.bankId(), account.ownerId(), request.arguments().getIdentifier("withdrawal"));
    SecretMoney amount =
        CashOperations.getAmount(request, account).toStorable(request.context().getSecrets());
    state.countMoney(amount);
    state.requireAccount(account);
    state.createRecord(
        id.buildKey(),
        new Withdrawal(Withdrawal.Status.REQUESTED, amount, account.customer(), account.name(), "")
            .encode(),
        () -> id.describeWithdrawal(state));
  }

  static void confirmWithdrawal(Request request) {
    WithdrawalId id = parseAsBank(request);
    Withdrawal withdrawal = closeWithdrawal(request, id, Withdrawal.Status.CONFIRMED, "");
    request
        .state()
        .withdrawCash(withdrawal.toAccount(id.bankId(), id.ownerId()), withdrawal.amount());
  }

  static void declineWithdrawal(Request request) {
    var unused =
        closeWithdrawal(
            request,
            parseAsBank(request),
            Withdrawal.Status.DECLINED,
            request.arguments().getOptionalText("reason"));
  }

  static void cancelWithdrawal(Request request) {
    GrainArguments arguments = request.arguments();
    Party owner = request.requireOwner();
    var id =
        new WithdrawalId(
            arguments.getOrganizationId("bank"),
            owner.memberId(),
            arguments.getIdentifier("withdrawal"));
    Withdrawal withdrawal = closeWithdrawal(request, id, Withdrawal.Status.CANCELLED, "");
    request
        .state()
        .requireCustomer(
            owner, withdrawal.customer(), () -> id.describeWithdrawal(request.state()));
  }

  static void getWithdrawal(Request request, JsonObject json) {
    GrainArguments arguments = request.arguments();
    var id =
        new WithdrawalId(
            arguments.getOrganizationId("bank"),
            arguments.getOrganizationId("owner"),
            arguments.getIdentifier("withdrawal"));
    new RecordJson(request.state(), json)
        .writeWithdrawal(KeySegments.parse(id.buildKey()), id.getWithdrawal(request.state()));
  }

  static void getWithdrawalPolicy(Request request, JsonObject json) {
    int bankId = request.arguments().getOrganizationId("bank");
    int ownerId = getPolicyOwnerId(request);
    new RecordJson(request.state(), json)
        .writeWithdrawalPolicy(bankId, ownerId, getPolicy(request.state(), bankId, ownerId));
  }

  /** Returns the policy in force, which is never DEFAULT. */
  private static WithdrawalPolicy getPolicy(GrainState state, int bankId, int ownerId) {
    return state
        .findRecord(GrainKeys.buildWithdrawalPolicyKey(bankId, ownerId), WithdrawalPolicy::decode)
        .filter(policy -> policy != WithdrawalPolicy.DEFAULT)
        .orElseGet(
            () ->
                ownerId == ALL_OWNERS
                    ? WithdrawalPolicy.NONE
                    : getPolicy(state, bankId, ALL_OWNERS));
  }

  private static int getPolicyOwnerId(Request request) {
    return request.arguments().isPresent("owner")
        ? request.arguments().getOrganizationId("owner")
        : ALL_OWNERS;
  }

  private static Account parseOwnAccount(Request request) {
    Party owner = request.requireOwner();
    return request.arguments().getAccount(request.arguments().getOrganizationId("bank"), owner);
  }

  private static WithdrawalId parseAsBank(Request request) {
    return new WithdrawalId(
        request.requireRole(Roles.BANK),
        request.arguments().getOrganizationId("owner"),
        request.arguments().getIdentifier("withdrawal"));
  }

  private static Withdrawal closeWithdrawal(
      Request request, WithdrawalId id, Withdrawal.Status newStatus, String reason) {
    Withdrawal withdrawal = id.getWithdrawal(request.state());
    if (withdrawal.status() != Withdrawal.Status.REQUESTED) {
      throw new ContractRejection(
          id.describeWithdrawal(request.state())
              + " is already "
              + GrainState.formatConstant(withdrawal.status()));
    }
    request.context().put(id.buildKey(), withdrawal.withDecision(newStatus, reason).encode());
    return withdrawal;
  }
}
