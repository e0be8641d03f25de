package org.wuhollow.audit.grain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.wuhollow.audit.format.BadDataException.require;

import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Result;
import org.wuhollow.audit.format.Secrets;
import org.wuhollow.audit.grain.GrainRecords.WithdrawalPolicy;
import org.wuhollow.audit.grain.GrainRecords.WithdrawalStatus;
import org.wuhollow.audit.state.StateValue;

/** Only a bank freezes accounts and confirms withdrawals, and no debit evades either control. */
final class AccountControlInvariant {
  private static final long ABSENT_VERSION = 0;

  private AccountControlInvariant() {}

  /** Nearly every debit finds its controls absent, which needs no state to check. */
  static boolean needsState(Result result) {
    for (Result.KeyEntry entry : result.keys()) {
      if (entry.change() == null && entry.readVersion() > ABSENT_VERSION) {
        String key = new String(entry.key(), UTF_8);
        if (key.startsWith("freeze/") || key.startsWith("withdrawal-policy/")) {
          return true;
        }
      }
    }
    return false;
  }

  static void check(Effects effects) {
    findChange(effects, "freeze", "freeze_account", "unfreeze_account")
        .ifPresent(change -> checkFreeze(effects, change));
    findChange(effects, "withdrawal-policy", "set_withdrawal_policy")
        .ifPresent(change -> checkPolicy(effects, change));
    findChange(
            effects,
            "withdrawal",
            "request_withdrawal",
            "confirm_withdrawal",
            "decline_withdrawal",
            "cancel_withdrawal")
        .ifPresent(change -> checkWithdrawal(effects, change));
    if (effects.isFunction("repay_loan", "approve_reversal")) {
      return;
    }
    for (Secrets.Payment payment : effects.result.secrets().payments()) {
      for (Secrets.Leg leg : payment.legs()) {
        if (leg.isDebit()) {
          checkDebit(effects, AccountName.parseKey(leg.accountKey().toStringUtf8()));
        }
      }
    }
  }

  private static Optional<Effects.Change> findChange(
      Effects effects, String keyType, String... functions) {
    Optional<Effects.Change> change = effects.findChange(keyType);
    if (change.isPresent() != effects.isFunction(functions)) {
      throw new BadDataException("it changes the wrong number of records of the type " + keyType);
    }
    return change;
  }

  private static void checkDebit(Effects effects, AccountName account) {
    require(
        findControl(effects, account.buildKey("freeze")).filter(GrainRecords::isFrozen).isEmpty(),
        "it debits a frozen account");
    if (effects.isFunction("withdraw_cash")) {
      WithdrawalPolicy policy = readPolicy(effects, account.bankId(), account.owner().memberId());
      require(
          (policy == WithdrawalPolicy.DEFAULT ? readPolicy(effects, account.bankId(), 0) : policy)
              != WithdrawalPolicy.REQUIRED,
          "the withdrawal lacks the confirmation that its bank requires");
    }
  }

  private static WithdrawalPolicy readPolicy(Effects effects, int bankId, int ownerId) {
    return findControl(effects, "withdrawal-policy/" + bankId + "/" + ownerId)
        .map(GrainRecords::decodeWithdrawalPolicy)
        .orElse(WithdrawalPolicy.DEFAULT);
  }

  /** Returns nothing for a control that another operation of the transaction changes. */
  private static Optional<StateValue> findControl(Effects effects, String key) {
    byte[] encodedKey = key.getBytes(UTF_8);
    for (Result.KeyEntry entry : effects.result.keys()) {
      if (Arrays.equals(entry.key(), encodedKey) && entry.readVersion() != Result.NOT_READ) {
        return entry.readVersion() == ABSENT_VERSION || entry.change() != null
            ? Optional.empty()
            : Optional.of(effects.getRecord(key));
      }
    }
    throw new BadDataException("it debits an account without reading " + key);
  }

  private static void checkFreeze(Effects effects, Effects.Change change) {
    AccountName account = AccountName.parseSegments(change.segments());
    require(
        account.bankId() == effects.proposal.organizationId()
            && account.equals(
                effects.getArgumentAccount(
                    account.bankId(), effects.getArgumentParty("owner", "customer")))
            && GrainRecords.isFrozen(change.after()) == effects.isFunction("freeze_account"),
        "it does not record the bank's decision on the account that it names");
  }

  private static void checkPolicy(Effects effects, Effects.Change change) {
    require(
        change.getOrganizationId(1) == effects.proposal.organizationId()
            && GrainRecords.decodeWithdrawalPolicy(change.after())
                .name()
                .equalsIgnoreCase(effects.findArgument("confirmation").orElse("")),
        "it does not record the bank's policy");
  }

  private static void checkWithdrawal(Effects effects, Effects.Change change) {
    GrainRecords.Withdrawal after = GrainRecords.decodeWithdrawal(change.after());
    int bankId = change.getOrganizationId(1);
    var owner = new Party(change.getOrganizationId(2), after.customer());
    var account = new AccountName(bankId, owner, after.amount().currency(), after.account());
    WithdrawalStatus expected =
        switch (effects.function.getName()) {
          case "request_withdrawal" -> WithdrawalStatus.REQUESTED;
          case "confirm_withdrawal" -> WithdrawalStatus.CONFIRMED;
          case "decline_withdrawal" -> WithdrawalStatus.DECLINED;
          default -> WithdrawalStatus.CANCELLED;
        };
    require(
        effects.isFunction("confirm_withdrawal", "decline_withdrawal")
            ? effects.proposal.organizationId() == bankId
            : effects.actsFor(owner),
        "the caller is not entitled to change the withdrawal");
    require(
        after.status() == expected
            && Objects.equals(
                change.before() == null ? null : GrainRecords.decodeWithdrawal(change.before()),
                expected == WithdrawalStatus.REQUESTED
                    ? null
                    : new GrainRecords.Withdrawal(
                        WithdrawalStatus.REQUESTED,
                        after.amount(),
                        after.customer(),
                        after.account())),
        "a withdrawal is changed, or is decided without being pending");
    if (expected == WithdrawalStatus.REQUESTED) {
      CashInvariant.requireScale(after.amount());
      require(
          account.equals(effects.getArgumentAccount(bankId, owner))
              && effects
                  .findSecretArgument("amount", bankId, owner.memberId())
                  .equals(Optional.of(after.amount().amount())),
          "the request does not hold its arguments");
    } else if (expected == WithdrawalStatus.CONFIRMED) {
      effects.requireExternalPayment(
          bankId, owner, after.amount(), -1, "the account does not fall by the requested amount");
      effects.requireLeg(account, -1);
    }
  }
}
