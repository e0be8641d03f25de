import { fetchJson, GRAIN_PATH } from "../api.js";
import { offerCommodities } from "../titles/commodities.js";
import { resolveSiteName } from "../titles/sites.js";
import { buildPageUrl, createButton, createElement } from "../ui/dom.js";
import { createField, listMembers, readFields } from "../ui/fields.js";
import { createPagedTable } from "../ui/tables.js";
import { createAlert, createCard } from "../ui/widgets.js";
import { AS_OF_SCHEMAS, getPosition } from "./as-of.js";
import { exportReports } from "./report-export.js";

/**
 * A report or a list query of the grain contract. It applies `serverDefaults` to omitted filters.
 * `key` has the arguments that the user cannot change. Each exported row also gets `exportedValues`.
 * @typedef {{path: string, filters: TextValues, key?: TextValues, exportedValues?: TextValues, serverDefaults?: TextValues, rowsName?: string, cursorNames?: [string, string]}} Source
 */

/**
 * @template Row
 * @param {Source} source
 * @param {AbortSignal} [signal]
 * @returns {import("../ui/tables.js").PageLoader<Row>}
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
 * @param {import("../ui/tables.js").Column<Row>[]} columns
 * @param {string} emptyText
 * @param {string[]} otherExportPaths the page's other reports that take the same filters
 */
export async function createFilteredList(
  context,
  source,
  columns,
  emptyText,
  otherExportPaths = [],
) {
  const filtered = {
    ...source,
    filters: { ...getFilters(context, source.filters), ...source.key },
  };
  const form = createFilterForm(context, source);
  const table = await createPagedTable(columns, createLoader(filtered, context.signal), emptyText);
  const paths = [source.path, ...otherExportPaths].map((path) => `${GRAIN_PATH}/${path}`);
  const exportButton = createButton("Export CSV", async () => {
    exportButton.disabled = true;
    await exportReports(
      context.operations.openApi,
      paths,
      filtered.filters,
      source.exportedValues,
    ).catch((error) => table.prepend(createAlert(error)));
    exportButton.disabled = false;
  });
  form.append(exportButton);
  return createCard("", form, table);
}

/** @param {PageContext["operations"]} operations @param {string} name */
export function hasReport({ openApi }, name) {
  return `${GRAIN_PATH}/reports/${name}` in openApi.paths;
}

/**
 * @template Row
 * @param {PageContext} context @param {string} report @param {TextValues} filters
 * @returns {import("../ui/tables.js").PageLoader<Row>}
 */
export function createReportLoader({ signal }, report, filters) {
  return createLoader({ path: `reports/${report}`, filters }, signal);
}

/** @param {Pick<PageContext, "operations">} context @param {string} path of a report or a query */
export function listParameters({ operations }, path) {
  return operations.openApi.paths[`${GRAIN_PATH}/${path}`]?.get?.parameters ?? [];
}

/** @param {PageContext} context @param {Source} source */
export function createFilterForm(context, source) {
  const filters = { ...context.parameters, ...getFilters(context, source.filters) };
  const parameters = listParameters(context, source.path);
  // The contract version in force can lack a filter, and some reports have their own dates.
  const names = Object.keys(source.filters).filter((name) =>
    parameters.some((parameter) => parameter.name === name),
  );
  const hasOwnDates = names.includes("date") || names.includes("from");
  const fields = [...names, ...(hasOwnDates ? [] : ["as_of"]), "height"].map((name) => {
    const parameter = parameters.find((candidate) => candidate.name === name);
    const field = {
      name,
      schema: parameter?.schema ?? AS_OF_SCHEMAS[name] ?? {},
      isRequired: name === "party" || (parameter?.required ?? false),
      value: filters[name] ?? source.serverDefaults?.[name],
    };
    return createField(field, context.session, true);
  });
  const form = createElement(
    "form",
    { class: "filters" },
    ...fields,
    createElement("button", {}, "Apply"),
  );
  offerCommodities(form, context.operations);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const values = readFields(form);
    const { warehouse, site } = values;
    if (site) {
      // The list reports an outage.
      values.site = await resolveSiteName(context.session, warehouse, site).catch(() => site);
      if (!form.isConnected) {
        return;
      }
    }
    const { sort, descending } = context.parameters;
    const url = buildPageUrl(getPageName(), {
      ...source.key,
      sort,
      descending,
      ...values,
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
 * Returns the filters that the user has applied, or else `defaults`.
 * @param {PageContext} context @param {TextValues} defaults
 * @returns {TextValues}
 */
export function getFilters({ parameters }, defaults) {
  const filters = parameters.filtered
    ? Object.fromEntries(Object.keys(defaults).map((name) => [name, parameters[name]]))
    : defaults;
  return { ...filters, ...getPosition(parameters) };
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

function getPageName() {
  return location.hash.slice(1).split("?")[0] ?? "";
}

/**
 * Records view state, such as the sort order, so that a refresh, a reload and Back keep it.
 * @param {PageContext} context @param {TextValues} changes
 */
export function savePageParameters({ parameters }, changes) {
  Object.assign(parameters, changes);
  history.replaceState(null, "", buildPageUrl(getPageName(), parameters));
}
