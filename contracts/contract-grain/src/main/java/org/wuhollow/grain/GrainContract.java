package org.wuhollow.grain;

import static org.wuhollow.grain.Request.defineQuery;
import static org.wuhollow.grain.Request.defineRetired;
import static org.wuhollow.grain.Request.defineTransaction;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Arguments;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.RecordFormatter;
import org.wuhollow.contract.report.CommittedEffects;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.contract.report.Report;
import org.wuhollow.contract.spi.KeyPredictor;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.grain.model.GrainKeys;

/** The definition of the grain contract. docs/grain.md describes its functions. */
public final class GrainContract implements Contract, KeyPredictor {
  public static final String NAME = "grain";

  private static final GuardRule ACCOUNT_RULE = GuardRule.of("account", 1, 2);
  private static final List<GuardRule> GUARD_RULES =
      List.of(
          GuardRule.of("site", 1),
          GuardRule.of("balance", 1),
          GuardRule.of("lot", 1),
          GuardRule.of("receipt", 1),
          ACCOUNT_RULE,
          GuardRule.of("shipment", 1),
          GuardRule.of("loan-terms", 1, 2),
          GuardRule.of("loan", 1),
          GuardRule.of("credit-terms", 1, 2, 3),
          GuardRule.of("credit", 1),
          GuardRule.of("memo", 1),
          GuardRule.of("adjustment", 1),
          GuardRule.of("presentation", 1, 2),
          GuardRule.of("correspondent", 1),
          GuardRule.of("correction", 1, 2),
          GuardRule.of("reversal", 1, 2),
          GuardRule.of("tender", 1),
          GuardRule.of("tender-queue", 1),
          ACCOUNT_RULE.forDebits(),
          GuardRule.of("deposit", 1, 2),
          GuardRule.of("dispute", 2),
          GuardRule.of("arbitration", 3),
          GuardRule.of("ruling", 3));

