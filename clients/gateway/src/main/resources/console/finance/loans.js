import { createFilteredList, createLoader, getFilters } from "../lists/lists.js";
import { createElement } from "../ui/dom.js";
import { formatMoney, formatNumber, formatParty, formatTime, hasPassed } from "../ui/format.js";
import { createPagedTable } from "../ui/tables.js";
import {
  createBadge,
  createCard,
  createHeader,
  createLines,
  createReceiptLink,
  createStack,
} from "../ui/widgets.js";
import { createLoanActions, hasDisputes, hasLapsed } from "./loan-actions.js";

/** @param {PageContext} context */
export async function renderLoans(context) {
  const columns = createLoanColumns(context);
  const filters = {
    party: context.session.organization,
    bank: undefined,
    borrower: undefined,
    status: undefined,
    customer: undefined,
    order: undefined,
  };
  return [
    createHeader(
      "Loans",
      "Cash against pledged receipts.",
      context.operations.createAction("request_loan"),
    ),
    await createFilteredList(
      context,
      { path: "reports/loans", filters },
      columns,
      "No loans or requests match.",
    ),
    ...(hasDisputes(context.operations)
      ? [
          createCard(
            "Disputes of all members",
            await createPagedTable(
              columns,
              createLoader(
                {
                  path: "reports/loans",
                  filters: { ...getFilters(context, {}), status: "disputed" },
                },
                context.signal,
              ),
              "No loan is disputed.",
            ),
          ),
        ]
      : []),
  ];
}

/** @param {Schemas["Loan"]} loan */
function describeAmounts({ status, principal, repayment, repaid, unpaid, outstanding, currency }) {
  /** @param {string} label @param {string | null | undefined} amount */
  const formatLine = (label, amount) =>
    amount !== undefined && `${label} ${formatMoney(amount, currency)}`;
  return createStack(
    formatMoney(status === "open" ? (outstanding ?? null) : principal, currency),
    status === "open" ? "outstanding" : "principal",
    status === "open" && formatLine("Principal", principal),
    formatLine("With interest", repayment),
    status === "enforced" && formatLine("Repaid", repaid),
    status === "enforced" && formatLine("Unpaid", unpaid),
  );
}

/** @param {Schemas["Loan"]} loan */
function describeDeadlines({ status, maturity, grace_end, dispute_end }) {
  if (status !== "open" && status !== "requested") {
    return formatTime(maturity);
  }
  return createElement(
    "div",
    { class: "stack" },
    formatTime(maturity),
    grace_end && createElement("small", {}, `Grace until ${formatTime(grace_end)}`),
    dispute_end && createElement("small", {}, `If disputed, ${formatTime(dispute_end)}`),
  );
}

/** @param {Schemas["Collateral"][]} receipts @param {string} currency */
function describeCollateral(receipts, currency) {
  return receipts.flatMap((receipt) => [
    createReceiptLink(receipt),
    receipts.length > 1 &&
      receipt.share &&
      createElement(
        "small",
        {},
        receipt.release_amount
          ? `Free after ${formatMoney(receipt.release_amount, currency)}`
          : `Share ${formatNumber(receipt.share)}`,
      ),
  ]);
}

/** @param {Schemas["Loan"]} loan */
function describeDispute({ dispute, arbiter, status }) {
  const hasEnded = status !== "open" && ["pending", "barred"].includes(dispute?.status ?? "");
  return createElement(
    "div",
    { class: "stack" },
    dispute && createElement("small", {}, "Dispute:"),
    dispute && createBadge(hasEnded ? "ended" : dispute.status),
    dispute?.reason,
    ...(dispute?.votes ?? []).map(({ member, decision }) =>
      createElement("small", {}, `${member}: ${decision}`),
    ),
    arbiter && createElement("small", {}, `Arbiter: ${arbiter}`),
  );
}

/** @param {PageContext} context @returns {import("../ui/tables.js").Column<Schemas["Loan"]>[]} */
export function createLoanColumns(context) {
  return [
    [
      "Loan",
      (loan) =>
        createStack(
          loan.loan,
          `From ${loan.bank}`,
          `To ${formatParty(loan.borrower, loan.customer)}`,
        ),
    ],
    ["Amount", describeAmounts, "secret"],
    ["Maturity", describeDeadlines, "wrap"],
    [
      "Receipts",
      ({ receipts, amendment, currency }) =>
        createElement(
          "div",
          { class: "stack" },
          ...describeCollateral(receipts, currency),
          amendment && createElement("small", {}, "Requested instead:"),
          ...describeCollateral(amendment?.receipts ?? [], currency),
        ),
    ],
    ["Status", (loan) => describeLoanStatus(loan, context.timeMs), "wrap"],
    ["", (loan) => createLoanActions(context, loan)],
  ];
}

/** @param {Schemas["Loan"]} loan @param {number} timeMs */
function describeLoanStatus(loan, timeMs) {
  const isOverdue = loan.status === "open" && hasPassed(loan.maturity, timeMs);
  const isLapsed = hasLapsed(loan, timeMs);
  return createLines(
    createBadge((isOverdue && "overdue") || (isLapsed && "lapsed") || loan.status),
    loan.status === "requested" &&
      !isLapsed &&
      loan.lapses &&
      createElement("small", {}, `Lapses ${formatTime(loan.lapses)}`),
    loan.shortfall && createElement("small", { class: "bad-text" }, "Collateral at a short site"),
    describeDispute(loan),
  );
}
