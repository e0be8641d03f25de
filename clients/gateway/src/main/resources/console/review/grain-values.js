// The contract checks every value. This file only undoes the console's own number format.
const DECIMAL_NAMES = [
  "gross",
  "tare",
  "quantity",
  "measured",
  "amount",
  "principal",
  "interest",
  "price",
  "price_per_bushel",
  "limit",
];
const PERCENT_NAMES = ["moisture", "base_moisture", "shrink", "tolerance"];
const DECIMAL = /^([1-9]\d{0,2}(?:,\d{3})+|\d+)(\.\d+)?\s*(bu)?$/;

/** Some forms prefill these, and others leave them empty. */
const DEFAULT_VALUES = { currency: "USD" };

/** @param {string} path */
export function isGrainPath(path) {
  return path.startsWith("/v1/contracts/grain/");
}

/** Returns the values to send. Throws if one is ambiguous. @param {Record<string, string>} values */
export function normalizeGrainValues(values) {
  return Object.fromEntries(
    Object.entries(values).map(([name, value]) => [name, normalizeValue(name, value)]),
  );
}

/** @param {string} name @param {string} value */
function normalizeValue(name, value) {
  if (name === "quantities") {
    return value
      .split(/\s*(?:;|,\s)\s*/)
      .map(normalizeListItem)
      .join(", ");
  }
  if (PERCENT_NAMES.includes(name)) {
    return value.replace(/\s*%$/, "%");
  }
  return DECIMAL_NAMES.includes(name) ? normalizeDecimal(value) : value;
}

/** The contract would read a remaining comma as a separator. @param {string} text */
function normalizeListItem(text) {
  const decimal = normalizeDecimal(text);
  if (decimal.includes(",")) {
    throw new Error(
      `the comma in the quantity '${text}' is ambiguous; write a fraction with a point, and separate quantities by semicolons`,
    );
  }
  return decimal;
}

/** Any other use of a comma, such as "18,5", stays for the contract to refuse. @param {string} text */
function normalizeDecimal(text) {
  const [, whole, fraction = "", unit = ""] = DECIMAL.exec(text) ?? [];
  return whole === undefined ? text : whole.replaceAll(",", "") + fraction + unit;
}

/** @typedef {{values: Record<string, string>, review?: {deltas: string}, isSubmitted?: boolean}} ComparedRequest */

/**
 * Returns the values of `request` in a form that is equal for both requests if they are the same.
 * It is only compared, and never sent: the contract must see the amount "1.000" to refuse it.
 * @param {string} path @param {ComparedRequest} request @param {ComparedRequest} other
 */
export function canonicalizeValues(path, request, other) {
  if (!isGrainPath(path)) {
    return request.values;
  }
  const hasSameDeltas = request.review?.deltas && request.review.deltas === other.review?.deltas;
  const values = {
    ...DEFAULT_VALUES,
    ...(path.endsWith("/repay_loan") && { account: findDebitedAccount(request, other) }),
    ...request.values,
    // An omitted quantity is the rest, which can equal an earlier, separate part.
    ...(hasSameDeltas && request.values.quantity && { quantity: "in any unit" }),
  };
  return Object.fromEntries(
    Object.entries(values).map(([name, value]) => [name, canonicalizeValue(name, value)]),
  );
}

/**
 * Returns the account that a repayment without `account` debits, or "" if both omit it. That is
 * the loan's, which only a review shows.
 * @param {ComparedRequest} request @param {ComparedRequest} other
 */
function findDebitedAccount({ review, isSubmitted }, { values: { account = "" } }) {
  const debitedAccount = /\/([^/ ]+) -\d/.exec(review?.deltas ?? "")?.[1];
  // A new request is compared again after its review. A stored one without a debit may be the same.
  return account && (debitedAccount ?? (isSubmitted ? account : ""));
}

/** @param {string} name @param {string} value */
function canonicalizeValue(name, value) {
  if (![...DECIMAL_NAMES, ...PERCENT_NAMES, "quantities", "serial"].includes(name)) {
    return name === "currency" ? value.toUpperCase() : value;
  }
  return value
    .toLowerCase()
    .replace(/[\s%]/g, "")
    .replace(
      /(\d+)(?:\.(\d+))?/g,
      (_, whole, fraction = "") => `${BigInt(whole)}.${fraction.replace(/0+$/, "")}`,
    );
}
