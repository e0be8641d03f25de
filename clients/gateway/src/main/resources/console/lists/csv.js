import { downloadFile } from "../ui/files.js";
import { CONFIDENTIAL, DECIMAL_FIELD_NAMES, TIME_FIELD_NAMES } from "../ui/format.js";

/** Text that a spreadsheet keeps: a short integer, or a word that is no date or boolean. */
const INERT_TEXT =
  /^($|0$|[1-9]\d{0,10}$|(?!(true|false)$|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(r?uary|ch|il|e|y|ust|t|(tem|em|o)?ber)?[ ./-]?\d)[\p{L}[{])/iu;

/**
 * @param {string} report @param {string} height @param {Record<string, unknown>[]} rows
 * @param {string[]} names the columns. A dot selects a field of a nested record, as in `offer.price`.
 */
export function downloadCsv(report, height, rows, names) {
  const lines = [names, ...rows.map((row) => names.map((name) => formatField(row, name)))];
  downloadFile(
    `${report}-at-block-${height}.csv`,
    new Blob(
      // Excel recognizes UTF-8 by the byte order mark.
      ["\ufeff", ...lines.map((cells) => `${cells.join(",")}\r\n`)],
      { type: "text/csv" },
    ),
  );
}

/** @param {Record<string, unknown>} row @param {string} columnName */
function formatField(row, columnName) {
  const names = columnName.split(".");
  /** @type {unknown} */
  let value = row;
  for (const name of names) {
    value = /** @type {Record<string, unknown> | undefined} */ (value)?.[name];
  }
  return formatCell(names.at(-1) ?? "", value === null ? CONFIDENTIAL : (value ?? ""));
}

/** Writes a list's items between semicolons, and a record's values between spaces. @param {unknown} value @returns {string} */
function flattenValue(value) {
  if (value === null) {
    return CONFIDENTIAL;
  }
  return typeof value === "object"
    ? Object.values(value)
        .map(flattenValue)
        .join(Array.isArray(value) ? "; " : " ")
    : String(value);
}

/** @param {string} text */
export function quoteCell(text) {
  return /[",\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}

/**
 * Members choose some of the text, which a spreadsheet must neither convert nor run as a formula.
 * An apostrophe marks such text, as in `wuhollow export`.
 * @param {string} name @param {unknown} value
 */
function formatCell(name, value) {
  const text = flattenValue(value);
  const isTyped =
    typeof value === "boolean" ||
    name === "serial" ||
    DECIMAL_FIELD_NAMES.has(name) ||
    // A year after 9999 starts with a plus sign.
    ((TIME_FIELD_NAMES.has(name) || name === "start" || name === "end") && !text.startsWith("+"));
  const escaped = text.replace(/(?<=[,;\t\r\n])(?="*[=+\-@])/g, "'");
  return quoteCell(isTyped || INERT_TEXT.test(text) ? escaped : `'${escaped}`);
}
