package org.wuhollow.csv;

import java.math.BigDecimal;
import java.util.Map;
import org.wuhollow.grain.model.Money;

/**
 * A valid row of payments.
 *
 * @param arguments those of transfer_cash
 */
public record PlannedPayment(long rowNumber, String reference, Map<String, String> arguments)
    implements PlannedRow {
  BigDecimal getAmount() {
    return new BigDecimal(arguments.get("amount"));
  }

  String getCurrency() {
    return arguments.getOrDefault("currency", Money.DEFAULT_CURRENCY);
  }
}
