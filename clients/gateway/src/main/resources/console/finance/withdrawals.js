import { createFilteredList } from "../lists/lists.js";
import { formatMoney } from "../ui/format.js";
import {
  createActions,
  createBadge,
  createHeader,
  createLines,
  createParty,
  createStack,
} from "../ui/widgets.js";

/** @param {PageContext} context */
export async function renderWithdrawals(context) {
  const { session, operations } = context;
  const filters = { party: session.organization, status: undefined, customer: undefined };
  return [
    createHeader(
      "Withdrawals",
      "Requests that a bank confirms or declines. The cash stays in the account until then.",
      operations.createAction("request_withdrawal"),
      operations.createAction("set_withdrawal_policy"),
    ),
    await createFilteredList(
      context,
      { path: "reports/withdrawals", filters },
      createWithdrawalColumns(context),
      "No withdrawals match.",
    ),
  ];
}

/** @param {PageContext} context @returns {import("../ui/tables.js").Column<Schemas["Withdrawal"]>[]} */
export function createWithdrawalColumns(context) {
  return [
    ["Withdrawal", (row) => row.withdrawal],
    ["Owner", (row) => createParty(row.owner, row.customer)],
    ["Account", (row) => createStack(row.account, `at ${row.bank}`)],
    ["Amount", (row) => formatMoney(row.amount, row.currency), "secret"],
    ["Status", (row) => createLines(createBadge(row.status), row.reason), "wrap"],
    ["", (row) => row.status === "requested" && createWithdrawalActions(context, row)],
  ];
}

/** @param {PageContext} context @param {Schemas["Withdrawal"]} request */
function createWithdrawalActions({ session, operations }, { bank, owner, customer, withdrawal }) {
  const key = { bank, owner, customer, withdrawal };
  const isBank = bank === session.organization;
  return createActions(
    isBank && operations.createAction("confirm_withdrawal", key, "Confirm"),
    isBank && operations.createAction("decline_withdrawal", key, "Decline"),
    operations.actsFor(owner, customer) &&
      operations.createAction("cancel_withdrawal", key, "Cancel request"),
  );
}
