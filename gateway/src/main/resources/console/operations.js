import { ApiError, submitTransaction } from "./api.js";
import { createButton, createElement } from "./dom.js";
import { createField, readFields } from "./fields.js";
import { createActions, createAlert, createCard, createHeader } from "./widgets.js";

/** @type {Record<string, string>} */
const TITLES_BY_ROLE = {
  warehouse: "Warehouse",
  owner: "Trade and finance",
  bank: "Bank",
  admin: "Administration",
};

/** The transactions of the OpenAPI document, as forms. */
export class Operations {
  /**
   * @param {OpenApiDocument} openApi
   * @param {Schemas["Session"]} session
   * @param {(summary: string, commit: Schemas["Commit"]) => void} handleCommit
   */
  constructor(openApi, session, handleCommit) {
    this.openApi = openApi;
    this.session = session;
    this.handleCommit = handleCommit;
  }

  /**
   * Only hides what the contract would reject.
   * @param {string | undefined} role
   */
  hasRole(role) {
    const { roles, members, organization, identity, read_only } = this.session;
    if (read_only || role === undefined) {
      return !read_only;
    }
    if (role === "owner") {
      const isTrading = members.some(
        (member) => member.name === organization && member.roles.includes("trader"),
      );
      return isTrading ? roles.includes("trader") : roles.length > 0;
    }
    return role === "admin" ? identity === "admin" : roles.includes(role);
  }

  listAllowed() {
    return Object.entries(this.openApi.paths).flatMap(([path, { post }]) =>
      post && this.hasRole(post["x-role"]) ? [{ path, operation: post }] : [],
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
    const { properties, required } = operation.requestBody.content["application/json"].schema;
    const fields = Object.entries(properties)
      .map(([name, schema]) => ({
        name,
        schema,
        isRequired: required.includes(name),
        value: values[name],
      }))
      .sort((first, second) => Number(second.isRequired) - Number(first.isRequired))
      .map((field) => createField(field, this.session, false));
    const messages = createElement("div");
    const controls = createElement(
      "fieldset",
      {},
      createElement("div", { class: "fields" }, ...fields),
      messages,
      createActions(
        createButton("Cancel", () => dialog.close()),
        createElement("button", { class: "primary" }, "Submit"),
      ),
    );
    const form = createElement("form", {}, createElement("h2", {}, operation.summary), controls);
    const dialog = createElement("dialog", { "aria-label": operation.summary }, form);
    // One key for the life of the form, so that submitting again cannot apply it twice.
    const idempotencyKey = `console-${crypto.randomUUID()}`;
    form.addEventListener("submit", async (event) => {
      event.preventDefault();
      controls.disabled = true;
      messages.replaceChildren(createElement("p", { class: "empty" }, "Waiting for the commit…"));
      try {
        const commit = await submitTransaction(path, readFields(form), idempotencyKey);
        dialog.close();
        this.handleCommit(operation.summary, commit);
      } catch (error) {
        messages.replaceChildren(createAlert(describeFailure(error)));
        controls.disabled = false;
      }
    });
    // The outcome must not be lost with the dialog.
    dialog.addEventListener("cancel", (event) => controls.disabled && event.preventDefault());
    dialog.addEventListener("close", () => dialog.remove());
    document.body.append(dialog);
    dialog.showModal();
  }
}

/** @param {unknown} error */
function describeFailure(error) {
  return error instanceof ApiError && error.code === "unresolved"
    ? `The outcome is not known yet. Submit this form again: it is applied only once. (${error.message})`
    : error;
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
      cards.length ? "Every member can read what you submit." : "This token allows no operations.",
    ),
    ...cards,
  ];
}
