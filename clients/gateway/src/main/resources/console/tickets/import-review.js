import { summarizeLot } from "../review/changes.js";
import { listLotWarnings } from "../review/plausibility.js";
import { createConfirmationButton, focusBeforeConfirmation } from "../ui/confirmation.js";
import { createElement, replaceContent } from "../ui/dom.js";
import { formatCount, formatLabel, formatNumber, formatWeight } from "../ui/format.js";
import { createTable } from "../ui/tables.js";
import {
  createActions,
  createAlert,
  createBadge,
  createNotice,
  createPlaceholder,
  createReceiptLink,
  createStack,
} from "../ui/widgets.js";
import { fetchImportPlan, getLot, issueRows } from "./import-api.js";

const MAX_NAMED_TICKET_COUNT = 5;

/** @typedef {Schemas["ImportPlan"]} Plan */
/** @typedef {Schemas["ImportRow"]} Row */

/** @type {import("../ui/tables.js").Column<Schemas["ImportTotal"]>[]} */
const TOTAL_COLUMNS = [
  ["Total", (total) => `${total.commodity} at ${total.site}`],
  ["Rows", (total) => formatNumber(total.row_count), "number"],
  ["Gross", (total) => formatWeight(total.gross, total.unit), "number"],
  ["Tare", (total) => formatWeight(total.tare, total.unit), "number"],
  ["Net", (total) => formatWeight(total.net, total.unit), "number"],
];

/** Shows the plan of an import, and issues its receipts on request. */
export class ImportReview {
  element = createElement("div", { class: "messages", "aria-live": "polite" });
  /** Counts the plans that were asked for, so that a late answer does not replace a newer one. */
  #requestCount = 0;
  #listener;
  #hasWarnings = true;

  /**
   * @param {object} listener
   * @param {(plan: Plan) => void} listener.handlePlan
   * @param {(rowNumber: number) => string} listener.formatRowName
   * @param {(isBusy: boolean) => void} listener.handleBusy the rows must not change while they are issued
   * @param {(rows: Row[]) => Map<number, string> | undefined} [listener.markAsSent] returns the
   *   Idempotency-Key of each row number, or undefined if the plan is out of date
   * @param {() => void} [listener.handleIssued] is called once all rows are on the ledger
   */
  constructor(listener) {
    this.#listener = listener;
  }

  clearPlan() {
    this.#requestCount++;
    this.element.replaceChildren();
  }

  /** @param {Blob} file @param {import("./import-api.js").ImportOptions} options */
  async reviewFile(file, options) {
    const requestNumber = ++this.#requestCount;
    // An opening receipt is a holder's whole stock, which no scale has weighed.
    this.#hasWarnings = options.kind !== "receipts";
    this.element.replaceChildren(createPlaceholder("Checking the rows…"));
    const fetchPlan = () => fetchImportPlan(file, options);
    const plan = await fetchPlan().catch((/** @type {Error} */ error) => error);
    if (requestNumber !== this.#requestCount) {
      return;
    }
    if (plan instanceof Error) {
      this.element.replaceChildren(createAlert(plan));
    } else {
      this.#listener.handlePlan(plan);
      // The listener can have asked for another plan.
      if (requestNumber === this.#requestCount) {
        this.#showPlan(plan, fetchPlan);
      }
    }
  }

  /** @param {Plan} plan @param {() => Promise<Plan>} fetchPlan @param {Content} [notice] */
  #showPlan(plan, fetchPlan, notice) {
    const { rows, errors, totals } = plan;
    if (errors.length > 0) {
      return replaceContent(
        this.element,
        notice,
        describeErrors(errors, this.#listener.formatRowName),
      );
    }
    const absentRows = rows.filter(({ status }) => status === "absent");
    if (absentRows.length === 0) {
      return this.#showIssued(plan, [], rows);
    }
    const warnedCount = absentRows.filter((row) => this.#listWarnings(row).length > 0).length;
    const button = createConfirmationButton(
      `Issue ${formatCount(absentRows.length, "receipt")}`,
      () => this.#issueRows(plan, absentRows, fetchPlan),
    );
    const readers = createElement("small", {}, "Every member can read these values.");
    replaceContent(
      this.element,
      notice,
      this.#createRowTable(rows),
      createTable(TOTAL_COLUMNS, totals),
      warnedCount > 0 &&
        createNotice(
          `Check ${formatCount(warnedCount, "row")} for typing errors. An issued ticket cannot change.`,
        ),
      createActions(readers, button),
    );
    focusBeforeConfirmation(readers);
  }

  /** @param {Plan} plan @param {Row[]} absentRows @param {() => Promise<Plan>} fetchPlan */
  async #issueRows(plan, absentRows, fetchPlan) {
    const keysByRowNumber = (this.#listener.markAsSent ?? (() => new Map()))(absentRows);
    if (!keysByRowNumber) {
      return;
    }
    this.#listener.handleBusy(true);
    this.element.replaceChildren(createPlaceholder("Waiting for the commit…"));
    const { failures, newRowNumbers } = await issueRows(absentRows, keysByRowNumber);
    // A row whose answer was lost, or that an earlier attempt issued, is on the ledger all the same.
    const checkedPlan = failures.size > 0 ? await fetchPlan().catch(() => undefined) : undefined;
    const rows = (checkedPlan ?? plan).rows.map((row) =>
      failures.has(row.row) ? row : { ...row, status: /** @type {const} */ ("present") },
    );
    const current = { ...(checkedPlan ?? plan), rows };
    this.#listener.handleBusy(false);
    const issuedNumbers = new Set(
      rows.filter(({ status }) => status === "present").map(({ row }) => row),
    );
    const [firstFailure, ...otherFailures] = [...failures].filter(
      ([row]) => !issuedNumbers.has(row),
    );
    if (firstFailure) {
      const notice = createNotice(
        `Not confirmed: ${formatCount(1 + otherFailures.length, "row")} of ${absentRows.length}. `,
        `It is safe to try again, since no ticket is issued twice. ${this.#listener.formatRowName(firstFailure[0])}: ${firstFailure[1]}`,
      );
      this.#showPlan(current, fetchPlan, notice);
    } else {
      this.#showIssued(
        current,
        absentRows.filter(({ row }) => newRowNumbers.has(row)),
        absentRows.filter(({ row }) => !newRowNumbers.has(row)),
      );
    }
  }

