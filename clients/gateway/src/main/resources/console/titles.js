import { createElement } from "./dom.js";
import { formatMoney, formatNumber, formatTime, formatWeight, hasPassed } from "./format.js";
import { createFilteredList, listParameters, selectMember } from "./lists.js";
import {
  createActions,
  createBadge,
  createHeader,
  createReceiptLink,
  createStack,
} from "./widgets.js";

/** @typedef {import("./widgets.js").Column<Schemas["Title"]>} TitleColumn */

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
  ["Holder", (title) => title.holder],
];

/** @type {TitleColumn} */
const COMMODITY_COLUMN = [
  "Commodity",
  ({ commodity, grade }) => createStack(commodity, grade && `Grade ${grade}`),
];

/** @param {{status?: string}} title */
export function isInForce({ status = "" }) {
  return ["live", "pledged", "presented"].includes(status);
}

/** @param {Schemas["Title"]} title @param {number} [timeMs] */
function findOpenOffer(title, timeMs) {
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
function describeShortfall(title) {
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

/**
 * Returns the buttons for what the user can do with a receipt in its present state.
 * @param {PageContext} context
 * @param {Schemas["Receipt"]} receipt
 */
export function listReceiptActions({ session, operations }, receipt) {
  const { warehouse, serial, offer, quantity, unit, commodity, grade, site } = receipt;
  const key = { warehouse, serial };
  const isHeld = receipt.holder === session.organization && receipt.status === "live";
  const isReleasable =
    receipt.status === "pledged" && receipt.bank === session.organization && !receipt.loan;
  return [
    offer &&
      findOpenOffer(receipt)?.buyer === session.organization &&
      operations.createAction(
        "settle_trade",
        {
          ...key,
          quantity,
          unit,
          commodity,
          grade,
          site,
          bank: offer.bank,
          price: offer.price ?? undefined,
          currency: offer.currency,
        },
        "Buy",
      ),
    isReleasable && operations.createAction("release_pledge", key, "Release"),
    isHeld &&
      (findOpenOffer(receipt)
        ? operations.createAction("cancel_offer", key, "Cancel offer")
        : operations.createAction("offer_trade", key, "Offer")),
    isHeld && operations.createAction("pledge_receipt", key, "Pledge"),
    isHeld && operations.createAction("transfer_receipt", key, "Transfer"),
    isHeld && operations.createAction("split_receipt", key, "Split"),
    isHeld && operations.createAction("ship_lot", key, "Ship"),
    isHeld && operations.createAction("redeem_receipt", key),
    isHeld &&
      operations.createAction("request_loan", { receipts: `${warehouse}/${serial}` }, "Borrow"),
    receipt.status === "live" &&
      warehouse === session.organization &&
      operations.createAction("request_correction", key, "Correct"),
  ].filter(Boolean);
}

/** @param {PageContext} context @param {Schemas["Shipment"]} bill */
function listShipmentActions(
  { session, operations },
  { shipper, shipment, holder, destination, status },
) {
  const key = { shipper, shipment };
  const [isShipper, isHolder, isDestination] = [shipper, holder, destination].map(
    (name) => name === session.organization,
  );
  return [
    status === "requested" &&
      isShipper &&
      operations.createAction("accept_shipment", key, "Accept"),
    status === "requested" &&
      (isShipper || isHolder) &&
      operations.createAction("cancel_shipment", key, isHolder ? "Withdraw" : "Decline"),
    status === "live" &&
      isDestination &&
      operations.createAction("deliver_shipment", key, "Deliver"),
    status === "live" &&
      isHolder &&
      operations.createAction("accept_outturn", key, "Accept outturn"),
  ];
}

/** @param {PageContext} context @returns {TitleColumn} */
export function createActionColumn(context) {
  return [
    "",
    (title) =>
      createActions(
        ...("shipment" in title
          ? listShipmentActions(context, title)
          : listReceiptActions(context, title).slice(0, 2)),
      ),
  ];
}

/** @param {PageContext} context */
export async function renderOffers(context) {
  /** @type {import("./widgets.js").Column<Schemas["Receipt"]>[]} */
  const columns = [
    ["Receipt", createReceiptLink],
    ["Site", (receipt) => createStack(receipt.site, describeShortfall(receipt)), "wrap"],
    COMMODITY_COLUMN,
    ["Bushels", ({ bushels }) => formatNumber(bushels), "number"],
    ["Seller", ({ holder }) => holder],
    ["Buyer", ({ offer }) => offer?.buyer],

    [
      "Price",
      ({ offer }) =>
        offer && createStack(formatMoney(offer.price, offer.currency), `at ${offer.bank}`),
      "number",
    ],
    [
      "Expires",
      ({ offer, correction }) =>
        offer &&
        createStack(
          hasPassed(offer.expires, context.timeMs)
            ? createBadge("expired")
            : formatTime(offer.expires),
          correction && `Correction ${correction} is requested`,
        ),
      "wrap",
    ],
    createActionColumn(context),
  ];
  const { organization } = context.session;
  const path = "reports/offers";
  // Version 3 of grain, which runs until an upgrade is activated, selects offers only by buyer.
  const hasPartyFilter = listParameters(context, path).some(({ name }) => name === "party");
  return [
    createHeader("Offers", "When you buy, the receipt and the cash move together."),
    await createFilteredList(
      context,
      hasPartyFilter
        ? { path, filters: { party: organization, seller: undefined, buyer: undefined } }
        : { path, filters: { buyer: organization }, serverDefaults: { buyer: organization } },
      columns,
      hasPartyFilter
        ? "No open offers match."
        : "There are no open offers to this buyer. Holdings shows a seller's offers.",
    ),
  ];
}

/** @param {PageContext} context */
export async function renderCollateral(context) {
  const { organization } = context.session;
  const source =
    selectMember(context.session, "bank") === organization
      ? {
          path: "reports/collateral",
          filters: { bank: organization, holder: undefined },
          serverDefaults: { bank: organization },
        }
      : {
          path: "reports/holdings",
          filters: { holder: organization, bank: undefined, pledged: "true" },
        };
  return [
    createHeader("Collateral", "Titles that are pledged or presented to a bank."),
    await createFilteredList(
      context,
      source,
      [...GOODS_COLUMNS, createStatusColumn(context), createActionColumn(context)],
      "No titles match.",
    ),
  ];
}

/** @param {PageContext} context */
export async function renderShipments(context) {
  /** @type {import("./widgets.js").Column<Schemas["Shipment"]>[]} */
  const columns = [
    [
      "Shipment",
      (bill) =>
        createStack(
          `${bill.shipper}/${bill.shipment}`,
          createElement("span", {}, "From ", createReceiptLink(bill)),
        ),
      "wrap",
    ],
    ["Destination", (bill) => `${bill.destination}, ${bill.destination_site}`, "wrap"],
    COMMODITY_COLUMN,
    [
      "Quantity",
      ({ quantity, unit, loss, tolerance, accepted_outturn: accepted }) =>
        createStack(
          formatWeight(quantity, unit),
          accepted &&
            `Accepted ${formatWeight(accepted.quantity, accepted.unit)}, grade ${accepted.grade}`,
          tolerance && `Tolerance ${tolerance}%`,
          loss && `Loss ${formatWeight(loss, unit)}`,
        ),
      "number",
    ],
    ["Holder", (bill) => bill.holder],
    createStatusColumn(context),
    createActionColumn(context),
  ];
  const filters = { party: context.session.organization, shipper: undefined, status: undefined };
  return [
    createHeader("Shipments", "Bills of lading that a member holds, carries or receives."),
    await createFilteredList(
      context,
      { path: "reports/shipments", filters },
      columns,
      "No shipments match.",
    ),
  ];
}
