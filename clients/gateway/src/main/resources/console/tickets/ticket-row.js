import { ApiError } from "../api.js";
import { listLotWarnings } from "../review/plausibility.js";
import { createButton, createElement, replaceContent } from "../ui/dom.js";
import { createOption } from "../ui/fields.js";
import { formatLabel, formatWeight } from "../ui/format.js";
import { fetchSettlement, getLot } from "./import-api.js";
import { describeWarnings, formatRowError } from "./import-review.js";
import { hasMeasurements } from "./ticket-drafts.js";

/**
 * @typedef {object} TicketColumn
 * @property {string} name that of the import's column
 * @property {string[]} [options]
 * @property {string} [className]
 */

/**
 * One row of the ticket grid, and below it the result of its check. A row that was sent is locked
 * until it is known not to commit: with another ticket and serial, its truck would be issued twice.
 */
export class TicketRow {
  element = createElement("tbody");
  /** @type {Map<string, HTMLInputElement | HTMLSelectElement>} */
  controls = new Map();
  #netCell = createElement("td", { class: "number" });
  #removeButton;
  #stateMessage = createElement("small");
  #cancelButton = createButton("Cancel submission", () => {
    this.#isCancelling = true;
    this.#showState();
    this.settleSubmission();
  });
  #checkMessages = createElement("div");
  #isCancelling = false;

  /**
   * @param {import("./ticket-drafts.js").RowDraft} draft @param {TicketColumn[]} columns
   * @param {import("./ticket-drafts.js").TicketValues} values @param {() => void} handleRemoval
   */
  constructor(draft, columns, values, handleRemoval) {
    this.draft = draft;
    const messageCell = createElement(
      "td",
      { colspan: columns.length + 2 },
      this.#stateMessage,
      this.#cancelButton,
      this.#checkMessages,
    );
    const cells = columns.map((column) => {
      const control = createControl(column, values[column.name] ?? "");
      this.controls.set(column.name, control);
      return createElement("td", { class: column.className }, control);
    });
    this.#removeButton = createButton("×", handleRemoval);
    Object.assign(this.#removeButton, { ariaLabel: "Remove the row", tabIndex: -1 });
    this.element.append(
      createElement("tr", {}, ...cells, this.#netCell, createElement("td", {}, this.#removeButton)),
      createElement("tr", {}, messageCell),
    );
    this.#showState();
  }

  readValues() {
    return Object.fromEntries([...this.controls].map(([name, { value }]) => [name, value.trim()]));
  }

  hasMeasurements() {
    return hasMeasurements(this.readValues());
  }

  isLocked() {
    const { idempotency_key, is_issued } = this.draft.getEntry();
    return Boolean(idempotency_key || is_issued);
  }

  isUnsettled() {
    return this.isLocked() && !this.draft.getEntry().is_issued;
  }

  /** @param {string} name */
  focusControl(name) {
    const control = this.controls.get(name);
    control?.focus();
    if (control instanceof HTMLInputElement) {
      control.select();
    }
  }

  /** Shows what another tab has stored. Returns whether that has changed or deleted the cells. */
  reloadDraft() {
    if (!this.draft.hasChanged()) {
      return false;
    }
    const oldJson = JSON.stringify(this.readValues());
    this.draft.reloadEntry();
    this.#isCancelling &&= this.isUnsettled();
    const entry = this.draft.getEntry();
    for (const [name, control] of this.controls) {
      const value = entry[name] ?? "";
      control.value = value;
      if (control.value !== value) {
        control.append(createOption(value));
        control.value = value;
      }
    }
    this.#showState();
    return oldJson !== JSON.stringify(this.readValues());
  }

  /** Returns the row's Idempotency-Key, which is stored before the row is sent. */
  markAsSent() {
    const idempotency_key = this.draft.getEntry().idempotency_key ?? crypto.randomUUID();
    this.#isCancelling = false;
    this.#saveState({ idempotency_key, failure: undefined });
    return idempotency_key;
  }

  /** Asks the ledger for the outcome of an unsettled row, or cancels it if the user has asked to. */
  async settleSubmission() {
    const key = this.draft.getEntry().idempotency_key;
    if (!key || !this.isUnsettled()) {
      return;
    }
    const settlement = await fetchSettlement(key, this.#isCancelling).catch((error) => {
      if (!(error instanceof ApiError)) {
        throw error;
      }
    });
    // Another tab can have settled the key meanwhile, and the user have edited the row there.
    if (settlement && !this.draft.hasChanged() && this.draft.getEntry().idempotency_key === key) {
      this.#isCancelling = false;
      this.#saveState(
        settlement.failure ? { ...settlement, idempotency_key: undefined } : { is_issued: "true" },
      );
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
      this.#checkMessages,
      errors.length > 0 &&
        createElement("small", { class: "bad-text" }, errors.map(formatRowError).join(" · ")),
      row?.status === "absent" && lot && describeWarnings(listLotWarnings(lot)),
    );
    if (row?.status === "present" && !this.draft.hasChanged()) {
      this.#saveState({ is_issued: "true" });
    } else {
      this.#showState();
    }
  }

  /** @param {TextValues} state */
  #saveState(state) {
    this.draft.saveEntry({ ...this.draft.getEntry(), ...this.readValues(), ...state });
    this.#showState();
  }

  #showState() {
    const [isLocked, isUnsettled] = [this.isLocked(), this.isUnsettled()];
    for (const control of this.controls.values()) {
      control.toggleAttribute(
        control instanceof HTMLInputElement ? "readonly" : "disabled",
        isLocked,
      );
    }
    this.#removeButton.hidden = isUnsettled;
    this.#cancelButton.hidden = !isUnsettled || this.#isCancelling;
    this.#stateMessage.textContent = this.#describeState();
    this.#stateMessage.className = isLocked && !isUnsettled ? "" : "notice-text";
  }

  #describeState() {
    if (this.isUnsettled()) {
      return this.#isCancelling
        ? "The cancellation is pending: this ticket can still be issued."
        : "Sent, but its outcome is not known yet. Review sends it again safely. To change it, cancel it first.";
    }
    return this.isLocked()
      ? "This ticket is on the ledger, and will not be issued again."
      : (this.draft.getEntry().failure ?? "");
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
