import { fetchJson } from "../api.js";
import { downloadCsv } from "../lists/csv.js";
import { createFilterForm, createLoader, getFilters, savePageParameters } from "../lists/lists.js";
import { MAX_LOADED_ROW_COUNT } from "../lists/report-export.js";
import { sumDecimals } from "../ui/decimals.js";
import { createButton, createElement } from "../ui/dom.js";
import { formatCount, formatNumber, formatParty } from "../ui/format.js";
import { createTable, loadAllPages } from "../ui/tables.js";
import {
  createActions,
  createAlert,
  createCard,
  createHeader,
  createNotice,
  createPlaceholder,
  createTile,
} from "../ui/widgets.js";
import { createHoldingSelection } from "./selection.js";
import { createActionColumn } from "./title-actions.js";
import { createStatusColumn, GOODS_COLUMNS, getTitleStatus } from "./titles.js";
import { KILOGRAMS_PER_POUND } from "./weights.js";

const FIRST_ROW_COUNT = 100;
const EXPORTED_NAMES = [
  "warehouse",
  "serial",
  "shipper",
  "shipment",
  "site",
  "commodity",
  "grade",
  "quantity",
  "unit",
  "bushels",
  "holder",
  "customer",
  "status",
  "bank",
  "loan",
  "credit",
  "site_shortfall",
];
const COLLATOR = new Intl.Collator("en", { numeric: true });

/** @typedef {Schemas["Title"]} Title */

/**
 * Decimals have a fixed number of places, so the numeric collation orders them. Quantities are
 * compared in one unit.
 * @type {Record<string, (title: Title, timeMs: number) => string>}
 */
const SORT_KEYS = {
  Title: (title) =>
    "shipment" in title
      ? `${title.shipper}/${title.shipment}`
      : `${title.warehouse}/${title.serial}`,
  Site: (title) => title.site,
  Commodity: (title) => title.commodity,
  Grade: (title) => title.grade ?? "",
  Quantity: (title) =>
    (Number(title.quantity) * (title.unit === "lb" ? KILOGRAMS_PER_POUND : 1)).toFixed(4),
  Bushels: (title) => title.bushels,
  Holder: (title) => formatParty(title.holder, title.customer),
  Status: getTitleStatus,
};

/** @param {PageContext} context */
export async function renderHoldings(context) {
  const { session, operations, signal } = context;
  const isClerk = session.roles.includes("warehouse") && !session.roles.includes("trader");
  const source = {
    path: "reports/holdings",
    filters: {
      holder: isClerk ? undefined : session.organization,
      customer: undefined,
      warehouse: isClerk ? session.organization : undefined,
      site: undefined,
      commodity: undefined,
      pledged: undefined,
    },
  };
  const filters = getFilters(context, source.filters);
  const [totals, table] = await loadHoldings(filters, signal).then(
    ({ totals, rows, isComplete, height }) => [
      describeTotals(totals, isComplete ? rows : []),
      createHoldingsTable(context, rows, isComplete, height),
    ],
    (error) => [undefined, createAlert(error)],
  );
  return [
    createHeader(
      "Holdings",
      "Receipts and bills of lading that are in force.",
      operations.createAction("issue_receipt"),
    ),
    createCard("", createFilterForm(context, source), totals, table),
  ];
}

/** Reads the totals and the rows at one height. @param {TextValues} filters @param {AbortSignal} signal */
async function loadHoldings(filters, signal) {
  /** @type {{height: string, rows: Schemas["HoldingTotal"][]}} */
  const { height, rows: totals } = await fetchJson(
    "/v1/contracts/grain/reports/holding_totals",
    filters,
    signal,
  );
  /** @type {import("../ui/tables.js").PageLoader<Title>} */
  const loadPage = createLoader(
    {
      path: "reports/holdings",
      filters: { ...filters, ...(!filters.at && { height }), limit: "1000" },
    },
    signal,
  );
  return { totals, height, ...(await loadAllPages(loadPage, MAX_LOADED_ROW_COUNT)) };
}

/** @param {Schemas["HoldingTotal"][]} totals @param {Title[]} rows */
function describeTotals(totals, rows) {
  const tiles = totals.map(({ commodity, count, bushels, shortfall_count }) => {
    const hasShortfall = Number(shortfall_count) > 0;
    const rowBushels = rows.flatMap((row) => (row.commodity === commodity ? row.bushels : []));
    const rowSum = rowBushels.length > 0 ? sumDecimals(rowBushels) : bushels;
    const roundingNote =
      rowSum === bushels ? "" : ` (their rounded rows add up to ${formatNumber(rowSum)})`;
    const countText = formatCount(count, "title") + roundingNote;
    return hasShortfall
      ? createTile(
          commodity,
          `${formatNumber(bushels)} bu`,
          `${countText}, ${formatNumber(shortfall_count)} at a site with a shortfall`,
          "bad",
        )
      : createTile(commodity, `${formatNumber(bushels)} bu`, countText);
  });
  return createElement("div", { class: "tiles totals" }, ...tiles);
}

/** @param {PageContext} context @param {Title[]} rows @param {boolean} isComplete @param {string} height */
function createHoldingsTable(context, rows, isComplete, height) {
  if (rows.length === 0) {
    return createPlaceholder("No titles match.");
  }
  const selection = createHoldingSelection(context);
  const table = createElement("div");
  const columns = [
    selection.column,
    ...GOODS_COLUMNS,
    createStatusColumn(context),
    createActionColumn(context),
  ];
  /** @param {number} shownCount @param {string} sortLabel @param {number} direction */
  function showRows(shownCount, sortLabel, direction) {
    const getKey = (Object.hasOwn(SORT_KEYS, sortLabel) && SORT_KEYS[sortLabel]) || getTitleStatus;
    rows.sort(
      (first, second) =>
        direction * COLLATOR.compare(getKey(first, context.timeMs), getKey(second, context.timeMs)),
    );
    table.replaceChildren(createTable(columns, rows.slice(0, shownCount)));
    for (const heading of table.querySelectorAll("th")) {
      const label = heading.textContent;
      if (label in SORT_KEYS) {
        heading.ariaSort = label !== sortLabel ? null : direction > 0 ? "ascending" : "descending";
        heading.replaceChildren(
          createButton(label, () => {
            const isDescending = label === sortLabel && direction > 0;
            savePageParameters(context, {
              sort: label,
              descending: isDescending ? "true" : undefined,
            });
            showRows(shownCount, label, isDescending ? -1 : 1);
          }),
        );
      }
    }
    if (shownCount < rows.length) {
      const label = `Show more (${formatNumber(shownCount)} of ${formatNumber(rows.length)})`;
      table.append(
        createButton(label, () => showRows(shownCount * 4, sortLabel, direction), "more"),
      );
    }
  }
  const { sort = "Title", descending } = context.parameters;
  showRows(FIRST_ROW_COUNT, sort, descending ? -1 : 1);
  return createElement(
    "div",
    { class: "messages" },
    createActions(
      selection.element,
      isComplete &&
        createButton("Export CSV", () => downloadCsv("holdings", height, rows, EXPORTED_NAMES)),
    ),
    !isComplete &&
      createNotice(
        `Only the first ${formatNumber(rows.length)} titles are listed and sorted. Narrow the filters, or use 'wuhollow export'.`,
      ),
    table,
  );
}
