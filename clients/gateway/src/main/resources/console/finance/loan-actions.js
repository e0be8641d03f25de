import { hasPassed } from "../ui/format.js";
import { createActions } from "../ui/widgets.js";

/** @param {PageContext} context @param {Schemas["Loan"]} terms */
function createDisputeActions({ operations }, terms) {
  const { bank, borrower, loan, customer, dispute, dispute_end } = terms;
  const key = { bank, borrower, loan, customer };
  const isBank = operations.actsFor(bank);
  const isBorrower = operations.actsFor(borrower, customer);
  const isUndecided = dispute?.status === "pending" || dispute?.status === "barred";
  const enforcementTime = (dispute ? dispute_end : terms.grace_end) ?? terms.maturity;
  return [
    isBank &&
      !isUndecided &&
      dispute?.status !== "released" &&
      hasPassed(enforcementTime) &&
      operations.createAction("enforce_loan", key, "Enforce"),
    isBorrower &&
      !hasDisputes(operations) &&
      operations.createAction("tender_repayment", key, "Tender"),
    isBorrower &&
      !dispute &&
      dispute_end &&
      !hasPassed(dispute_end) &&
      operations.createAction("dispute_loan", key, "Dispute"),
    isUndecided && operations.createAction("decide_dispute", key, "Decide"),
    (isBank || isBorrower) &&
      terms.unprotected &&
      operations.createAction("protect_loan", key, "Protect"),
  ];
}

/** @param {PageContext} context @param {Schemas["Loan"]} terms */
export function createLoanActions(context, terms) {
  const { session, operations } = context;
  const { bank, borrower, loan, customer, status, receipts, amendment } = terms;
  const key = { bank, borrower, loan, customer };
  const isBank = bank === session.organization;
  const isBorrower = operations.actsFor(borrower, customer);
  return createActions(
    isBank &&
      status === "requested" &&
      !hasLapsed(terms) &&
      operations.createAction("open_loan", key, "Open"),
    isBank && status === "requested" && operations.createAction("decline_loan", key, "Decline"),
    isBank &&
      status === "open" &&
      amendment &&
      operations.createAction(
        "approve_collateral_change",
        { ...key, amendment: amendment.number },
        "Approve change",
      ),

    isBorrower &&
      status === "requested" &&
      operations.createAction("withdraw_loan_request", key, "Withdraw"),
    isBorrower && status === "open" && operations.createAction("repay_loan", key, "Repay"),
    isBorrower &&
      status === "open" &&
      receipts.length > 1 &&
      receipts[0]?.share &&
      operations.createAction("repay_loan", { ...key, release: "1" }, "Free a receipt"),
    ...(status === "open" ? createDisputeActions(context, terms) : []),
    isBorrower &&
      status === "open" &&
      operations.createAction(
        "request_collateral_change",
        {
          ...key,
          receipts: receipts.map(({ warehouse, serial }) => `${warehouse}/${serial}`).join(", "),
        },
        "Change collateral",
      ),
  );
}

/** Version 3 of the contract has tenders instead. @param {PageContext["operations"]} operations */
export function hasDisputes({ openApi }) {
  return "/v1/contracts/grain/transactions/dispute_loan" in openApi.paths;
}

/** Version 3 of the contract does not say when a request lapses. @param {Schemas["Loan"]} loan @param {number} [timeMs] */
export function hasLapsed({ status, lapses, maturity }, timeMs) {
  return status === "requested" && hasPassed(lapses ?? maturity, timeMs);
}
