import { createFilteredList, createLoader, getFilters } from "../lists/lists.js";
import { formatMoney } from "../ui/format.js";
import { createPagedTable } from "../ui/tables.js";
import { createActions, createCard, createHeader } from "../ui/widgets.js";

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
    currency: undefined,
  };
  /** @type {import("../ui/tables.js").Column<Schemas["Account"]>[]} */
  const columns = [
    ["Bank", (row) => row.bank],
    ["Owner", (row) => row.owner],
    ["Account", (row) => row.account],
    ["Balance", (row) => formatMoney(row.balance, row.currency), "secret"],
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
