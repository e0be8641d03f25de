package org.wuhollow.grain.model;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Set;

/** An amount in minor units of a currency, which is named by three capital letters. */
public record Money(String currency, long minorUnits) {
  public static final String DEFAULT_CURRENCY = "USD";

  // Not java.util.Currency: its data differs between JDKs, and endorsers must agree.
  private static final Set<String> WITHOUT_DECIMALS =
      Set.of(
          "BIF", "CLP", "DJF", "GNF", "ISK", "JPY", "KMF", "KRW", "PYG", "RWF", "UGX", "VND", "VUV",
          "XAF", "XOF", "XPF");
  private static final Set<String> WITH_THREE_DECIMALS =
      Set.of("BHD", "IQD", "JOD", "KWD", "LYD", "OMR", "TND");

  public static int getScale(String currency) {
    if (WITHOUT_DECIMALS.contains(currency)) {
      return 0;
    }
    return WITH_THREE_DECIMALS.contains(currency) ? 3 : 2;
  }

  /** Returns the text that arguments and queries use for the amount. */
  public String formatAmount() {
    return formatAmount(currency, BigInteger.valueOf(minorUnits));
  }

  public static String formatAmount(String currency, BigInteger minorUnits) {
    return new BigDecimal(minorUnits, getScale(currency)).toPlainString();
  }

  @Override
  public String toString() {
    return formatAmount() + " " + currency;
  }

  void write(ValueWriter writer) {
    writer.writeText(currency);
    writer.writeNumber(minorUnits);
  }

  static Money read(ValueReader reader) {
    return new Money(reader.readText(), reader.readNumber());
  }
}
