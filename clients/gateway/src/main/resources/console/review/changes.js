import { describeReplacement } from "../titles/corrections.js";
import { isInForce } from "../titles/titles.js";
import { subtractWeights } from "../titles/weights.js";
import { createElement } from "../ui/dom.js";
import {
  formatLabel,
  formatMoney,
  formatNumber,
  formatOffer,
  formatParty,
  formatReceiptName,
  formatWeight,
} from "../ui/format.js";
import { createTable } from "../ui/tables.js";
import { createLines, createSecret } from "../ui/widgets.js";
import { describeFields } from "./record-fields.js";

const SITE_UNIT = "in the site's unit";

/** @typedef {Record<string, string>} Fields */
/** @typedef {{serials?: string[], difference?: string}} GrainResult */

/**
 * Describes the changes of a transaction, in the units that its user entered.
 * @param {{changes: Schemas["Change"][], result?: unknown}} effects @param {boolean} isPreview
 */
export function describeChanges({ changes, result }, isPreview) {
  const { serials, difference } = /** @type {GrainResult} */ (result ?? {});
  // The contract derives serials from the transaction ID, which the submission does not share.
  const provisionalSerials = (isPreview && serials) || [];
  const table = createTable(
    [
      ["Record", ([label]) => label, "wrap"],
      ["Change", ([, description]) => description, "wrap"],
    ],
    changes
      .filter((change) => !isBookkeeping(change))
      .flatMap((change) => [
        describeChange(
          isPreview ? omitDepositId(change) : change,
          changes,
          provisionalSerials,
          difference,
        ),
        ...describeAcceptedOutturn(change),
      ]),
  );
  table.classList.add("long-list");
  return table;
}

/** A deposit is named by its transaction's ID, which the submission does not share. @param {Schemas["Change"]} change */
function omitDepositId(change) {
  const { deposit: _, ...value } = change.value ?? {};
  return change.key.startsWith("deposit/") && change.value ? { ...change, value } : change;
}

/** These records only make concurrent transactions conflict. @param {Schemas["Change"]} change */
function isBookkeeping({ key }) {
  return key.startsWith("account-debit/");
}

/**
 * @param {Schemas["Change"]} change @param {Schemas["Change"][]} changes
 * @param {string[]} provisionalSerials @param {string | undefined} stockDifference
 * @returns {[string, Content]}
 */
function describeChange(
  { key, kind, value, amount },
  changes,
  provisionalSerials,
  stockDifference,
) {
  const type = key.split("/")[0] ?? "";
  if (!value) {
    return [
      key,
      {
        write: "Written",
        delete: "Deleted",
        add: amount === null ? "A confidential payment" : `${amount} of the smallest unit added`,
      }[kind],
    ];
  }
  const fields = /** @type {Fields} */ (value);
  if (kind === "add" && (type === "account" || type === "balance")) {
    const sibling = changes.find(
      (other) =>
        other.value?.site === fields.site &&
        other.value?.warehouse === fields.warehouse &&
        other.value?.unit,
    );
    return describeDelta(fields, String(sibling?.value?.unit ?? SITE_UNIT));
  }
  if (type === "balance") {
    const total = formatWeight(fields.quantity ?? "", SITE_UNIT);
    return [
      `Stock of ${formatStockName(fields)}`,
      `${stockDifference ? describeStockDelta(stockDifference) : "Set"} to ${total}`,
    ];
  }
  if (type === "adjustment") {
    return [
      `Sum of all adjustments of ${formatStockName(fields)}`,
      `${formatWeight(fields.quantity ?? "", SITE_UNIT)}, earlier ones included`,
    ];
  }
  if (type === "receipt") {
    const receipt = /** @type {Schemas["Receipt"]} */ (value);
    const label = provisionalSerials.includes(receipt.serial)
      ? `New receipt of ${receipt.warehouse}`
      : `Receipt ${receipt.warehouse}/${receipt.serial}`;
    return [label, describeTitle(receipt)];
  }
  if (type === "shipment") {
    const bill = /** @type {Schemas["Shipment"]} */ (value);
    return [`Bill of lading ${bill.shipper}/${bill.shipment}`, describeTitle(bill)];
  }
  if (type === "lot") {
    return [`Ticket ${fields.ticket}`, describeLot(/** @type {Schemas["Lot"]} */ (value))];
  }
  if (type === "correction") {
    const correction = /** @type {Schemas["Correction"]} */ (value);
    return [`Correction ${correction.correction}`, describeCorrection(correction)];
  }
  return [formatLabel(type.replaceAll("-", " ")), describeFields(value)];
}

