package org.wuhollow.grain.model;

import java.math.BigInteger;
import java.util.Optional;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.Secrets;

/**
 * A public currency, and an amount of its minor units that only some members may read. The amount
 * is public in a record from before version 4 of the contract, or from an opening state.
 */
public record SecretMoney(String currency, SecretAmount amount) {
  public static SecretMoney ofPublic(Money money) {
    return new SecretMoney(money.currency(), SecretAmount.ofPublic(money.minorUnits()));
  }

  public SecretMoney withAmount(SecretAmount newAmount) {
    return new SecretMoney(currency, newAmount);
  }

  /** Returns this amount in the form that a record can hold. */
  public SecretMoney toStorable(Secrets secrets) {
    return withAmount(SecretAmount.decode(secrets.encodeAmount(amount)));
  }

  /** Returns the amount and its currency for a message. */
  public String describe(SecretReader reader) {
    return describe(currency, reader.findAmount(amount));
  }

  public static String describe(String currency, Optional<BigInteger> minorUnits) {
    return minorUnits
            .map(units -> Money.formatAmount(currency, units))
            .orElse("a confidential amount of")
        + " "
        + currency;
  }

  /** An encrypted amount starts with an empty text, where a public one has its currency. */
  void write(ValueWriter writer) {
    switch (amount) {
      case SecretAmount.Public known -> new Money(currency, known.units()).write(writer);
      case SecretAmount.Stored stored -> {
        writer.writeText("");
        writer.writeText(currency);
        writer.writeBytes(stored.encoded());
      }
      default -> throw new IllegalStateException("a record needs the result of toStorable");
    }
  }

  static SecretMoney read(ValueReader reader) {
    String currency = reader.readText();
    return currency.isEmpty()
        ? new SecretMoney(reader.readText(), new SecretAmount.Stored(reader.readBytes()))
        : new SecretMoney(currency, SecretAmount.ofPublic(reader.readNumber()));
  }
}
