package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.wuhollow.audit.format.Amount;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.SecretValue;
import org.wuhollow.audit.format.Secrets;

/**
 * Per bank and currency, the accounts' sum changes only by the deposits and withdrawals asked for.
 */
final class CashInvariant {
  private static final Set<String> WITHOUT_DECIMALS =
      Set.of(
          "BIF", "CLP", "DJF", "GNF", "ISK", "JPY", "KMF", "KRW", "PYG", "RWF", "UGX", "VND", "VUV",
          "XAF", "XOF", "XPF");
  private static final Set<String> WITH_THREE_DECIMALS =
      Set.of("BHD", "IQD", "JOD", "KWD", "LYD", "OMR", "TND");

  private CashInvariant() {}

  static void check(Effects effects) {
    effects
        .findChange("correspondent")
        .ifPresent(
            change ->
                require(
                    effects.isFunction("set_correspondent")
                        && change.getOrganizationId(1) == effects.proposal.organizationId(),
                    "the caller is not entitled to set the correspondent"));
    if (effects.isFunction("deposit_cash", "withdraw_cash")) {
      checkExternalPayment(effects);
    } else if (effects.isFunction("transfer_cash")) {
      checkTransfer(effects);
    } else if (!effects.isFunction(
        "settle_trade", "open_loan", "repay_loan", "collect_repayment", "decide_credit")) {
      // CorrectionInvariant and AccountControlInvariant check these against their requests.
      require(
          effects.cashDeltas.isEmpty()
              || effects.isFunction("approve_reversal", "confirm_withdrawal"),
          "it moves cash");
    } else {
      requireConservation(effects);
    }
  }

  static void requireConservation(Effects effects) {
    Map<Effects.CashPosition, Long> sums = new HashMap<>();
    effects.cashDeltas.forEach(
        (position, delta) ->
            Effects.addDelta(
                sums,
                new Effects.CashPosition(
                    position.bankId(), Party.ofMember(0), position.currency(), position.unit()),
                delta));
    if (!sums.isEmpty()) {
      throw new BadDataException(
          "cash is not conserved: the sums by bank and currency change in "
              + sums.keySet().stream()
                  .map(sum -> sum.bankId() + "/" + sum.currency())
                  .distinct()
                  .sorted()
                  .toList());
    }
  }

  private static void checkExternalPayment(Effects effects) {
    require(
        effects.cashDeltas.keySet().stream()
                .map(changed -> List.of(changed.bankId(), changed.owner()))
                .distinct()
                .count()
            == 1,
        "it does not change exactly one account");
    Effects.CashPosition position = effects.cashDeltas.keySet().iterator().next();
    boolean isDeposit = effects.isFunction("deposit_cash");
    require(
        isDeposit
            ? effects.proposal.organizationId() == position.bankId()
                && effects.findArgument("customer").orElse("").equals(position.owner().customer())
            : effects.actsFor(position.owner()),
        "its caller is not entitled to the account");
    String currency = effects.findArgument("currency").orElse("USD").toUpperCase(Locale.ROOT);

    Amount amount =
        effects
            .findSecretArgument("amount", position.bankId(), position.owner().memberId())
            .orElseGet(
                () ->
                    new Amount.Public(
                        new BigDecimal(effects.findArgument("amount").orElse("0"))
                            .scaleByPowerOfTen(getScale(currency))
                            .longValueExact()));
    var money = new GrainRecords.SecretMoney(currency, amount);
    requireScale(money);
    int sign = isDeposit ? 1 : -1;
    effects.requireExternalPayment(
        position.bankId(),
        position.owner(),
        money,
        sign,
        "the account does not change by the argument amount");
    effects.requireLeg(effects.getArgumentAccount(position.bankId(), position.owner()), sign);
  }

  /** Compares the legs, since a payment between two accounts of one party changes no position. */
  private static void checkTransfer(Effects effects) {
    List<Secrets.Payment> payments = effects.result.secrets().payments();
    require(!payments.isEmpty(), "it makes no payment");
    Party owner =
        AccountName.parseKey(payments.getFirst().legs().getFirst().accountKey().toStringUtf8())
            .owner();
    require(effects.actsFor(owner), "its caller is not entitled to the account");
    AccountName payer = effects.getArgumentAccount(effects.getArgumentMemberId("bank"), owner);
    var payee =
        new AccountName(
            effects.getArgumentMemberId(
                effects.findArgument("to_bank").isPresent() ? "to_bank" : "bank"),
            effects.getArgumentParty("to", "to_customer"),
            payer.currency(),
            effects.findArgument("to_account").orElse(""));
    var amount =
        new GrainRecords.SecretMoney(
            payer.currency(),
            effects
                .findSecretArgument(
                    "amount",
                    owner.memberId(),
                    payer.bankId(),
                    payee.owner().memberId(),
                    payee.bankId())
                .orElseThrow(() -> new BadDataException("its amount is not secret")));
    requireScale(amount);
    List<AccountName> route = new ArrayList<>(List.of(payer, payee));
    if (payer.bankId() != payee.bankId()) {
      route.addAll(
          1, TradeInvariant.checkCorrespondent(effects, payer.bankId(), payee.bankId(), amount));
    }
    boolean isAsNamed = 2 * payments.size() == route.size();
    for (int index = 0; isAsNamed && index < payments.size(); index++) {
      List<Secrets.Leg> legs = payments.get(index).legs();
      isAsNamed =
          payments.get(index).amount().equals(amount.amount())
              && legs.size() == 2
              && isLegOf(legs.getFirst(), route.get(2 * index), true)
              && isLegOf(legs.getLast(), route.get(2 * index + 1), false);
    }
    require(isAsNamed, "it does not pay the argument amount between the accounts that it names");
    effects.requirePayment(
        payer.bankId(), owner, payee.bankId(), payee.owner(), amount, "it moves other cash too");
  }

  private static boolean isLegOf(Secrets.Leg leg, AccountName account, boolean isDebit) {
    return leg.isDebit() == isDebit
        && leg.accountKey().toStringUtf8().equals(account.buildKey("account"));
  }

  /**
   * With other decimals, the units of an argument would not be the amount that its caller signed.
   */
  static void requireScale(GrainRecords.SecretMoney argument) {
    require(
        !(argument.amount() instanceof SecretValue value)
            || value.type() == getScale(argument.currency()),
        "a secret argument does not have the decimals of its currency");
  }

  private static int getScale(String currency) {
    return WITHOUT_DECIMALS.contains(currency) ? 0 : WITH_THREE_DECIMALS.contains(currency) ? 3 : 2;
  }
}
