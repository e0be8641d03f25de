package org.wuhollow.grain;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.Correction;
import org.wuhollow.grain.model.Correspondent;
import org.wuhollow.grain.model.CreditTerms;
import org.wuhollow.grain.model.Deposit;
import org.wuhollow.grain.model.Document;
import org.wuhollow.grain.model.Freeze;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Lot;
import org.wuhollow.grain.model.Money;
import org.wuhollow.grain.model.Offer;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Reversal;
import org.wuhollow.grain.model.SecretMoney;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.SignedPresentation;
import org.wuhollow.grain.model.Site;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;
import org.wuhollow.grain.model.Weights;
import org.wuhollow.grain.model.Withdrawal;
import org.wuhollow.grain.model.WithdrawalPolicy;

/** Writes the fields that a record's own key and value determine. */
record RecordJson(MemberView names, JsonObject json) {
  void writeOrganization(String field, int organizationId) {
    json.putText(field, names.getName(organizationId));
  }

  void writeParty(String field, Party party) {
    writeOrganization(field, party.memberId());
    json.putNonEmptyText("customer", party.customer());
  }

  void writeTitle(Title title) {
    switch (title) {
      case Title.OfReceipt receipt -> {
        writeOrganization("warehouse", receipt.warehouseId());
        json.putNumber("serial", receipt.serial(), 0);
      }
      case Title.OfShipment shipment -> {
        writeOrganization("shipper", shipment.shipperId());
        json.putText("shipment", shipment.shipment());
      }
    }
  }

  void writeReceipt(Title.OfReceipt title, Receipt receipt, String memo, boolean isFromWarehouse) {
    writeTitle(title);
    writeGoods(receipt.goods(), receipt.quantity());
    writeHolding(receipt.holding());
    json.putFlag("partly_redeemed", receipt.isPartlyRedeemed());
    json.putNonEmptyText("correction", receipt.correction());
    writeOptional(
        "offer",
        receipt.offer(),
        (item, offer) -> item.writeOffer(offer, receipt.holding().getHolder()));
    json.putNonEmptyText("ticket", receipt.ticket());
    if (!receipt.parentSerials().isEmpty()) {
      json.putTexts("parents", receipt.parentSerials());
    }
    json.putNonEmptyText(isFromWarehouse ? "memo" : "legacy_memo", memo);
    json.putNonEmptyText("note", receipt.memos().note());
    writeDocuments(receipt.documents());
  }

  void writeShipment(Title.OfShipment title, Shipment shipment) {
    writeTitle(title);
    writeTitle(shipment.origin());
    writeGoods(shipment.goods(), shipment.quantity());
    writeHolding(shipment.holding());
    writeOrganization("destination", shipment.destinationId());
    json.putText("destination_site", shipment.destinationSite());
    json.putNumber("tolerance", shipment.toleranceBasisPoints(), Weights.PERCENT_SCALE);
    writeOptional("accepted_outturn", shipment.acceptedOutturn(), RecordJson::writeAcceptedOutturn);
    Shipment.Outturn outturn = shipment.outturn();
    if (outturn != null) {
      json.putText("ticket", outturn.ticket());
      json.putWeight("outturn", outturn.weight());
      json.putWeight("loss", shipment.quantity() - outturn.weight());
      json.putConstant("outturn_unit", shipment.goods().unit());
    }
    writeDocuments(shipment.documents());
  }

  void writeLot(String key, Lot lot) {
    writeTitle(new Title.OfReceipt(KeySegments.parse(key).getOrganizationId(1), lot.serial()));
    json.putText("ticket", Lots.getTicket(key, lot));
    writeGoods(lot.goods(), lot.net());
    writeWeighing(lot);
    writeParty("owner", lot.getOwner());
    if (lot.shipment() != null) {
      writeTitle(lot.shipment());
    }
  }

  void writeWeighing(Lot lot) {
    json.putWeight("gross", lot.gross());
    json.putWeight("tare", lot.tare());
    if (lot.moistureBasisPoints() != 0) {
      json.putNumber("moisture", lot.moistureBasisPoints(), Weights.PERCENT_SCALE);
    }
    if (lot.cropYear() != 0) {
      json.putNumber("crop_year", lot.cropYear(), 0);
    }
  }

