import { downloadFile } from "./dom.js";

/**
 * @param {string} report @param {string} height @param {Record<string, unknown>[]} rows
 * @param {string[]} names the columns; by default, every field of any row
 */
export function downloadCsv(report, height, rows, names = [...new Set(rows.flatMap(Object.keys))]) {
  const lines = [names, ...rows.map((row) => names.map((name) => formatCell(row[name] ?? "")))];
  downloadFile(
    `${report}-at-block-${height}.csv`,
    new Blob(
      lines.map((cells) => `${cells.join(",")}\r\n`),
      { type: "text/csv" },
    ),
  );
}

/** Another member chooses some of the text, which a spreadsheet must not run as a formula. @param {unknown} value */
function formatCell(value) {
  const text = typeof value === "object" ? JSON.stringify(value) : String(value);
  const literal = /^-\d+(\.\d+)?$/.test(text)
    ? text
    : text.replace(/^(?=[=+\-@\t\r])|(?<=[,;\t\r\n])(?="*[=+\-@])/g, "'");
  return /[",\r\n]/.test(literal) ? `"${literal.replaceAll('"', '""')}"` : literal;
}
