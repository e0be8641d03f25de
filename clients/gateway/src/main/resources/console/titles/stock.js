import { createFilteredList, getFilters, selectMember } from "../lists/lists.js";
import { createElement } from "../ui/dom.js";
import { formatWeight, TIME_ZONE } from "../ui/format.js";
import { createPagedTable } from "../ui/tables.js";
import {
  createActions,
  createCard,
  createHeader,
  createLines,
  createNotice,
  createStack,
} from "../ui/widgets.js";
import { createSiteLoader } from "./sites.js";

const MOVEMENTS = /** @type {const} */ ([
  ["issued", "Issued"],
  ["delivered", "Delivered"],
  ["redeemed", "Loaded out"],
  ["shipped", "Shipped"],
  ["adjusted", "Adjusted"],
  ["corrected", "Corrected"],
]);

/** @typedef {import("../ui/tables.js").Column<Schemas["DailyPosition"]>} PositionColumn */

/** @param {Schemas["DailyPosition"]} position */
function describeClosing({ closing, receipted, shortfall = "0" }) {
  return createStack(
    formatWeight(closing),
    receipted && `Receipted ${formatWeight(receipted)}`,
    Number(shortfall) > 0 &&
      createElement("strong", { class: "bad-text" }, `Short by ${formatWeight(shortfall)}`),
  );
}

/** @param {Schemas["DailyPosition"]} position */
function describeMovements(position) {
  const lines = MOVEMENTS.flatMap(([name, label]) => {
    const weight = position[name] ?? "0";
    const sign = Number(weight) > 0 ? "+" : "";
    return Number(weight) === 0 ? [] : `${label} ${sign}${formatWeight(weight)}`;
  });
  return lines.length > 0 ? createLines(...lines) : "None";
}

/** @param {PageContext} context */
export async function renderStock(context) {
  const { session, operations } = context;
  const filters = {
    warehouse: selectMember(session, "warehouse"),
    date: undefined,
    site: undefined,
    time_zone: TIME_ZONE,
  };
  const { warehouse = session.organization, height } = getFilters(context, filters);
  const isOwn = warehouse === session.organization;
  /** @type {PositionColumn[]} */
  const positionColumns = [
    ["Site", (row) => createStack(row.site, `${row.commodity}, in ${row.unit}`)],
    ["Opening", (row) => formatWeight(row.opening), "number"],
    ["Movements", describeMovements, "number"],
    ["Closing", describeClosing, "number"],
    [
      "",
      ({ site, commodity }) =>
        createActions(
          isOwn && operations.createAction("adjust_stock", { site, commodity }, "Adjust"),
        ),
    ],
  ];
  /** @type {import("../ui/tables.js").Column<Schemas["Site"]>[]} */
  const siteColumns = [
    ["Site", (row) => row.site],
    ["Location", (row) => row.location, "wrap"],
    ["License", (row) => row.license, "wrap"],
    ["Unit", (row) => row.unit],
    ["", ({ site }) => createActions(isOwn && operations.createAction("issue_receipt", { site }))],
  ];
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
        : await createPagedTable(
            siteColumns,
            createSiteLoader(warehouse, context.signal),
            "The warehouse has no sites.",
          ),
    ),
  ];
}
