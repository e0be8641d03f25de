import { createElement } from "./dom.js";
import { formatMoney, formatNumber, formatTime, formatWeight, hasPassed } from "./format.js";
import { createFilteredList, createLoader, getFilters } from "./lists.js";
import {
  createActions,
  createBadge,
  createCard,
  createHeader,
  createPagedTable,
  createReceiptLink,
} from "./widgets.js";

/** @type {import("./widgets.js").Column<Schemas["Correspondent"]>[]} */
const CORRESPONDENT_COLUMNS = [
  ["Paying bank", (row) => row.bank],
  ["Collects in its account", (row) => row.bank_account],
  ["Pays from", (row) => `${row.account} at ${row.correspondent}`],
  ["Limit per payment", (row) => formatMoney(row.limit, row.currency), "number"],
];

/** @param {PageContext} context */
export async function renderAccounts(context) {
  const { session, operations } = context;
  const filters = {
    party: session.organization,
    bank: undefined,
    owner: undefined,
    currency: undefined,
  };
  /** @type {import("./widgets.js").Column<Schemas["Account"]>[]} */
  const columns = [
    ["Bank", (row) => row.bank],
    ["Owner", (row) => row.owner],
    ["Account", (row) => row.account],
    ["Balance", (row) => formatMoney(row.balance, row.currency), "number"],
    [
      "",
      ({ bank, owner, account, currency }) =>
        createActions(
          bank === session.organization &&
            operations.createAction("deposit_cash", { owner, account, currency }),
          bank === session.organization &&
            operations.createAction(
              "request_reversal",
              { owner, account, currency },
              "Reverse a deposit",
            ),
          owner === session.organization &&
            operations.createAction("withdraw_cash", { bank, account, currency }),
        ),
    ],
  ];
  const loadCorrespondents = createLoader(
    { path: "reports/correspondents", filters: getFilters(context, { party: filters.party }) },
    context.signal,
  );
  return [
    createHeader(
      "Accounts",
      "The accounts that a member owns or keeps, at every bank.",
      operations.createAction("open_account"),
      operations.createAction("set_correspondent"),
    ),
    await createFilteredList(
      context,
      { path: "reports/accounts", filters },
      columns,
      "No accounts match.",
    ),
    ...(session.roles.includes("bank")
      ? [
          createCard(
            "Payments between banks",
            await createPagedTable(
              CORRESPONDENT_COLUMNS,
              loadCorrespondents,
              "The party has no correspondent bank.",
            ),
          ),
        ]
      : []),
  ];
}

