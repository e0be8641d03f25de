import { createLoader } from "../lists/lists.js";
import { listMembers } from "../ui/fields.js";
import { loadAllPages } from "../ui/tables.js";

/**
 * @param {string} warehouse @param {AbortSignal} [signal]
 * @returns {import("../ui/tables.js").PageLoader<Schemas["Site"]>}
 */
export function createSiteLoader(warehouse, signal) {
  return createLoader(
    {
      path: "queries/list_sites",
      filters: { warehouse },
      rowsName: "sites",
      cursorNames: ["from_site", "next_site"],
    },
    signal,
  );
}

/** @param {string} warehouse @param {AbortSignal} [signal] */
export async function fetchSites(warehouse, signal) {
  return (await loadAllPages(createSiteLoader(warehouse, signal))).rows;
}

/**
 * Returns `name` in the letter case of the site that has it. Reports compare sites exactly.
 * @param {Schemas["Session"]} session @param {string | undefined} warehouse @param {string} name
 */
export async function resolveSiteName(session, warehouse, name) {
  const warehouses = warehouse ? [warehouse] : (listMembers(session, "warehouse") ?? []);
  const sites = await Promise.all(warehouses.map((member) => fetchSites(member)));
  const matches = sites
    .flat()
    .flatMap(({ site }) => (site.toLowerCase() === name.toLowerCase() ? site : []));
  return matches.includes(name) ? name : (matches[0] ?? name);
}
