package org.wuhollow.grain;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.grain.model.ConsentStatus;
import org.wuhollow.grain.model.Correction;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Money;
import org.wuhollow.grain.model.Offer;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Reversal;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.Weights;
import org.wuhollow.grain.model.Withdrawal;

/** Writes a record as a report's row: its query's fields, and those that only an index can give. */
final class RecordRows {
  private final Request request;
  private final ReportSource source;
  private final Shortfalls shortfalls;

  RecordRows(Request request, ReportSource source) {
    this.request = request;
    this.source = source;
    shortfalls = new Shortfalls(source);
  }

  /**
   * Refuses a malformed or dangling record, with which its guards could break another member's
   * report.
   */
  static Predicate<StateEntry> skipMalformed(Predicate<StateEntry> filter) {
    return entry -> {
      try {
        return filter.test(entry);
      } catch (IllegalArgumentException | ArithmeticException | ContractRejection unused) {
        return false;
      }
    };
  }

  Shortfalls getShortfalls() {
    return shortfalls;
  }

  /** Check this before showing a record that the caller's member does not guard. */
  boolean isWritable(String key) {
    return request
        .context()
        .get(key)
        .filter(
            skipMalformed(entry -> JsonObject.encode(json -> writeRecord(entry, json)).length > 0))
        .isPresent();
  }

  void writePage(List<StateEntry> page, JsonObject json) {
    json.putRows(source, page, this::writeRecord);
  }

  void writeRecord(StateEntry entry, JsonObject json) {
    KeySegments key = KeySegments.parse(entry.key());
    var writer = new RecordJson(request.state(), json);
    switch (key.getType()) {
      case "receipt" -> writeReceipt(key.toReceiptTitle(), GrainState.decodeReceipt(entry), json);
      case "shipment" ->
          writer.writeShipment(key.toShipmentTitle(), GrainState.decodeShipment(entry));
      case "loan-terms" -> writeLoan(key.toLoanId(), json);
      case "credit-terms" -> FinanceQueries.writeCredit(request, key.toCreditId(), json);
      case "correction" -> writeCorrection(key, Correction.decode(entry.value()), writer);
      case "reversal" -> writer.writeReversal(key, Reversal.decode(entry.value()));
      case "withdrawal" -> writer.writeWithdrawal(key, Withdrawal.decode(entry.value()));
      default -> throw new IllegalStateException("no report lists the key " + entry.key());
    }
  }

  /** A later request cannot change the record, which its holder guards. */
  private void writeCorrection(KeySegments key, Correction correction, RecordJson writer) {
    writer.writeCorrection(key, correction);
    GrainState state = request.state();
    var title = new Title.OfReceipt(key.getOrganizationId(1), correction.serial());
    writer
        .json()
        .putFlag(
            "superseded",
            correction.status() == ConsentStatus.REQUESTED
                && correction.serial() <= GrainKeys.MAX_SERIAL
                && state
                    .findRecord(title.buildKey(), Receipt::decode)
                    .filter(
                        receipt ->
                            CorrectionOperations.isSuperseded(
                                state, title, receipt, key.getOrganizationId(2), key.getName()))
                    .isPresent());
  }

  private void writeReceipt(Title.OfReceipt title, Receipt receipt, JsonObject json) {
    RecordQueries.writeReceipt(request.state(), title, receipt, json);
    BigInteger excess =
        receipt.holding().status().isInForce() && source.hasIndexes()
            ? shortfalls.computeExcess(Shortfalls.Stock.of(title.warehouseId(), receipt.goods()))
            : BigInteger.ZERO;
    if (excess.signum() > 0) {
      json.putWeight("site_shortfall", excess);
    }
  }

  void writeOfferedReceipt(StateEntry entry, JsonObject json) {
    writeRecord(entry, json);
    writePricePerBushel(request.state(), GrainState.decodeReceipt(entry), json);
  }

  static void writePricePerBushel(GrainState state, Receipt receipt, JsonObject json) {
    Offer offer = receipt.offer();
    if (offer != null && receipt.quantity() > 0) {
      int scale = Money.getScale(offer.price().currency());
      state
          .getSecretReader(receipt.holding().getHolder(), offer.getBuyer())
          .findAmount(offer.price().amount())
          .map(
              units ->
                  Weights.computePricePerBushel(
                      new BigDecimal(units, scale), receipt.quantity(), receipt.goods()))
          .ifPresentOrElse(
              price -> json.putText("price_per_bushel", price.toPlainString()),
              () -> json.putNull("price_per_bushel"));
    }
  }

  void writeLoan(LoanId id, JsonObject json) {
    FinanceQueries.writeLoan(request, id, json);
    json.putFlag("shortfall", source.hasIndexes() && hasShortCollateral(id));
  }

  /** Returns whether a receipt that secures the loan, or is to, is at a site with a shortfall. */
  boolean hasShortCollateral(LoanId id) {
    GrainState state = request.state();
    LoanTerms terms = id.getTerms(state);
    return terms.collateral().stream().anyMatch(this::isShort)
        && List.of("requested", "open").contains(id.formatStatus(state, terms))
        && !id.isReleased(state);
  }

  /** Terms from before contract version 3 record no goods. */
  private boolean isShort(LoanTerms.Collateral item) {
    return Optional.ofNullable(item.goods())
        .or(
            () ->
                request
                    .state()
                    .findRecord(item.title().buildKey(), Receipt::decode)
                    .map(Receipt::goods))
        .map(
            goods ->
                shortfalls.computeExcess(Shortfalls.Stock.of(item.title().warehouseId(), goods)))
        .filter(excess -> excess.signum() > 0)
        .isPresent();
  }
}
