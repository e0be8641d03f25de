package org.wuhollow.grain.model;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A borrower's request for a loan, and the loan's progress. Before the opening only the status can
 * change, so the bank opens the loan on the terms that it read.
 *
 * @param interest minor units that are due with the principal
 * @param account the borrower's account at the bank
 * @param requestTimeMs 0 before contract version 3
 */
public record LoanTerms(
    TermsStatus status,
    Money principal,
    long interest,
    long maturityMs,
    String account,
    List<Collateral> collateral,
    Servicing servicing,
    Amendment amendment,
    long requestTimeMs) {
  private static final long GRACE_PERIOD_MS = Duration.ofDays(14).toMillis();
  private static final long MAX_OPENING_MARGIN_MS = Duration.ofDays(14).toMillis();

  /**
   * A receipt as it was at the time of the request.
   *
   * @param goods null before contract version 3
   */
  public record Collateral(Title.OfReceipt title, long quantity, @Nullable Goods goods) {
    public Collateral withoutGoods() {
      return new Collateral(title, quantity, null);
    }

    private void write(ValueWriter writer) {
      title.write(writer);
      writer.writeNumber(quantity);
    }

    private static Collateral read(ValueReader reader) {
      return new Collateral(Title.OfReceipt.read(reader), reader.readNumber(), null);
    }

    private void writeGoods(ValueWriter writer) {
      writer.writeOptional(goods, present -> present.write(writer));
    }

    private Collateral readGoods(ValueReader reader) {
      return new Collateral(title, quantity, reader.readOptional(() -> Goods.read(reader)));
    }
  }

  /**
   * What the opening and the repayments record.
   *
   * @param repaid minor units
   * @param priorPledges the receipts that stay pledged to the bank when they leave the loan
   */
  public record Servicing(String bankAccount, long repaid, List<Title.OfReceipt> priorPledges) {
    public static final Servicing NONE = new Servicing("", 0, List.of());
  }

  /** The borrower's latest request for other collateral, which is empty unless it is pending. */
  public record Amendment(int number, List<Collateral> collateral) {
    public static final Amendment NONE = new Amendment(0, List.of());
  }

  public LoanTerms {
    collateral = List.copyOf(collateral);
  }

  public Money computeRepayment() {
    return new Money(principal.currency(), Math.addExact(principal.minorUnits(), interest));
  }

  public Money computeOutstanding() {
    return new Money(principal.currency(), computeRepayment().minorUnits() - servicing.repaid());
  }

  /** Leaves the borrower half of the term, or 14 days, to repay or tender before the maturity. */
  public long computeOpeningDeadlineMs() {
    return maturityMs - Math.clamp((maturityMs - requestTimeMs) / 2, 0, MAX_OPENING_MARGIN_MS);
  }

  public long computeGraceEndMs() {
    return Math.min(maturityMs, Long.MAX_VALUE - GRACE_PERIOD_MS) + GRACE_PERIOD_MS;
  }

  /** Returns the request as contract version 1 stored it. */
  public LoanTerms toVersionOne() {
    return new LoanTerms(
        TermsStatus.UNTRACKED,
        principal,
        interest,
        maturityMs,
        account,
        collateral.stream().map(Collateral::withoutGoods).toList(),
        servicing,
        amendment,
        0);
  }

  public LoanTerms withStatus(TermsStatus newStatus) {
    return withProgress(newStatus, collateral, servicing, amendment);
  }

  public LoanTerms toOpen(String bankAccount) {
    return withProgress(
        TermsStatus.OPEN,
        collateral,
        new Servicing(bankAccount, 0, servicing.priorPledges()),
        amendment);
  }

  public LoanTerms withRepayment(long minorUnits) {
    return withProgress(
        minorUnits == computeOutstanding().minorUnits() ? TermsStatus.PAID : status,
        collateral,
        new Servicing(
            servicing.bankAccount(), servicing.repaid() + minorUnits, servicing.priorPledges()),
        amendment);
  }

  /** Returns a copy with a new amendment; an empty list withdraws the pending one. */
  public LoanTerms withAmendment(List<Collateral> proposed) {
    return withProgress(
        status,
        collateral,
        servicing,
        new Amendment(Math.incrementExact(amendment.number()), proposed));
  }

  /** Returns a copy with no pending amendment. */
  public LoanTerms withCollateral(
      List<Collateral> newCollateral, List<Title.OfReceipt> priorPledges) {
    return withProgress(
        status,
        newCollateral,
        new Servicing(servicing.bankAccount(), servicing.repaid(), priorPledges),
        new Amendment(amendment.number(), List.of()));
  }

  private LoanTerms withProgress(
      TermsStatus newStatus,
      List<Collateral> newCollateral,
      Servicing newServicing,
      Amendment newAmendment) {
    return new LoanTerms(
        newStatus,
        principal,
        interest,
        maturityMs,
        account,
        newCollateral,
        newServicing,
        newAmendment,
        requestTimeMs);
  }

  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    writer.writeEnum(status);
    principal.write(writer);
    writer.writeNumber(interest);
    writer.writeNumber(maturityMs);
    writer.writeText(account);
    writer.writeList(collateral, item -> item.write(writer));
    writer.writeText(servicing.bankAccount());
    writer.writeNumber(servicing.repaid());
    writer.writeList(servicing.priorPledges(), title -> title.write(writer));
    writer.writeNumber(amendment.number());
    writer.writeList(amendment.collateral(), item -> item.write(writer));
    writer.writeNumber(requestTimeMs);
    collateral.forEach(item -> item.writeGoods(writer));
    amendment.collateral().forEach(item -> item.writeGoods(writer));
    return writer.toBytes();
  }

  public static LoanTerms decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    var terms =
        new LoanTerms(
            reader.readEnum(TermsStatus.VALUES),
            Money.read(reader),
            reader.readNumber(),
            reader.readNumber(),
            reader.readText(),
            reader.readList(() -> Collateral.read(reader)),
            reader.hasMoreFields()
                ? new Servicing(
                    reader.readText(),
                    reader.readNumber(),
                    reader.readList(() -> Title.OfReceipt.read(reader)))
                : Servicing.NONE,
            reader.hasMoreFields()
                ? new Amendment(reader.readInt(), reader.readList(() -> Collateral.read(reader)))
                : Amendment.NONE,
            reader.hasMoreFields() ? reader.readNumber() : 0);
    return reader.hasMoreFields() ? terms.readGoods(reader) : terms;
  }

  private LoanTerms readGoods(ValueReader reader) {
    return withProgress(
        status,
        collateral.stream().map(item -> item.readGoods(reader)).toList(),
        servicing,
        new Amendment(
            amendment.number(),
            amendment.collateral().stream().map(item -> item.readGoods(reader)).toList()));
  }
}
