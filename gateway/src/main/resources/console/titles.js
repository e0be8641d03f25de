import { createElement } from "./dom.js";
import { formatMoney, formatNumber, formatTime, formatWeight } from "./format.js";
import { createFilteredList, selectMember } from "./lists.js";
import { createActions, createBadge, createHeader, createReceiptLink } from "./widgets.js";

/** @typedef {import("./widgets.js").Column<Schemas["Title"]>} TitleColumn */

/** @type {TitleColumn[]} */
const GOODS_COLUMNS = [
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
const STATUS_COLUMN = [
  "Status",
  (title) =>
    createElement(
      "span",
      {},
      createBadge("offer" in title ? "offered" : title.status),
      ` ${["offer" in title ? title.offer?.buyer : title.bank, title.loan, title.credit].filter(Boolean).join(" · ")}`,
    ),
];

/**
 * Returns the buttons for what the user can do with a receipt in its present state.
 * @param {PageContext} context
 * @param {Schemas["Receipt"]} receipt
 */
export function listReceiptActions({ session, operations }, receipt) {
  const { warehouse, serial, offer, quantity } = receipt;
  const key = { warehouse, serial };
  const isHeld = receipt.holder === session.organization && receipt.status === "live";
  const isReleasable =
    receipt.status === "pledged" && receipt.bank === session.organization && !receipt.loan;
  return [
    offer?.buyer === session.organization &&
      operations.createAction(
        "settle_trade",
        { ...key, quantity, price: offer.price, currency: offer.currency },
        "Buy",
      ),
    isReleasable && operations.createAction("release_pledge", key, "Release"),
    isHeld &&
      (offer
        ? operations.createAction("cancel_offer", key, "Cancel offer")
        : operations.createAction("offer_trade", key, "Offer")),
    isHeld && operations.createAction("pledge_receipt", key, "Pledge"),
    isHeld && operations.createAction("transfer_receipt", key, "Transfer"),
    isHeld && operations.createAction("split_receipt", key, "Split"),
    isHeld && operations.createAction("ship_lot", key, "Ship"),
    isHeld && operations.createAction("redeem_receipt", key),
    isHeld &&
      operations.createAction("request_loan", { receipts: `${warehouse}/${serial}` }, "Borrow"),
  ].filter(Boolean);
}

/** @param {PageContext} context @returns {TitleColumn} */
function createActionColumn(context) {
  return [
    "",
    (title) =>
      "shipment" in title
        ? createActions(
            title.status === "live" &&
              title.destination === context.session.organization &&
              context.operations.createAction(
                "deliver_shipment",
                { shipper: title.shipper, shipment: title.shipment },
                "Deliver",
              ),
          )
        : createActions(...listReceiptActions(context, title).slice(0, 2)),
  ];
}

/** @param {PageContext} context */
export async function renderHoldings(context) {
  const { session, operations } = context;
  const isClerk = session.roles.includes("warehouse") && !session.roles.includes("trader");
  const filters = {
    holder: isClerk ? undefined : session.organization,
    warehouse: isClerk ? session.organization : undefined,
    site: undefined,
    commodity: undefined,
    pledged: undefined,
  };
  return [
    createHeader(
      "Holdings",
      "Receipts and bills of lading that are in force.",
      operations.createAction("issue_receipt"),
      operations.createAction("merge_receipts"),
    ),
    await createFilteredList(
      context,
      { path: "reports/holdings", filters },
      [...GOODS_COLUMNS, STATUS_COLUMN, createActionColumn(context)],
      "No titles match.",
    ),
  ];
}

/** @param {PageContext} context */
export async function renderOffers(context) {
  /** @type {import("./widgets.js").Column<Schemas["Receipt"]>[]} */
  const columns = [
    ...GOODS_COLUMNS.filter(([label]) => label !== "Quantity"),
    ["Price", ({ offer }) => offer && formatMoney(offer.price, offer.currency), "number"],
    ["Bank", ({ offer }) => offer?.bank],
    ["Expires", ({ offer }) => formatTime(offer?.expires)],
    createActionColumn(context),
  ];
  return [
    createHeader("Offers", "When you buy, the receipt and the cash move together."),
    await createFilteredList(
      context,
      { path: "reports/offers", filters: { buyer: context.session.organization } },
      columns,
      "There are no open offers.",
    ),
  ];
}

/** @param {PageContext} context */
export async function renderCollateral(context) {
  const filters = { bank: selectMember(context.session, "bank"), holder: undefined };
  return [
    createHeader("Collateral", "Titles that are pledged or presented to a bank."),
    await createFilteredList(
      context,
      { path: "reports/collateral", filters },
      [...GOODS_COLUMNS, STATUS_COLUMN, createActionColumn(context)],
      "The bank controls no titles.",
    ),
  ];
}

/** @param {PageContext} context */
export async function renderShipments(context) {
  /** @type {import("./widgets.js").Column<Schemas["Shipment"]>[]} */
  const columns = [
    ["Shipment", (bill) => bill.shipment],
    ["From receipt", createReceiptLink],
    ["Destination", (bill) => `${bill.destination}, ${bill.destination_site}`],
    ["Commodity", (bill) => bill.commodity],
    ["Quantity", (bill) => formatWeight(bill.quantity, bill.unit), "number"],
    ["Loss", (bill) => bill.loss && formatWeight(bill.loss, bill.unit), "number"],
    ["Holder", (bill) => bill.holder],
    STATUS_COLUMN,
    createActionColumn(context),
  ];
  const filters = { shipper: selectMember(context.session, "shipper") };
  return [
    createHeader("Shipments", "A shipper's bills of lading."),
    await createFilteredList(
      context,
      {
        path: "queries/list_shipments",
        filters,
        rowsName: "shipments",
        cursorNames: ["from", "next_from"],
      },
      columns,
      "There are no shipments.",
    ),
  ];
}
