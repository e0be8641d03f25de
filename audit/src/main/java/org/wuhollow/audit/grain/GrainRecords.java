package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.state.StateValue;

/** Decodes the fields of grain values that the invariants and the history checks concern. */
final class GrainRecords {
  private static final List<String> COMMODITIES =
      List.of("corn", "soybeans", "wheat", "sorghum", "barley", "oats", "rye", "canola", "rice");

  enum TitleStatus {
    LIVE,
    PLEDGED,
    PRESENTED,
    REDEEMED,
    SPLIT,
    MERGED,
    SHIPPED,
    DELIVERED;

    private static final List<TitleStatus> VALUES = List.of(values());

    boolean isControlledByBank() {
      return this == PLEDGED || this == PRESENTED;
    }

    boolean isFinal() {
      return this != LIVE && !isControlledByBank();
    }
  }

  enum LoanStatus {
    OPEN,
    REPAID,
    ENFORCED
  }

  enum CreditStatus {
    OPEN,
    PRESENTED,
    HONORED,
    CLOSED
  }

  record Goods(String site, String commodity, String grade, int unit) {
    /** Returns the balance key of these goods without its key type. */
    String buildStockName(String warehouseId) {
      return warehouseId + "/" + site + "/" + commodity;
    }
  }

  record Money(String currency, long minorUnits) {}

  record Offer(int buyerId, Money price, int bankId, String account, long expiryMs) {}

  /** A receipt or a bill of lading. {@code bankId} is 0 unless a bank controls it. */
  record Title(
      Goods goods,
      long quantity,
      int holderId,
      TitleStatus status,
      int bankId,
      String agreement,
      @Nullable Offer offer) {
    long getLiveQuantity() {
      return status.isFinal() ? 0 : quantity;
    }
  }

  record Receipt(
      Title title,
      boolean isPartlyRedeemed,
      String ticket,
      List<Long> parentSerials,
      String memo) {}

  record Lot(Goods goods, long net) {}

  record Collateral(int warehouseId, long serial) {
    String buildKey() {
      return String.format(Locale.ROOT, "receipt/%d/%012d", warehouseId, serial);
    }
  }

  record LoanTerms(
      boolean isWithdrawn,
      Money principal,
      long interest,
      long maturityMs,
      List<Collateral> collateral) {}

  record Loan(LoanStatus status, int borrowerId) {}

  record CreditTerms(boolean isWithdrawn, Money amount, long expiryMs) {}

  record Credit(CreditStatus status, int applicantId, int beneficiaryId) {}

  private GrainRecords() {}

  static long decodeInteger(StateValue value) {
    require(value.value().length == Long.BYTES, "it is not an integer");
    return ByteBuffer.wrap(value.value()).getLong();
  }

  static int decodeSiteUnit(StateValue value) {
    Decoder decoder = openValue(value);
    decoder.skipBytes(); // location
    decoder.skipBytes(); // license
    return decoder.readInt();
  }

  static Receipt decodeReceipt(StateValue value) {
    Decoder decoder = openValue(value);
    return new Receipt(
        readTitle(decoder, true),
        decoder.readInt() == 1,
        decoder.readText(),
        decoder.readList(Decoder::readUvarint),
        decoder.readText());
  }

  static Title decodeTitle(StateValue value, boolean isReceipt) {
    return readTitle(openValue(value), isReceipt);
  }

  private static Title readTitle(Decoder decoder, boolean isReceipt) {
    Goods goods = readGoods(decoder);
    long quantity = decoder.readUvarint();
    int holderId = decoder.readInt();
    TitleStatus status = readConstant(decoder, TitleStatus.VALUES);
    int bankId = status.isControlledByBank() ? decoder.readInt() : 0;
    String agreement = status.isControlledByBank() ? decoder.readText() : "";
    return new Title(
        goods,
        quantity,
        holderId,
        status,
        bankId,
        agreement,
        isReceipt && decoder.readInt() == 1 ? readOffer(decoder) : null);
  }

  static Lot decodeLot(StateValue value) {
    Decoder decoder = openValue(value);
    return new Lot(readGoods(decoder), decoder.readUvarint());
  }

  static LoanTerms decodeLoanTerms(StateValue value) {
    Decoder decoder = openValue(value);
    boolean isWithdrawn = decoder.readInt() == 1;
    Money principal = readMoney(decoder);
    long interest = decoder.readUvarint();
    long maturityMs = decoder.readUvarint();
    decoder.skipBytes(); // account
    return new LoanTerms(
        isWithdrawn,
        principal,
        interest,
        maturityMs,
        decoder.readList(GrainRecords::readCollateral));
  }

  static Loan decodeLoan(StateValue value) {
    Decoder decoder = openValue(value);
    return new Loan(readConstant(decoder, List.of(LoanStatus.values())), decoder.readInt());
  }

  static CreditTerms decodeCreditTerms(StateValue value) {
    Decoder decoder = openValue(value);
    boolean isWithdrawn = decoder.readInt() == 1;
    Money amount = readMoney(decoder);
    decoder.readInt(); // commodity
    decoder.readInt(); // unit
    decoder.readUvarint(); // quantity
    decoder.readInt(); // tolerance
    return new CreditTerms(isWithdrawn, amount, decoder.readUvarint());
  }

  static Credit decodeCredit(StateValue value) {
    Decoder decoder = openValue(value);
    return new Credit(
        readConstant(decoder, List.of(CreditStatus.values())),
        decoder.readInt(),
        decoder.readInt());
  }

  private static Decoder openValue(StateValue value) {
    Decoder decoder = new Decoder(value.value());
    require(decoder.readInt() == 1, "it has an unknown format version");
    return decoder;
  }

  private static Goods readGoods(Decoder decoder) {
    return new Goods(
        decoder.readText(),
        readConstant(decoder, COMMODITIES),
        decoder.readText(),
        decoder.readInt());
  }

  private static Money readMoney(Decoder decoder) {
    return new Money(decoder.readText(), decoder.readUvarint());
  }

  private static Offer readOffer(Decoder decoder) {
    int buyerId = decoder.readInt();
    Money price = readMoney(decoder);
    int bankId = decoder.readInt();
    return new Offer(buyerId, price, bankId, decoder.readText(), decoder.readUvarint());
  }

  private static Collateral readCollateral(Decoder decoder) {
    Collateral collateral = new Collateral(decoder.readInt(), decoder.readUvarint());
    decoder.readUvarint(); // quantity
    return collateral;
  }

  private static <T> T readConstant(Decoder decoder, List<T> constants) {
    int index = decoder.readInt();
    require(index < constants.size(), "it holds an unknown constant");
    return constants.get(index);
  }
}
