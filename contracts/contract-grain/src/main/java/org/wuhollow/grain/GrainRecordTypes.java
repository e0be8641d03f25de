package org.wuhollow.grain;

import static org.wuhollow.contract.RecordType.FieldType.BOOLEAN;
import static org.wuhollow.contract.RecordType.FieldType.DECIMAL;
import static org.wuhollow.contract.RecordType.FieldType.INTEGER;
import static org.wuhollow.contract.RecordType.FieldType.JSON;
import static org.wuhollow.contract.RecordType.FieldType.MEMBER;
import static org.wuhollow.contract.RecordType.FieldType.TEXT;
import static org.wuhollow.contract.RecordType.FieldType.TIME;

import java.util.List;
import java.util.stream.Stream;
import org.wuhollow.contract.RecordType;
import org.wuhollow.contract.RecordType.Condition;
import org.wuhollow.contract.RecordType.Substitution;

/** Declares every field that {@link GrainRecordFormatter} writes, except for {@code kind}. */
final class GrainRecordTypes {
  static final List<RecordType> ALL =
      RecordType.checkTypes(
          Stream.of(
                  listWarehouseTypes(),
                  listTitleTypes(),
                  listCashTypes(),
                  listLoanTypes(),
                  listCreditTypes())
              .flatMap(List::stream)
              .toList());

  private GrainRecordTypes() {}

  private static List<RecordType> listWarehouseTypes() {
    return List.of(
        RecordType.of("sites", "site/")
            .withFields(MEMBER, "warehouse")
            .withFields(TEXT, "site", "location", "license", "unit"),
        createStockType("stocks", "balance/").withSum("quantity", "stock_postings"),
        createStockType("stock_adjustments", "adjustment/").withFields(DECIMAL, "quantity"),
        addGoods(createReceiptType("lots", "lot/"), "")
            .withParty("owner", "customer")
            .withFields(TEXT, "ticket")
            .withFields(DECIMAL, "gross", "tare", "moisture")
            .withFields(INTEGER, "crop_year")
            .withFields(MEMBER, "shipper")
            .withFields(TEXT, "shipment")
            .withIndex("warehouse", "serial"),
        createReceiptType("memos", "memo/")
            .withFields(TEXT, "memo")
            .withIndex("warehouse", "serial"),
        addGoods(
            createReceiptType("corrections", "correction/")
                .withParty("holder", "customer")
                .withFields(TEXT, "correction", "status", "reason")
                .withFields(INTEGER, "replacement.serial")
                .withParty("replacement.holder", "replacement.customer"),
            "replacement."));
  }

  private static List<RecordType> listTitleTypes() {
    return List.of(
        addHolding(addGoods(createReceiptType("receipts", "receipt/"), ""))
            .withFields(BOOLEAN, "partly_redeemed")
            .withFields(TEXT, "correction", "ticket", "legacy_memo", "note")
            .withFields(JSON, "parents", "documents")
            .withParty("offer.buyer", "offer.buyer_customer")
            .withFields(DECIMAL, "offer.price")
            .withFields(MEMBER, "offer.bank")
            .withFields(TEXT, "offer.currency", "offer.account")
            .withFields(TIME, "offer.expires")
            .withIndex("warehouse", "serial")
            .withIndex("holder", "customer"),
        addHolding(addGoods(createReceiptType("shipments", "shipment/"), ""))
            .withFields(MEMBER, "shipper", "destination")
            .withFields(TEXT, "shipment", "destination_site", "ticket", "outturn_unit")
            .withFields(JSON, "documents")
            .withFields(DECIMAL, "tolerance", "outturn", "loss", "accepted_outturn.quantity")
            .withFields(TEXT, "accepted_outturn.unit", "accepted_outturn.grade")
            .withIndex("shipper", "shipment")
            .withIndex("holder", "customer"));
  }

  private static List<RecordType> listCashTypes() {
    return List.of(
        createAccountType("accounts", "account/")
            .withSum("balance", "postings")
            .withIndex("owner", "customer"),
        createAccountType("freezes", "freeze/").withFields(TEXT, "status", "reason"),
        createAccountType("deposits", "deposit/")
            .withFields(TEXT, "deposit")
            .withFields(DECIMAL, "remainder"),
        createAccountType("reversals", "reversal/")
            .withFields(TEXT, "reversal", "deposit", "status", "reason")
            .withFields(DECIMAL, "amount"),
        createAccountType("withdrawals", "withdrawal/")
            .withFields(TEXT, "withdrawal", "status", "reason")
            .withFields(DECIMAL, "amount"),
        RecordType.of("withdrawal_policies", "withdrawal-policy/")
            .withFields(MEMBER, "bank", "owner")
            .withFields(TEXT, "confirmation"),
        RecordType.of("correspondents", "correspondent/")
            .withFields(MEMBER, "bank", "correspondent")
            .withFields(TEXT, "currency", "account", "bank_account")
            .withFields(DECIMAL, "limit"));
  }

