import { createElement } from "./dom.js";
import { formatMoney, formatTime, formatWeight } from "./format.js";
import { createFilteredList, getFilters, selectMember } from "./lists.js";
import { createActions, createBadge, createHeader, createReceiptLink } from "./widgets.js";

/** @param {PageContext} context */
export async function renderAccounts(context) {
  const { session, operations } = context;
  const filters = {
    bank: selectMember(session, "bank"),
    owner: session.organization,
    currency: "USD",
  };
  const { bank, owner } = getFilters(context, filters);
  /** @type {import("./widgets.js").Column<Schemas["Account"]>[]} */
  const columns = [
    ["Account", (row) => row.account],
    ["Balance", (row) => formatMoney(row.balance, row.currency), "number"],
    [
      "",
      ({ account, currency }) =>
        createActions(
          bank === session.organization &&
            operations.createAction("deposit_cash", { owner, account, currency }),
          owner === session.organization &&
            operations.createAction("withdraw_cash", { bank, account, currency }),
        ),
    ],
  ];
  return [
    createHeader(
      "Accounts",
      "An owner's cash at one bank.",
      operations.createAction("open_account", { owner }),
    ),
    await createFilteredList(
      context,
      {
        path: "queries/list_accounts",
        filters,
        rowsName: "accounts",
        cursorNames: ["from_account", "next_account"],
      },
      columns,
      "The owner has no account at this bank.",
    ),
  ];
}

/** @param {PageContext} context */
export async function renderLoans(context) {
  /** @type {import("./widgets.js").Column<Schemas["Loan"]>[]} */
  const columns = [
    ["Loan", (loan) => loan.loan],
    ["Borrower", (loan) => loan.borrower],
    ["Principal", (loan) => formatMoney(loan.principal, loan.currency), "number"],
    ["Repayment", (loan) => formatMoney(loan.repayment, loan.currency), "number"],
    ["Maturity", (loan) => formatTime(loan.maturity)],
    [
      "Receipts",
      (loan) => createElement("div", { class: "stack" }, ...loan.receipts.map(createReceiptLink)),
    ],
    ["Status", (loan) => createBadge(loan.status)],
    ["", (loan) => createLoanActions(context, loan)],
  ];
  const filters = { bank: selectMember(context.session, "bank"), borrower: undefined };
  return [
    createHeader(
      "Loans",
      "Cash against pledged receipts.",
      context.operations.createAction("request_loan"),
    ),
    await createFilteredList(
      context,
      {
        path: "queries/list_loans",
        filters,
        rowsName: "loans",
        cursorNames: ["from", "next_from"],
      },
      columns,
      "There are no loans or requests.",
    ),
  ];
}

/** @param {PageContext} context @param {Schemas["Loan"]} loan */
function createLoanActions({ session, operations }, { bank, borrower, loan, status }) {
  const key = { bank, borrower, loan };
  const isBank = bank === session.organization;
  const isBorrower = borrower === session.organization;
  return createActions(
    isBank && status === "requested" && operations.createAction("open_loan", key, "Open"),
    isBank && status === "open" && operations.createAction("enforce_loan", key, "Enforce"),
    isBorrower &&
      status === "requested" &&
      operations.createAction("withdraw_loan_request", key, "Withdraw"),
    isBorrower && status === "open" && operations.createAction("repay_loan", key, "Repay"),
  );
}

/** @param {PageContext} context */
export async function renderCredits(context) {
  /** @type {import("./widgets.js").Column<Schemas["Credit"]>[]} */
  const columns = [
    ["Credit", (credit) => credit.credit],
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
    ["Status", (credit) => createBadge(credit.status)],
    ["", (credit) => createCreditActions(context, credit)],
  ];
  const filters = { bank: selectMember(context.session, "bank"), applicant: undefined };
  return [
    createHeader(
      "Letters of credit",
      "Honoring one swaps the title for the amount.",
      context.operations.createAction("request_credit"),
    ),
    await createFilteredList(
      context,
      {
        path: "queries/list_credits",
        filters,
        rowsName: "credits",
        cursorNames: ["from", "next_from"],
      },
      columns,
      "There are no letters of credit or requests.",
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
  { bank, applicant, beneficiary, credit, status, expires },
) {
  const key = { bank, applicant, beneficiary, credit };
  const isBank = bank === session.organization;
  const isClosable =
    status === "honored" || (status === "open" && Date.parse(expires) <= Date.now());
  return createActions(
    isBank && status === "requested" && operations.createAction("open_credit", key, "Open"),
    isBank && status === "presented" && operations.createAction("decide_credit", key, "Decide"),
    isBank && isClosable && operations.createAction("close_credit", key, "Close"),
    applicant === session.organization &&
      status === "requested" &&
      operations.createAction("withdraw_credit_request", key, "Withdraw"),
    beneficiary === session.organization &&
      status === "open" &&
      operations.createAction("present_documents", key, "Present"),
  );
}