  void writeGoods(Goods goods, long quantity) {
    json.putText("site", goods.site());
    json.putText("commodity", goods.commodity().getName());
    json.putNonEmptyText("grade", goods.grade());
    json.putWeight("quantity", quantity);
    json.putConstant("unit", goods.unit());
    json.putText(
        "bushels",
        Weights.convertToBushels(quantity, goods.commodity(), goods.unit()).toPlainString());
  }

  void writeSite(String name, Site site) {
    json.putText("site", name);
    json.putText("location", site.location());
    json.putText("license", site.license());
    json.putConstant("unit", site.unit());
  }

  /** Writes an account's name, and {@code minorUnits} as {@code amountField}. */
  void writeAccount(Account account, String amountField, Optional<BigInteger> minorUnits) {
    writeAccountName(account);
    writeAmount(amountField, account.currency(), minorUnits);
    json.putText("currency", account.currency());
  }

  /** Writes a stock's name, and {@code weight} as {@code weightField}. */
  void writeStock(KeySegments key, String weightField, long weight) {
    writeOrganization("warehouse", key.getOrganizationId(1));
    json.putText("site", key.getText(2));
    json.putText("commodity", key.getName());
    json.putWeight(weightField, weight);
  }

  void writeCreditTerms(CreditId id, CreditTerms terms, String status) {
    writeCreditStatus(id, status);
    json.putNonEmptyText("customer", terms.customer());
    json.putNonEmptyText("beneficiary_customer", terms.beneficiaryCustomer());
    writeMoney("amount", terms.amount(), id.getApplicant(terms), id.getBeneficiary(terms));
    json.putText("commodity", terms.commodity().getName());
    json.putWeight("quantity", terms.quantity());
    json.putConstant("unit", terms.unit());
    json.putNumber("tolerance", terms.toleranceBasisPoints(), Weights.PERCENT_SCALE);
    json.putTime("expires", terms.expiryMs());
    json.putText("account", terms.account());
  }

  void writeCreditStatus(CreditId id, String status) {
    writeOrganization("bank", id.bankId());
    json.putText("credit", id.name());
    writeOrganization("applicant", id.applicantId());
    writeOrganization("beneficiary", id.beneficiaryId());
    json.putNonEmptyText("status", status);
  }

  void writePresentation(SignedPresentation signed) {
    writeTitle(signed.presentation().title());
    json.putText("account", signed.presentation().account());
    json.putNumber("number", signed.number(), 0);
    writeDocuments(signed.documents());
  }

  void writeCorrection(KeySegments key, Correction correction) {
    writeTitle(new Title.OfReceipt(key.getOrganizationId(1), correction.serial()));
    writeParty("holder", new Party(key.getOrganizationId(2), correction.customer()));
    json.putText("correction", key.getName());
    json.putConstant("status", correction.status());
    json.putText("reason", correction.reason());
    writeOptional("replacement", correction.replacement(), RecordJson::writeReplacement);
  }

  void writeReversal(KeySegments key, Reversal reversal) {
    writeOrganization("bank", key.getOrganizationId(1));
    var owner = new Party(key.getOrganizationId(2), reversal.customer());
    writeParty("owner", owner);
    json.putText("reversal", key.getName());
    json.putText("account", reversal.account());
    writeMoney("amount", reversal.amount(), owner);
    json.putConstant("status", reversal.status());
    json.putText("reason", reversal.reason());
    json.putNonEmptyText("deposit", reversal.depositId());
  }

  void writeDeposit(KeySegments key, Deposit deposit) {
    Account account =
        Account.parseKey(String.join("/", key.segments().subList(0, key.segments().size() - 1)));
    writeAccountName(account);
    json.putText("deposit", key.getName());
    writeMoney("remainder", deposit.remainder(), account.getOwner());
  }

  void writeFreeze(Account account, Freeze freeze) {
    writeAccountName(account);
    json.putText("currency", account.currency());
    json.putText("status", freeze.isFrozen() ? "frozen" : "unfrozen");
    json.putNonEmptyText("reason", freeze.reason());
  }

