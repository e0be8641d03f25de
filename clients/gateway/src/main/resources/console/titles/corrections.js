import { createFilteredList, createLoader, getFilters } from "../lists/lists.js";
import { formatMoney, formatWeight } from "../ui/format.js";
import { createPagedTable } from "../ui/tables.js";
import {
  createActions,
  createBadge,
  createCard,
  createHeader,
  createReceiptLink,
} from "../ui/widgets.js";

/** @param {PageContext} context */
export async function renderCorrections(context) {
  const { session, operations, signal } = context;
  const filters = { party: session.organization, status: undefined };
  /** @type {import("../ui/tables.js").Column<Schemas["Correction"]>[]} */
  const correctionColumns = [
    ["Correction", (row) => row.correction],
    ["Voids", createReceiptLink],
    ["Holder", (row) => row.holder],
    ["Replacement", describeReplacement, "wrap"],
    ["Reason", (row) => row.reason, "wrap"],
    ["Status", (row) => createBadge(row.status)],
    [
      "",
      ({ status, warehouse, holder, correction }) =>
        status === "requested" &&
        createConsentActions(context, "correction", warehouse, holder, {
          warehouse,
          holder,
          correction,
        }),
    ],
  ];
  /** @type {import("../ui/tables.js").Column<Schemas["Reversal"]>[]} */
  const reversalColumns = [
    ["Reversal", (row) => row.reversal],
    ["Bank", (row) => row.bank],
    ["Owner", (row) => row.owner],
    ["Account", (row) => row.account],
    ["Amount", (row) => formatMoney(row.amount, row.currency), "secret"],
    ["Deposit", (row) => row.deposit, "wrap"],
    ["Reason", (row) => row.reason, "wrap"],
    ["Status", (row) => createBadge(row.status)],
    [
      "",
      ({ status, bank, owner, reversal }) =>
        status === "requested" &&
        createConsentActions(context, "reversal", bank, owner, { bank, owner, reversal }),
    ],
  ];
  const loadReversals = createLoader(
    { path: "reports/reversals", filters: getFilters(context, filters) },
    signal,
  );
  return [
    createHeader(
      "Corrections",
      "A mistaken receipt or deposit is undone only with its owner's approval.",
      operations.createAction("request_correction"),
      operations.createAction("request_reversal"),
    ),
    await createFilteredList(
      context,
      { path: "reports/corrections", filters },
      correctionColumns,
      "No correction of a receipt matches.",
      ["reports/reversals"],
    ),
    createCard(
      "Reversals of deposits",
      await createPagedTable(reversalColumns, loadReversals, "No reversal matches."),
    ),
  ];
}

/** @param {Schemas["Correction"]} correction */
export function describeReplacement({ replacement }) {
  if (!replacement) {
    return "None";
  }
  const { serial, quantity, unit, commodity, grade, site, holder } = replacement;
  return `Receipt ${serial}: ${formatWeight(quantity, unit)} of ${commodity}, grade ${grade}, at ${site}, for ${holder}`;
}

/**
 * @param {PageContext} context @param {"correction" | "reversal"} kind
 * @param {string} requester @param {string} approver @param {TextValues} key
 */
function createConsentActions({ session, operations }, kind, requester, approver, key) {
  const isApprover = approver === session.organization;
  return createActions(
    isApprover && operations.createAction(`approve_${kind}`, key, "Approve"),
    (isApprover || requester === session.organization) &&
      operations.createAction(`cancel_${kind}`, key, isApprover ? "Decline" : "Withdraw"),
  );
}
