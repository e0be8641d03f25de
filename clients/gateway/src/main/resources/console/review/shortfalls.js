import { createLoader } from "../lists/lists.js";
import { formatWeight } from "../ui/format.js";
import { loadNonEmptyPage } from "../ui/tables.js";
import { createAlert, createNotice } from "../ui/widgets.js";

/**
 * Returns a notice for each stock behind `receipts` that is short, or could not be checked.
 * @param {Schemas["Receipt"][]} receipts @param {AbortSignal} [signal]
 */
export async function listShortfallNotices(receipts, signal) {
  const filtersByStock = new Map(
    receipts.map(({ warehouse, site, commodity }) => [
      `${commodity} at ${warehouse}/${site}`,
      { warehouse, site, commodity, limit: "1" },
    ]),
  );
  const notices = [];
  for (const [stock, filters] of filtersByStock) {
    /** @type {import("../ui/tables.js").PageLoader<Schemas["Receipt"]>} */
    const loadPage = createLoader({ path: "reports/holdings", filters }, signal);
    try {
      const [row] = (await loadNonEmptyPage(loadPage, undefined)).rows;
      if (row?.site_shortfall) {
        notices.push(
          createNotice(
            `Site is short by ${formatWeight(row.site_shortfall, row.unit)}: the receipts for ${stock} exceed the stock.`,
          ),
        );
      }
    } catch (error) {
      notices.push(
        createAlert(
          `Whether the stock of ${stock} is short is not known: ${/** @type {Error} */ (error).message}`,
        ),
      );
    }
  }
  return notices;
}
