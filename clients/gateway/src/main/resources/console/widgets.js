import { createButton, createElement, createLink } from "./dom.js";
import { truncateText } from "./format.js";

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
  ],
  notice: ["recovering", "pledged", "presented", "requested", "offered", "unsettled", "pending"],
  bad: ["down", "enforced", "overdue", "expired", "unguarded", "suspended", "stale"],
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

/** @param {Content[]} children */
export function createNotice(...children) {
  return createElement("div", { class: "warning" }, ...children);
}

/** @param {string} label @param {string} value @param {string} note */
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
  return createLink(`${warehouse}/${serial}`, "receipt", { warehouse, serial });
}

/**
 * A heading, the content of a cell, and its class.
 * @template Row
 * @typedef {[string, (row: Row) => Content, ("number" | "wrap")?]} Column
 */

/**
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 */
export function createTable(columns, rows) {
  const headings = columns.map(([label, , className]) =>
    createElement("th", { class: className, scope: "col" }, label),
  );
  const bodyRows = rows.map((row) =>
    createElement(
      "tr",
      {},
      ...columns.map(([, getContent, className]) =>
        createElement("td", { class: className }, getContent(row)),
      ),
    ),
  );
  return createElement(
    "div",
    { class: "scroll" },
    createElement(
      "table",
      {},
      createElement("thead", {}, createElement("tr", {}, ...headings)),
      createElement("tbody", {}, ...bodyRows),
    ),
  );
}

/**
 * @template Row
 * @typedef {(cursor: string | undefined) => Promise<{rows: Row[], next: string | undefined}>} PageLoader
 */

/**
 * A report with a narrow filter can return empty pages before its matches.
 * @template Row
 * @param {PageLoader<Row>} loadPage
 * @param {string | undefined} cursor
 */
export async function loadNonEmptyPage(loadPage, cursor) {
  let page = await loadPage(cursor);
  while (page.rows.length === 0 && page.next) {
    page = await loadPage(page.next);
  }
  return page;
}

/**
 * Shows the first page, and each further one on request.
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {PageLoader<Row>} loadPage
 * @param {string} emptyText
 */
export async function createPagedTable(columns, loadPage, emptyText) {
  const container = createElement("div");
  /** @param {Row[]} loadedRows @param {string | undefined} cursor */
  async function showPage(loadedRows, cursor) {
    try {
      const page = await loadNonEmptyPage(loadPage, cursor);
      const rows = [...loadedRows, ...page.rows];
      const isEmpty = rows.length === 0 && !page.next;
      container.replaceChildren(
        isEmpty ? createElement("p", { class: "empty" }, emptyText) : createTable(columns, rows),
      );
      if (page.next) {
        const button = createButton(
          "Show more",
          () => {
            button.remove();
            showPage(rows, page.next);
          },
          "more",
        );
        container.append(button);
      }
    } catch (error) {
      container.append(createAlert(error));
    }
  }
  await showPage([], undefined);
  return container;
}
