import { createFilteredList } from "../lists/lists.js";
import { describeLoss } from "../review/changes.js";
import { createElement } from "../ui/dom.js";
import { formatLabel, formatWeight } from "../ui/format.js";
import { createHeader, createParty, createReceiptLink, createStack } from "../ui/widgets.js";
import { createDocumentButton } from "./documents.js";
import { createActionColumn } from "./title-actions.js";
import { COMMODITY_COLUMN, createStatusColumn } from "./titles.js";

/** @param {PageContext} context */
export async function renderShipments(context) {
  const filters = {
    party: context.session.organization,
    shipper: undefined,
    status: undefined,
    customer: undefined,
  };
  return [
    createHeader("Shipments", "Bills of lading that a member holds, carries or receives."),
    await createFilteredList(
      context,
      { path: "reports/shipments", filters },
      createShipmentColumns(context),
      "No shipments match.",
    ),
  ];
}

/** @param {PageContext} context @returns {import("../ui/tables.js").Column<Schemas["Shipment"]>[]} */
export function createShipmentColumns(context) {
  return [
    [
      "Shipment",
      (bill) =>
        createStack(
          `${bill.shipper}/${bill.shipment}`,
          createElement("span", {}, "From ", createReceiptLink(bill)),
          createDocumentButton(bill.documents),
        ),
      "wrap",
    ],
    ["Destination", (bill) => `${bill.destination}, ${bill.destination_site}`, "wrap"],
    COMMODITY_COLUMN,
    [
      "Quantity",
      ({ quantity, unit, outturn, loss, tolerance, accepted_outturn: accepted }) =>
        createStack(
          formatWeight(quantity, unit),
          accepted &&
            `Accepted ${formatWeight(accepted.quantity, accepted.unit)}, grade ${accepted.grade}`,
          tolerance && `Tolerance ${tolerance}%`,
          outturn && `Outturn ${formatWeight(outturn, unit)}`,
          loss && formatLabel(describeLoss(loss, unit)),
        ),
      "number",
    ],
    ["Holder", (bill) => createParty(bill.holder, bill.customer)],
    createStatusColumn(context),
    createActionColumn(context),
  ];
}