  /** @param {Plan} plan @param {Row[]} newRows @param {Row[]} earlierRows those of an earlier submission */
  #showIssued({ rows, totals }, newRows, earlierRows) {
    this.element.replaceChildren(
      createElement(
        "p",
        { class: "confirmation" },
        newRows.length > 0
          ? `Issued ${formatCount(newRows.length, "receipt")}: ${summarizeRows(newRows)}.`
          : "Nothing was issued again.",
        earlierRows.length > 0 && ` Already on the ledger: ${summarizeRows(earlierRows)}.`,
      ),
      this.#createRowTable(rows),
      createTable(TOTAL_COLUMNS, totals),
    );
    this.#listener.handleIssued?.();
  }

  /** @param {Row} row */
  #listWarnings(row) {
    return this.#hasWarnings && row.status === "absent" ? listLotWarnings(getLot(row)) : [];
  }

  /** The rows with warnings come first. @param {Row[]} rows */
  #createRowTable(rows) {
    const entries = rows.map((row) => ({
      row,
      lot: getLot(row),
      warnings: this.#listWarnings(row),
    }));
    const table = createTable(
      [
        ["Ticket", ({ lot }) => lot.ticket],
        [
          "Receipt",
          ({ row, lot }) => (row.status === "present" ? createReceiptLink(lot) : lot.serial),
        ],
        ["Owner", ({ row, lot }) => createStack(lot.owner, row.arguments.customer)],
        ["Goods", ({ lot }) => `${lot.commodity}, grade ${lot.grade}, at ${lot.site}`, "wrap"],
        ["Gross", ({ lot }) => formatWeight(lot.gross), "number"],
        ["Tare", ({ lot }) => formatWeight(lot.tare), "number"],
        ["Moisture", ({ lot }) => lot.moisture && `${lot.moisture}%`, "number"],
        ["Net", ({ lot }) => formatWeight(lot.quantity, lot.unit), "number"],
        [
          "",
          ({ row, warnings }) =>
            row.status === "present" ? createBadge("issued") : describeWarnings(warnings),
          "wrap",
        ],
      ],
      entries.toSorted(
        (first, second) => Math.sign(second.warnings.length) - Math.sign(first.warnings.length),
      ),
    );
    table.classList.add("long-list");
    return table;
  }
}

/** @param {Row[]} rows */
function summarizeRows(rows) {
  const names = rows.slice(0, MAX_NAMED_TICKET_COUNT).map((row) => summarizeLot(getLot(row)));
  const otherCount = rows.length - names.length;
  return `${names.join("; ")}${otherCount > 0 ? `; and ${formatNumber(otherCount)} more` : ""}`;
}

/** @param {string[]} warnings */
export function describeWarnings(warnings) {
  return (
    warnings.length > 0 && createElement("small", { class: "notice-text" }, warnings.join(" "))
  );
}

/** @param {Schemas["ImportRowError"]} error */
export function formatRowError({ column, message }) {
  return column ? `${formatLabel(column)}: ${message}` : message;
}

/** @param {Schemas["ImportRowError"][]} errors @param {(rowNumber: number) => string} formatRowName */
function describeErrors(errors, formatRowName) {
  const list = createTable(
    [
      ["Where", ({ row }) => formatRowName(row)],
      ["Error", formatRowError, "wrap"],
    ],
    errors,
  );
  list.classList.add("long-list");
  return createElement(
    "div",
    { class: "messages" },
    createAlert(
      `Correct ${formatCount(errors.length, "error")} before the receipts can be issued.`,
    ),
    list,
  );
}
