package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Amount;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.SecretValue;
import org.wuhollow.audit.state.StateValue;

/** Decodes the fields of grain values that the invariants and the history checks concern. */
final class GrainRecords {
  private static final int DEFAULT_TOLERANCE_BASIS_POINTS = 50;
  private static final int MAX_TOLERANCE_BASIS_POINTS = 500;
  private static final int MAX_RECEIPT_FLAGS = 63;
  private static final int DOCUMENTS_FLAG = 32;
  private static final int CORRECTION_FLAG = 16;
  private static final int CUSTOMER_FLAG = 64;
  private static final int OFFER_TO_CUSTOMER = 2;
  private static final int MAX_UNIT = 1;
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
    DELIVERED,
    VOIDED,
    REQUESTED,
    CANCELLED;

    private static final List<TitleStatus> VALUES = List.of(values());

    boolean isControlledByBank() {
      return this == PLEDGED || this == PRESENTED;
    }

    boolean isInForce() {
      return this == LIVE || isControlledByBank();
    }
  }

  enum TermsStatus {
    UNTRACKED,
    WITHDRAWN,
    REQUESTED,
    OPEN,
    PAID,
    CONFIRMED,
    DECLINED
  }

  enum WithdrawalStatus {
    REQUESTED,
    CONFIRMED,
    DECLINED,
    CANCELLED
  }

  enum WithdrawalPolicy {
    NONE,
    REQUIRED,
    DEFAULT
  }

  enum ConsentStatus {
    REQUESTED,
    APPROVED,
    CANCELLED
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

  /** {@code poundsPerBushel} is 0 for a default commodity, which is stored as its index. */
  record Commodity(String name, int poundsPerBushel) {}

  record Goods(String site, Commodity commodity, String grade, int unit) {
    /** Returns the balance key of these goods without its key type. */
    String buildStockName(String warehouseId) {
      return warehouseId + "/" + site + "/" + commodity.name();
    }
  }

  /** Money that version 4 of the contract encrypts. */
  record SecretMoney(String currency, Amount amount) {}

  record Reversal(SecretMoney amount, String account, String customer) {}

  record Withdrawal(WithdrawalStatus status, SecretMoney amount, String customer, String account) {}

  record Correspondent(long limit, String account, String bankAccount) {}

  record Offer(
      int buyerId,
      String buyerCustomer,
      SecretMoney price,
      int bankId,
      String account,
      long expiryMs) {
    Party getBuyer() {
      return new Party(buyerId, buyerCustomer);
    }
  }

  /** A receipt or a bill of lading. {@code bankId} is 0 unless a bank controls it. */
  record Title(
      Goods goods,
      long quantity,
      int holderId,
      String customer,
      TitleStatus status,
      int bankId,
      String agreement,
      @Nullable Offer offer) {
    Party getHolder() {
      return new Party(holderId, customer);
    }

    long getLiveQuantity() {
      return status.isInForce() ? quantity : 0;
    }
  }

  record Receipt(
      Title title,
      int flags,
      String ticket,
      List<Long> parentSerials,
      String text,
      String correction,
      List<Document> documents) {
    boolean isPartlyRedeemed() {
      return (flags & 1) != 0;
    }

    boolean hasMemoKey() {
      return (flags & 2) != 0;
    }

    boolean hasMovedOriginalMemo() {
      return (flags & 8) != 0;
    }

    boolean isTextANote() {
      return (flags & 4) != 0;
    }
  }

  /** The fields of a bill of lading after its holding. {@code outturn} is 0 before the delivery. */
  record Carriage(
      Collateral origin,
      int destinationId,
      String site,
      long outturn,
      int toleranceBasisPoints,
      @Nullable AcceptedOutturn accepted,
      List<Document> documents) {}

  record Document(String name, String sha256, int authorId) {}

  record AcceptedOutturn(long net, int unit, String grade) {}

  /** {@code replacement} is the live receipt that is issued under {@code newSerial}, if any. */
  record Correction(long serial, long quantity, long newSerial, @Nullable Title replacement) {}

  record Lot(Goods goods, long net) {}

  record Collateral(int warehouseId, long serial) {
    String buildKey() {
      return String.format(Locale.ROOT, "receipt/%d/%012d", warehouseId, serial);
    }
  }

  record LoanTerms(
      TermsStatus status,
      SecretMoney principal,
      Amount interest,
      long maturityMs,
      String account,
      List<Collateral> collateral,
      LoanProgress progress,
      LoanShares shares,
      LoanProtection protection,
      String customer) {}

  record LoanShares(List<Long> current, long freed, Amount repaidBefore) {}

  /** {@code isImplied} for terms that record none. */
  record LoanProtection(long graceMs, long disputeMs, int arbiterId, boolean isImplied) {
    static final LoanProtection IMPLIED =
        new LoanProtection(0, Duration.ofDays(14).toMillis(), 0, true);
  }

  enum Decision {
    BAR,
    LIFT,
    RELEASE
  }

  record Vote(int voterId, Decision decision) {}

  record Ruling(@Nullable Decision decision, List<Vote> votes) {}

  record LoanProgress(
      Amount repaid,
      List<Collateral> priorPledges,
      int amendmentNumber,
      List<Collateral> proposed,
      List<Long> proposedShares) {}

  record Presentation(
      int number,
      int applicantId,
      int issuerId,
      String titleKey,
      boolean isReclaimed,
      List<Document> documents) {}

  record Loan(LoanStatus status, int borrowerId) {}

  record CreditTerms(
      TermsStatus status,
      SecretMoney amount,
      Commodity commodity,
      long expiryMs,
      String customer,
      String beneficiaryCustomer) {}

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
    Title title = readTitle(decoder, true);
    int flags = readAtMost(decoder, MAX_RECEIPT_FLAGS);
    return new Receipt(
        title,
        flags,
        decoder.readText(),
        decoder.readList(Decoder::readUvarint),
        decoder.readText(),
        (flags & CORRECTION_FLAG) == 0 ? "" : decoder.readText(),
        (flags & DOCUMENTS_FLAG) == 0 ? List.of() : readDocuments(decoder));
  }

  static Title decodeTitle(StateValue value, boolean isReceipt) {
    return readTitle(openValue(value), isReceipt);
  }

  private static Title readTitle(Decoder decoder, boolean isReceipt) {
    Goods goods = readGoods(decoder);
    long quantity = decoder.readUvarint();
    int holderId = decoder.readInt();
    int code = decoder.readInt();
    require((code & ~CUSTOMER_FLAG) < TitleStatus.VALUES.size(), "it holds an unknown constant");
    TitleStatus status = TitleStatus.VALUES.get(code & ~CUSTOMER_FLAG);
    String customer = (code & CUSTOMER_FLAG) == 0 ? "" : decoder.readText();
    int bankId = status.isControlledByBank() ? decoder.readInt() : 0;
    require(bankId != 0 || !status.isControlledByBank(), "its controlling bank has the ID 0");
    String agreement = status.isControlledByBank() ? decoder.readText() : "";
    return new Title(
        goods,
        quantity,
        holderId,
        customer,
        status,
        bankId,
        agreement,
        isReceipt ? readOffer(decoder) : null);
  }

  static Lot decodeLot(StateValue value) {
    Decoder decoder = openValue(value);
    return new Lot(readGoods(decoder), decoder.readUvarint());
  }

  /** Each version of the contract appends fields, and version 4 replaces two amounts. */
  static LoanTerms decodeLoanTerms(StateValue value) {
    Decoder decoder = openValue(value);
    TermsStatus status = readConstant(decoder, List.of(TermsStatus.values()));
    SecretMoney principal = readSecretMoney(decoder);
    Amount interest = new Amount.Public(decoder.readUvarint());
    long maturityMs = decoder.readUvarint();
    String account = decoder.readText();
    List<Collateral> collateral = decoder.readList(GrainRecords::readCollateral);
    LoanProgress progress = readLoanProgress(decoder);
    if (decoder.hasRemaining()) {
      decoder.readUvarint(); // time of the request
      for (int i = collateral.size() + progress.proposed.size(); i > 0; i--) {
        if (readAtMost(decoder, 1) == 1) {
          var _ = readGoods(decoder);
        }
      }
    }
    var shares =
        new LoanShares(Collections.nCopies(collateral.size(), 0L), 0, new Amount.Public(0));
    LoanProtection protection = LoanProtection.IMPLIED;
    if (decoder.hasRemaining()) {
      List<Long> currentShares = collateral.stream().map(_ -> decoder.readUvarint()).toList();
      List<Long> proposedShares =
          progress.proposed.stream().map(_ -> decoder.readUvarint()).toList();
      interest = readAmount(decoder);
      progress =
          new LoanProgress(
              readAmount(decoder),
              progress.priorPledges,
              progress.amendmentNumber,
              progress.proposed,
              proposedShares);
      Amount repaidBefore = readAmount(decoder);
      shares = new LoanShares(currentShares, decoder.readUvarint(), repaidBefore);
      if (readAtMost(decoder, 1) == 1) {
        protection =
            new LoanProtection(
                decoder.readUvarint(), decoder.readUvarint(), decoder.readInt(), false);
      }
    }
    return new LoanTerms(
        status,
        principal,
        interest,
        maturityMs,
        account,
        collateral,
        progress,
        shares,
        protection,
        readTrailingText(decoder));
  }

  private static LoanProgress readLoanProgress(Decoder decoder) {
    if (!decoder.hasRemaining()) {
      return new LoanProgress(new Amount.Public(0), List.of(), 0, List.of(), List.of());
    }
    decoder.skipBytes(); // bank account
    var repaid = new Amount.Public(decoder.readUvarint());
    List<Collateral> priorPledges =
        decoder.readList(item -> new Collateral(item.readInt(), item.readUvarint()));
    int amendmentNumber = decoder.readInt();
    List<Collateral> proposed = decoder.readList(GrainRecords::readCollateral);
    return new LoanProgress(
        repaid, priorPledges, amendmentNumber, proposed, Collections.nCopies(proposed.size(), 0L));
  }

  static Ruling decodeRuling(StateValue value) {
    Decoder decoder = openValue(value);
    List<Decision> decisions = List.of(Decision.values());
    return new Ruling(
        readAtMost(decoder, 1) == 1 ? readConstant(decoder, decisions) : null,
        decoder.readList(item -> new Vote(item.readInt(), readConstant(item, decisions))));
  }

  static Carriage decodeCarriage(StateValue value) {
    Decoder decoder = openValue(value);
    var _ = readTitle(decoder, false);
    return new Carriage(
        new Collateral(decoder.readInt(), decoder.readUvarint()),
        decoder.readInt(),
        decoder.readText(),
        readOutturn(decoder),
        decoder.hasRemaining()
            ? readAtMost(decoder, MAX_TOLERANCE_BASIS_POINTS)
            : DEFAULT_TOLERANCE_BASIS_POINTS,
        decoder.hasRemaining() && readAtMost(decoder, 1) == 1
            ? new AcceptedOutturn(
                decoder.readUvarint(), readAtMost(decoder, MAX_UNIT), decoder.readText())
            : null,
        readDocuments(decoder));
  }

  private static long readOutturn(Decoder decoder) {
    if (readAtMost(decoder, 1) == 0) {
      return 0;
    }
    decoder.skipBytes(); // ticket
    return decoder.readUvarint();
  }

  static ConsentStatus decodeConsentStatus(StateValue value) {
    return readConstant(openValue(value), List.of(ConsentStatus.values()));
  }

  static Correction decodeCorrection(StateValue value) {
    Decoder decoder = openValue(value);
    decoder.readInt(); // status
    long serial = decoder.readUvarint();
    long quantity = decoder.readUvarint();
    if (decoder.readInt() == 0) {
      return new Correction(serial, quantity, 0, null);
    }
    long newSerial = decoder.readUvarint();
    Goods goods = readGoods(decoder);
    long newQuantity = decoder.readUvarint();
    int holderId = decoder.readInt();
    decoder.skipBytes(); // reason
    var _ = readTrailingText(decoder); // customer of the voided receipt
    return new Correction(
        serial,
        quantity,
        newSerial,
        new Title(
            goods,
            newQuantity,
            holderId,
            readTrailingText(decoder),
            TitleStatus.LIVE,
            0,
            "",
            null));
  }

  static Reversal decodeReversal(StateValue value) {
    Decoder decoder = openValue(value);
    decoder.readInt(); // status
    SecretMoney amount = readSecretMoney(decoder);
    String account = decoder.readText();
    decoder.skipBytes(); // reason
    decoder.skipBytes(); // deposit
    return new Reversal(amount, account, readTrailingText(decoder));
  }

  static Withdrawal decodeWithdrawal(StateValue value) {
    Decoder decoder = openValue(value);
    return new Withdrawal(
        readConstant(decoder, List.of(WithdrawalStatus.values())),
        readSecretMoney(decoder),
        decoder.readText(),
        decoder.readText());
  }

  static WithdrawalPolicy decodeWithdrawalPolicy(StateValue value) {
    return readConstant(openValue(value), List.of(WithdrawalPolicy.values()));
  }

  static boolean isFrozen(StateValue freeze) {
    return readAtMost(openValue(freeze), 1) == 1;
  }

  static SecretMoney decodeDepositRemainder(StateValue value) {
    return readSecretMoney(openValue(value));
  }

  static Correspondent decodeCorrespondent(StateValue value) {
    Decoder decoder = openValue(value);
    return new Correspondent(decoder.readUvarint(), decoder.readText(), decoder.readText());
  }

  static Presentation decodePresentation(StateValue value) {
    Decoder decoder = openValue(value);
    int number = decoder.readInt();
    int applicantId = decoder.readInt();
    boolean isShipment = readAtMost(decoder, 1) == 1;
    int issuerId = decoder.readInt();
    String titleKey =
        isShipment
            ? "shipment/" + issuerId + "/" + decoder.readText()
            : new Collateral(issuerId, decoder.readUvarint()).buildKey();
    decoder.skipBytes(); // account
    return new Presentation(
        number,
        applicantId,
        issuerId,
        titleKey,
        decoder.hasRemaining() && readAtMost(decoder, 1) == 1,
        readDocuments(decoder));
  }

  static Loan decodeLoan(StateValue value) {
    Decoder decoder = openValue(value);
    return new Loan(readConstant(decoder, List.of(LoanStatus.values())), decoder.readInt());
  }

  static CreditTerms decodeCreditTerms(StateValue value) {
    Decoder decoder = openValue(value);
    TermsStatus status = readConstant(decoder, List.of(TermsStatus.values()));
    SecretMoney amount = readSecretMoney(decoder);
    Commodity commodity = readCommodity(decoder);
    decoder.readInt(); // unit
    decoder.readUvarint(); // quantity
    decoder.readInt(); // tolerance
    long expiryMs = decoder.readUvarint();
    decoder.skipBytes(); // account
    return new CreditTerms(
        status, amount, commodity, expiryMs, readTrailingText(decoder), readTrailingText(decoder));
  }

  /** Returns the ID of the warehouse or shipper whose title is presented under {@code credit}. */
  static int decodePresentedIssuerId(StateValue credit) {
    Decoder decoder = openValue(credit);
    decoder.readInt(); // status
    decoder.readInt(); // applicant
    decoder.readInt(); // beneficiary
    require(decoder.readInt() == 1, "the credit names no title");
    decoder.readInt(); // is shipment
    return decoder.readInt();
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
        readCommodity(decoder),
        decoder.readText(),
        readAtMost(decoder, MAX_UNIT));
  }

  private static List<Document> readDocuments(Decoder decoder) {
    return decoder.hasRemaining()
        ? decoder.readList(
            item ->
                new Document(
                    item.readText(), HexFormat.of().formatHex(item.readBytes()), item.readInt()))
        : List.of();
  }

  private static Commodity readCommodity(Decoder decoder) {
    int index = readAtMost(decoder, COMMODITIES.size());
    if (index < COMMODITIES.size()) {
      return new Commodity(COMMODITIES.get(index), 0);
    }
    var added = new Commodity(decoder.readText(), decoder.readInt());
    require(
        added.poundsPerBushel() > 0 && !COMMODITIES.contains(added.name()),
        "its commodity is malformed");
    return added;
  }

  private static Amount readAmount(Decoder decoder) {
    byte[] encoded = decoder.readBytes();
    Decoder publicDecoder = new Decoder(encoded);
    return publicDecoder.readByte() == 0
        ? new Amount.Public(publicDecoder.readUvarint())
        : SecretValue.decodeStored(encoded);
  }

  private static SecretMoney readSecretMoney(Decoder decoder) {
    String currency = decoder.readText();
    return currency.isEmpty()
        ? new SecretMoney(decoder.readText(), SecretValue.decodeStored(decoder.readBytes()))
        : new SecretMoney(currency, new Amount.Public(decoder.readUvarint()));
  }

  private static String readTrailingText(Decoder decoder) {
    return decoder.hasRemaining() ? decoder.readText() : "";
  }

  private static @Nullable Offer readOffer(Decoder decoder) {
    int kind = readAtMost(decoder, OFFER_TO_CUSTOMER);
    if (kind == 0) {
      return null;
    }
    int buyerId = decoder.readInt();
    String buyerCustomer = kind == OFFER_TO_CUSTOMER ? decoder.readText() : "";
    SecretMoney price = readSecretMoney(decoder);
    int bankId = decoder.readInt();
    return new Offer(
        buyerId, buyerCustomer, price, bankId, decoder.readText(), decoder.readUvarint());
  }

  private static Collateral readCollateral(Decoder decoder) {
    Collateral collateral = new Collateral(decoder.readInt(), decoder.readUvarint());
    decoder.readUvarint(); // quantity
    return collateral;
  }

  private static int readAtMost(Decoder decoder, int maximum) {
    int number = decoder.readInt();
    require(number <= maximum, "a field exceeds its maximum");
    return number;
  }

  private static <T> T readConstant(Decoder decoder, List<T> constants) {
    int index = decoder.readInt();
    require(index < constants.size(), "it holds an unknown constant");
    return constants.get(index);
  }
}
