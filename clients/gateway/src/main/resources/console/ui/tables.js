import { createButton, createElement } from "./dom.js";
import { createAlert, createPlaceholder } from "./widgets.js";

/**
 * A heading, the content of a cell, and its class. "secret" is for confidential amounts.
 * @template Row
 * @typedef {[string, (row: Row) => Content, ("number" | "wrap" | "secret")?]} Column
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
        isEmpty ? createPlaceholder(emptyText) : createTable(columns, rows),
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

/**
 * Stops after the page that reaches `maxRowCount`.
 * @template Row
 * @param {PageLoader<Row>} loadPage
 */
export async function loadAllPages(loadPage, maxRowCount = Infinity) {
  let page = await loadPage(undefined);
  const rows = [...page.rows];
  while (page.next && rows.length < maxRowCount) {
    page = await loadPage(page.next);
    rows.push(...page.rows);
  }
  return { rows, isComplete: !page.next };
}
