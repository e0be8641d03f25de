import { createElement } from "./dom.js";
import { formatLabel, formatWeight } from "./format.js";
import { createFilteredList, createLoader, getFilters, selectMember } from "./lists.js";
import {
  createActions,
  createCard,
  createHeader,
  createNotice,
  createPagedTable,
  createStack,
} from "./widgets.js";

const WEIGHT_NAMES = /** @type {const} */ ([
  "opening",
  "issued",
  "delivered",
  "redeemed",
  "shipped",
  "adjusted",
  "corrected",
]);

/** @typedef {import("./widgets.js").Column<Schemas["DailyPosition"]>} PositionColumn */

/** @param {Schemas["DailyPosition"]} position */
function describeClosing({ closing, receipted, shortfall = "0" }) {
  return createStack(
    formatWeight(closing),
    receipted && `Receipted ${formatWeight(receipted)}`,
    Number(shortfall) > 0 &&
      createElement("strong", { class: "bad-text" }, `Short by ${formatWeight(shortfall)}`),
  );
}

/** @param {PageContext} context */
export async function renderStock(context) {
  const { session, operations } = context;
  const filters = {
    warehouse: selectMember(session, "warehouse"),
    date: undefined,
    site: undefined,
    time_zone: Intl.DateTimeFormat().resolvedOptions().timeZone,
  };
  const { warehouse = session.organization, height } = getFilters(context, filters);
  const isOwn = warehouse === session.organization;
  /** @type {PositionColumn[]} */
  const positionColumns = [
    ["Site", (row) => createStack(row.site, `${row.commodity}, in ${row.unit}`)],
    ...WEIGHT_NAMES.map(
      (name) =>
        /** @type {PositionColumn} */ ([
          formatLabel(name),
          (row) => row[name] && formatWeight(row[name]),
          "number",
        ]),
    ),
    ["Closing", describeClosing, "number"],
    [
      "",
      ({ site, commodity }) =>
        createActions(
          isOwn && operations.createAction("adjust_stock", { site, commodity }, "Adjust"),
        ),
    ],
  ];
  /** @type {import("./widgets.js").Column<Schemas["Site"]>[]} */
  const siteColumns = [
    ["Site", (row) => row.site],
    ["Location", (row) => row.location, "wrap"],
    ["License", (row) => row.license, "wrap"],
    ["Unit", (row) => row.unit],
    ["", ({ site }) => createActions(isOwn && operations.createAction("issue_receipt", { site }))],
  ];
  const loadSites = createLoader(
    {
      path: "queries/list_sites",
      filters: { warehouse },
      rowsName: "sites",
      cursorNames: ["from_site", "next_site"],
    },
    context.signal,
  );
  return [
    createHeader(
      "Stock",
      "A warehouse's position for one day, by default today.",
      operations.createAction("register_site"),
    ),
    await createFilteredList(
      context,
      {
        path: "reports/daily_position",
        filters,
        serverDefaults: { warehouse: session.organization, time_zone: "UTC" },
      },
      positionColumns,
      "The warehouse has no stock.",
    ),
    createCard(
      "Sites",
      // `list_sites` is a query, which reads only the latest state.
      height
        ? createNotice("Only the current sites can be listed. Clear Height to see them.")
        : await createPagedTable(siteColumns, loadSites, "The warehouse has no sites."),
    ),
  ];
}
