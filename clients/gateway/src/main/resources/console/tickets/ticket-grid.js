import { quoteCell } from "../lists/csv.js";
import { createButton, createElement } from "../ui/dom.js";
import { formatCount, formatLabel } from "../ui/format.js";
import { createActions, createAlert, createNotice } from "../ui/widgets.js";
import { fetchImportPlan } from "./import-api.js";
import { ImportReview } from "./import-review.js";
import { fetchHighestSerial, fetchNextSerial, incrementNumber } from "./serials.js";
import { MEASURED_NAMES, TicketDrafts } from "./ticket-drafts.js";
import { TicketRow } from "./ticket-row.js";

/** The header is the first row of the CSV text that the gateway checks. */
const FIRST_ROW_NUMBER = 2;
const SETTLE_INTERVAL_MS = 2_000;
const READ_OPTIONS = /** @type {const} */ ({ decimal_separator: "point" });

/** @typedef {import("./ticket-drafts.js").TicketValues} TicketValues */

/** Rows of scale tickets for entry by keyboard. The gateway checks them as it checks a file. */
export class TicketGrid {
  element = createElement("div", { class: "messages" });
  #fieldset = createElement("fieldset", { class: "messages" });
  #table = createElement("table", { class: "ticket-grid" });
  /** @type {TicketRow[]} */
  #rows = [];
  /** Those of the open review, in the order of its row numbers. @type {TicketRow[]} */
  #reviewedRows = [];
  #review = new ImportReview({
    handlePlan: (plan) => this.#showResults(plan),
    formatRowName: (rowNumber) =>
      `Ticket ${this.#reviewedRows[rowNumber - FIRST_ROW_NUMBER]?.readValues().ticket}`,
    handleBusy: (isBusy) => {
      this.#fieldset.disabled = isBusy;
    },
    markAsSent: (rows) => this.#markAsSent(rows),
    handleIssued: () => this.#removeIssuedRows(),
  });
  #columns;
  #drafts;
  #warehouse;

  /** @param {Schemas["Session"]} session @param {import("./ticket-row.js").TicketColumn[]} columns */
  constructor(session, columns) {
    this.#columns = columns;
    this.#drafts = new TicketDrafts(session);
    this.#warehouse = session.organization;
    const headings = [
      ...columns,
      { name: "net", className: "number wide" },
      { name: "", className: "icon" },
    ].map(({ name, className }) =>
      createElement("th", { class: className, scope: "col" }, formatLabel(name)),
    );
    this.#table.append(createElement("thead", {}, createElement("tr", {}, ...headings)));
    this.#fieldset.append(
      createElement("div", { class: "scroll" }, this.#table),
      createActions(
        createElement(
          "small",
          {},
          "Enter: next cell, or a new row. ↑ ↓: other rows. Ctrl+Enter: review, then Tab and Enter: issue.",
        ),
        createButton("Renumber serials", () => this.#renumberSerials()),
        createButton("Review", () => this.#reviewRows(), "primary"),
      ),
    );
    this.element.append(this.#fieldset, this.#review.element);
  }

  /**
   * Restores the rows that were not issued, or starts with the next ticket.
   * @param {AbortSignal} signal stops following other tabs and the ledger
   */
  async loadRows(signal) {
    for (const draft of this.#drafts.loadDrafts()) {
      this.#addRow(draft.getEntry(), draft);
    }
    const lastValues = this.#rows.at(-1)?.readValues();
    if (!lastValues) {
      const issued = this.#drafts.loadLastIssued() ?? {};
      const serial = await fetchNextSerial(this.#warehouse, issued.serial);
      this.#addRow({ ...createNextValues(issued), serial });
    } else if (MEASURED_NAMES.every((name) => lastValues[name])) {
      this.#addRow(createNextValues(lastValues));
    }
    this.#checkRows();
    addEventListener("storage", () => this.#fieldset.disabled || this.#reloadDrafts(), { signal });
    this.#settleRows(signal);
  }

  /** Returns whether another tab has changed or removed a row, which outdates the review. */
  #reloadDrafts() {
    const lastValues = this.#rows.at(-1)?.readValues() ?? {};
    const changedRows = this.#rows.filter((row) => row.reloadDraft());
    if (changedRows.length === 0) {
      return false;
    }
    const removedRows = changedRows.filter(({ draft }) => !draft.isStored());
    this.#removeRows(removedRows, createNextValues(lastValues));
    for (const row of changedRows) {
      row.showResult();
    }
    this.#review.clearPlan();
    this.#review.element.append(
      createNotice(
        removedRows.length > 0
          ? `Another tab has issued or removed ${formatCount(removedRows.length, "row")}.`
          : "Another tab has changed a row.",
      ),
    );
    return true;
  }

  /** One at a time, because a browser opens few connections. @param {AbortSignal} signal */
  async #settleRows(signal) {
    while (!signal.aborted) {
      for (const row of this.#rows) {
        if (!this.#fieldset.disabled && !signal.aborted) {
          // No event reports the changes of this tab's earlier grid, or those during a submission.
          if (row.draft.hasChanged()) {
            this.#reloadDrafts();
          }
          await row.settleSubmission();
        }
      }
      await new Promise((resolve) => setTimeout(resolve, SETTLE_INTERVAL_MS));
    }
  }

  /** Selects the ticket of a new row, and otherwise the first empty cell. */
  focusLastRow() {
    const row = this.#rows.at(-1);
    const values = row?.readValues() ?? {};
    const emptyName = Object.keys(values).find((name) => !values[name] && name !== "customer");
    row?.focusControl(emptyName === "gross" ? "ticket" : (emptyName ?? "ticket"));
  }

  /** @param {TicketValues} values */
  #addRow(values, draft = this.#drafts.createDraft()) {
    // The event for another tab's change can arrive after the user's next input.
    const row = new TicketRow(draft, this.#columns, values, () => {
      if (!this.#reloadDrafts() && !row.isUnsettled()) {
        const nextValues = (row.isLocked() ? createNextValues : clearMeasurements)(
          row.readValues(),
        );
        this.#removeRows([row], nextValues);
        this.#review.clearPlan();
        this.#checkRows();
      }
    });
    row.element.addEventListener("input", () => {
      if (draft.hasChanged()) {
        this.#reloadDrafts();
      } else {
        draft.saveEntry(row.readValues());
        row.showResult();
        this.#review.clearPlan();
      }
    });
    row.element.addEventListener("keydown", (event) => this.#handleKey(event, row));
    row.element.addEventListener("focusout", ({ relatedTarget }) => {
      if (
        row.hasMeasurements() &&
        !row.element.contains(/** @type {Node | null} */ (relatedTarget))
      ) {
        this.#checkRows();
      }
    });
    this.#rows.push(row);
    this.#table.append(row.element);
  }

  /** An empty grid continues with `nextValues`. @param {TicketRow[]} rows @param {TicketValues} nextValues */
  #removeRows(rows, nextValues) {
    this.#rows = this.#rows.filter((row) => !rows.includes(row));
    for (const row of rows) {
      row.draft.deleteEntry();
      row.element.remove();
    }
    if (this.#rows.length === 0) {
      this.#addRow(nextValues);
    }
  }

  /** @param {KeyboardEvent} event @param {TicketRow} row */
  #handleKey(event, row) {
    const name = /** @type {HTMLInputElement} */ (event.target).name;
    const rowIndex = this.#rows.indexOf(row);
    if (event.key === "Enter" && name) {
      event.preventDefault();
      if (event.ctrlKey || event.metaKey) {
        this.#reviewRows();
      } else {
        this.#focusNextCell(row, name);
      }
    } else if (
      ["ArrowUp", "ArrowDown"].includes(event.key) &&
      event.target instanceof HTMLInputElement
    ) {
      event.preventDefault();
      this.#rows[rowIndex + (event.key === "ArrowUp" ? -1 : 1)]?.focusControl(name);
    }
  }

  /** @param {TicketRow} row @param {string} name */
  #focusNextCell(row, name) {
    const nextColumn = this.#columns[this.#columns.findIndex((column) => column.name === name) + 1];
    if (nextColumn) {
      return row.focusControl(nextColumn.name);
    }
    if (row === this.#rows.at(-1) && row.hasMeasurements()) {
      this.#addRow(createNextValues(row.readValues()));
    }
    this.#rows[this.#rows.indexOf(row) + 1]?.focusControl("ticket");
  }

  #listEnteredRows() {
    return this.#rows.filter((row) => row.hasMeasurements());
  }

  #createFile() {
    const names = this.#columns.map(({ name }) => name);
    const lines = [names, ...this.#listEnteredRows().map((row) => Object.values(row.readValues()))];
    return new Blob(lines.map((cells) => `${cells.map(quoteCell).join(",")}\n`));
  }

  async #checkRows() {
    const checkedRows = this.#listEnteredRows().map((row) => ({
      row,
      json: JSON.stringify(row.readValues()),
    }));
    if (checkedRows.length > 0) {
      // The review reports a gateway that does not answer.
      const plan = await fetchImportPlan(this.#createFile(), READ_OPTIONS).catch(() => undefined);
      for (const [index, { row, json }] of checkedRows.entries()) {
        if (plan && json === JSON.stringify(row.readValues())) {
          showRowResult(row, index, plan);
        }
      }
    }
  }

  /** @param {Schemas["ImportPlan"]} plan */
  #showResults(plan) {
    for (const [index, row] of this.#reviewedRows.entries()) {
      showRowResult(row, index, plan);
    }
  }

  #reviewRows() {
    this.#reloadDrafts();
    this.#reviewedRows = this.#listEnteredRows();
    if (this.#reviewedRows.length === 0) {
      this.#review.element.replaceChildren(createNotice("Enter the weights of a ticket first."));
    } else {
      this.#review.reviewFile(this.#createFile(), READ_OPTIONS);
    }
  }

  /** @param {Schemas["ImportRow"][]} planRows */
  #markAsSent(planRows) {
    if (this.#reloadDrafts()) {
      return undefined;
    }
    const rowNumbers = planRows.map(({ row }) => row);
    return new Map(
      this.#reviewedRows.flatMap((row, index) => {
        const rowNumber = index + FIRST_ROW_NUMBER;
        return rowNumbers.includes(rowNumber) ? [[rowNumber, row.markAsSent()]] : [];
      }),
    );
  }

  #removeIssuedRows() {
    const rows = this.#reviewedRows;
    const last = rows.at(-1)?.readValues() ?? {};
    this.#drafts.saveLastIssued(last);
    this.#removeRows(rows, createNextValues(last));
    this.focusLastRow();
  }

  /** Another clerk can have used the same serials. A row that was sent or issued keeps its own. */
  async #renumberSerials() {
    this.#fieldset.disabled = true;
    try {
      const enteredRows = this.#listEnteredRows();
      if (enteredRows.length > 0) {
        const plan = await fetchImportPlan(this.#createFile(), READ_OPTIONS);
        for (const [index, row] of enteredRows.entries()) {
          showRowResult(row, index, plan);
        }
      }
      const highestSerial = await fetchHighestSerial(this.#warehouse);
      this.#reloadDrafts();
      const lockedSerials = this.#rows
        .filter((row) => row.isLocked())
        .map((row) => Number(row.readValues().serial) || 0);
      let serial = Math.max(highestSerial, ...lockedSerials);
      for (const row of this.#rows.filter((candidate) => !candidate.isLocked())) {
        const control = row.controls.get("serial");
        Object.assign(control ?? {}, { value: String(++serial) });
        control?.dispatchEvent(new Event("input", { bubbles: true }));
      }
      this.#checkRows();
    } catch (error) {
      this.#review.element.replaceChildren(createAlert(error));
    }
    this.#fieldset.disabled = false;
  }
}

/** @param {TicketValues} values @returns {TicketValues} */
function createNextValues(values) {
  return {
    ...clearMeasurements(values),
    serial: incrementNumber(values.serial ?? ""),
    ticket: incrementNumber(values.ticket ?? ""),
  };
}

/** @param {TicketValues} values @returns {TicketValues} */
function clearMeasurements(values) {
  return { ...values, ...Object.fromEntries(MEASURED_NAMES.map((name) => [name, ""])) };
}

/** @param {TicketRow} row @param {number} index among the entered rows @param {Schemas["ImportPlan"]} plan */
function showRowResult(row, index, { rows, errors }) {
  const isOfRow = (/** @type {{row: number}} */ entry) => entry.row === index + FIRST_ROW_NUMBER;
  row.showResult(rows.find(isOfRow), errors.filter(isOfRow));
}
