import { createFilteredList, listParameters } from "../lists/lists.js";
import {
  formatMoney,
  formatNumber,
  formatPricePerBushel,
  formatTime,
  hasPassed,
} from "../ui/format.js";
import {
  createBadge,
  createHeader,
  createParty,
  createReceiptLink,
  createStack,
} from "../ui/widgets.js";
import { createOfferSelection } from "./selection.js";
import { createActionColumn } from "./title-actions.js";
import { COMMODITY_COLUMN, describeShortfall } from "./titles.js";

/** @param {PageContext} context */
export async function renderOffers(context) {
  const selection = createOfferSelection(context);
  const { organization } = context.session;
  const path = "reports/offers";
  // Version 3 of grain, which runs until an upgrade is activated, selects offers only by buyer.
  const hasPartyFilter = listParameters(context, path).some(({ name }) => name === "party");
  return [
    createHeader(
      "Offers",
      "When you buy, the receipt and the cash move together.",
      selection.element,
    ),
    await createFilteredList(
      context,
      hasPartyFilter
        ? {
            path,
            filters: {
              party: organization,
              seller: undefined,
              buyer: undefined,
              customer: undefined,
            },
          }
        : { path, filters: { buyer: organization }, serverDefaults: { buyer: organization } },
      createOfferColumns(context, selection),
      hasPartyFilter
        ? "No open offers match."
        : "There are no open offers to this buyer. Holdings shows a seller's offers.",
    ),
  ];
}

/** @param {PageContext} context @param {import("./selection.js").ReceiptSelection} selection @returns {import("../ui/tables.js").Column<Schemas["Receipt"]>[]} */
export function createOfferColumns(context, selection) {
  return [
    selection.column,
    ["Receipt", createReceiptLink],
    ["Site", (receipt) => createStack(receipt.site, describeShortfall(receipt)), "wrap"],
    COMMODITY_COLUMN,
    ["Bushels", ({ bushels }) => formatNumber(bushels), "number"],
    ["Seller", ({ holder, customer }) => createParty(holder, customer)],
    ["Buyer", ({ offer }) => createParty(offer?.buyer, offer?.buyer_customer)],

    [
      "Price",
      (receipt) =>
        receipt.offer &&
        createStack(
          formatMoney(receipt.offer.price, receipt.offer.currency),
          formatPricePerBushel(receipt),
          `at ${receipt.offer.bank}`,
        ),
      "secret",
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
}
