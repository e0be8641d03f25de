import { formatLabel, formatMoney, formatNumber, formatOffer, formatWeight } from "./format.js";
import { isInForce } from "./titles.js";
import { createTable } from "./widgets.js";

/** @typedef {Record<string, string>} Fields */

/**
 * Describes the changes of a transaction, in the units that its user entered.
 * @param {Schemas["Change"][]} changes
 */
export function describeChanges(changes) {
  return createTable(
    [
      ["Record", ([label]) => label, "wrap"],
      ["Change", ([, description]) => description, "wrap"],
    ],
    changes.map((change) => describeChange(change, changes)),
  );
}

/** @param {Schemas["Change"]} change @param {Schemas["Change"][]} changes @returns {[string, string]} */
function describeChange({ key, kind, value, amount }, changes) {
  const type = key.split("/")[0] ?? "";
  if (!value) {
    return [
      key,
      { write: "Written", delete: "Deleted", add: `${amount} of the smallest unit added` }[kind],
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
    return describeDelta(fields, String(sibling?.value?.unit ?? "in the site's unit"));
  }
  if (type === "receipt") {
    const receipt = /** @type {Schemas["Receipt"]} */ (value);
    return [`Receipt ${receipt.warehouse}/${receipt.serial}`, describeTitle(receipt)];
  }
  if (type === "shipment") {
    const bill = /** @type {Schemas["Shipment"]} */ (value);
    return [`Bill of lading ${bill.shipper}/${bill.shipment}`, describeTitle(bill)];
  }
  if (type === "lot") {
    return [`Ticket ${fields.ticket}`, describeLot(/** @type {Schemas["Lot"]} */ (value))];
  }
  return [formatLabel(type.replaceAll("-", " ")), describeFields(value)];
}

/** @param {Fields} fields @param {string} unit @returns {[string, string]} */
function describeDelta(
  { delta = "", bank, owner, account, currency, warehouse, site, commodity },
  unit,
) {
  const isDecrease = delta.startsWith("-");
  const magnitude = delta.replace(/^[-+]/, "");
  if (currency === undefined) {
    return [
      `Stock of ${commodity} at ${warehouse}/${site}`,
      `${isDecrease ? "Decreases" : "Increases"} by ${formatWeight(magnitude, unit)}`,
    ];
  }
  const money = formatMoney(magnitude, currency);
  return [
    "Cash",
    `${owner} ${isDecrease ? `pays ${money} from` : `receives ${money} in`} account ${account} at ${bank}`,
  ];
}

/** @param {Schemas["Title"]} title */
function describeTitle(title) {
  const { quantity, unit, bushels, commodity, grade, status, holder, bank } = title;
  return [
    `${formatWeight(quantity, unit)} (${formatNumber(bushels)} bu) of ${commodity}, grade ${grade}`,
    isInForce(title) && `held by ${holder}`,
    status !== "live" && (bank ? `${status} to ${bank}` : status),
    "offer" in title && title.offer && `offered for ${formatOffer(title.offer)}`,
    "destination" in title && `bound for ${title.destination}/${title.destination_site}`,
    "loss" in title && title.loss && `loss ${formatWeight(title.loss, unit)}`,
  ]
    .filter(Boolean)
    .join("; ");
}

/** @param {Schemas["Lot"]} lot */
function describeLot({ gross, tare, moisture, quantity, unit }) {
  const moistureText = moisture ? `moisture ${moisture}%` : "no moisture given, so no shrink";
  return `Gross ${formatWeight(gross, unit)}, tare ${formatWeight(tare, unit)}, ${moistureText}: net ${formatWeight(quantity, unit)}`;
}

/** @param {unknown} value @returns {string} */
function describeFields(value) {
  if (Array.isArray(value)) {
    return value.map((item) => `(${describeFields(item)})`).join(", ") || "none";
  }
  if (typeof value === "object" && value !== null) {
    return Object.entries(value)
      .filter(([name]) => name !== "kind")
      .map(([name, field]) => `${formatLabel(name)}: ${describeFields(field)}`)
      .join(" · ");
  }
  return /^-?\d+\.\d+$/.test(String(value)) ? formatNumber(String(value)) : String(value);
}
