import { fetchSites } from "../titles/sites.js";
import { KILOGRAMS_PER_POUND } from "../titles/weights.js";
import { computePricePerBushel, formatPricePerBushel, formatWeight } from "../ui/format.js";

// Values that the contract accepts, but that are more likely typing errors. None stops a submission.

/** A loaded rail car weighs up to 286,000 lb, and a truck about 80,000. */
const MAX_GROSS_POUNDS = 300_000;
/** An empty pickup weighs more. Below this, a point was probably meant to group digits. */
const MIN_GROSS_POUNDS = 1_000;
const MOISTURE_RANGE = { min: 5, max: 35 };
/** An empty truck or rail car weighs a fifth to a third of a full one. */
const TARE_SHARE_RANGE = { min: 0.1, max: 0.9 };
const PRICE_RANGE = { min: 1, max: 60 };
/** The currencies whose unit is worth about a dollar, to which `PRICE_RANGE` applies. */
const PRICE_CURRENCIES = ["USD", "CAD", "AUD", "NZD", "EUR", "GBP", "CHF"];

/** @param {number} value @param {{min: number, max: number}} range */
function isOutside(value, { min, max }) {
  return value < min || value > max;
}

/** @param {Schemas["Lot"]} lot */
export function listLotWarnings({ gross, tare, moisture, unit, shipment }) {
  const grossPounds = Number(gross) / (unit === "lb" ? 1 : KILOGRAMS_PER_POUND);
  return [
    !shipment &&
      grossPounds > MAX_GROSS_POUNDS &&
      `Check the gross weight: ${formatWeight(gross, unit)} is more than a truck or a rail car weighs.`,
    !shipment &&
      grossPounds < MIN_GROSS_POUNDS &&
      `Check the gross weight: ${formatWeight(gross, unit)} is less than a truck weighs.`,
    Number(tare) > 0 &&
      !shipment &&
      isOutside(Number(tare) / Number(gross), TARE_SHARE_RANGE) &&
      `Check the weights: a tare of ${formatWeight(tare, unit)} is unusual for a gross of ${formatWeight(gross, unit)}.`,
    moisture &&
      isOutside(Number(moisture), MOISTURE_RANGE) &&
      `Check the moisture: ${moisture}% is outside the usual ${MOISTURE_RANGE.min} to ${MOISTURE_RANGE.max}%.`,
  ].flatMap((warning) => warning || []);
}

/** @param {Schemas["Receipt"]} receipt */
export function listPriceWarnings(receipt) {
  const price = computePricePerBushel(receipt);
  const isComparable =
    price !== undefined && PRICE_CURRENCIES.includes(receipt.offer?.currency ?? "");
  return isComparable && isOutside(price, PRICE_RANGE)
    ? [
        `Check the price: ${formatPricePerBushel(receipt)} is outside the usual ${PRICE_RANGE.min} to ${PRICE_RANGE.max}.`,
      ]
    : [];
}

/** @param {Schemas["Receipt"][]} receipts those of one deal, which has one price a bushel */
export function listMixedGoodsWarnings(receipts) {
  const commodities = [...new Set(receipts.map(({ commodity }) => commodity))].sort();
  return commodities.length > 1
    ? [`Check the receipts: one price a bushel applies to ${commodities.join(" and ")}.`]
    : [];
}

/** @param {Schemas["Session"]} session @param {string} name of a new site */
export async function listSiteWarnings({ organization }, name) {
  const removeSpelling = (/** @type {string} */ text) => text.toLowerCase().replace(/[._-]/g, "");
  return (await fetchSites(organization))
    .filter(({ site }) => site !== name && removeSpelling(site) === removeSpelling(name))
    .map(
      ({ site }) => `Check the name: the site ${site} exists, and ${name} would be a second one.`,
    );
}
