/**
 * Adds decimal strings exactly. The sum has as many decimals as the longest fraction.
 * @param {string[]} decimals
 */
export function sumDecimals(decimals) {
  const parts = decimals.map((decimal) => decimal.split("."));
  const scale = parts.reduce((max, [, fraction = ""]) => Math.max(max, fraction.length), 0);
  const sum = parts.reduce(
    (total, [whole, fraction = ""]) => total + BigInt(whole + fraction.padEnd(scale, "0")),
    0n,
  );
  return formatScaled(sum, scale);
}

/** Returns `value` divided by 10 to the power of `scale`. @param {bigint} value @param {number} scale */
export function formatScaled(value, scale) {
  const digits = String(value)
    .replace("-", "")
    .padStart(scale + 1, "0");
  const fraction = scale > 0 ? `.${digits.slice(-scale)}` : "";
  return `${value < 0n ? "-" : ""}${digits.slice(0, digits.length - scale)}${fraction}`;
}
