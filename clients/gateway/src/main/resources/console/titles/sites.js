import { createLoader } from "../lists/lists.js";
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
