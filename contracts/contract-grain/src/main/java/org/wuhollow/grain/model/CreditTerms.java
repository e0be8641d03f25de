package org.wuhollow.grain.model;

/**
 * An applicant's request for a sight letter of credit. Only {@code status} ever changes.
 *
 * @param account the applicant's account at the bank
 * @param customer for whom the applicant acts, or empty
 * @param beneficiaryCustomer for whom the beneficiary acts, or empty
 */
public record CreditTerms(
    TermsStatus status,
    SecretMoney amount,
    Commodity commodity,
    WeightUnit unit,
    long quantity,
    int toleranceBasisPoints,
    long expiryMs,
    String account,
    String customer,
    String beneficiaryCustomer) {

  public CreditTerms withStatus(TermsStatus newStatus) {
    return new CreditTerms(
        newStatus,
        amount,
        commodity,
        unit,
        quantity,
        toleranceBasisPoints,
        expiryMs,
        account,
        customer,
        beneficiaryCustomer);
  }

  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    writer.writeEnum(status);
    amount.write(writer);
    commodity.write(writer);
    writer.writeEnum(unit);
    writer.writeNumber(quantity);
    writer.writeNumber(toleranceBasisPoints);
    writer.writeNumber(expiryMs);
    writer.writeText(account);
    if (!customer.isEmpty() || !beneficiaryCustomer.isEmpty()) {
      writer.writeText(customer);
    }
    writer.writeTrailingText(beneficiaryCustomer);
    return writer.toBytes();
  }

  public static CreditTerms decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    return new CreditTerms(
        reader.readEnum(TermsStatus.VALUES),
        SecretMoney.read(reader),
        Commodity.read(reader),
        reader.readEnum(WeightUnit.VALUES),
        reader.readNumber(),
        reader.readInt(),
        reader.readNumber(),
        reader.readText(),
        reader.readTrailingText(),
        reader.readTrailingText());
  }
}
