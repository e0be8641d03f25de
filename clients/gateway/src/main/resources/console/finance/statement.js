import { fetchJson, GRAIN_PATH } from "../api.js";
import { createFilteredList, getFilters } from "../lists/lists.js";
import { createElement, createLink } from "../ui/dom.js";
import {
  formatLabel,
  formatMoney,
  formatNumber,
  formatParty,
  formatTime,
  TIME_ZONE,
} from "../ui/format.js";
import {
  createHeader,
  createSecret,
  createStack,
  createTile,
  createTransactionLink,
} from "../ui/widgets.js";

/** @typedef {Schemas["Posting"]} Posting */

/** @type {import("../ui/tables.js").Column<Posting>[]} */
const POSTING_COLUMNS = [
  ["Time", (row) => createStack(formatTime(row.time), createTransactionLink(row.transaction_id))],
  ["Operation", (row) => createStack(formatLabel(row.function), row.subject, row.memo), "wrap"],
  ["Counterparty", describeCounterparty, "wrap"],
  ["Debit", ({ amount }) => amount.startsWith("-") && formatNumber(amount.slice(1)), "secret"],
  ["Credit", ({ amount }) => !amount.startsWith("-") && formatNumber(amount), "secret"],
  ["Balance", ({ balance }) => formatNumber(balance), "secret"],
];

/** @param {Posting} posting */
function describeCounterparty({
  counterparty,
  counterparty_customer,
  counterparty_bank,
  counterparty_account,
}) {
  return (
    counterparty &&
    createStack(
      formatParty(counterparty, counterparty_customer),
      counterparty_account && `${counterparty_account} at ${counterparty_bank}`,
    )
  );
}

/** The statement ends where the list does. @param {Schemas["Account"]} account @param {TextValues} listParameters */
export function createStatementLink(
  { bank, owner, customer, account, currency },
  { height, as_of },
) {
  const end = height ? { height } : as_of && { to: as_of, order: "newest", filtered: "true" };
  return createLink(account, "statement", { bank, owner, customer, account, currency, ...end });
}

/** @param {PageContext} context */
export async function renderStatement(context) {
  const { bank, owner, customer, account, currency = "USD" } = context.parameters;
  const source = {
    path: "reports/account_statement",
    filters: { from: undefined, to: undefined, order: "newest" },
    key: { bank, owner, customer, account, currency, time_zone: TIME_ZONE },
    exportedValues: { bank, owner, customer, account, currency },
  };
  const [balances, list] = await Promise.all([
    fetchJson(
      `${GRAIN_PATH}/${source.path}`,
      { ...getFilters(context, source.filters), ...source.key, limit: "1" },
      context.signal,
    ).then(
      (page) => describeBalances(page, currency),
      // The list reports the failure, below the form in which to correct it.
      () => undefined,
    ),
    createFilteredList(context, source, POSTING_COLUMNS, "There are no postings in this period."),
  ]);
  return [
    createHeader(
      `Statement of ${account}`,
      `${formatParty(owner, customer)}, at ${bank}, in ${currency}. Days are those of ${TIME_ZONE}.`,
    ),
    ...(balances ? [balances] : []),
    list,
  ];
}

/** @param {Schemas["Statement"]} page @param {string} currency */
function describeBalances({ opening_balance, closing_balance }, currency) {
  return createElement(
    "div",
    { class: "tiles totals" },
    createTile(
      createSecret("Opening balance"),
      formatMoney(opening_balance, currency),
      "Before the period",
    ),
    createTile(
      createSecret("Closing balance"),
      formatMoney(closing_balance, currency),
      "After the period",
    ),
  );
}
