import { createFilteredList, selectMember } from "../lists/lists.js";
import { createHeader } from "../ui/widgets.js";
import { createActionColumn } from "./title-actions.js";
import { createStatusColumn, GOODS_COLUMNS } from "./titles.js";

/** @param {PageContext} context */
export async function renderCollateral(context) {
  const { organization } = context.session;
  const source =
    selectMember(context.session, "bank") === organization
      ? {
          path: "reports/collateral",
          filters: { bank: organization, holder: undefined, shortfall: undefined },
          serverDefaults: { bank: organization },
        }
      : {
          path: "reports/holdings",
          filters: { holder: organization, bank: undefined, pledged: "true" },
        };
  return [
    createHeader("Collateral", "Titles that are pledged or presented to a bank."),
    await createFilteredList(
      context,
      source,
      [...GOODS_COLUMNS, createStatusColumn(context), createActionColumn(context)],
      "No titles match.",
    ),
  ];
}
