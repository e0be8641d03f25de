import { postBatch, postJson } from "../api.js";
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
 * Returns why each row, by its number, was not confirmed. Such a row can still commit. Sending it
 * again is safe without an Idempotency-Key, since the contract accepts a ticket and a serial once.
 * @param {Schemas["ImportRow"][]} rows
 */
export async function issueRows(rows) {
  /** @type {Map<number, string>} */
  const failures = new Map();
  for (let start = 0; start < rows.length; start += MAX_BATCH_ITEM_COUNT) {
    const batch = rows.slice(start, start + MAX_BATCH_ITEM_COUNT);
    const results = await postBatch(
      batch.map((row) => ({
        contract: "grain",
        transaction: "issue_receipt",
        arguments: row.arguments,
      })),
    ).catch((/** @type {Error} */ error) => error);
    for (const [index, { row }] of batch.entries()) {
      const body =
        results instanceof Error ? { detail: results.message } : results.get(index)?.body;
      if (!body || "detail" in body) {
        failures.set(row, body?.detail ?? "The gateway did not answer.");
      }
    }
  }
  return failures;
}

/** @param {Schemas["ImportRow"]} row */
export function getLot({ lot }) {
  return /** @type {Schemas["Lot"]} */ (lot);
}
