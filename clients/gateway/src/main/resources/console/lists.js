import { fetchJson } from "./api.js";
import { buildPageUrl, createElement } from "./dom.js";
import { createField, listMembers, readFields } from "./fields.js";
import { createCard, createPagedTable } from "./widgets.js";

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
  const loadPage = createLoader(
    { ...source, filters: getFilters(context, source.filters) },
    context.signal,
  );
  return createCard(
    "",
    createFilterForm(context, source),
    await createPagedTable(columns, loadPage, emptyText),
  );
}

/** @param {PageContext} context @param {Source} source */
export function createFilterForm(context, source) {
  const filters = getFilters(context, source.filters);
  const parameters =
    context.operations.openApi.paths[`${GRAIN_PATH}/${source.path}`]?.get?.parameters;
  const fields = Object.keys(source.filters).map((name) => {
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
 * @param {PageContext} context
 * @param {TextValues} defaults
 * @returns {TextValues}
 */
export function getFilters({ parameters }, defaults) {
  return parameters.filtered
    ? Object.fromEntries(Object.keys(defaults).map((name) => [name, parameters[name]]))
    : defaults;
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
