import { formatReceiptName } from "../ui/format.js";
import { createActions } from "../ui/widgets.js";
import { findOpenOffer } from "./titles.js";

/** @param {PageContext["operations"]} operations @param {Schemas["Receipt"]} receipt */
export function canBuy(operations, receipt) {
  const offer = findOpenOffer(receipt);
  return offer !== undefined && operations.actsFor(offer.buyer, offer.buyer_customer);
}

/** A buyer states the goods and the price that it has read. @param {Schemas["Receipt"]} receipt */
export function getPurchaseValues({
  warehouse,
  serial,
  quantity,
  unit,
  commodity,
  grade,
  site,
  offer,
}) {
  return {
    ...{ warehouse, serial, quantity, unit, commodity, grade, site },
    price: offer?.price ?? undefined,
    currency: offer?.currency,
    customer: offer?.buyer_customer,
  };
}

/**
 * Returns the buttons for what the user can do with a receipt in its present state.
 * @param {PageContext} context
 * @param {Schemas["Receipt"]} receipt
 */
export function listReceiptActions({ session, operations }, receipt) {
  const { warehouse, serial, customer } = receipt;
  const key = { warehouse, serial, customer };
  const isHeld = operations.actsFor(receipt.holder, customer) && receipt.status === "live";
  const isReleasable =
    receipt.status === "pledged" && receipt.bank === session.organization && !receipt.loan;
  return [
    canBuy(operations, receipt) &&
      operations.createAction("settle_trade", getPurchaseValues(receipt), "Buy"),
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
      operations.createAction(
        "request_loan",
        { receipts: formatReceiptName(receipt), customer },
        "Borrow",
      ),
    receipt.status === "live" &&
      warehouse === session.organization &&
      operations.createAction("request_correction", key, "Correct"),
  ].filter(Boolean);
}

/** @param {PageContext} context @param {Schemas["Shipment"]} bill */
function listShipmentActions(
  { operations },
  { shipper, shipment, holder, customer, destination, status },
) {
  const [isShipper, isDestination] = [shipper, destination].map((name) => operations.actsFor(name));
  const isHolder = operations.actsFor(holder, customer);
  const key = { shipper, shipment, customer: isHolder ? customer : undefined };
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

/** @param {PageContext} context @returns {import("./titles.js").TitleColumn} */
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
