import { listLotWarnings } from "../review/plausibility.js";
import { createButton, createElement, replaceContent } from "../ui/dom.js";
import { createOption } from "../ui/fields.js";
import { formatLabel, formatWeight } from "../ui/format.js";
import { getLot } from "./import-api.js";
import { describeWarnings, formatRowError } from "./import-review.js";

/**
 * @typedef {object} TicketColumn
 * @property {string} name that of the import's column
 * @property {string[]} [options]
 * @property {string} [className]
 */

/** The columns that the scale fills for each truck. The others carry over from the row above. */
export const MEASURED_NAMES = ["gross", "tare", "moisture"];

/** One row of the ticket grid, and below it the result of its check. */
export class TicketRow {
  element = createElement("tbody");
  /** @type {Map<string, HTMLInputElement | HTMLSelectElement>} */
  controls = new Map();
  #netCell = createElement("td", { class: "number" });
  #messageCell;

  /**
   * @param {string} id @param {TicketColumn[]} columns
   * @param {import("./ticket-drafts.js").TicketValues} values @param {() => void} handleRemoval
   */
  constructor(id, columns, values, handleRemoval) {
    this.id = id;
    this.#messageCell = createElement("td", { colspan: columns.length + 2 });
    const cells = columns.map((column) => {
      const control = createControl(column, values[column.name] ?? "");
      this.controls.set(column.name, control);
      return createElement("td", { class: column.className }, control);
    });
    const removeButton = createButton("×", handleRemoval);
    Object.assign(removeButton, { ariaLabel: "Remove the row", tabIndex: -1 });
    this.element.append(
      createElement("tr", {}, ...cells, this.#netCell, createElement("td", {}, removeButton)),
      createElement("tr", {}, this.#messageCell),
    );
  }

  readValues() {
    return Object.fromEntries([...this.controls].map(([name, { value }]) => [name, value.trim()]));
  }

  hasMeasurements() {
    const values = this.readValues();
    return MEASURED_NAMES.some((name) => values[name]);
  }

  /** @param {string} name */
  focusControl(name) {
    const control = this.controls.get(name);
    control?.focus();
    if (control instanceof HTMLInputElement) {
      control.select();
    }
  }

  /** Without arguments, clears the result. @param {Schemas["ImportRow"]} [row] @param {Schemas["ImportRowError"][]} errors */
  showResult(row, errors = []) {
    for (const [name, control] of this.controls) {
      control.ariaInvalid = errors.some(({ column }) => column === name) ? "true" : null;
    }
    const lot = row && getLot(row);
    this.#netCell.textContent = lot ? formatWeight(lot.quantity, lot.unit) : "";
    replaceContent(
      this.#messageCell,
      errors.length > 0 &&
        createElement("small", { class: "bad-text" }, errors.map(formatRowError).join(" · ")),
      row?.status === "present"
        ? createElement("small", {}, "This ticket is on the ledger, and will not be issued again.")
        : lot && describeWarnings(listLotWarnings(lot)),
    );
  }
}

/** @param {TicketColumn} column @param {string} value */
function createControl({ name, options }, value) {
  const attributes = { name, "aria-label": formatLabel(name) };
  const control = options
    ? createElement(
        "select",
        attributes,
        ...[...new Set(["", ...options, value])].map(createOption),
      )
    : createElement("input", { ...attributes, autocomplete: "off" });
  control.value = value || (options?.length === 1 ? (options[0] ?? "") : "");
  return control;
}
