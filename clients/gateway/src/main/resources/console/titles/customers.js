import { createFilteredList, createReportLoader, getFilters } from "../lists/lists.js";
import { createLink } from "../ui/dom.js";
import { formatMoney, formatNumber } from "../ui/format.js";
import { createPagedTable } from "../ui/tables.js";
import { createCard, createHeader } from "../ui/widgets.js";

/** @param {PageContext} context */
export async function renderCustomers(context) {
  const member = context.session.organization;
  const source = {
    path: "reports/holding_totals",
    filters: { customer: undefined },
    key: { holder: member, by: "customer" },
  };
  /** @param {string | undefined} customer @param {string} page @param {TextValues} filters */
  const createCustomerLink = (customer, page, filters) =>
    customer
      ? createLink(customer, page, { filtered: "true", ...filters, customer })
      : `${member} itself`;
  /** @type {import("../ui/tables.js").Column<Schemas["HoldingTotal"]>[]} */
  const holdingColumns = [
    ["Customer", (row) => createCustomerLink(row.customer, "holdings", { holder: member })],
    ["Commodity", (row) => row.commodity],
    ["Titles", (row) => formatNumber(row.count), "number"],
    ["Bushels", (row) => formatNumber(row.bushels), "number"],
  ];
  /** @type {import("../ui/tables.js").Column<Schemas["AccountTotal"]>[]} */
  const cashColumns = [
    [
      "Customer",
      (row) => createCustomerLink(row.customer, "accounts", { party: member, owner: member }),
    ],
    ["Accounts", (row) => formatNumber(row.count), "number"],
    ["Balance", (row) => formatMoney(row.balance, row.currency), "secret"],
  ];
  const loadCash = createReportLoader(context, "account_totals", {
    ...getFilters(context, source.filters),
    owner: member,
  });
  return [
    createHeader(
      "Customers",
      `The grain and the cash that ${member} holds for each of its customers.`,
    ),
    await createFilteredList(context, source, holdingColumns, "No titles match."),
    createCard(
      "Cash, at all banks",
      await createPagedTable(cashColumns, loadCash, "No accounts match."),
    ),
  ];
}
