package org.wuhollow.grain;

import static org.wuhollow.grain.Request.defineOwnerTransaction;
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

/** The definition of the grain contract. docs/reference/grain.md describes its functions. */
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
          GuardRule.of("ruling", 3),
          GuardRule.of("freeze", 1),
          GuardRule.of("withdrawal", 1, 2),
          GuardRule.of("withdrawal-policy", 1));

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
              "open_account",
              CashOperations::openAccount,
              "owner",
              "account",
              "currency",
              "customer"),
          defineTransaction(
                  "deposit_cash",
                  CashOperations::depositCash,
                  "owner",
                  "account",
                  "amount",
                  "currency",
                  "customer")
              .withSecretParameters("amount"),
          defineOwnerTransaction(
                  "withdraw_cash",
                  WithdrawalOperations::withdrawCash,
                  "bank",
                  "account",
                  "amount",
                  "currency",
                  "customer")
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
              "shrink",
              "customer",
              "documents"),
          defineOwnerTransaction(
              "redeem_receipt",
              WarehouseOperations::redeemReceipt,
              "warehouse",
              "serial",
              "quantity",
              "memo",
              "customer"),
          defineTransaction(
              "adjust_stock",
              WarehouseOperations::adjustStock,
              "site",
              "commodity",
              "measured",
              "reason"),
          defineOwnerTransaction(
              "transfer_receipt",
              TradeOperations::transferReceipt,
              "warehouse",
              "serial",
              "to",
              "memo",
              "terms_hash",
              "customer",
              "to_customer"),
          defineOwnerTransaction(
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
                  "price_per_bushel",
                  "customer",
                  "buyer_customer")
              .withSecretParameters("price", "price_per_bushel"),
          defineOwnerTransaction(
              "cancel_offer", TradeOperations::cancelOffer, "warehouse", "serial", "customer"),
          defineOwnerTransaction(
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
                  "despite_correction",
                  "customer")
              .withSecretParameters("price"),
          defineOwnerTransaction(
              "split_receipt",
              SplitOperations::splitReceipt,
              "warehouse",
              "serial",
              "quantities",
              "new_serials",
              "memo",
              "customer"),
          defineOwnerTransaction(
              "pledge_receipt",
              TradeOperations::pledgeReceipt,
              "warehouse",
              "serial",
              "bank",
              "memo",
              "customer"),
          defineTransaction(
              "release_pledge", TradeOperations::releasePledge, "warehouse", "serial", "memo"),
          defineOwnerTransaction(
              "merge_receipts",
              SplitOperations::mergeReceipts,
              "warehouse",
              "serials",
              "new_serial",
              "memo",
              "customer"),
          defineOwnerTransaction(
              "ship_lot",
              ShippingOperations::shipLot,
              "warehouse",
              "serial",
              "shipper",
              "shipment",
              "destination",
              "destination_site",
              "tolerance",
              "customer",
              "documents"),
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
              "shrink",
              "documents"),
          defineOwnerTransaction(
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
                  "arbiter",
                  "customer")
              .withSecretParameters("principal", "interest"),
          defineOwnerTransaction(
              "withdraw_loan_request", LoanOperations::withdrawRequest, "bank", "loan", "customer"),
          defineTransaction(
              "open_loan", LoanOperations::openLoan, "borrower", "loan", "bank_account"),
          defineOwnerTransaction(
                  "repay_loan",
                  LoanRepayments::repayLoan,
                  "bank",
                  "loan",
                  "account",
                  "amount",
                  "release",
                  "customer")
              .withSecretParameters("amount"),
          defineTransaction("enforce_loan", LoanOperations::enforceLoan, "loan"),
          defineOwnerTransaction(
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
                  "currency",
                  "customer",
                  "beneficiary_customer")
              .withSecretParameters("amount"),
          defineOwnerTransaction(
              "withdraw_credit_request",
              CreditOperations::withdrawRequest,
              "bank",
              "credit",
              "beneficiary",
              "customer"),
          defineTransaction(
              "open_credit", CreditOperations::openCredit, "applicant", "beneficiary", "credit"),
          defineOwnerTransaction(
              "present_documents",
              PresentationOperations::presentDocuments,
              "bank",
              "credit",
              "account",
              "warehouse",
              "serial",
              "shipper",
              "shipment",
              "applicant",
              "customer",
              "documents"),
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
              "get_account",
              RecordQueries::getAccount,
              "bank",
              "owner",
              "account",
              "currency",
              "customer"),
          defineQuery(
              "list_accounts",
              RecordQueries::listAccounts,
              "bank",
              "owner",
              "currency",
              "from_account",
              "limit",
              "customer"),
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
          defineTransaction(
              "accept_shipment", ShippingOperations::acceptShipment, "shipment", "documents"),
          defineOwnerTransaction(
              "cancel_shipment",
              ShippingOperations::cancelShipment,
              "shipper",
              "shipment",
              "customer"),
          defineOwnerTransaction(
              "accept_outturn",
              ShippingOperations::acceptOutturn,
              "shipper",
              "shipment",
              "quantity",
              "grade",
              "customer"),
          defineOwnerTransaction(
              "reclaim_documents",
              PresentationOperations::reclaimDocuments,
              "bank",
              "credit",
              "customer"),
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
              "new_holder",
              "new_customer"),
          defineOwnerTransaction(
              "approve_correction",
              CorrectionOperations::approveCorrection,
              "warehouse",
              "correction",
              "customer"),
          defineOwnerTransaction(
              "cancel_correction",
              CorrectionOperations::cancelCorrection,
              "warehouse",
              "holder",
              "correction",
              "customer"),
          defineTransaction(
                  "request_reversal",
                  ReversalOperations::requestReversal,
                  "reversal",
                  "owner",
                  "account",
                  "amount",
                  "reason",
                  "currency",
                  "deposit",
                  "customer")
              .withSecretParameters("amount"),
          defineOwnerTransaction(
              "approve_reversal",
              ReversalOperations::approveReversal,
              "bank",
              "reversal",
              "customer"),
          defineOwnerTransaction(
              "cancel_reversal",
              ReversalOperations::cancelReversal,
              "bank",
              "owner",
              "reversal",
              "customer"),
          defineOwnerTransaction(
              "request_collateral_change",
              LoanOperations::requestCollateralChange,
              "bank",
              "loan",
              "receipts",
              "shares",
              "customer"),
          defineTransaction(
              "approve_collateral_change",
              LoanOperations::approveCollateralChange,
              "borrower",
              "loan",
              "amendment"),
          defineRetired("tender_repayment", "dispute_loan", "bank", "loan", "account"),
          defineRetired("collect_repayment", "repay_loan", "borrower", "loan"),
          defineOwnerTransaction(
              "divert_shipment",
              ShippingOperations::divertShipment,
              "shipper",
              "shipment",
              "destination",
              "destination_site",
              "customer"),
          defineOwnerTransaction(
                  "dispute_loan",
                  DisputeOperations::disputeLoan,
                  "bank",
                  "loan",
                  "reason",
                  "customer")
              .withSuspendedCallers(),
          defineQuery("list_commodities", RecordQueries::listCommodities),
          defineTransaction(
              "decide_dispute",
              DisputeOperations::decideDispute,
              "bank",
              "borrower",
              "loan",
              "decision"),
          defineOwnerTransaction(
                  "protect_loan",
                  LoanProtections::protectLoan,
                  "bank",
                  "borrower",
                  "loan",
                  "customer")
              .withSuspendedCallers(),
          defineOwnerTransaction(
                  "transfer_cash",
                  Payments::transferCash,
                  "bank",
                  "account",
                  "to",
                  "to_account",
                  "amount",
                  "to_bank",
                  "currency",
                  "memo",
                  "to_customer",
                  "customer")
              .withSecretParameters("amount"),
          defineTransaction(
              "freeze_account",
              CashOperations::freezeAccount,
              "owner",
              "account",
              "currency",
              "reason",
              "customer"),
          defineTransaction(
              "unfreeze_account",
              CashOperations::unfreezeAccount,
              "owner",
              "account",
              "currency",
              "customer"),
          defineTransaction(
              "set_withdrawal_policy", WithdrawalOperations::setPolicy, "confirmation", "owner"),
          defineOwnerTransaction(
                  "request_withdrawal",
                  WithdrawalOperations::requestWithdrawal,
                  "bank",
                  "withdrawal",
                  "account",
                  "amount",
                  "currency",
                  "customer")
              .withSecretParameters("amount"),
          defineTransaction(
              "confirm_withdrawal", WithdrawalOperations::confirmWithdrawal, "owner", "withdrawal"),
          defineTransaction(
              "decline_withdrawal",
              WithdrawalOperations::declineWithdrawal,
              "owner",
              "withdrawal",
              "reason"),
          defineOwnerTransaction(
              "cancel_withdrawal",
              WithdrawalOperations::cancelWithdrawal,
              "bank",
              "withdrawal",
              "customer"),
          defineTransaction(
              "decline_loan", LoanOperations::declineRequest, "borrower", "loan", "reason"),
          defineTransaction(
              "decline_credit",
              CreditOperations::declineRequest,
              "applicant",
              "beneficiary",
              "credit",
              "reason"),
          defineQuery(
              "get_withdrawal", WithdrawalOperations::getWithdrawal, "bank", "owner", "withdrawal"),
          defineQuery(
              "get_withdrawal_policy", WithdrawalOperations::getWithdrawalPolicy, "bank", "owner"));

  private static final ContractDescriptor DESCRIPTOR =
      new ContractDescriptor(NAME, 5, "AnyOf(3)", GUARD_RULES, FUNCTIONS);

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
