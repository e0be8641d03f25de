import { fetchJson } from "./api.js";
import { downloadCsv } from "./csv.js";
import { buildPageUrl, createButton, createElement } from "./dom.js";
import { createField, listMembers, readFields } from "./fields.js";
import { createAlert, createCard, createPagedTable } from "./widgets.js";

export const MAX_LOADED_ROW_COUNT = 20_000;
const GRAIN_PATH = "/v1/contracts/grain";

/**
 * A report or a list query of the grain contract.
 * @typedef {{path: string, filters: TextValues, rowsName?: string, cursorNames?: [string, string]}} Source
 */

/**
 * @template Row
 * @param {Source} source
 * @param {AbortSignal} signal
 * @returns {import("./widgets.js").PageLoader<Row>}
 */
export function createLoader({ path, filters, rowsName = "rows", cursorNames }, signal) {
  const [parameterName, fieldName] = cursorNames ?? ["cursor", "next_cursor"];
  return async (cursor) => {
    /** @type {Record<string, unknown>} */
    const answer = await fetchJson(
      `${GRAIN_PATH}/${path}`,
      { ...filters, [parameterName]: cursor },
      signal,
    );
    const page = /** @type {Record<string, unknown>} */ (answer.result ?? answer);
    return {
      rows: /** @type {Row[]} */ (page[rowsName]),
      next: /** @type {string | undefined} */ (page[fieldName]),
    };
  };
}

/**
 * Returns a table under a form for the filters, whose defaults are in `source.filters`.
 * @template Row
 * @param {PageContext} context
 * @param {Source} source
 * @param {import("./widgets.js").Column<Row>[]} columns
 * @param {string} emptyText
 */
export async function createFilteredList(context, source, columns, emptyText) {
  const filtered = { ...source, filters: getFilters(context, source.filters) };
  const form = createFilterForm(context, source);
  const table = await createPagedTable(columns, createLoader(filtered, context.signal), emptyText);
  form.append(
    createButton("Export CSV", () =>
      exportReport(filtered).catch((error) => table.prepend(createAlert(error))),
    ),
  );
  return createCard("", form, table);
}

/** Downloads all pages of a report, which have the height of the first. @param {Source} source */
async function exportReport({ path, filters }) {
  /** @type {{height: string, rows: Record<string, unknown>[], next_cursor?: string}} */
  let page = await fetchJson(`${GRAIN_PATH}/${path}`, { ...filters, limit: "1000" });
  const rows = [...page.rows];
  while (page.next_cursor) {
    if (rows.length >= MAX_LOADED_ROW_COUNT) {
      throw new Error("The list is too long. Narrow the filters, or use 'wuhollow export'.");
    }
    page = await fetchJson(`${GRAIN_PATH}/${path}`, {
      ...filters,
      limit: "1000",
      cursor: page.next_cursor,
    });
    rows.push(...page.rows);
  }
  downloadCsv(path.replace("reports/", ""), page.height, rows);
}

/** @param {PageContext} context @param {Source} source */
export function createFilterForm(context, source) {
  const filters = getFilters(context, source.filters);
  const parameters =
    context.operations.openApi.paths[`${GRAIN_PATH}/${source.path}`]?.get?.parameters;
  const fields = Object.keys(filters).map((name) => {
    const parameter = parameters?.find((candidate) => candidate.name === name);
    const field = {
      name,
      schema: parameter?.schema ?? {},
      isRequired: name === "party" || (parameter?.required ?? false),
      value: filters[name],
    };
    return createField(field, context.session, true);
  });
  const form = createElement(
    "form",
    { class: "filters" },
    ...fields,
    createElement("button", {}, "Apply"),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const url = buildPageUrl(location.hash.slice(1).split("?")[0] ?? "", {
      ...readFields(form),
      filtered: "true",
    });
    if (url === location.hash) {
      dispatchEvent(new HashChangeEvent("hashchange"));
    }
    location.hash = url;
  });
  return form;
}

/**
 * Every report also has the filter `height`.
 * @param {PageContext} context
 * @param {TextValues} defaults
 * @returns {TextValues}
 */
export function getFilters({ parameters }, defaults) {
  const filters = parameters.filtered
    ? Object.fromEntries(Object.keys(defaults).map((name) => [name, parameters[name]]))
    : defaults;
  return { ...filters, height: parameters.height?.replace(/,(?=\d{3}(,|$))/g, "") };
}

/**
 * Returns the user's organization if it has `role`, and otherwise the first member that does.
 * @param {Schemas["Session"]} session
 * @param {string} role
 */
export function selectMember(session, role) {
  const names = listMembers(session, role) ?? [];
  return names.includes(session.organization) ? session.organization : names[0];
}
