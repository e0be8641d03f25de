import { fetchJson, GRAIN_PATH } from "../api.js";
import { createLoader } from "../lists/lists.js";
import { listShortfallNotices } from "../review/shortfalls.js";
import { createElement } from "../ui/dom.js";
import {
  formatLabel,
  formatNumber,
  formatOffer,
  formatParty,
  formatTime,
  formatWeight,
} from "../ui/format.js";
import { createPagedTable } from "../ui/tables.js";
import {
  createAlert,
  createBadge,
  createCard,
  createDetails,
  createHeader,
  createNotice,
  createParty,
  createSecret,
  createStack,
  createTransactionLink,
} from "../ui/widgets.js";
import { createDocumentChecker } from "./documents.js";
import { drawProvenance } from "./provenance.js";
import { listReceiptActions } from "./title-actions.js";
import { createStatusColumn, GOODS_COLUMNS, isInForce } from "./titles.js";

const MAX_DRAWN_RECORD_COUNT = 200;

/** @type {import("../ui/tables.js").Column<Schemas["Revision"]>[]} */
const HISTORY_COLUMNS = [
  ["Time", (row) => formatTime(row.time)],
  ["Operation", describeRevision],
  ["By", (row) => row.organization && `${row.identity} of ${row.organization}`],
  ["Quantity", ({ receipt }) => receipt && formatWeight(receipt.quantity, receipt.unit), "number"],
  ["Holder", ({ receipt }) => receipt && createParty(receipt.holder, receipt.customer)],
  ["Status", ({ receipt }) => receipt && createBadge(receipt.status)],
  ["Transaction", (row) => createTransactionLink(row.transaction_id)],
];

/** @param {Schemas["Revision"]} revision */
function describeRevision({
  function: name = "initial_state",
  redeemed,
  cancelled_offer,
  receipt,
}) {
  return createStack(
    formatLabel(name),
    redeemed && receipt && `Loaded out ${formatWeight(redeemed, receipt.unit)}`,
    cancelled_offer && "This cancelled the offer",
  );
}

/** @param {PageContext} context */
export async function renderReceipt(context) {
  const filters = { warehouse: context.parameters.warehouse, serial: context.parameters.serial };
  /** @type {{rows: [Schemas["Receipt"]], height: string}} */
  const {
    rows: [receipt],
    height,
  } = await fetchJson(`${GRAIN_PATH}/reports/receipt`, filters, context.signal);
  const [shortfalls, successors, provenance, history] = await Promise.all([
    listShortfallNotices([receipt].filter(isInForce), context.signal),
    !isInForce(receipt) &&
      createPagedTable(
        [...GOODS_COLUMNS, createStatusColumn(context)],
        createLoader({ path: "reports/successors", filters }, context.signal),
        "Nothing replaced this receipt.",
      ),
    createProvenance(filters, context.signal).catch(createAlert),
    createPagedTable(
      HISTORY_COLUMNS,
      createLoader({ path: "reports/receipt_history", filters }, context.signal),
      "There is no history.",
    ),
  ]);
  return [
    createHeader(
      `Receipt ${receipt.warehouse}/${receipt.serial}`,
      `As of block ${formatNumber(height)}.`,
      ...listReceiptActions(context, receipt),
    ),
    ...shortfalls,
    ...(receipt.correction && isInForce(receipt)
      ? [
          createNotice(
            `${receipt.warehouse} has requested the correction ${receipt.correction}. The receipt cannot be split, merged, pledged or shipped until that is approved, or ${receipt.warehouse} withdraws it. After a decline or a transfer, that is on its To do page.`,
          ),
        ]
      : []),
    createCard("", describeReceipt(receipt)),
    ...(receipt.documents
      ? [createCard("Documents", createDocumentChecker(receipt.documents))]
      : []),
    ...(successors ? [createCard("Replaced by", successors)] : []),
    createCard("Provenance", provenance),
    createCard("History", history),
  ];
}

/** @param {Schemas["Receipt"]} receipt */
function describeReceipt(receipt) {
  const { offer } = receipt;
  return createElement(
    "div",
    { class: "columns" },
    createDetails([
      ["Commodity", `${receipt.commodity}, grade ${receipt.grade}`],
      [
        "Quantity",
        `${formatWeight(receipt.quantity, receipt.unit)} (${formatNumber(receipt.bushels)} bu)`,
      ],
      ["Site", receipt.site],
      ["Ticket", receipt.ticket],
      ["Gross", receipt.gross && formatWeight(receipt.gross, receipt.unit)],
      ["Tare", receipt.tare && formatWeight(receipt.tare, receipt.unit)],
      ["Moisture", receipt.moisture && `${receipt.moisture}%`],
      ["Crop year", receipt.crop_year],
    ]),
    createDetails([
      [
        isInForce(receipt) ? "Holder" : "Last holder",
        formatParty(receipt.holder, receipt.customer),
      ],
      ["Claimed holder", receipt.claimed_holder],
      ["Status", createBadge(receipt.status)],
      ["Bank", receipt.bank],
      ["Loan", receipt.loan],
      ["Credit", receipt.credit],
      ["Offer", offer && createSecret(formatOffer(receipt, offer))],
      ["Requested correction", receipt.correction],
      ["Memo", receipt.memo],
      ["Memo of an unknown author", receipt.legacy_memo],
      ["Last note", receipt.note],
    ]),
  );
}

/** @param {TextValues} filters @param {AbortSignal} signal */
async function createProvenance(filters, signal) {
  /** @type {import("../ui/tables.js").PageLoader<Schemas["ProvenanceRecord"]>} */
  const loadPage = createLoader(
    { path: "reports/provenance", filters: { ...filters, limit: String(MAX_DRAWN_RECORD_COUNT) } },
    signal,
  );
  const { rows, next } = await loadPage(undefined);
  return createElement(
    "div",
    { class: "scroll from-end" },
    next &&
      createElement(
        "p",
        { class: "empty" },
        `These are the nearest ${rows.length} records. Select a receipt to trace it further.`,
      ),
    drawProvenance(rows),
  );
}
