package org.wuhollow.grain;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.OrganizationNames;
import org.wuhollow.contract.RecordFormatter;
import org.wuhollow.contract.RecordType;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.Correction;
import org.wuhollow.grain.model.Correspondent;
import org.wuhollow.grain.model.Credit;
import org.wuhollow.grain.model.CreditTerms;
import org.wuhollow.grain.model.Deposit;
import org.wuhollow.grain.model.Freeze;
import org.wuhollow.grain.model.Loan;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Lot;
import org.wuhollow.grain.model.Money;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Reversal;
import org.wuhollow.grain.model.Ruling;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.SignedPresentation;
import org.wuhollow.grain.model.Site;
import org.wuhollow.grain.model.TermsStatus;
import org.wuhollow.grain.model.Weights;
import org.wuhollow.grain.model.Withdrawal;
import org.wuhollow.grain.model.WithdrawalPolicy;

/**
 * Decodes changed records for events and transaction pages. Each object has the key's {@code kind}.
 * It has the status of a loan or credit only if the next status will rewrite the same record, so
 * that no record's last value contradicts a query.
 */
final class GrainRecordFormatter implements RecordFormatter {
  private record View(OrganizationNames names, SecretReader reader) implements MemberView {
    @Override
    public String getName(int organizationId) {
      return names.getName(organizationId);
    }

    @Override
    public SecretReader getSecretReader() {
      return reader;
    }
  }

  @Override
  public List<RecordType> listRecordTypes() {
    return GrainRecordTypes.ALL;
  }

  @Override
  public Optional<String> formatValue(String key, byte[] value, OrganizationNames names) {
    return formatValue(key, value, names, SecretReader.NONE);
  }

  @Override
  public Optional<String> formatValue(
      String key, byte[] value, OrganizationNames names, SecretReader reader) {
    return formatRecord(key, new View(names, reader), writer -> writeValue(writer, key, value));
  }

  @Override
  public Optional<String> formatDelta(String key, long amount, OrganizationNames names) {
    KeySegments segments = KeySegments.parse(key);
    var view = new View(names, SecretReader.NONE);
    return switch (segments.getType()) {
      case "account" ->
          formatRecord(
              key,
              view,
              writer ->
                  writer.writeAccount(
                      Account.parseKey(key), "delta", Optional.of(BigInteger.valueOf(amount))));
      case "balance" ->
          formatRecord(key, view, writer -> writer.writeStock(segments, "delta", amount));
      default -> Optional.empty();
    };
  }

  @Override
  public boolean isCustomerAccount(String key, int organizationId, String customer) {
    try {
      return key.startsWith("account/")
          && !customer.isEmpty()
          && Account.parseKey(key).getOwner().equals(new Party(organizationId, customer));
    } catch (IllegalArgumentException unused) {
      return false;
    }
  }

  @Override
  public Optional<String> describeBoundsViolation(
      String key, long amount, OrganizationNames names) {
    KeySegments segments = KeySegments.parse(key);
    try {
      int issuerId = segments.getOrganizationId(1);
      return switch (segments.getType()) {
        case "account" ->
            Optional.of(
                (amount < 0 ? "insufficient funds in " : "overflow in ")
                    + new View(names, SecretReader.NONE).describeAccount(Account.parseKey(key))
                    + ": it cannot change by "
                    + new Money(Account.parseKey(key).currency(), amount));
        case "balance" ->
            Optional.of(
                (amount < 0 ? "insufficient stock of " : "overflow in the stock of ")
                    + segments.getName()
                    + " at site "
                    + names.getName(issuerId)
                    + "/"
                    + segments.getText(2)
                    + ": it cannot change by "
                    + Weights.formatWeight(amount));
        default -> Optional.empty();
      };
    } catch (IllegalArgumentException unused) {
      return Optional.empty();
    }
  }

  private static Optional<String> formatRecord(
      String key, MemberView view, Consumer<RecordJson> fields) {
    try {
      byte[] json =
          JsonObject.encode(
              object -> {
                object.putText("kind", KeySegments.parse(key).getType());
                fields.accept(new RecordJson(view, object));
              });
      return Optional.of(new String(json, UTF_8));
    } catch (IllegalArgumentException | ArithmeticException unused) {
      return Optional.empty();
    }
  }