/** @param {PageContext} context */
export async function renderLoans(context) {
  /** @type {import("./widgets.js").Column<Schemas["Loan"]>[]} */
  const columns = [
    ["Loan", (loan) => loan.loan],
    ["Bank", (loan) => loan.bank],
    ["Borrower", (loan) => loan.borrower],
    ["Principal", (loan) => formatMoney(loan.principal, loan.currency), "number"],
    ["Repayment", (loan) => formatMoney(loan.repayment, loan.currency), "number"],
    [
      "Outstanding",
      (loan) =>
        loan.status === "open" &&
        loan.outstanding !== undefined &&
        formatMoney(loan.outstanding, loan.currency),
      "number",
    ],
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
    [
      "Status",
      (loan) =>
        createElement(
          "div",
          { class: "stack" },
          createBadge(
            loan.status === "open" && hasPassed(loan.maturity, context.timeMs)
              ? "overdue"
              : loan.status,
          ),
          describeDispute(loan),
        ),
      "wrap",
    ],
    ["", (loan) => createLoanActions(context, loan)],
  ];
  const filters = { party: context.session.organization, bank: undefined, status: undefined };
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

/** Version 3 of the contract has tenders instead. @param {PageContext["operations"]} operations */
function hasDisputes({ openApi }) {
  return "/v1/contracts/grain/transactions/dispute_loan" in openApi.paths;
}

/** @param {Schemas["Loan"]} loan */
function describeDeadlines({ maturity, grace_end, dispute_end }) {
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
function describeDispute({ dispute, arbiter }) {
  return createElement(
    "div",
    { class: "stack" },
    dispute && createElement("small", {}, "Dispute:"),
    dispute && createBadge(dispute.status),
    dispute?.reason,
    ...(dispute?.votes ?? []).map(({ member, decision }) =>
      createElement("small", {}, `${member}: ${decision}`),
    ),
    arbiter && createElement("small", {}, `Arbiter: ${arbiter}`),
  );
}

/** @param {PageContext} context @param {Schemas["Loan"]} terms */
function createDisputeActions({ session, operations }, terms) {
  const { bank, borrower, loan, dispute, dispute_end } = terms;
  const key = { bank, borrower, loan };
  const isBank = bank === session.organization;
  const isBorrower = borrower === session.organization;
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
function createLoanActions(context, terms) {
  const { session, operations } = context;
  const { bank, borrower, loan, status, receipts, amendment } = terms;
  const key = { bank, borrower, loan };
  const isBank = bank === session.organization;
  const isBorrower = borrower === session.organization;
  return createActions(
    isBank && status === "requested" && operations.createAction("open_loan", key, "Open"),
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

/** @param {PageContext} context */
export async function renderCredits(context) {
  /** @type {import("./widgets.js").Column<Schemas["Credit"]>[]} */
  const columns = [
    ["Credit", (credit) => credit.credit],
    ["Bank", (credit) => credit.bank],
    ["Applicant", (credit) => credit.applicant],
    ["Beneficiary", (credit) => credit.beneficiary],
    ["Amount", (credit) => formatMoney(credit.amount, credit.currency), "number"],
    [
      "Goods",
      (credit) =>
        `${formatWeight(credit.quantity, credit.unit)} ${credit.commodity} ±${credit.tolerance}%`,
      "wrap",
    ],
    ["Expires", (credit) => formatTime(credit.expires), "wrap"],
    ["Documents", describeDocuments, "wrap"],
    [
      "Status",
      (credit) =>
        createBadge(
          ["requested", "open", "presented"].includes(credit.status) &&
            hasPassed(credit.expires, context.timeMs)
            ? "expired"
            : credit.status,
        ),
    ],
    ["", (credit) => createCreditActions(context, credit)],
  ];
  const filters = { party: context.session.organization, bank: undefined, status: undefined };
  return [
    createHeader(
      "Letters of credit",
      "Honoring one swaps the title for the amount.",
      context.operations.createAction("request_credit"),
    ),
    await createFilteredList(
      context,
      { path: "reports/credits", filters },
      columns,
      "No letters of credit or requests match.",
    ),
  ];
}

/** @param {Schemas["Credit"]} credit */
function describeDocuments({ presentation, discrepancies }) {
  const title =
    presentation &&
    (presentation.shipment
      ? `Bill ${presentation.shipper}/${presentation.shipment}`
      : createReceiptLink(presentation));
  return createElement(
    "div",
    { class: "stack" },
    title,
    ...discrepancies.map((text) => createElement("span", { class: "bad-text" }, text)),
  );
}

/** @param {PageContext} context @param {Schemas["Credit"]} credit */
function createCreditActions(
  { session, operations },
  { bank, applicant, beneficiary, credit, status, expires, presentation },
) {
  const key = { bank, applicant, beneficiary, credit };
  const isBank = bank === session.organization;
  const isClosable = status === "honored" || (status === "open" && hasPassed(expires));
  return createActions(
    isBank && status === "requested" && operations.createAction("open_credit", key, "Open"),
    isBank &&
      status === "presented" &&
      operations.createAction(
        "decide_credit",
        { ...key, presentation: presentation?.number },
        "Decide",
      ),
    isBank && isClosable && operations.createAction("close_credit", key, "Close"),
    applicant === session.organization &&
      status === "requested" &&
      operations.createAction("withdraw_credit_request", key, "Withdraw"),
    beneficiary === session.organization &&
      status === "open" &&
      !hasPassed(expires) &&
      operations.createAction("present_documents", key, "Present"),
    beneficiary === session.organization &&
      status === "presented" &&
      hasPassed(expires) &&
      operations.createAction("reclaim_documents", key, "Reclaim"),
  );
}