  // Ledgers store functions and arguments by index: only append.
  private static final List<ContractFunction> FUNCTIONS =
      List.of(
          defineTransaction(
              "register_site",
              WarehouseOperations::registerSite,
              "site",
              "location",
              "license",
              "unit"),
          defineTransaction(
              "open_account", CashOperations::openAccount, "owner", "account", "currency"),
          defineTransaction(
                  "deposit_cash",
                  CashOperations::depositCash,
                  "owner",
                  "account",
                  "amount",
                  "currency")
              .withSecretParameters("amount"),
          defineTransaction(
                  "withdraw_cash",
                  CashOperations::withdrawCash,
                  "bank",
                  "account",
                  "amount",
                  "currency")
              .withSecretParameters("amount"),
          defineTransaction(
              "issue_receipt",
              WarehouseOperations::issueReceipt,
              "site",
              "ticket",
              "serial",
              "owner",
              "commodity",
              "grade",
              "gross",
              "tare",
              "moisture",
              "crop_year",
              "memo",
              "base_moisture",
              "shrink"),
          defineTransaction(
              "redeem_receipt",
              WarehouseOperations::redeemReceipt,
              "warehouse",
              "serial",
              "quantity",
              "memo"),
          defineTransaction(
              "adjust_stock",
              WarehouseOperations::adjustStock,
              "site",
              "commodity",
              "measured",
              "reason"),
          defineTransaction(
              "transfer_receipt",
              TradeOperations::transferReceipt,
              "warehouse",
              "serial",
              "to",
              "memo",
              "terms_hash"),
          defineTransaction(
                  "offer_trade",
                  TradeOperations::offerTrade,
                  "warehouse",
                  "serial",
                  "buyer",
                  "price",
                  "bank",
                  "account",
                  "expires",
                  "memo",
                  "currency",
                  "price_per_bushel")
              .withSecretParameters("price", "price_per_bushel"),
          defineTransaction("cancel_offer", TradeOperations::cancelOffer, "warehouse", "serial"),
          defineTransaction(
                  "settle_trade",
                  TradeOperations::settleTrade,
                  "warehouse",
                  "serial",
                  "price",
                  "account",
                  "quantity",
                  "memo",
                  "currency",
                  "bank",
                  "commodity",
                  "grade",
                  "unit",
                  "site",
                  "despite_correction")
              .withSecretParameters("price"),
          defineTransaction(
              "split_receipt",
              SplitOperations::splitReceipt,
              "warehouse",
              "serial",
              "quantities",
              "new_serials",
              "memo"),
          defineTransaction(
              "pledge_receipt",
              TradeOperations::pledgeReceipt,
              "warehouse",
              "serial",
              "bank",
              "memo"),
          defineTransaction(
              "release_pledge", TradeOperations::releasePledge, "warehouse", "serial", "memo"),
          defineTransaction(
              "merge_receipts",
              SplitOperations::mergeReceipts,
              "warehouse",
              "serials",
              "new_serial",
              "memo"),
          defineTransaction(
              "ship_lot",
              ShippingOperations::shipLot,
              "warehouse",
              "serial",
              "shipper",
              "shipment",
              "destination",
              "destination_site",
              "tolerance"),
          defineTransaction(
              "deliver_shipment",
              ShippingOperations::deliverShipment,
              "shipper",
              "shipment",
              "ticket",
              "serial",
              "gross",
              "tare",
              "moisture",
              "grade",
              "crop_year",
              "memo",
              "base_moisture",
              "shrink"),
          defineTransaction(
                  "request_loan",
                  LoanOperations::requestLoan,
                  "bank",
                  "loan",
                  "receipts",
                  "principal",
                  "maturity",
                  "account",
                  "interest",
                  "currency",
                  "shares",
                  "grace_period",
                  "dispute_period",
                  "arbiter")
              .withSecretParameters("principal", "interest"),
          defineTransaction(
              "withdraw_loan_request", LoanOperations::withdrawRequest, "bank", "loan"),
          defineTransaction(
              "open_loan", LoanOperations::openLoan, "borrower", "loan", "bank_account"),
          defineTransaction(
                  "repay_loan",
                  LoanRepayments::repayLoan,
                  "bank",
                  "loan",
                  "account",
                  "amount",
                  "release")
              .withSecretParameters("amount"),
          defineTransaction("enforce_loan", LoanOperations::enforceLoan, "loan"),
          defineTransaction(
                  "request_credit",
                  CreditOperations::requestCredit,
                  "bank",
                  "credit",
                  "beneficiary",
                  "amount",
                  "commodity",
                  "quantity",
                  "expires",
                  "account",
                  "tolerance",
                  "unit",
                  "currency")
              .withSecretParameters("amount"),
          defineTransaction(
              "withdraw_credit_request",
              CreditOperations::withdrawRequest,
              "bank",
              "credit",
              "beneficiary"),
          defineTransaction(
              "open_credit", CreditOperations::openCredit, "applicant", "beneficiary", "credit"),
          defineTransaction(
              "present_documents",
              PresentationOperations::presentDocuments,
              "bank",
              "credit",
              "account",
              "warehouse",
              "serial",
              "shipper",
              "shipment",
              "applicant"),
          defineTransaction(
              "decide_credit",
              PresentationOperations::decideCredit,
              "credit",
              "decision",
              "discrepancies",
              "bank_account",
              "presentation"),
          defineTransaction("close_credit", CreditOperations::closeCredit, "credit"),
          defineQuery("get_receipt", RecordQueries::getReceipt, "warehouse", "serial"),
          defineQuery(
              "list_receipts", RecordQueries::listReceipts, "warehouse", "from_serial", "limit"),
          defineQuery("get_balance", RecordQueries::getBalance, "warehouse", "site", "commodity"),
          defineQuery("get_site", RecordQueries::getSite, "warehouse", "site"),
          defineQuery("list_sites", RecordQueries::listSites, "warehouse", "from_site", "limit"),
          defineQuery("get_lot", RecordQueries::getLot, "warehouse", "ticket"),
          defineQuery(
              "get_account", RecordQueries::getAccount, "bank", "owner", "account", "currency"),
          defineQuery(
              "list_accounts",
              RecordQueries::listAccounts,
              "bank",
              "owner",
              "currency",
              "from_account",
              "limit"),
          defineQuery("get_shipment", RecordQueries::getShipment, "shipper", "shipment"),
          defineQuery("get_loan", FinanceQueries::getLoan, "bank", "loan", "borrower"),
          defineQuery(
              "get_credit",
              FinanceQueries::getCredit,
              "bank",
              "credit",
              "applicant",
              "beneficiary"),
          defineQuery("list_shipments", AgreementLists::listShipments, "shipper", "from", "limit"),
          defineQuery("list_loans", AgreementLists::listLoans, "bank", "borrower", "from", "limit"),
          defineQuery(
              "list_credits", AgreementLists::listCredits, "bank", "applicant", "from", "limit"),
          defineTransaction("accept_shipment", ShippingOperations::acceptShipment, "shipment"),
          defineTransaction(
              "cancel_shipment", ShippingOperations::cancelShipment, "shipper", "shipment"),
          defineTransaction(
              "accept_outturn",
              ShippingOperations::acceptOutturn,
              "shipper",
              "shipment",
              "quantity",
              "grade"),
          defineTransaction(
              "reclaim_documents", PresentationOperations::reclaimDocuments, "bank", "credit"),
          defineTransaction(
              "set_correspondent",
              Payments::setCorrespondent,
              "bank",
              "account",
              "bank_account",
              "limit",
              "currency"),
          defineTransaction(
              "request_correction",
              CorrectionOperations::requestCorrection,
              "correction",
              "serial",
              "reason",
              "new_serial",
              "quantity",
              "commodity",
              "grade",
              "site",
              "new_holder"),
          defineTransaction(
              "approve_correction",
              CorrectionOperations::approveCorrection,
              "warehouse",
              "correction"),
          defineTransaction(
              "cancel_correction",
              CorrectionOperations::cancelCorrection,
              "warehouse",
              "holder",
              "correction"),
          defineTransaction(
                  "request_reversal",
                  ReversalOperations::requestReversal,
                  "reversal",
                  "owner",
                  "account",
                  "amount",
                  "reason",
                  "currency",
                  "deposit")
              .withSecretParameters("amount"),
          defineTransaction(
              "approve_reversal", ReversalOperations::approveReversal, "bank", "reversal"),
          defineTransaction(
              "cancel_reversal", ReversalOperations::cancelReversal, "bank", "owner", "reversal"),
          defineTransaction(
              "request_collateral_change",
              LoanOperations::requestCollateralChange,
              "bank",
              "loan",
              "receipts",
              "shares"),
          defineTransaction(
              "approve_collateral_change",
              LoanOperations::approveCollateralChange,
              "borrower",
              "loan",
              "amendment"),
          defineRetired("tender_repayment", "dispute_loan", "bank", "loan", "account"),
          defineRetired("collect_repayment", "repay_loan", "borrower", "loan"),
          defineTransaction(
              "divert_shipment",
              ShippingOperations::divertShipment,
              "shipper",
              "shipment",
              "destination",
              "destination_site"),
          defineTransaction(
                  "dispute_loan", DisputeOperations::disputeLoan, "bank", "loan", "reason")
              .withSuspendedCallers(),
          defineTransaction(
              "decide_dispute",
              DisputeOperations::decideDispute,
              "bank",
              "borrower",
              "loan",
              "decision"),
          defineTransaction(
                  "protect_loan", LoanProtections::protectLoan, "bank", "borrower", "loan")
              .withSuspendedCallers());

