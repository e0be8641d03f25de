import { fetchJson, GRAIN_PATH } from "../api.js";
import { createElement } from "../ui/dom.js";
import { findControl } from "../ui/fields.js";

/**
 * Returns the names in the members' table. Version 3 of grain has a fixed list instead.
 * @param {PageContext["operations"]} operations
 */
export async function fetchCommodities(operations, includesRetired = true) {
  const fixedNames = operations.listFields("issue_receipt").commodity?.enum;
  if (fixedNames) {
    return fixedNames;
  }
  /** @type {{result: Schemas["CommodityList"]}} */
  const { result } = await fetchJson(`${GRAIN_PATH}/queries/list_commodities`);
  return result.commodities
    .filter(({ retired }) => includesRetired || !retired)
    .map(({ commodity }) => commodity);
}

/**
 * Suggests the commodities in that field of `form`. It stays a text field, so that it works before
 * and without an answer.
 * @param {HTMLFormElement} form @param {PageContext["operations"]} operations
 */
export async function offerCommodities(form, operations, includesRetired = true) {
  const input = findControl(form, "commodity");
  if (input instanceof HTMLInputElement) {
    // The hint names the query, for users of the API.
    input.parentElement?.querySelector("small")?.remove();
    const names = await fetchCommodities(operations, includesRetired).catch(() => []);
    const list = createElement(
      "datalist",
      { id: crypto.randomUUID() },
      ...names.map((value) => createElement("option", { value })),
    );
    form.append(list);
    input.setAttribute("list", list.id);
  }
}