/** @param {Fields} fields @param {string} unit @returns {[string, Content]} */
function describeDelta(fields, unit) {
  const { delta = "", bank, account, currency } = fields;
  const owner = formatParty(fields.owner, fields.customer);
  if (currency === undefined) {
    return [`Stock of ${formatStockName(fields)}`, describeStockDelta(delta, unit)];
  }
  if (delta === null) {
    return ["Cash", `A confidential payment changes account ${account} of ${owner} at ${bank}`];
  }
  const isDecrease = delta.startsWith("-");
  const money = formatMoney(removeSign(delta), currency);
  return [
    "Cash",
    createElement(
      "span",
      {},
      `${owner} ${isDecrease ? "pays" : "receives"} `,
      createSecret(money),
      ` ${isDecrease ? "from" : "in"} account ${account} at ${bank}`,
    ),
  ];
}

/** @param {Fields} fields */
function formatStockName({ commodity, warehouse, site }) {
  return `${commodity} at ${warehouse}/${site}`;
}

/** @param {string} delta @param {string} [unit] */
function describeStockDelta(delta, unit) {
  return `${delta.startsWith("-") ? "Decreases" : "Increases"} by ${formatWeight(removeSign(delta), unit)}`;
}

/** @param {string} decimal */
function removeSign(decimal) {
  return decimal.replace(/^[-+]/, "");
}

/** @param {Schemas["Title"]} title */
function describeTitle(title) {
  const { quantity, unit, bushels, commodity, grade, status, holder, bank } = title;
  return [
    `${formatWeight(quantity, unit)} (${formatNumber(bushels)} bu) of ${commodity}, grade ${grade}`,
    "shipment" in title ? `from ${title.warehouse}/${title.site}` : `at ${title.site}`,
    isInForce(title) && `held by ${formatParty(holder, title.customer)}`,
    status !== "live" && (bank ? `${status} to ${bank}` : status),
    "offer" in title && title.offer && `offered for ${formatOffer(title, title.offer)}`,
    "destination" in title && `bound for ${title.destination}/${title.destination_site}`,
    "tolerance" in title && `tolerance ${title.tolerance}%`,
    "outturn" in title && title.outturn && `outturn ${formatWeight(title.outturn, unit)}`,
    "loss" in title && title.loss && describeLoss(title.loss, unit),
    title.documents && `documents ${title.documents.map(({ name }) => name).join(", ")}`,
    title.loan && `loan ${title.loan}`,
    title.credit && `credit ${title.credit}`,
  ]
    .filter(Boolean)
    .join("; ");
}

/** @param {Schemas["Change"]} change @returns {[string, string][]} */
function describeAcceptedOutturn({ value }) {
  const bill = /** @type {Schemas["Shipment"] | undefined} */ (value);
  if (!bill?.accepted_outturn || !isInForce(bill)) {
    return [];
  }
  const { quantity, unit, grade } = bill.accepted_outturn;
  const gradeText = grade === bill.grade ? grade : `${grade} instead of ${bill.grade}`;
  const loss = describeLoss(subtractWeights(bill, bill.accepted_outturn), bill.unit);
  return [["Accepted outturn", `${formatWeight(quantity, unit)}, grade ${gradeText}; ${loss}`]];
}

/** @param {string} loss @param {string} unit */
export function describeLoss(loss, unit) {
  return `${loss.startsWith("-") ? "gain" : "loss"} ${formatWeight(removeSign(loss), unit)}`;
}

/** @param {Schemas["Lot"]} lot */
function describeLot({ gross, tare, moisture, quantity, unit }) {
  const moistureText = moisture ? `moisture ${moisture}%` : "no moisture given, so no shrink";
  return `Gross ${formatWeight(gross, unit)}, tare ${formatWeight(tare, unit)}, ${moistureText}: net ${formatWeight(quantity, unit)}`;
}

/** @param {Schemas["Lot"]} lot */
export function summarizeLot({ ticket, quantity, unit, commodity, serial }) {
  return `ticket ${ticket}, net ${formatWeight(quantity, unit)} of ${commodity}, receipt ${serial}`;
}

/** @param {Schemas["Correction"]} correction */
function describeCorrection(correction) {
  const { status, holder, reason, replacement } = correction;
  const effect = `voids receipt ${formatReceiptName(correction)}`;
  return createLines(
    status === "requested" ? `If ${holder} approves, this ${effect}.` : `Status: ${status}`,
    replacement ? `Replacement: ${describeReplacement(correction)}` : "No receipt replaces it.",
    `Reason: ${reason}`,
  );
}