  private static List<RecordType> listLoanTypes() {
    return List.of(
        RecordType.of("loan_terms", "loan-terms/")
            .withFields(MEMBER, "bank")
            .withParty("borrower", "customer")
            .withFields(TEXT, "loan", "status", "currency", "account")
            .withFields(DECIMAL, "principal", "repayment", "repaid", "outstanding")
            .withFields(TIME, "maturity", "grace_end", "dispute_end")
            .withFields(MEMBER, "arbiter")
            .withFields(JSON, "receipts", "amendment")
            .withIndex("bank", "loan")
            .withIndex("borrower", "customer")
            .withView("loans", "loan_statuses", "bank", "borrower", "loan")
            .withSubstitutions(listLoanSubstitutions()),
        createLoanType("loan_statuses", "loan/")
            .withFields(TEXT, "status")
            .withIndex("bank", "loan"),
        createLoanType("disputes", "dispute/").withFields(TEXT, "reason"),
        createLoanType("arbitrations", "arbitration/").withFields(MEMBER, "arbiter"),
        createLoanType("rulings", "ruling/").withFields(TEXT, "decision").withFields(JSON, "votes"),
        createLoanType("tenders", "tender/").withFields(TEXT, "account"),
        RecordType.of("tender_queues", "tender-queue/").withFields(JSON, "loans"));
  }

  /** Neither an enforcement nor a release rewrites the terms, nor did a repayment of version 1. */
  private static List<Substitution> listLoanSubstitutions() {
    var open = new Condition("loan_statuses", "status", "open");
    var enforced = new Condition("loan_statuses", "status", "enforced");
    var repaid = new Condition("loan_statuses", "status", "repaid");
    var released = new Condition("rulings", "decision", "release");
    return List.of(
        Substitution.ofDifference(open, "outstanding", "repayment", "repaid"),
        Substitution.ofConstant(enforced, "outstanding", "0"),
        Substitution.ofConstant(repaid, "outstanding", "0"),
        Substitution.ofDifference(repaid, "repaid", "repayment"),
        Substitution.ofConstant(released, "receipts", "[]"),
        Substitution.ofNull(released, "amendment"),
        Substitution.ofNull(enforced, "amendment"));
  }

  private static List<RecordType> listCreditTypes() {
    return List.of(
        RecordType.of("credit_terms", "credit-terms/")
            .withFields(MEMBER, "bank")
            .withParty("applicant", "customer")
            .withParty("beneficiary", "beneficiary_customer")
            .withFields(TEXT, "credit", "status", "currency", "account", "commodity", "unit")
            .withFields(DECIMAL, "amount", "quantity", "tolerance")
            .withFields(TIME, "expires")
            .withIndex("bank", "credit")
            .withView("credits", "credit_statuses", "bank", "applicant", "beneficiary", "credit"),
        createCreditType("credit_statuses", "credit/")
            .withFields(TEXT, "status")
            .withFields(JSON, "discrepancies"),
        createCreditType("presentations", "presentation/")
            .withFields(MEMBER, "warehouse", "shipper")
            .withFields(INTEGER, "serial", "number")
            .withFields(TEXT, "shipment", "account")
            .withFields(JSON, "documents")
            .withFields(BOOLEAN, "reclaimed"));
  }

  private static RecordType createReceiptType(String name, String keyPrefix) {
    return RecordType.of(name, keyPrefix)
        .withFields(MEMBER, "warehouse")
        .withFields(INTEGER, "serial");
  }

  private static RecordType createStockType(String name, String keyPrefix) {
    return RecordType.of(name, keyPrefix)
        .withFields(MEMBER, "warehouse")
        .withFields(TEXT, "site", "commodity");
  }

  private static RecordType createAccountType(String name, String keyPrefix) {
    return RecordType.of(name, keyPrefix)
        .withFields(MEMBER, "bank")
        .withParty("owner", "customer")
        .withFields(TEXT, "account", "currency");
  }

  private static RecordType createLoanType(String name, String keyPrefix) {
    return RecordType.of(name, keyPrefix)
        .withFields(MEMBER, "bank", "borrower")
        .withFields(TEXT, "loan");
  }

  private static RecordType createCreditType(String name, String keyPrefix) {
    return RecordType.of(name, keyPrefix)
        .withFields(MEMBER, "bank", "applicant", "beneficiary")
        .withFields(TEXT, "credit")
        .withIndex("bank", "credit");
  }

  private static RecordType addGoods(RecordType type, String prefix) {
    return type.withFields(
            TEXT, prefix + "site", prefix + "commodity", prefix + "grade", prefix + "unit")
        .withFields(DECIMAL, prefix + "quantity", prefix + "bushels");
  }

  private static RecordType addHolding(RecordType type) {
    return type.withParty("holder", "customer")
        .withFields(TEXT, "status", "claimed_holder")
        .withFields(MEMBER, "bank")
        .withFields(TEXT, "loan", "credit");
  }
}
