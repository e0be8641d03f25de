import { fetchJson, GRAIN_PATH } from "../api.js";
import { createCreditColumns } from "../finance/credits.js";
import { createLoanColumns } from "../finance/loans.js";
import { createWithdrawalColumns } from "../finance/withdrawals.js";
import { createReportLoader } from "../lists/lists.js";
import { findOwnCustomer } from "../session.js";
import {
  createCorrectionColumns,
  createReversalColumns,
  createStaleCorrectionTable,
  fetchStaleCorrections,
} from "../titles/corrections.js";
import { createOfferColumns } from "../titles/offers.js";
import { createOfferSelection } from "../titles/selection.js";
import { createShipmentColumns } from "../titles/shipments.js";
import { createElement, createLink } from "../ui/dom.js";
import { formatLabel, formatNumber, formatParty } from "../ui/format.js";
import { createPagedTable } from "../ui/tables.js";
import { createCard, createHeader, createPlaceholder, createTile } from "../ui/widgets.js";
import { createApprovalTable, fetchApprovals } from "./approvals.js";

/** The peer stops counting there. */
const MAX_COUNT = 1_000;

/** @type {Record<string, string>} */
const LABELS_BY_KIND = {
  approval: "Operations to approve",
  offer: "Offers to you",
  correction: "Corrections to approve",
  stale_correction: "Corrections to withdraw",
  reversal: "Reversals to approve",
  withdrawal: "Withdrawals to confirm",
  shipment_request: "Shipments to accept",
  delivery: "Deliveries to weigh",
  loan_request: "Loan requests",
  collateral_change: "Collateral changes",
  overdue_loan: "Overdue loans",
  credit_request: "Credit requests",
  open_credit: "Credits to present under",
  presentation: "Presentations to decide",
  dispute: "Disputes to vote on",
};

/**
 * @param {AbortSignal} [signal]
 * @returns {Promise<[kind: string, count: number, isLowerBound?: boolean][]>} the kinds that can have any
 */
async function fetchCounts(signal) {
  /** @type {Schemas["PendingSummary"]} */
  const summary = await fetchJson(`${GRAIN_PATH}/reports/pending_actions`, { limit: "1" }, signal);
  return Object.entries(summary.counts).flatMap(([kind, count]) => {
    const isLowerBound = summary.lower_bounds?.includes(kind) ?? false;
    return Number(count) > 0 || isLowerBound ? [[kind, Number(count), isLowerBound]] : [];
  });
}

/** Returns "" if nothing waits. @param {PageContext["operations"]} operations */
export async function fetchPendingTotal(operations) {
  const [counts, approvals, staleCorrections] = await Promise.all([
    fetchCounts(),
    fetchApprovals(operations, MAX_COUNT),
    fetchStaleCorrections(operations),
  ]);
  const othersCount = approvals.filter(
    ({ requester }) => requester !== operations.session.identity,
  ).length;
  return formatPendingCount(
    counts.reduce((sum, [, count]) => sum + count, othersCount + staleCorrections.length),
    counts.some(([, , isLowerBound]) => isLowerBound),
  );
}

/** @param {number} count */
function formatPendingCount(count, isLowerBound = false) {
  return isLowerBound || count >= MAX_COUNT
    ? `${formatNumber(Math.min(count, MAX_COUNT))}+`
    : String(count || "");
}

/** @param {PageContext} context */
export async function renderPending(context) {
  const { session, operations, signal } = context;
  const header = createHeader(
    "To do",
    `What waits for ${formatParty(session.organization, findOwnCustomer(session))}, the earliest deadline first.`,
    operations.hasRole("warehouse") && createLink("Enter scale tickets", "tickets"),
  );
  const [counts, approvals, staleCorrections] = await Promise.all([
    fetchCounts(signal),
    fetchApprovals(operations, MAX_COUNT, signal),
    fetchStaleCorrections(operations, signal),
  ]);
  /** The kinds that the report pending_actions lacks. @type {Record<string, Node[]>} */
  const tablesByKind = {
    approval: [createApprovalTable(operations, approvals)],
    stale_correction: [createStaleCorrectionTable(operations, staleCorrections)],
  };
  if (staleCorrections.length > 0) {
    counts.push(["stale_correction", staleCorrections.length]);
  }
  if (approvals.length > 0) {
    counts.unshift(["approval", approvals.length]);
  }
  if (counts.length === 0) {
    return [header, createCard("", createPlaceholder("Nothing waits for you."))];
  }
  const sections = await Promise.all(
    counts.map(async ([kind, count, isLowerBound]) => {
      const label = LABELS_BY_KIND[kind] ?? formatLabel(kind);
      const card = createCard(
        label,
        ...(tablesByKind[kind] ?? (await createRecordTable(context, kind))),
      );
      const tile = createTile(
        label,
        formatPendingCount(count, isLowerBound),
        "",
        kind === "overdue_loan" ? "bad" : "",
      );
      tile.addEventListener("click", () => card.scrollIntoView());
      return { card, tile };
    }),
  );
  return [
    header,
    createElement("div", { class: "tiles counts" }, ...sections.map(({ tile }) => tile)),
    ...sections.map(({ card }) => card),
  ];
}

/** Shows the records of one kind as their own page does. @param {PageContext} context @param {string} kind */
async function createRecordTable(context, kind) {
  /** @template Row @param {keyof Schemas["PendingAction"]} field @param {import("../ui/tables.js").Column<Row>[]} columns */
  function createKindTable(field, columns) {
    /** @type {import("../ui/tables.js").PageLoader<Schemas["PendingAction"]>} */
    const loadPage = createReportLoader(context, "pending_actions", { kind });
    return createPagedTable(
      columns,
      async (cursor) => {
        const { rows, next } = await loadPage(cursor);
        return { rows: rows.map((row) => /** @type {Row} */ (row[field])), next };
      },
      "None is left.",
    );
  }
  switch (kind) {
    case "offer": {
      const selection = createOfferSelection(context);
      return [
        selection.element,
        await createKindTable("receipt", createOfferColumns(context, selection)),
      ];
    }
    case "correction":
      return [await createKindTable("correction", createCorrectionColumns(context))];
    case "reversal":
      return [await createKindTable("reversal", createReversalColumns(context))];
    case "withdrawal":
      return [await createKindTable("withdrawal", createWithdrawalColumns(context))];
    case "shipment_request":
    case "delivery":
      return [await createKindTable("shipment", createShipmentColumns(context))];
    case "credit_request":
    case "open_credit":
    case "presentation":
      return [await createKindTable("credit", createCreditColumns(context))];
    default:
      return [await createKindTable("loan", createLoanColumns(context))];
  }
}
