package org.wuhollow.grain.model;

/**
 * An applicant's request for a sight letter of credit. Only {@code isWithdrawn} ever changes.
 *
 * @param account the applicant's account at the bank
 */
public record CreditTerms(
    boolean isWithdrawn,
    Money amount,
    Commodity commodity,
    WeightUnit unit,
    long quantity,
    int toleranceBasisPoints,
    long expiryMs,
    String account) {

  public CreditTerms toWithdrawn() {
    return new CreditTerms(
        true, amount, commodity, unit, quantity, toleranceBasisPoints, expiryMs, account);
  }

  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    writer.writeBoolean(isWithdrawn);
    amount.write(writer);
    writer.writeEnum(commodity);
    writer.writeEnum(unit);
    writer.writeNumber(quantity);
    writer.writeNumber(toleranceBasisPoints);
    writer.writeNumber(expiryMs);
    writer.writeText(account);
    return writer.toBytes();
  }

  public static CreditTerms decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    return new CreditTerms(
        reader.readBoolean(),
        Money.read(reader),
        reader.readEnum(Commodity.VALUES),
        reader.readEnum(WeightUnit.VALUES),
        reader.readNumber(),
        reader.readInt(),
        reader.readNumber(),
        reader.readText());
  }
}
