import { createFilterForm, createReportLoader, getFilters } from "../lists/lists.js";
import { createStatusColumn, GOODS_COLUMNS } from "../titles/titles.js";
import { sumDecimals } from "../ui/decimals.js";
import { createElement, createLink } from "../ui/dom.js";
import { CONFIDENTIAL, formatCount, formatMoney, formatNumber, formatTime } from "../ui/format.js";
import { createPagedTable, createTable, loadAllPages } from "../ui/tables.js";
import {
  createAlert,
  createCard,
  createHeader,
  createLines,
  createPlaceholder,
  createSecret,
  createTile,
} from "../ui/widgets.js";
import { createLoanColumns } from "./loans.js";

const DAY_MS = 24 * 60 * 60 * 1000;
const MATURITY_DAY_COUNT = 7;

/** @typedef {Schemas["LoanExposure"]} Exposure */

/** @type {import("../ui/tables.js").Column<Exposure>[]} */
const EXPOSURE_COLUMNS = [
  [
    "Borrower",
    ({ bank, borrower }) =>
      createLink(borrower, "loans", {
        filtered: "true",
        party: borrower,
        bank,
        borrower,
        order: "maturity",
      }),
  ],
  ["Bank", (row) => row.bank],
  ["Loans", (row) => formatNumber(row.count), "number"],
  ["Outstanding", (row) => formatMoney(row.outstanding, row.currency), "secret"],
  [
    "Overdue",
    (row) =>
      Number(row.overdue_count) > 0 && createWarningText(formatMoney(row.overdue, row.currency)),
    "secret",
  ],
  ["Next maturity", (row) => formatTime(row.next_maturity), "wrap"],
  [
    "Risks",
    (row) =>
      createLines(
        Number(row.shortfall_count) > 0 &&
          createWarningText(`${formatCount(row.shortfall_count, "loan")} at a short site`),
        Number(row.disputed_count) > 0 &&
          createWarningText(`${formatCount(row.disputed_count, "loan")} disputed`),
      ),
  ],
];

/** @param {string} text */
function createWarningText(text) {
  return createElement("span", { class: "bad-text" }, text);
}

/** @param {PageContext} context */
export async function renderExposure(context) {
  const { organization } = context.session;
  const source = {
    path: "reports/loan_exposure",
    filters: { bank: undefined, borrower: undefined },
  };
  const filters = getFilters(context, source.filters);
  const header = createHeader(
    "Exposure",
    `The open loans that ${organization} has given or taken.`,
  );
  const form = createFilterForm(context, source);
  /** @type {import("../ui/tables.js").PageLoader<Exposure>} */
  const loadExposure = createReportLoader(context, "loan_exposure", { ...filters, limit: "1000" });
  const dueBefore = new Date(context.timeMs + MATURITY_DAY_COUNT * DAY_MS).toISOString();
  const [exposure, maturities, shortfalls] = await Promise.all([
    loadAllPages(loadExposure).catch((/** @type {Error} */ error) => error),
    createPagedTable(
      createLoanColumns(context),
      createReportLoader(context, "loans", { ...filters, status: "open", due_before: dueBefore }),
      "No loan is overdue, or matures so soon.",
    ),
    createPagedTable(
      [...GOODS_COLUMNS, createStatusColumn(context)],
      createShortfallLoader(context, filters),
      "No site that holds collateral is short.",
    ),
  ]);
  if (exposure instanceof Error) {
    return [header, createCard("", form, createAlert(exposure))];
  }
  const rows = exposure.rows.toSorted(
    (first, second) =>
      first.currency.localeCompare(second.currency) ||
      Number(second.outstanding) - Number(first.outstanding),
  );
  return [
    header,
    createElement("div", { class: "tiles" }, ...listTotalTiles(rows, organization)),
    createCard(
      "",
      form,
      rows.length > 0 ? createTable(EXPOSURE_COLUMNS, rows) : createPlaceholder("No loan is open."),
    ),
    createCard(`Overdue, or due within ${MATURITY_DAY_COUNT} days`, maturities),
    createCard("Collateral at sites with a shortfall", shortfalls),
  ];
}

/**
 * Lists the collateral that the member has taken, and then that which it has given.
 * @param {PageContext} context @param {TextValues} filters
 * @returns {import("../ui/tables.js").PageLoader<Schemas["Title"]>}
 */
function createShortfallLoader(context, { bank, borrower, ...position }) {
  const { organization } = context.session;
  /** @param {TextValues} parties @returns {import("../ui/tables.js").PageLoader<Schemas["Title"]>} */
  const createSideLoader = (parties) =>
    createReportLoader(context, "holdings", {
      ...position,
      ...parties,
      pledged: "true",
      shortfall: "true",
    });
  const loadTaken = createSideLoader({ bank: organization, holder: borrower });
  const loadGiven = createSideLoader({ bank, holder: organization });
  const hasTaken = context.operations.actsFor(bank ?? organization);
  const hasGiven = (borrower ?? organization) === organization;
  return async (cursor = hasTaken ? "taken/" : "given/") => {
    const sideCursor = cursor.slice(cursor.indexOf("/") + 1) || undefined;
    if (cursor.startsWith("taken/")) {
      const { rows, next } = await loadTaken(sideCursor);
      if (next) {
        return { rows, next: `taken/${next}` };
      }
      const given = await loadGivenPage(undefined);
      return { rows: [...rows, ...given.rows], next: given.next };
    }
    return loadGivenPage(sideCursor);
  };
  /** @param {string | undefined} cursor */
  async function loadGivenPage(cursor) {
    const { rows, next } = hasGiven ? await loadGiven(cursor) : { rows: [], next: undefined };
    return {
      rows: rows.filter((title) => !hasTaken || title.bank !== organization),
      next: next && `given/${next}`,
    };
  }
}

/** What a member has lent is never added to what it has borrowed. @param {Exposure[]} rows @param {string} organization */
function listTotalTiles(rows, organization) {
  const getLabel = (/** @type {Exposure} */ row) =>
    `${row.bank === organization ? "Lent" : "Borrowed"} in ${row.currency}`;
  /** @param {Exposure[]} group @param {"outstanding" | "overdue" | "count" | "overdue_count" | "shortfall_count"} name */
  const sumField = (group, name) =>
    group.some((row) => row[name] === null)
      ? CONFIDENTIAL
      : sumDecimals(group.map((row) => row[name] ?? ""));
  return [...new Set(rows.map(getLabel))].flatMap((label) => {
    const group = rows.filter((row) => getLabel(row) === label);
    const [overdueCount, shortfallCount] = [
      sumField(group, "overdue_count"),
      sumField(group, "shortfall_count"),
    ];
    return [
      createTile(
        createSecret(label),
        formatNumber(sumField(group, "outstanding")),
        `Outstanding on ${formatCount(sumField(group, "count"), "loan")}`,
      ),
      createTile(
        createSecret("Of that, overdue"),
        formatNumber(sumField(group, "overdue")),
        formatCount(overdueCount, "loan"),
        Number(overdueCount) > 0 ? "bad" : "",
      ),
      createTile(
        "With a shortfall",
        formatCount(shortfallCount, "loan"),
        "Collateral at a site that is short",
        Number(shortfallCount) > 0 ? "bad" : "",
      ),
    ];
  });
}
