package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.wuhollow.audit.format.BadDataException;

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
    Map<String, Long> sums = new HashMap<>();
    effects.cashDeltas.forEach(
        (position, delta) ->
            Effects.addDelta(sums, position.bankId() + "/" + position.currency(), delta));
    if (!sums.isEmpty()) {
      throw new BadDataException(
          "cash is not conserved: the sums by bank and currency change by " + sums);
    }
  }

  private static void checkExternalPayment(Effects effects) {
    require(effects.cashDeltas.size() == 1, "it does not change exactly one account");
    Effects.CashPosition position = effects.cashDeltas.keySet().iterator().next();
    boolean isDeposit = effects.isFunction("deposit_cash");
    require(
        effects.proposal.organizationId() == (isDeposit ? position.bankId() : position.ownerId()),
        "its caller is not entitled to the account");
    String currency = effects.findArgument("currency").orElse("USD").toUpperCase(Locale.ROOT);
    int scale =
        WITHOUT_DECIMALS.contains(currency) ? 0 : WITH_THREE_DECIMALS.contains(currency) ? 3 : 2;
    long amount =
        new BigDecimal(effects.findArgument("amount").orElse("0"))
            .scaleByPowerOfTen(scale)
            .longValueExact();
    require(
        position.currency().equals(currency)
            && effects.cashDeltas.equals(Map.of(position, isDeposit ? amount : -amount)),
        "the account does not change by the argument amount");
  }
}
