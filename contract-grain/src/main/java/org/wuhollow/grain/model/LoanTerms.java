package org.wuhollow.grain.model;

import java.util.List;

/**
 * A borrower's request for a loan. Only {@code isWithdrawn} ever changes, so the bank opens the
 * loan on the terms that it read.
 *
 * @param interest minor units that are due with the principal
 * @param account the borrower's account at the bank
 */
public record LoanTerms(
    boolean isWithdrawn,
    Money principal,
    long interest,
    long maturityMs,
    String account,
    List<Collateral> collateral) {

  /** A receipt and its quantity at the time of the request. */
  public record Collateral(Title.OfReceipt title, long quantity) {}

  public LoanTerms {
    collateral = List.copyOf(collateral);
  }

  public Money computeRepayment() {
    return new Money(principal.currency(), Math.addExact(principal.minorUnits(), interest));
  }

  public LoanTerms toWithdrawn() {
    return new LoanTerms(true, principal, interest, maturityMs, account, collateral);
  }

  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    writer.writeBoolean(isWithdrawn);
    principal.write(writer);
    writer.writeNumber(interest);
    writer.writeNumber(maturityMs);
    writer.writeText(account);
    writer.writeList(
        collateral,
        item -> {
          item.title().write(writer);
          writer.writeNumber(item.quantity());
        });
    return writer.toBytes();
  }

  public static LoanTerms decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    return new LoanTerms(
        reader.readBoolean(),
        Money.read(reader),
        reader.readNumber(),
        reader.readNumber(),
        reader.readText(),
        reader.readList(() -> new Collateral(Title.OfReceipt.read(reader), reader.readNumber())));
  }
}
