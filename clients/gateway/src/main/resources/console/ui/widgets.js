import { createButton, createElement, createLink } from "./dom.js";
import { formatReceiptName, truncateText } from "./format.js";

export const SECRET_NOTE = "Confidential: only the parties can read it.";

/** @type {Record<string, string[]>} */
const STATUSES_BY_TONE = {
  good: [
    "ready",
    "live",
    "VALID",
    "open",
    "repaid",
    "honored",
    "delivered",
    "committed",
    "approved",
    "applied",
    "active",
    "issued",
    "confirmed",
  ],
  notice: ["recovering", "pledged", "presented", "requested", "offered", "unsettled", "pending"],
  bad: [
    "down",
    "enforced",
    "overdue",
    "expired",
    "unguarded",
    "suspended",
    "stale",
    "frozen",
    "lapsed",
  ],
};

/** @param {string} status @param {string} defaultTone */
export function createBadge(status, defaultTone = "") {
  const tone = Object.entries(STATUSES_BY_TONE).find(([, all]) => all.includes(status))?.[0];
  return createElement("span", { class: `badge ${tone ?? defaultTone}` }, status);
}

/** @param {string} title @param {string} description @param {Content[]} actions */
export function createHeader(title, description, ...actions) {
  return createElement(
    "header",
    { class: "page-header" },
    createElement("div", {}, createElement("h1", {}, title), createElement("p", {}, description)),
    createActions(...actions),
  );
}

/** @param {Content[]} actions */
export function createActions(...actions) {
  return createElement("div", { class: "actions" }, ...actions);
}

/** @param {string} title @param {Content[]} children */
export function createCard(title, ...children) {
  return createElement(
    "section",
    { class: "card" },
    title !== "" && createElement("h2", {}, title),
    ...children,
  );
}

/** @param {string} text */
export function createPlaceholder(text) {
  return createElement("p", { class: "empty" }, text);
}

/** Marks text that only the parties can read. @param {string} text */
export function createSecret(text) {
  return createElement("span", { class: "secret", title: SECRET_NOTE }, text);
}

/** @param {string} title @param {Content} content */
export function showDialog(title, content) {
  const dialog = createElement("dialog", { "aria-label": title });
  dialog.append(
    createElement(
      "div",
      { class: "messages" },
      // The focus would otherwise go to the first enabled button, and Enter would press that.
      createElement("h2", { tabindex: -1, autofocus: true }, title),
      content,
      createActions(createButton("Close", () => dialog.close())),
    ),
  );
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
}

/** @param {unknown} error */
export function createAlert(error) {
  return createElement(
    "p",
    { class: "alert", role: "alert" },
    error instanceof Error ? error.message : String(error),
  );
}

/** @param {Content} content @param {Content[]} notes each shown below it, in small type */
export function createStack(content, ...notes) {
  return createElement(
    "div",
    { class: "stack" },
    content,
    ...notes.map((note) => note && createElement("small", {}, note)),
  );
}

/** @param {string | undefined} member @param {string | undefined} customer for whom it acts */
export function createParty(member, customer) {
  return createStack(member, customer && `for ${customer}`);
}

/** @param {Content[]} lines */
export function createLines(...lines) {
  return createElement(
    "div",
    { class: "stack" },
    ...lines.map((line) => line && createElement("div", {}, line)),
  );
}

/** @param {Content[]} children */
export function createNotice(...children) {
  return createElement("div", { class: "warning" }, ...children);
}

/** @param {Content} label @param {string} value @param {string} note */
export function createTile(label, value, note, tone = "") {
  return createElement(
    "div",
    { class: `card tile ${tone}` },
    createElement("span", {}, label),
    createElement("strong", {}, value),
    createElement("small", {}, note),
  );
}

/**
 * Omits the entries without a value.
 * @param {[string, Content][]} entries
 */
export function createDetails(entries) {
  return createElement(
    "dl",
    {},
    ...entries.flatMap(([label, value]) =>
      value ? [createElement("dt", {}, label), createElement("dd", {}, value)] : [],
    ),
  );
}

/** @param {string} text */
export function createCode(text) {
  return createElement("code", {}, text);
}

/** @param {string | undefined} id */
export function createTransactionLink(id) {
  return id && createElement("code", {}, createLink(truncateText(id), "transaction", { id }));
}

/** @param {{warehouse?: string, serial?: string}} receipt */
export function createReceiptLink({ warehouse, serial }) {
  const link = createLink(formatReceiptName({ warehouse, serial }), "receipt", {
    warehouse,
    serial,
  });
  link.className = "identifier";
  return link;
}
