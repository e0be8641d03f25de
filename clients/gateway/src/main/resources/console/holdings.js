import { fetchJson } from "./api.js";
import { downloadCsv } from "./csv.js";
import { createButton, createElement } from "./dom.js";
import { formatNumber } from "./format.js";
import { createFilterForm, createLoader, getFilters } from "./lists.js";
import { MAX_LOADED_ROW_COUNT } from "./report-export.js";
import { createActionColumn, createStatusColumn, GOODS_COLUMNS, getTitleStatus } from "./titles.js";
import { KILOGRAMS_PER_POUND } from "./weights.js";
import {
  createActions,
  createAlert,
  createCard,
  createHeader,
  createNotice,
  createTable,
  createTile,
} from "./widgets.js";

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
  Holder: (title) => title.holder,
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
      warehouse: isClerk ? session.organization : undefined,
      site: undefined,
      commodity: undefined,
      pledged: undefined,
    },
  };
  const filters = getFilters(context, source.filters);
  const [totals, table] = await loadHoldings(filters, signal).then(
    ({ totals, rows, isComplete, height }) => [
      describeTotals(totals),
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
  /** @type {import("./widgets.js").PageLoader<Title>} */
  const loadPage = createLoader(
    { path: "reports/holdings", filters: { ...filters, height, limit: "1000" } },
    signal,
  );
  let page = await loadPage(undefined);
  const rows = [...page.rows];
  while (page.next && rows.length < MAX_LOADED_ROW_COUNT) {
    page = await loadPage(page.next);
    rows.push(...page.rows);
  }
  return { totals, rows, height, isComplete: !page.next };
}

/** @param {Schemas["HoldingTotal"][]} totals */
function describeTotals(totals) {
  const tiles = totals.map(({ commodity, count, bushels, shortfall_count }) => {
    const hasShortfall = Number(shortfall_count) > 0;
    const countText = `${formatNumber(count)} ${Number(count) === 1 ? "title" : "titles"}`;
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
    return createElement("p", { class: "empty" }, "No titles match.");
  }
  const selection = createSelection(context);
  const table = createElement("div");
  const columns = [
    selection.column,
    ...GOODS_COLUMNS,
    createStatusColumn(context),
    createActionColumn(context),
  ];
  /** @param {number} shownCount @param {string} sortLabel @param {number} direction */
  function showRows(shownCount, sortLabel, direction) {
    const getKey = SORT_KEYS[sortLabel] ?? getTitleStatus;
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
          createButton(label, () =>
            showRows(shownCount, label, label === sortLabel ? -direction : 1),
          ),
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
  showRows(FIRST_ROW_COUNT, "Title", 1);
  return createElement(
    "div",
    { class: "messages" },
    createActions(
      selection.actions,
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

/** Returns a column of checkboxes, and the operations on the selected receipts. @param {PageContext} context */
function createSelection({ session, operations }) {
  /** @type {Set<Title>} */
  const selected = new Set();
  const actions = createActions();
  function showActions() {
    const receipts = [...selected];
    const warehouse = receipts[0]?.warehouse;
    const values = {
      warehouse,
      serials: receipts.map((receipt) => receipt.serial).join(", "),
      receipts: receipts.map((receipt) => `${receipt.warehouse}/${receipt.serial}`).join(", "),
    };
    const buttons = [
      receipts.length > 1 &&
        receipts.every((receipt) => receipt.warehouse === warehouse) &&
        operations.createAction("merge_receipts", values, "Merge selected"),
      receipts.length > 0 &&
        operations.createAction("request_loan", values, "Borrow against selected"),
    ];
    actions.replaceChildren(...buttons.flatMap((button) => button || []));
  }
  /** @param {Title} title */
  function createCheckbox(title) {
    const checkbox = createElement("input", {
      type: "checkbox",
      checked: selected.has(title),
      "aria-label": `Select ${title.warehouse}/${title.serial}`,
    });
    checkbox.addEventListener("change", () => {
      selected[checkbox.checked ? "add" : "delete"](title);
      showActions();
    });
    return checkbox;
  }
  /** @type {import("./widgets.js").Column<Title>} */
  const column = [
    "",
    (title) =>
      operations.hasRole("owner") &&
      !("shipment" in title) &&
      title.status === "live" &&
      title.holder === session.organization &&
      createCheckbox(title),
  ];
  return { column, actions };
}
