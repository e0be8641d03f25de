import { ApiError, fetchJson, postBatch, postJson } from "../api.js";
import { encodeQuery } from "../ui/dom.js";
import { readBase64 } from "../ui/files.js";
import { formatNumber } from "../ui/format.js";

const MAX_BATCH_ITEM_COUNT = 500;
/** In base64, this fits the request body of 1 MiB. */
export const MAX_FILE_BYTES = 700_000;

/** @typedef {Omit<Schemas["ImportFile"], "file">} ImportOptions */

/** Checks the rows of a CSV file as `wuhollow import` does. @param {Blob} file @param {ImportOptions} options @returns {Promise<Schemas["ImportPlan"]>} */
export async function fetchImportPlan(file, options) {
  if (file.size > MAX_FILE_BYTES) {
    throw new Error(
      `The file has more than ${formatNumber(MAX_FILE_BYTES)} bytes. Split it, or use 'wuhollow import'.`,
    );
  }
  return postJson(
    "/v1/import-plans",
    { ...options, file: await readBase64(file) },
    { "Timeout-Seconds": "30" },
  );
}

/**
 * Returns the numbers of the rows that this call has issued, and why each unconfirmed row is that.
 * Such a row can still commit. Sending it again unchanged is safe even without an Idempotency-Key,
 * since the contract accepts a ticket and a serial once.
 * @param {Schemas["ImportRow"][]} rows @param {Map<number, string>} keysByRowNumber
 */
export async function issueRows(rows, keysByRowNumber) {
  /** @type {Map<number, string>} */
  const failures = new Map();
  /** @type {Set<number>} */
  const newRowNumbers = new Set();
  for (let start = 0; start < rows.length; start += MAX_BATCH_ITEM_COUNT) {
    const batch = rows.slice(start, start + MAX_BATCH_ITEM_COUNT);
    const results = await postBatch(
      batch.map((row) => ({
        contract: "grain",
        transaction: "issue_receipt",
        arguments: row.arguments,
        idempotency_key: keysByRowNumber.get(row.row),
      })),
    ).catch((/** @type {Error} */ error) => error);
    for (const [index, { row }] of batch.entries()) {
      const body =
        results instanceof Error ? { detail: results.message } : results.get(index)?.body;
      if (!body || "detail" in body) {
        failures.set(row, body?.detail ?? "The gateway did not answer.");
      } else if ("replayed" in body && !body.replayed) {
        newRowNumbers.add(row);
      }
    }
  }
  return { failures, newRowNumbers };
}

/**
 * Returns the final outcome of a sent row, which has no `failure` if it was issued. Throws an
 * `ApiError` if there is none yet.
 * @param {string} key @param {boolean} shouldCancel @returns {Promise<{failure?: string}>}
 */
export async function fetchSettlement(key, shouldCancel) {
  try {
    /** @type {Schemas["Commit"] | Schemas["Settlement"]} */
    const answer = await (shouldCancel
      ? postJson(`/v1/references/cancel?${encodeQuery({ key })}`, {}, { "Timeout-Seconds": "10" })
      : fetchJson("/v1/references", { key }));
    return "outcome" in answer && answer.outcome !== "committed"
      ? { failure: `Not issued: ${answer.outcome === "cancelled" ? "cancelled." : answer.detail}` }
      : {};
  } catch (error) {
    if (error instanceof ApiError && error.isSettled) {
      return {
        failure: `Not issued: ${error.code === "cancelled" ? "cancelled." : error.message}`,
      };
    }
    throw error;
  }
}

/** @param {Schemas["ImportRow"]} row */
export function getLot({ lot }) {
  return /** @type {Schemas["Lot"]} */ (lot);
}