  void writeWithdrawal(KeySegments key, Withdrawal withdrawal) {
    Account account = withdrawal.toAccount(key.getOrganizationId(1), key.getOrganizationId(2));
    writeAccountName(account);
    json.putText("withdrawal", key.getName());
    writeMoney("amount", withdrawal.amount(), account.getOwner());
    json.putConstant("status", withdrawal.status());
    json.putNonEmptyText("reason", withdrawal.reason());
  }

  /** {@code ownerId} is 0 for the whole bank. */
  void writeWithdrawalPolicy(int bankId, int ownerId, WithdrawalPolicy policy) {
    writeOrganization("bank", bankId);
    if (ownerId != 0) {
      writeOrganization("owner", ownerId);
    }
    json.putConstant("confirmation", policy);
  }

  void writeCorrespondent(KeySegments key, Correspondent correspondent) {
    writeOrganization("bank", key.getOrganizationId(1));
    writeOrganization("correspondent", key.getOrganizationId(2));
    json.putText("account", correspondent.account());
    json.putText("bank_account", correspondent.bankAccount());
    writeMoney("limit", new Money(key.getName(), correspondent.limit()));
  }

  <T> void writeOptional(String field, @Nullable T value, BiConsumer<RecordJson, T> writer) {
    if (value != null) {
      json.putObject(field, item -> writer.accept(new RecordJson(names, item), value));
    }
  }

  private void writeMoney(String amountField, Money money) {
    writeMoney(amountField, SecretMoney.ofPublic(money));
  }

  /** Of the confined callers, only those for one of {@code parties} see the amount. */
  private void writeMoney(String amountField, SecretMoney money, Party... parties) {
    writeAmount(
        amountField, money.currency(), names.getSecretReader(parties).findAmount(money.amount()));
    json.putText("currency", money.currency());
  }

  void writeAccountName(Account account) {
    writeOrganization("bank", account.bankId());
    writeParty("owner", account.getOwner());
    json.putText("account", account.name());
  }

  /** Writes null for an amount that the member may not read. */
  void writeAmount(String amountField, String currency, Optional<BigInteger> minorUnits) {
    minorUnits.ifPresentOrElse(
        units -> json.putText(amountField, Money.formatAmount(currency, units)),
        () -> json.putNull(amountField));
  }

  private void writeDocuments(List<Document> documents) {
    if (!documents.isEmpty()) {
      json.putObjects(
          "documents",
          documents,
          (document, item) -> {
            item.putText("name", document.name());
            item.putText("sha256", document.sha256());
            item.putText("author", names.getName(document.authorId()));
          });
    }
  }

  private void writeHolding(Holding holding) {
    if (holding.status() == TitleStatus.UNGUARDED) {
      json.putText("holder", "");
      writeOrganization("claimed_holder", holding.holderId());
    } else {
      writeParty("holder", holding.getHolder());
    }
    json.putConstant("status", holding.status());
    if (holding.status().isControlledByBank()) {
      writeOrganization("bank", holding.bankId());
      json.putNonEmptyText(
          holding.status() == TitleStatus.PLEDGED ? "loan" : "credit", holding.agreement());
    }
  }

  private void writeOffer(Offer offer, Party seller) {
    writeOrganization("buyer", offer.buyerId());
    json.putNonEmptyText("buyer_customer", offer.buyerCustomer());
    writeMoney("price", offer.price(), seller, offer.getBuyer());
    writeOrganization("bank", offer.bankId());
    json.putText("account", offer.account());
    json.putTime("expires", offer.expiryMs());
  }

  private void writeAcceptedOutturn(Shipment.AcceptedOutturn accepted) {
    json.putWeight("quantity", accepted.net());
    json.putConstant("unit", accepted.unit());
    json.putText("grade", accepted.grade());
  }

  private void writeReplacement(Correction.Replacement replacement) {
    json.putNumber("serial", replacement.serial(), 0);
    writeParty("holder", replacement.holder());
    writeGoods(replacement.goods(), replacement.quantity());
  }
}
