import { createButton, createElement } from "./dom.js";
import { TransactionForm } from "./form.js";
import { createCard, createHeader } from "./widgets.js";

/** @type {Record<string, string>} */
const TITLES_BY_ROLE = {
  warehouse: "Warehouse",
  owner: "Trade and finance",
  shipper: "Shipper",
  bank: "Bank",
  admin: "Administration",
};

/** The transactions of the OpenAPI document, as forms. */
export class Operations {
  /**
   * @param {OpenApiDocument} openApi
   * @param {Schemas["Session"]} session
   * @param {import("./submissions.js").Submissions} submissions
   * @param {{handleFormOpen: () => void, handleCommit: (...description: Content[]) => void}} listener
   */
  constructor(openApi, session, submissions, { handleFormOpen, handleCommit }) {
    this.openApi = openApi;
    this.session = session;
    this.submissions = submissions;
    this.handleFormOpen = handleFormOpen;
    this.handleCommit = handleCommit;
  }

  /**
   * Only hides what the contract would reject.
   * @param {string | undefined} role
   */
  hasRole(role) {
    const { roles, identity, read_only } = this.session;
    if (read_only || role === undefined) {
      return !read_only;
    }
    if (role === "owner") {
      return identity === "admin" || roles.includes("trader");
    }
    return role === "admin" ? identity === "admin" : roles.includes(role);
  }

  listAllowed() {
    return Object.entries(this.openApi.paths).flatMap(([path, { post }]) =>
      post && path.includes("/transactions/") && this.hasRole(post["x-role"])
        ? [{ path, operation: post }]
        : [],
    );
  }

  /**
   * Returns a button for a grain function, or undefined if the user may not call it.
   * @param {string} name
   * @param {TextValues} values prefilled; names that the function lacks are ignored
   * @param {string} [label]
   */
  createAction(name, values = {}, label) {
    const path = `/v1/contracts/grain/transactions/${name}`;
    const operation = this.openApi.paths[path]?.post;
    return operation && this.hasRole(operation["x-role"])
      ? createButton(label ?? operation.summary, () => this.openForm(path, operation, values))
      : undefined;
  }

  /** @param {string} path @param {OpenApiOperation} operation @param {TextValues} values */
  openForm(path, operation, values) {
    this.handleFormOpen();
    new TransactionForm(this, path, operation, values).showDialog();
  }
}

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
