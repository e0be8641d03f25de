import { createElement } from "../ui/dom.js";
import { createActions } from "../ui/widgets.js";

/** @typedef {Schemas["Title"]} Title */

/** Returns a column of checkboxes, and the operations on the selected receipts. @param {PageContext} context */
export function createSelection({ operations }) {
  /** @type {Set<Title>} */
  const selected = new Set();
  const actions = createActions();
  function showActions() {
    const receipts = [...selected];
    const warehouse = receipts[0]?.warehouse;
    const values = {
      warehouse,
      customer: receipts[0]?.customer,
      serials: receipts.map((receipt) => receipt.serial).join(", "),
      receipts: receipts.map((receipt) => `${receipt.warehouse}/${receipt.serial}`).join(", "),
    };
    const buttons = [
      receipts.length > 1 &&
        receipts.every((receipt) => receipt.warehouse === warehouse) &&
        operations.createAction("merge_receipts", values, "Merge selected"),
      receipts.length > 0 &&
        operations.createAction("request_loan", values, "Borrow against selected"),
    ];
    actions.replaceChildren(...buttons.flatMap((button) => button || []));
  }
  /** @param {Title} title */
  function createCheckbox(title) {
    const checkbox = createElement("input", {
      type: "checkbox",
      checked: selected.has(title),
      "aria-label": `Select ${title.warehouse}/${title.serial}`,
    });
    checkbox.addEventListener("change", () => {
      selected[checkbox.checked ? "add" : "delete"](title);
      showActions();
    });
    return checkbox;
  }
  /** @type {import("../ui/tables.js").Column<Title>} */
  const column = [
    "",
    (title) =>
      operations.hasRole("owner") &&
      !("shipment" in title) &&
      title.status === "live" &&
      operations.actsFor(title.holder, title.customer) &&
      createCheckbox(title),
  ];
  return { column, actions };
}