  private static final ContractDescriptor DESCRIPTOR =
      new ContractDescriptor(NAME, 4, "AnyOf(3)", GUARD_RULES, FUNCTIONS);

  @Override
  public ContractDescriptor getDescriptor() {
    return DESCRIPTOR;
  }

  /** Receipts are nearly all of the state, so their reads miss the caches. */
  @Override
  public @Nullable String predictKey(Arguments arguments, OrganizationDirectory organizations) {
    List<String> names = arguments.getParameterNames();
    if (names.size() < 2 || !names.get(0).equals("warehouse") || !names.get(1).equals("serial")) {
      return null;
    }
    String warehouse = arguments.getText("warehouse");
    return GrainKeys.buildReceiptKey(
        GrainArguments.isOrganizationId(warehouse)
            ? Integer.parseInt(warehouse)
            : organizations.findByName(warehouse).map(Organization::id).orElse(0),
        arguments.getLong("serial", 0, GrainKeys.MAX_SERIAL));
  }

  @Override
  public List<Report> getReports() {
    return GrainReports.REPORTS;
  }

  @Override
  public Indexer getIndexer() {
    return new GrainIndexer();
  }

  @Override
  public RecordFormatter getRecordFormatter() {
    return new GrainRecordFormatter();
  }

  @Override
  public void checkEffects(ContractContext context, CommittedEffects effects) {
    Request.run(request -> new EffectsCheck(request, effects).checkEffects(), context);
  }
}
