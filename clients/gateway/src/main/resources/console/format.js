/**
 * Groups the digits of a decimal string. Number would round 64-bit values.
 * @param {string | number} value
 */
export function formatNumber(value) {
  const [whole = "", fraction] = String(value).split(".");
  return whole.replace(/\B(?=(\d{3})+$)/g, ",") + (fraction ? `.${fraction}` : "");
}

/** @param {string} quantity @param {string} unit */
export function formatWeight(quantity, unit = "") {
  return `${formatNumber(quantity.replace(/\.000$/, ""))} ${unit}`.trim();
}

/** @param {string} amount @param {string} currency */
export function formatMoney(amount, currency) {
  return `${formatNumber(amount)} ${currency}`;
}

/** @param {string | undefined} time */
export function formatTime(time) {
  return (
    time &&
    new Date(time).toLocaleString(undefined, {
      dateStyle: "medium",
      timeStyle: "medium",
      hourCycle: "h23",
    })
  );
}

/** The time of an idle ledger's last block is old, so this uses the browser's clock. @param {string} time */
export function hasPassed(time) {
  return Date.parse(time) <= Date.now();
}

/** @param {Schemas["Offer"]} offer */
export function formatOffer({ price, currency, buyer, bank, account, expires }) {
  const terms = `${formatMoney(price, currency)} to ${buyer}, payable to account ${account} at ${bank}`;
  return `${terms}, ${hasPassed(expires) ? "expired" : "until"} ${formatTime(expires)}`;
}

/** @param {string} name */
export function formatLabel(name) {
  return name.charAt(0).toUpperCase() + name.slice(1).replaceAll("_", " ");
}

/** @param {string} text @param {number} maxLength */
export function truncateText(text, maxLength = 12) {
  return text.length > maxLength ? `${text.slice(0, maxLength)}…` : text;
}
