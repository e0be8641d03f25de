import { runQueries } from "../api.js";
import { createFilteredList, createLoader, getFilters, hasReport } from "../lists/lists.js";
import { listMembers } from "../ui/fields.js";
import { formatMoney } from "../ui/format.js";
import { createPagedTable } from "../ui/tables.js";
import {
  createActions,
  createBadge,
  createCard,
  createHeader,
  createLines,
  createParty,
} from "../ui/widgets.js";
import { createStatementLink } from "./statement.js";

/** @type {import("../ui/tables.js").Column<Schemas["Correspondent"]>[]} */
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
    customer: undefined,
    currency: undefined,
  };
  const hasStatements = hasReport(operations, "account_statement");
  const confirmingBanks = await fetchConfirmingBanks(context);
  /** @type {import("../ui/tables.js").Column<Schemas["Account"]>[]} */
  const columns = [
    [
      "Account",
      (row) => (hasStatements ? createStatementLink(row, context.parameters) : row.account),
    ],
    ["Bank", (row) => row.bank],
    ["Owner", (row) => createParty(row.owner, row.customer)],
    ["Balance", (row) => formatMoney(row.balance, row.currency), "secret"],
    ["", (row) => row.frozen && createLines(createBadge("frozen"), row.freeze_reason), "wrap"],
    ["", (row) => createAccountActions(context, row, confirmingBanks)],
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

/** Returns the banks that confirm each withdrawal of the user's member. @param {PageContext} context */
async function fetchConfirmingBanks({ session, operations }) {
  if (!operations.findOperation("request_withdrawal")) {
    return [];
  }
  const banks = listMembers(session, "bank") ?? [];
  /** @type {({confirmation: string} | undefined)[]} */
  const policies = await runQueries(
    "get_withdrawal_policy",
    banks.map((bank) => ({ bank, owner: session.organization })),
  );
  return banks.filter((_, index) => policies[index]?.confirmation === "required");
}

/** @param {PageContext} context @param {Schemas["Account"]} row @param {string[]} confirmingBanks */
function createAccountActions({ session, operations }, row, confirmingBanks) {
  const { bank = "", owner = "", customer, account, currency, frozen } = row;
  const key = { bank, owner, customer, account, currency };
  const isBank = bank === session.organization;
  const canDebit = operations.actsFor(owner, customer) && !frozen;
  return createActions(
    canDebit && operations.createAction("transfer_cash", key, "Pay"),
    canDebit &&
      (confirmingBanks.includes(bank)
        ? operations.createAction("request_withdrawal", key, "Request a withdrawal")
        : operations.createAction("withdraw_cash", key, "Withdraw")),
    isBank && operations.createAction("deposit_cash", key, "Deposit"),
    isBank && operations.createAction("request_reversal", key, "Reverse a deposit"),
    isBank &&
      (frozen
        ? operations.createAction("unfreeze_account", key, "Unfreeze")
        : operations.createAction("freeze_account", key, "Freeze")),
  );
}
