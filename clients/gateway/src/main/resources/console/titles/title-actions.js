import { createActions } from "../ui/widgets.js";
import { findOpenOffer } from "./titles.js";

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
