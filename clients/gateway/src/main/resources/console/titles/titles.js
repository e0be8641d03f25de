import { createElement } from "../ui/dom.js";
import { formatNumber, formatWeight, hasPassed } from "../ui/format.js";
import { createBadge, createParty, createReceiptLink, createStack } from "../ui/widgets.js";

/** @typedef {import("../ui/tables.js").Column<Schemas["Title"]>} TitleColumn */

/** @type {TitleColumn[]} */
export const GOODS_COLUMNS = [
  [
    "Title",
    (title) =>
      "shipment" in title ? `Bill ${title.shipper}/${title.shipment}` : createReceiptLink(title),
  ],
  ["Site", (title) => title.site],
  ["Commodity", (title) => title.commodity],
  ["Grade", (title) => title.grade],
  ["Quantity", (title) => formatWeight(title.quantity, title.unit), "number"],
  ["Bushels", (title) => formatNumber(title.bushels), "number"],
  ["Holder", (title) => createParty(title.holder, title.customer)],
];

/** @type {TitleColumn} */
export const COMMODITY_COLUMN = [
  "Commodity",
  ({ commodity, grade }) => createStack(commodity, grade && `Grade ${grade}`),
];

/** @param {{status?: string}} title */
export function isInForce({ status = "" }) {
  return ["live", "pledged", "presented"].includes(status);
}

/** @param {Schemas["Title"]} title @param {number} [timeMs] */
export function findOpenOffer(title, timeMs) {
  return "offer" in title && title.offer && !hasPassed(title.offer.expires, timeMs)
    ? title.offer
    : undefined;
}

/** @param {Schemas["Title"]} title @param {number} timeMs */
export function getTitleStatus(title, timeMs) {
  return findOpenOffer(title, timeMs) ? "offered" : title.status;
}

/** @param {PageContext} context @returns {TitleColumn} */
export function createStatusColumn({ timeMs }) {
  return ["Status", (title) => describeStatus(title, timeMs)];
}

/** @param {Schemas["Title"]} title @param {number} timeMs */
function describeStatus(title, timeMs) {
  const offer = findOpenOffer(title, timeMs);
  return createElement(
    "div",
    { class: "stack" },
    createElement(
      "span",
      {},
      createBadge(getTitleStatus(title, timeMs)),
      ` ${[offer?.buyer ?? title.bank, title.loan, title.credit].filter(Boolean).join(" · ")}`,
    ),
    "offer" in title && !offer && createElement("small", {}, "The offer has expired"),
    describeShortfall(title),
  );
}

/** @param {Schemas["Title"]} title */
export function describeShortfall(title) {
  return (
    "site_shortfall" in title &&
    title.site_shortfall &&
    createElement(
      "small",
      { class: "bad-text" },
      `Site is short by ${formatWeight(title.site_shortfall, title.unit)}`,
    )
  );
}
