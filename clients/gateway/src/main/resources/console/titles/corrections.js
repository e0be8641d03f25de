import { runQueries } from "../api.js";
import { createFilteredList, createLoader, getFilters } from "../lists/lists.js";
import { formatMoney, formatParty, formatWeight } from "../ui/format.js";
import { createPagedTable, createTable, loadAllPages } from "../ui/tables.js";
import {
  createActions,
  createBadge,
  createCard,
  createHeader,
  createParty,
  createReceiptLink,
  createStack,
  createTransactionLink,
} from "../ui/widgets.js";

/** The most that one batch can look up. */
const MAX_CHECKED_COUNT = 1_000;
/** The cancelled corrections that no longer mark their receipt, which is final. @type {Set<string>} */
const unmarkedNames = new Set();

/** @param {PageContext} context */
export async function renderCorrections(context) {
  const { session, operations, signal } = context;
  const filters = { party: session.organization, status: undefined };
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
      createCorrectionColumns(context),
      "No correction of a receipt matches.",
      ["reports/reversals"],
    ),
    createCard(
      "Reversals of deposits",
      await createPagedTable(createReversalColumns(context), loadReversals, "No reversal matches."),
    ),
  ];
}

/**
 * Returns the warehouse's corrections that their holder has declined or can no longer approve, and
 * that still restrict their receipt. Only the warehouse can lift that.
 * @param {PageContext["operations"]} operations @param {AbortSignal} [signal]
 */
export async function fetchStaleCorrections(operations, signal) {
  if (!operations.hasRole("warehouse")) {
    return [];
  }
  const party = operations.session.organization;
  const lists = await Promise.all(
    ["requested", "cancelled"].map((status) => {
      /** @type {import("../ui/tables.js").PageLoader<Schemas["Correction"]>} */
      const loadPage = createLoader(
        { path: "reports/corrections", filters: { party, status, limit: "1000" } },
        signal,
      );
      return loadAllPages(loadPage);
    }),
  );
  const getName = (/** @type {Schemas["Correction"]} */ row) => `${row.holder}/${row.correction}`;
  const corrections = lists
    .flatMap(({ rows }) => rows)
    .filter((row) => row.warehouse === party && !unmarkedNames.has(getName(row)))
    .slice(0, MAX_CHECKED_COUNT);
  /** @type {(Schemas["Receipt"] | undefined)[]} */
  const receipts = await runQueries(
    "get_receipt",
    corrections.map(({ warehouse, serial }) => ({ warehouse, serial })),
  );
  return corrections.filter((row, index) => {
    const receipt = receipts[index];
    const isMarked = receipt?.correction === row.correction && receipt.status === "live";
    if (!isMarked && row.status === "cancelled") {
      unmarkedNames.add(getName(row));
    }
    const hasOtherHolder = receipt?.holder !== row.holder || receipt.customer !== row.customer;
    return isMarked && (row.status === "cancelled" || hasOtherHolder);
  });
}

/** @param {PageContext["operations"]} operations @param {Schemas["Correction"][]} corrections from `fetchStaleCorrections` */
export function createStaleCorrectionTable(operations, corrections) {
  return createTable(
    [
      ["Correction", (row) => row.correction],
      ["Blocks", createReceiptLink],
      [
        "Why",
        ({ status, holder, customer }) =>
          `${formatParty(holder, customer)} has ${status === "cancelled" ? "declined it" : "passed the receipt on"}. The receipt cannot be split, merged, pledged or shipped until you withdraw the request.`,
        "wrap",
      ],
      [
        "",
        ({ warehouse, holder, correction }) =>
          operations.createAction(
            "cancel_correction",
            { warehouse, holder, correction },
            "Withdraw",
          ),
      ],
    ],
    corrections,
  );
}

/** @param {Schemas["Correction"]} correction */
export function describeReplacement({ replacement }) {
  if (!replacement) {
    return "None";
  }
  const { serial, quantity, unit, commodity, grade, site, holder } = replacement;
  return `Receipt ${serial}: ${formatWeight(quantity, unit)} of ${commodity}, grade ${grade}, at ${site}, for ${formatParty(holder, replacement.customer)}`;
}

/** @param {PageContext} context @param {Schemas["Correction"]} correction */
function createCorrectionActions(context, { status, warehouse, holder, customer, correction }) {
  const key = { warehouse, holder, customer, correction };
  return (
    status === "requested" && createConsentActions(context, "correction", warehouse, holder, key)
  );
}

/** @param {PageContext} context @param {Schemas["Reversal"]} reversal */
function createReversalActions(context, { status, bank, owner, customer, reversal }) {
  const key = { bank, owner, customer, reversal };
  return status === "requested" && createConsentActions(context, "reversal", bank, owner, key);
}

/**
 * @param {PageContext} context @param {"correction" | "reversal"} kind
 * @param {string} requester @param {string} approver @param {TextValues} key
 */
function createConsentActions({ operations }, kind, requester, approver, key) {
  const isApprover = operations.actsFor(approver, key.customer);
  return createActions(
    isApprover && operations.createAction(`approve_${kind}`, key, "Approve"),
    (isApprover || operations.actsFor(requester)) &&
      operations.createAction(
        `cancel_${kind}`,
        isApprover ? key : { ...key, customer: undefined },
        isApprover ? "Decline" : "Withdraw",
      ),
  );
}

/** @param {PageContext} context @returns {import("../ui/tables.js").Column<Schemas["Correction"]>[]} */
export function createCorrectionColumns(context) {
  return [
    ["Correction", (row) => row.correction],
    ["Voids", createReceiptLink],
    ["Holder", (row) => createParty(row.holder, row.customer)],
    ["Replacement", describeReplacement, "wrap"],
    ["Reason", (row) => row.reason, "wrap"],
    ["Status", (row) => createBadge(row.status)],
    ["", (row) => createCorrectionActions(context, row)],
  ];
}

/** @param {PageContext} context @returns {import("../ui/tables.js").Column<Schemas["Reversal"]>[]} */
export function createReversalColumns(context) {
  return [
    ["Reversal", (row) => row.reversal],
    ["Owner", (row) => createParty(row.owner, row.customer)],
    ["Account", (row) => createStack(row.account, `at ${row.bank}`)],
    ["Amount", (row) => formatMoney(row.amount, row.currency), "secret"],
    ["Deposit", (row) => createTransactionLink(row.deposit)],
    ["Reason", (row) => row.reason, "wrap"],
    ["Status", (row) => createBadge(row.status)],
    ["", (row) => createReversalActions(context, row)],
  ];
}
