import { runQueries } from "../api.js";

/** Splits and merges create the serials above this. */
const MAX_ISSUED_SERIAL = 99_999_999_999;
const PROBE_COUNT = 32;

/**
 * Returns the serial after `previousSerial` if that is unused, since each site or clerk may have
 * its own range, and otherwise the one after the warehouse's highest.
 * @param {string} warehouse @param {string} [previousSerial]
 */
export async function fetchNextSerial(warehouse, previousSerial) {
  if (previousSerial && /^\d+$/.test(previousSerial)) {
    const next = Number(previousSerial) + 1;
    const [found] = await findSerialsFrom(warehouse, [next]);
    if (found !== next) {
      return String(next);
    }
  }
  return String((await fetchHighestSerial(warehouse)) + 1);
}

/** Receipts are listed only in ascending order, so this narrows a range. @param {string} warehouse */
export async function fetchHighestSerial(warehouse) {
  let [highest, limit] = [0, MAX_ISSUED_SERIAL];
  while (highest < limit) {
    const step = (limit - highest) / PROBE_COUNT;
    const starts = [
      ...new Set(
        Array.from({ length: PROBE_COUNT }, (_, index) => highest + 1 + Math.floor(index * step)),
      ),
    ];
    const found = await findSerialsFrom(warehouse, starts);
    highest = Math.max(highest, ...found.map((serial) => serial ?? 0));
    limit = Math.min(
      limit,
      ...starts.filter((_, index) => !found[index]).map((start) => start - 1),
    );
  }
  return highest;
}

/** Returns the lowest issued serial from each of `starts` on. @param {string} warehouse @param {number[]} starts */
async function findSerialsFrom(warehouse, starts) {
  /** @type {(Schemas["ReceiptPage"] | undefined)[]} */
  const pages = await runQueries(
    "list_receipts",
    starts.map((start) => ({ warehouse, from_serial: String(start), limit: "1" })),
  );
  return pages.map((page) => {
    const serial = Number(page?.receipts[0]?.serial);
    return serial <= MAX_ISSUED_SERIAL ? serial : undefined;
  });
}

/** Adds 1 to the last number in `text`, and keeps its width: T-009 gives T-010. @param {string} text */
export function incrementNumber(text) {
  const [, prefix, digits, suffix] = /^(.*?)(\d+)(\D*)$/.exec(text) ?? [];
  return digits
    ? `${prefix}${String(BigInt(digits) + 1n).padStart(digits.length, "0")}${suffix}`
    : "";
}
