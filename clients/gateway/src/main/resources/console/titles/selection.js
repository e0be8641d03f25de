import { MAX_PART_COUNT } from "../transactions/requests.js";
import { sumDecimals } from "../ui/decimals.js";
import { createButton, createElement, replaceContent } from "../ui/dom.js";
import { formatCount, formatNumber, formatReceiptName } from "../ui/format.js";
import { createActions } from "../ui/widgets.js";
import { canBuy, getPurchaseValues } from "./title-actions.js";

/** @typedef {Schemas["Title"]} Title */

/** A column of checkboxes, and the buttons that act on the selected receipts. */
export class ReceiptSelection {
  element = createActions();
  /** @type {import("../ui/tables.js").Column<Title>} */
  column = ["", (title) => this.#isSelectable(title) && this.#createCheckbox(title)];
  /** @type {Set<Schemas["Receipt"]>} */
  #selected = new Set();
  /** The last checkbox of each receipt, in the order of the table. @type {Map<Schemas["Receipt"], HTMLInputElement>} */
  #checkboxes = new Map();
  #isSelectable;
  #listActions;

  /**
   * @param {(title: Title) => boolean} isSelectable
   * @param {(receipts: Schemas["Receipt"][]) => Content[]} listActions
   */
  constructor(isSelectable, listActions) {
    this.#isSelectable = isSelectable;
    this.#listActions = listActions;
    this.element.classList.add("selection");
  }

  /** @param {Schemas["Receipt"]} receipt */
  #createCheckbox(receipt) {
    const checkbox = createElement("input", {
      type: "checkbox",
      checked: this.#selected.has(receipt),
      "aria-label": `Select ${formatReceiptName(receipt)}`,
    });
    checkbox.addEventListener("change", () => {
      this.#selected[checkbox.checked ? "add" : "delete"](receipt);
      this.#showActions();
    });
    this.#checkboxes.delete(receipt);
    this.#checkboxes.set(receipt, checkbox);
    if (this.#checkboxes.size === 1) {
      this.#showActions();
    }
    return checkbox;
  }

  /** Selects the rows that the table shows, or none. @param {boolean} isSelected */
  #selectAll(isSelected) {
    this.#selected.clear();
    for (const [receipt, checkbox] of this.#checkboxes) {
      checkbox.checked = isSelected && checkbox.isConnected;
      if (checkbox.checked) {
        this.#selected.add(receipt);
      }
    }
    this.#showActions();
  }

  #showActions() {
    const receipts = [...this.#selected];
    const bushels = formatNumber(sumDecimals(receipts.map((receipt) => receipt.bushels)));
    replaceContent(
      this.element,
      receipts.length > 0 &&
        createElement(
          "small",
          {},
          `${formatCount(receipts.length, "receipt")} selected, ${bushels} bu`,
        ),
      ...(receipts.length > 0 ? this.#listActions(receipts) : []),
      receipts.length > 0
        ? createButton("Select none", () => this.#selectAll(false))
        : createButton("Select all shown", () => this.#selectAll(true)),
    );
  }
}

/** @param {PageContext} context */
export function createHoldingSelection({ operations }) {
  return new ReceiptSelection(
    (title) =>
      operations.hasRole("owner") &&
      !("shipment" in title) &&
      title.status === "live" &&
      operations.actsFor(title.holder, title.customer),
    (receipts) => {
      const { warehouse, customer } = receipts[0] ?? {};
      const values = {
        warehouse,
        customer,
        serials: receipts.map((receipt) => receipt.serial).join(", "),
        receipts: receipts.map(formatReceiptName).join(", "),
      };
      const parts = receipts.map(({ warehouse, serial, customer }) => ({
        warehouse,
        serial,
        customer,
        price: undefined,
      }));
      return [
        createDealAction(operations, "offer_trade", "Offer selected", parts),
        receipts.length > 1 &&
          receipts.every((receipt) => receipt.warehouse === warehouse) &&
          operations.createAction("merge_receipts", values, "Merge selected"),
        operations.createAction("request_loan", values, "Borrow against selected"),
      ];
    },
  );
}

/** @param {PageContext} context */
export function createOfferSelection({ operations }) {
  return new ReceiptSelection(
    (title) =>
      operations.hasRole("owner") &&
      operations.hasAtomicTransactions() &&
      canBuy(operations, title),
    (receipts) => [
      createDealAction(operations, "settle_trade", "Buy selected", receipts.map(getPurchaseValues)),
    ],
  );
}

/** @param {PageContext["operations"]} operations @param {string} name @param {string} label @param {TextValues[]} parts */
function createDealAction(operations, name, label, parts) {
  return (
    operations.hasAtomicTransactions() &&
    (parts.length > MAX_PART_COUNT
      ? createElement(
          "span",
          { class: "notice-text" },
          `One deal has at most ${MAX_PART_COUNT} receipts.`,
        )
      : operations.createAction(name, {}, label, parts))
  );
}