  private static void writeValue(RecordJson writer, String key, byte[] value) {
    KeySegments segments = KeySegments.parse(key);
    int issuerId = segments.getOrganizationId(1);
    switch (segments.getType()) {
      case "site" -> {
        writer.writeOrganization("warehouse", issuerId);
        writer.writeSite(segments.getName(), Site.decode(value));
      }
      case "balance", "adjustment" ->
          writer.writeStock(segments, "quantity", IntegerValues.decode(value));
      case "account" ->
          writer.writeAccount(
              Account.parseKey(key),
              "balance",
              Optional.of(BigInteger.valueOf(IntegerValues.decode(value))));
      case "freeze" -> writer.writeFreeze(Account.parseKey(key), Freeze.decode(value));
      case "lot" -> writer.writeLot(key, Lot.decode(value));
      case "receipt" -> {
        Receipt receipt = Receipt.decode(value);
        writer.writeReceipt(
            segments.toReceiptTitle(), receipt, receipt.memos().inlineMemo(), false);
      }
      case "memo" -> {
        writer.writeTitle(segments.toReceiptTitle());
        writer.json().putText("memo", new String(value, UTF_8));
      }
      case "shipment" -> writer.writeShipment(segments.toShipmentTitle(), Shipment.decode(value));
      case "correction" -> writer.writeCorrection(segments, Correction.decode(value));
      case "tender" -> {
        new LoanJson(writer)
            .writeParties(new LoanId(segments.getOrganizationId(2), issuerId, segments.getName()));
        writer.json().putText("account", new String(value, UTF_8));
      }
      case "tender-queue" ->
          writer.json().putTexts("loans", List.of(new String(value, UTF_8).split(",", -1)));
      default -> writeBankRecord(writer, segments, value);
    }
  }

  private static void writeBankRecord(RecordJson writer, KeySegments key, byte[] value) {
    int bankId = key.getOrganizationId(1);
    switch (key.getType()) {
      case "deposit" -> writer.writeDeposit(key, Deposit.decode(value));
      case "withdrawal" -> writer.writeWithdrawal(key, Withdrawal.decode(value));
      case "withdrawal-policy" ->
          writer.writeWithdrawalPolicy(
              bankId, key.getOrganizationId(2), WithdrawalPolicy.decode(value));
      case "reversal" -> writer.writeReversal(key, Reversal.decode(value));
      case "correspondent" -> writer.writeCorrespondent(key, Correspondent.decode(value));
      case "loan-terms" -> {
        LoanTerms terms = LoanTerms.decode(value);
        new LoanJson(writer)
            .writeTerms(key.toLoanId(), terms, formatStatus(terms.status(), "repaid"));
      }
      case "dispute", "arbitration", "ruling" -> writeDisputeRecord(writer, key, value);
      case "credit-terms" -> {
        CreditTerms terms = CreditTerms.decode(value);
        writer.writeCreditTerms(key.toCreditId(), terms, formatStatus(terms.status(), ""));
      }
      case "loan" -> {
        Loan loan = Loan.decode(value);
        new LoanJson(writer)
            .writeStatus(
                new LoanId(bankId, loan.borrowerId(), key.getName()),
                GrainState.formatConstant(loan.status()));
      }
      case "credit" -> {
        Credit credit = Credit.decode(value);
        writer.writeCreditStatus(
            new CreditId(bankId, credit.applicantId(), credit.beneficiaryId(), key.getName()),
            credit.status() == Credit.Status.PRESENTED
                ? ""
                : GrainState.formatConstant(credit.status()));
        writer.json().putTexts("discrepancies", credit.discrepancies());
      }
      case "presentation" -> {
        SignedPresentation signed = SignedPresentation.decode(value);
        writer.writeCreditStatus(
            new CreditId(bankId, signed.applicantId(), key.getOrganizationId(2), key.getName()),
            "");
        writer.writePresentation(signed);
        writer.json().putFlag("reclaimed", signed.isReclaimed());
      }
      default -> throw new IllegalArgumentException("key type " + key.getType() + " is unknown");
    }
  }

  private static void writeDisputeRecord(RecordJson writer, KeySegments key, byte[] value) {
    if (key.getType().equals("ruling") && key.getOrganizationId(3) != GuardRule.MAJORITY_ID) {
      // Any member can write such a key under its own ID.
      throw new IllegalArgumentException("a ruling's key does not have the guard of a majority");
    }
    var loanWriter = new LoanJson(writer);
    loanWriter.writeParties(key.toLoanId());
    switch (key.getType()) {
      case "dispute" -> loanWriter.writeReason(value);
      case "ruling" -> loanWriter.writeRuling(Ruling.decode(value));
      default -> writer.writeOrganization("arbiter", key.getOrganizationId(3));
    }
  }

  private static String formatStatus(TermsStatus status, String paidName) {
    return switch (status) {
      case REQUESTED -> "requested";
      case PAID -> paidName;
      case UNTRACKED, OPEN, CONFIRMED -> "";
      case WITHDRAWN, DECLINED -> GrainState.formatConstant(status);
    };
  }
}
