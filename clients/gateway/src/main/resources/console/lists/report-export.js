import { fetchJson } from "../api.js";
import { getLastSegment } from "../ui/format.js";
import { downloadCsv } from "./csv.js";

export const MAX_LOADED_ROW_COUNT = 20_000;

/**
 * Downloads all pages of the reports at `paths` as one file, at one height. With several reports,
 * the column `report` names that of each row.
 * @param {OpenApiDocument} openApi @param {string[]} paths @param {TextValues} filters
 * @param {TextValues} [constants] the last columns of each row
 */
export async function exportReports(openApi, paths, filters, constants) {
  /** @type {Record<string, unknown>[]} */
  const rows = [];
  let { height } = filters;
  for (const path of paths) {
    const query = { ...filters, ...(!filters.at && { height }), limit: "1000" };
    const origin = paths.length > 1 ? { report: getLastSegment(path) } : {};
    /** @type {string | undefined} */
    let cursor;
    do {
      if (rows.length >= MAX_LOADED_ROW_COUNT) {
        throw new Error("The list is too long. Narrow the filters, or use 'wuhollow export'.");
      }
      /** @type {Schemas["ReportPage"] & {rows: Record<string, unknown>[]}} */
      const page = await fetchJson(path, { ...query, cursor });
      const day = page.start && { start: page.start, end: page.end };
      rows.push(...page.rows.map((row) => ({ ...origin, ...day, ...row })));
      [height, cursor] = [page.height, page.next_cursor];
    } while (cursor);
  }
  const names = new Set([
    ...rows.flatMap((row) => listColumnNames(row)),
    ...paths.flatMap((path) => listRowFields(openApi, path)),
  ]);
  downloadCsv(
    getLastSegment(paths[0] ?? ""),
    height ?? "",
    rows.map((row) => ({ ...row, ...constants })),
    [...names, ...Object.keys(constants ?? {})],
  );
}

/** @param {object} record @returns {string[]} */
function listColumnNames(record) {
  return Object.entries(record).flatMap(([name, value]) =>
    value?.constructor === Object
      ? listColumnNames(value).map((inner) => `${name}.${inner}`)
      : name,
  );
}

/** @param {OpenApiDocument} openApi @param {ObjectSchema | undefined} schema @returns {string[]} */
function listSchemaColumnNames(openApi, schema) {
  return Object.entries(resolveProperties(openApi, schema)).flatMap(([name, property]) => {
    const innerNames = listSchemaColumnNames(openApi, property);
    return innerNames.length > 0 ? innerNames.map((inner) => `${name}.${inner}`) : name;
  });
}

/** @param {OpenApiDocument} openApi @param {string} path */
function listRowFields(openApi, path) {
  const page = openApi.paths[path]?.get?.responses["200"]?.content["application/json"]?.schema;
  return listSchemaColumnNames(openApi, resolveProperties(openApi, page).rows?.items);
}

/**
 * The required properties come first, since they identify a record.
 * @param {OpenApiDocument} openApi @param {ObjectSchema} schema @returns {Record<string, ObjectSchema>}
 */
function resolveProperties(
  openApi,
  { $ref, allOf = [], anyOf = [], required = [], properties } = {},
) {
  const parts = $ref ? [openApi.components.schemas[getLastSegment($ref)]] : [...allOf, ...anyOf];
  return Object.assign(
    Object.fromEntries(required.map((name) => [name, {}])),
    ...parts.map((part) => resolveProperties(openApi, part)),
    properties,
  );
}
