package org.wuhollow.audit.grain;

import java.util.List;
import java.util.Set;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.GuardRule;

/** Identifies the grain code of a definition. A JAR can hold old code under any version number. */
final class GrainVersions {
  private static final Set<String> MODELED_OPERATIONS =
      Set.of(
          "accept_outturn",
          "accept_shipment",
          "adjust_stock",
          "approve_collateral_change",
          "approve_correction",
          "approve_reversal",
          "cancel_correction",
          "cancel_offer",
          "cancel_reversal",
          "cancel_shipment",
          "cancel_withdrawal",
          "close_credit",
          "collect_repayment",
          "confirm_withdrawal",
          "decide_credit",
          "decide_dispute",
          "decline_credit",
          "decline_loan",
          "decline_withdrawal",
          "deliver_shipment",
          "deposit_cash",
          "dispute_loan",
          "divert_shipment",
          "enforce_loan",
          "freeze_account",
          "issue_receipt",
          "merge_receipts",
          "offer_trade",
          "open_account",
          "open_credit",
          "open_loan",
          "pledge_receipt",
          "present_documents",
          "protect_loan",
          "reclaim_documents",
          "redeem_receipt",
          "register_site",
          "release_pledge",
          "repay_loan",
          "request_collateral_change",
          "request_correction",
          "request_credit",
          "request_loan",
          "request_reversal",
          "request_withdrawal",
          "set_correspondent",
          "set_withdrawal_policy",
          "settle_trade",
          "ship_lot",
          "split_receipt",
          "tender_repayment",
          "transfer_cash",
          "transfer_receipt",
          "unfreeze_account",
          "withdraw_cash",
          "withdraw_credit_request",
          "withdraw_loan_request");

  private GrainVersions() {}

  /** Returns false for an operation that an approved JAR adds. A query must change nothing. */
  static boolean isModeled(FunctionDefinition function) {
    return function.getIsQuery() || MODELED_OPERATIONS.contains(function.getName());
  }

  /** Version 2 added the guard rule of adjustments, and no upgrade can remove a rule. */
  static boolean isVersionOne(ContractDefinition grain) {
    List<String> keyTypes = grain.getGuardRulesList().stream().map(GuardRule::getKeyType).toList();
    return grain.getVersion() == 1
        || (keyTypes.contains("balance") && !keyTypes.contains("adjustment"));
  }

  /** Version 4 added that guard rule. */
  static boolean hasDisputes(ContractDefinition grain) {
    return grain.getGuardRulesList().stream().anyMatch(rule -> rule.getKeyType().equals("dispute"));
  }
}
