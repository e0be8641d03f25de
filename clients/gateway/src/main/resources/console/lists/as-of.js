import { ApiError, fetchJson } from "../api.js";
import { formatTime } from "../ui/format.js";

// Every list can show the ledger as it was after a block, or at the end of a day.

/** @type {Record<string, FieldSchema>} */
export const AS_OF_SCHEMAS = { as_of: { format: "date" }, height: {} };

/**
 * Returns the report arguments for the page's parameters `height` and `as_of`. A height takes
 * precedence, and a day that has not ended stands for the present.
 * @param {TextValues} parameters @returns {TextValues}
 */
export function getPosition({ height, as_of }) {
  if (height) {
    return { height: height.replace(/,(?=\d{3}(,|$))/g, "") };
  }
  const end = new Date(`${as_of}T23:59:59.999`);
  return end.getTime() < Date.now() ? { at: end.toISOString() } : {};
}

/** @param {TextValues} parameters */
export function describePosition(parameters) {
  const { height, at } = getPosition(parameters);
  const moment = height ? `after block ${parameters.height}` : at && `on ${formatTime(at)}`;
  return moment && `The filtered list shows the ledger as it was ${moment}.`;
}

/**
 * Returns the time of the block or of the day that the page shows, and otherwise the present.
 * @param {TextValues} parameters @param {AbortSignal} signal
 */
export async function fetchListTimeMs(parameters, signal) {
  const { height, at } = getPosition(parameters);
  if (!height) {
    return at ? Date.parse(at) : Date.now();
  }
  if (Number(height) === 0) {
    return 0;
  }
  try {
    /** @type {Schemas["Block"]} */
    const block = await fetchJson(
      `/v1/blocks/${encodeURIComponent(height)}`,
      { limit: "1" },
      signal,
    );
    return Date.parse(block.time);
  } catch (error) {
    if (error instanceof ApiError && ["invalid_request", "not_found"].includes(error.code)) {
      // The list reports a malformed or future height, below the form in which to correct it.
      return Date.now();
    }
    throw error;
  }
}
