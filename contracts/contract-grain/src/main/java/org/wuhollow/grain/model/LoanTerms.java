package org.wuhollow.grain.model;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.SecretAmount;

/**
 * A borrower's request for a loan, and the loan's progress. Before the opening only the status can
 * change, so the bank opens the loan on the terms that it read.
 *
 * @param interest minor units that are due with the principal
 * @param account the borrower's account at the bank
 * @param collateral in the order in which repayments free it
 * @param requestTimeMs 0 before contract version 3
 * @param protection null before contract version 4
 * @param customer for whom the borrower acts, or empty
 */
public record LoanTerms(
    TermsStatus status,
    SecretMoney principal,
    SecretAmount interest,
    long maturityMs,
    String account,
    List<Collateral> collateral,
    Servicing servicing,
    Amendment amendment,
    long requestTimeMs,
    @Nullable LoanProtection protection,
    String customer) {
  private static final long MAX_OPENING_MARGIN_MS = Duration.ofDays(14).toMillis();
  private static final SecretAmount ZERO = SecretAmount.ofPublic(0);

  /**
   * A receipt as it was at the time of the request.
   *
   * @param goods null before contract version 3
   * @param share its part of the debt, relative to the other receipts' shares. It is 0 before
   *     contract version 4, so that only the whole debt frees any receipt.
   */
  public record Collateral(
      Title.OfReceipt title, long quantity, @Nullable Goods goods, long share) {
    public Collateral withoutGoods() {
      return new Collateral(title, quantity, null, share);
    }

    public Collateral withShare(long newShare) {
      return new Collateral(title, quantity, goods, newShare);
    }

    /** Ignores the shares. */
    public boolean isAmong(List<Collateral> items) {
      return items.stream().anyMatch(item -> equals(item.withShare(share)));
    }

    private void write(ValueWriter writer) {
      title.write(writer);
      writer.writeNumber(quantity);
    }

    private static Collateral read(ValueReader reader) {
      return new Collateral(Title.OfReceipt.read(reader), reader.readNumber(), null, 0);
    }

    private void writeGoods(ValueWriter writer) {
      writer.writeOptional(goods, present -> present.write(writer));
    }

    private Collateral readGoods(ValueReader reader) {
      return new Collateral(title, quantity, reader.readOptional(() -> Goods.read(reader)), share);
    }
  }

  /**
   * What the opening and the repayments record.
   *
   * @param priorPledges the receipts that stay pledged to the bank when they leave the loan
   * @param repaidBeforeShares what was repaid at the last amendment; the shares divide the rest
   * @param freedShare the sum of the shares that repayments have freed since then
   */
  public record Servicing(
      String bankAccount,
      SecretAmount repaid,
      List<Title.OfReceipt> priorPledges,
      SecretAmount repaidBeforeShares,
      long freedShare) {
    public static final Servicing NONE = new Servicing("", ZERO, List.of(), ZERO, 0);
  }

  /** The borrower's latest request for other collateral, which is empty unless it is pending. */
  public record Amendment(int number, List<Collateral> collateral) {
    public static final Amendment NONE = new Amendment(0, List.of());
  }

  public LoanTerms {
    collateral = List.copyOf(collateral);
  }

  /** Throws {@link ArithmeticException} on overflow. */
  public static long sumShares(List<Collateral> items) {
    return items.stream().mapToLong(Collateral::share).reduce(0, Math::addExact);
  }

  public SecretAmount computeRepayment() {
    return principal.amount().add(interest);
  }

  public SecretAmount computeOutstanding() {
    return computeRepayment().subtract(servicing.repaid());
  }

  /** Returns what is still to be paid of the shares of the first {@code receiptCount} receipts. */
  public SecretAmount computeReleaseAmount(int receiptCount) {
    long remainingShare = sumShares(collateral.subList(receiptCount, collateral.size()));
    if (remainingShare == 0) {
      return computeOutstanding();
    }
    long totalShare = Math.addExact(servicing.freedShare(), sumShares(collateral));
    return computeOutstanding()
        .subtract(
            computeRepayment()
                .subtract(servicing.repaidBeforeShares())
                .multiply(BigDecimal.valueOf(remainingShare), BigDecimal.valueOf(totalShare)));
  }

  /** Leaves the borrower half of the term, or 14 days, to repay before the maturity. */
  public long computeOpeningDeadlineMs() {
    return maturityMs - Math.clamp((maturityMs - requestTimeMs) / 2, 0, MAX_OPENING_MARGIN_MS);
  }

  public LoanProtection getProtectionInForce() {
    return Objects.requireNonNullElse(protection, LoanProtection.LEGACY);
  }

  public long computeGraceEndMs() {
    return addSaturated(maturityMs, getProtectionInForce().graceMs());
  }

  public long computeDisputeEndMs() {
    return addSaturated(computeGraceEndMs(), getProtectionInForce().disputeMs());
  }

  /** Returns whether this request repeats one of contract version 1, apart from the amounts. */
  public boolean isConfirmationOf(LoanTerms stored) {
    return stored.status == TermsStatus.UNTRACKED
        && stored.principal.currency().equals(principal.currency())
        && stored.maturityMs == maturityMs
        && customer.isEmpty()
        && stored.account.equals(account)
        && stored.collateral.equals(
            collateral.stream().map(item -> item.withoutGoods().withShare(0)).toList());
  }

  public LoanTerms withStatus(TermsStatus newStatus) {
    return withProgress(newStatus, collateral, servicing, amendment);
  }

  public LoanTerms withProtection(LoanProtection newProtection) {
    return new LoanTerms(
        status,
        principal,
        interest,
        maturityMs,
        account,
        collateral,
        servicing,
        amendment,
        requestTimeMs,
        newProtection,
        customer);
  }

  public LoanTerms toOpen(String bankAccount) {
    return withProgress(
        TermsStatus.OPEN,
        collateral,
        new Servicing(bankAccount, ZERO, servicing.priorPledges(), ZERO, 0),
        amendment);
  }

  /**
   * Returns the terms after a payment that frees the first {@code releaseCount} receipts. That ends
   * a pending amendment, which could pledge them again.
   */
  public LoanTerms withRepaid(SecretAmount repaid, int releaseCount) {
    boolean isPaid = releaseCount == collateral.size();
    List<Collateral> freed = collateral.subList(0, isPaid ? 0 : releaseCount);
    List<Title.OfReceipt> priorPledges = new ArrayList<>(servicing.priorPledges());
    freed.forEach(item -> priorPledges.remove(item.title()));
    return withProgress(
        isPaid ? TermsStatus.PAID : status,
        collateral.subList(freed.size(), collateral.size()),
        new Servicing(
            servicing.bankAccount(),
            repaid,
            priorPledges,
            servicing.repaidBeforeShares(),
            servicing.freedShare() + sumShares(freed)),
        releaseCount == 0 ? amendment : new Amendment(amendment.number(), List.of()));
  }

  /** Returns a copy with a new amendment; an empty list withdraws the pending one. */
  public LoanTerms withAmendment(List<Collateral> proposed) {
    return withProgress(
        status,
        collateral,
        servicing,
        new Amendment(Math.incrementExact(amendment.number()), proposed));
  }

  /** Returns a copy with no pending amendment, whose shares divide what is outstanding. */
  public LoanTerms withCollateral(
      List<Collateral> newCollateral, List<Title.OfReceipt> priorPledges) {
    return withProgress(
        status,
        newCollateral,
        new Servicing(
            servicing.bankAccount(), servicing.repaid(), priorPledges, servicing.repaid(), 0),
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
        requestTimeMs,
        protection,
        customer);
  }

  /** Writes 0 where earlier versions have the interest and the repaid amount. */
  public byte[] encode() {
    List<Collateral> items =
        Stream.concat(collateral.stream(), amendment.collateral().stream()).toList();
    ValueWriter writer = new ValueWriter();
    writer.writeEnum(status);
    principal.write(writer);
    writer.writeNumber(0);
    writer.writeNumber(maturityMs);
    writer.writeText(account);
    writer.writeList(collateral, item -> item.write(writer));
    writer.writeText(servicing.bankAccount());
    writer.writeNumber(0);
    writer.writeList(servicing.priorPledges(), title -> title.write(writer));
    writer.writeNumber(amendment.number());
    writer.writeList(amendment.collateral(), item -> item.write(writer));
    writer.writeNumber(requestTimeMs);
    items.forEach(item -> item.writeGoods(writer));
    items.forEach(item -> writer.writeNumber(item.share()));
    writer.writeAmount(interest);
    writer.writeAmount(servicing.repaid());
    writer.writeAmount(servicing.repaidBeforeShares());
    writer.writeNumber(servicing.freedShare());
    writer.writeOptional(protection, present -> present.write(writer));
    writer.writeTrailingText(customer);
    return writer.toBytes();
  }

  public static LoanTerms decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    var terms =
        new LoanTerms(
            reader.readEnum(TermsStatus.VALUES),
            SecretMoney.read(reader),
            SecretAmount.ofPublic(reader.readNumber()),
            reader.readNumber(),
            reader.readText(),
            reader.readList(() -> Collateral.read(reader)),
            reader.hasMoreFields()
                ? new Servicing(
                    reader.readText(),
                    SecretAmount.ofPublic(reader.readNumber()),
                    reader.readList(() -> Title.OfReceipt.read(reader)),
                    ZERO,
                    0)
                : Servicing.NONE,
            reader.hasMoreFields()
                ? new Amendment(reader.readInt(), reader.readList(() -> Collateral.read(reader)))
                : Amendment.NONE,
            reader.hasMoreFields() ? reader.readNumber() : 0,
            null,
            "");
    if (reader.hasMoreFields()) {
      terms = terms.mapCollateral(item -> item.readGoods(reader));
    }
    return reader.hasMoreFields()
        ? terms
            .mapCollateral(item -> item.withShare(reader.readNumber()))
            .readVersionFourFields(reader)
        : terms;
  }

  private LoanTerms readVersionFourFields(ValueReader reader) {
    return new LoanTerms(
        status,
        principal,
        reader.readAmount(),
        maturityMs,
        account,
        collateral,
        new Servicing(
            servicing.bankAccount(),
            reader.readAmount(),
            servicing.priorPledges(),
            reader.readAmount(),
            reader.readNumber()),
        amendment,
        requestTimeMs,
        reader.readOptional(() -> LoanProtection.read(reader)),
        reader.readTrailingText());
  }

  private LoanTerms mapCollateral(UnaryOperator<Collateral> mapper) {
    return withProgress(
        status,
        collateral.stream().map(mapper).toList(),
        servicing,
        new Amendment(amendment.number(), amendment.collateral().stream().map(mapper).toList()));
  }

  private static long addSaturated(long timeMs, long durationMs) {
    return Math.min(timeMs, Long.MAX_VALUE - durationMs) + durationMs;
  }
}
