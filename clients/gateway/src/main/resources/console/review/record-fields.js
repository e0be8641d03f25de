import { createElement } from "../ui/dom.js";
import {
  CONFIDENTIAL,
  DECIMAL_FIELD_NAMES,
  formatLabel,
  formatNumber,
  formatReceiptName,
  formatTime,
  formatWeight,
  TIME_FIELD_NAMES,
} from "../ui/format.js";
import { createLines, createSecret } from "../ui/widgets.js";

/** The amounts that only the parties can read. A correspondent's limit is public. */
export const SECRET_FIELD_NAMES = new Set(
  `amount balance price principal repayment repaid outstanding unpaid remainder
  release_amount`.split(/\s+/),
);

/** Lists the fields of any record, one a line. @param {object} record */
export function describeFields(record) {
  return createFieldGrid(
    listShownFields(record).map(([name, value]) => [name, describeValue(name, value)]),
  );
}

/** @param {[string, Content][]} entries */
export function createFieldGrid(entries) {
  return createElement(
    "div",
    { class: "record" },
    ...entries.map(([name, content]) =>
      createElement(
        "div",
        { class: content instanceof HTMLDivElement && "nested" },
        createElement("small", {}, `${formatLabel(name)}: `),
        content,
      ),
    ),
  );
}

/** An empty list of discrepancies does not mean that the bank will find none. @param {object} record */
function listShownFields(record) {
  return Object.entries(record).filter(
    ([name, value]) => name !== "kind" && (name !== "discrepancies" || value.length > 0),
  );
}

/** @param {string} name @param {unknown} value @returns {Content} */
function describeValue(name, value) {
  if (Array.isArray(value)) {
    return value.length > 0
      ? createLines(...value.map((item) => describeItem(name, item)))
      : "none";
  }
  if (value === null) {
    return createSecret(CONFIDENTIAL);
  }
  if (typeof value === "object") {
    return describeFields(value);
  }
  const text = String(value);
  if (TIME_FIELD_NAMES.has(name)) {
    return formatTime(text);
  }
  if (SECRET_FIELD_NAMES.has(name)) {
    return createSecret(formatNumber(text));
  }
  return DECIMAL_FIELD_NAMES.has(name) ? formatNumber(text) : text;
}

/** @param {string} listName @param {unknown} item */
function describeItem(listName, item) {
  if (listName !== "receipts") {
    return describeValue("", item);
  }
  const receipt = /** @type {Schemas["Collateral"]} */ (item);
  const { quantity, unit, commodity, grade, site, share } = receipt;
  return [
    `${formatReceiptName(receipt)}: ${formatWeight(quantity, unit)}`,
    commodity && ` of ${commodity}, grade ${grade}, at ${site}`,
    share && `; share ${formatNumber(share)}`,
  ]
    .filter(Boolean)
    .join("");
}
