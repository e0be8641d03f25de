package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.wuhollow.audit.format.Amount;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.SecretValue;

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
    } else if (!effects.isFunction(
        "settle_trade", "open_loan", "repay_loan", "collect_repayment", "decide_credit")) {
      // CorrectionInvariant checks a reversal against its request.
      require(
          effects.cashDeltas.isEmpty() || effects.isFunction("approve_reversal"), "it moves cash");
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
                    position.bankId(), 0, position.currency(), position.unit()),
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
                .map(changed -> List.of(changed.bankId(), changed.ownerId()))
                .distinct()
                .count()
            == 1,
        "it does not change exactly one account");
    Effects.CashPosition position = effects.cashDeltas.keySet().iterator().next();
    boolean isDeposit = effects.isFunction("deposit_cash");
    require(
        effects.proposal.organizationId() == (isDeposit ? position.bankId() : position.ownerId()),
        "its caller is not entitled to the account");
    String currency = effects.findArgument("currency").orElse("USD").toUpperCase(Locale.ROOT);

    Amount amount =
        effects
            .findSecretArgument("amount", position.bankId(), position.ownerId())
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
        position.ownerId(),
        money,
        sign,
        "the account does not change by the argument amount");
    effects.requireLeg(
        position.bankId(),
        position.ownerId(),
        currency,
        effects.findArgument("account").orElse(""),
        sign);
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
