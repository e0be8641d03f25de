/** The fields of grain records and reports that hold a weight, money or a percentage. */
export const DECIMAL_FIELD_NAMES = new Set(
  `quantity bushels gross tare moisture tolerance outturn loss opening issued delivered redeemed
  shipped adjusted corrected closing receipted shortfall site_shortfall price balance amount limit
  remainder principal repayment repaid outstanding unpaid price_per_bushel`.split(/\s+/),
);
/** Stands for an amount that the organization may not read, which the API gives as null. */
export const CONFIDENTIAL = "confidential";
export const TIME_FIELD_NAMES = new Set([
  "expires",
  "maturity",
  "grace_end",
  "dispute_end",
  "lapses",
  "time",
]);
export const TIME_ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;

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

/** @param {string | null} amount @param {string} currency */
export function formatMoney(amount, currency) {
  return amount === null ? `${CONFIDENTIAL} (${currency})` : `${formatNumber(amount)} ${currency}`;
}

/** @param {string | undefined} time */
export function formatTime(time) {
  return (
    time &&
    new Date(time).toLocaleString(undefined, {
      year: "numeric",
      month: "short",
      day: "numeric",
      hour: "2-digit",
      minute: "2-digit",
      second: new Date(time).getSeconds() === 0 ? undefined : "2-digit",
      timeZoneName: "short",
      hourCycle: "h23",
    })
  );
}

/**
 * The time of an idle ledger's last block is old, so the present is that of the browser's clock.
 * @param {string} time @param {number} referenceTimeMs
 */
export function hasPassed(time, referenceTimeMs = Date.now()) {
  return Date.parse(time) <= referenceTimeMs;
}

/** Returns undefined unless the user can read a price. @param {Schemas["Receipt"]} receipt */
export function computePricePerBushel({ offer, bushels }) {
  return offer?.price && Number(bushels) > 0 ? Number(offer.price) / Number(bushels) : undefined;
}

/** @param {Schemas["Receipt"]} receipt */
export function formatPricePerBushel(receipt) {
  const price = computePricePerBushel(receipt)
    ?.toFixed(4)
    .replace(/0{1,2}$/, "");
  return price && `${formatNumber(price)} a bushel`;
}

/** @param {Schemas["Receipt"]} receipt @param {Schemas["Offer"] & {price_per_bushel?: string}} offer its offer */
export function formatOffer(
  receipt,
  { price, price_per_bushel, currency, buyer, buyer_customer, bank, account, expires },
) {
  const unitPrice = formatPricePerBushel(receipt);
  const unknownTotal = price_per_bushel
    ? `${formatMoney(price_per_bushel, currency)} a bushel`
    : `a confidential price in ${currency}`;
  const money = price === null ? unknownTotal : formatMoney(price, currency);
  const terms = `${money}${unitPrice ? ` (${unitPrice})` : ""} to ${formatParty(buyer, buyer_customer)}, payable to account ${account} at ${bank}`;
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

/** @param {number | string} count @param {string} noun a singular that takes the plural ending s */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${Number(count) === 1 ? "" : "s"}`;
}

/** @param {{warehouse?: string, serial?: string}} receipt */
export function formatReceiptName({ warehouse, serial }) {
  return `${warehouse}/${serial}`;
}

/** @param {string} path */
export function getLastSegment(path) {
  return path.slice(path.lastIndexOf("/") + 1);
}

/** @param {string | undefined} member @param {string | undefined} customer for whom it acts */
export function formatParty(member, customer) {
  return customer ? `${member} for ${customer}` : String(member);
}
