import { formatScaled } from "../ui/decimals.js";

export const KILOGRAMS_PER_POUND = 0.45359237;

/** @typedef {{quantity: string, unit: string}} Weight `quantity` has three decimals. */

/**
 * Returns `first` less `second` in the unit of `first`. A conversion is rounded half up.
 * @param {Weight} first @param {Weight} second
 */
export function subtractWeights(first, second) {
  const divisor = getScaledKilograms(first.unit);
  const converted =
    (2n * parseThousandths(second) * getScaledKilograms(second.unit) + divisor) / (2n * divisor);
  return formatScaled(parseThousandths(first) - converted, 3);
}

/** @param {Weight} weight */
function parseThousandths({ quantity }) {
  return BigInt(quantity.replace(".", ""));
}

/** @param {string} unit */
function getScaledKilograms(unit) {
  return BigInt(Math.round((unit === "lb" ? KILOGRAMS_PER_POUND : 1) * 1e8));
}
