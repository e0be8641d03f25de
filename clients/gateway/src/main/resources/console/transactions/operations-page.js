import { createButton, createElement } from "../ui/dom.js";
import { createCard, createHeader } from "../ui/widgets.js";

/** @type {Record<string, string>} */
const TITLES_BY_ROLE = {
  warehouse: "Warehouse",
  owner: "Trade and finance",
  shipper: "Shipper",
  bank: "Bank",
  admin: "Administration",
};

/** @param {PageContext} context */
export async function renderOperations({ operations }) {
  const allowed = operations.listAllowed();
  const cards = [...Object.keys(TITLES_BY_ROLE), undefined].flatMap((role) => {
    const buttons = allowed
      .filter(({ operation }) =>
        (operation["x-role"] ?? "") in TITLES_BY_ROLE
          ? operation["x-role"] === role
          : role === undefined,
      )
      .map(({ path, operation }) =>
        createButton(operation.summary, () => operations.openForm(path, operation, {})),
      );
    return buttons.length === 0
      ? []
      : [
          createCard(
            TITLES_BY_ROLE[role ?? ""] ?? "Other",
            createElement("div", { class: "button-grid" }, ...buttons),
          ),
        ];
  });
  return [
    createHeader(
      "Operations",
      cards.length
        ? "Every member can read what you submit, except the fields marked confidential."
        : "This token allows no operations.",
    ),
    ...cards,
  ];
}
