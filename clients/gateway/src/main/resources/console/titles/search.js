import { ApiError, fetchJson } from "../api.js";
import { createCreditColumns } from "../finance/credits.js";
import { createLoanColumns } from "../finance/loans.js";
import { buildPageUrl, createElement, createLink } from "../ui/dom.js";
import { formatNumber } from "../ui/format.js";
import { createTable } from "../ui/tables.js";
import { createCard, createHeader, createPlaceholder } from "../ui/widgets.js";
import { createShipmentColumns } from "./shipments.js";
import { createStatusColumn, GOODS_COLUMNS } from "./titles.js";

const SEARCH_PATH = "/v1/contracts/grain/reports/search";
const RECEIPT_PATH = "/v1/contracts/grain/queries/get_receipt";

/** @typedef {{rows: {kind?: string}[], next_cursor?: string}} RecordPage */

/**
 * A number can be a serial, a ticket, a height and a reference at once, and
 * `warehouse/serial` a reference, so all matches are listed.
 * @param {PageContext} context
 */
export async function renderSearch(context) {
  const {
    parameters: { text = "" },
    signal,
  } = context;
  const [, member, serial] = /^([^/]+)\/(\d+)$/.exec(text) ?? [];
  const names = context.session.members
    .map(({ name }) => name)
    .filter((name) => name.toLowerCase() === member?.toLowerCase());
  const warehouse = names.length === 1 ? names[0] : member;
  const height = /^[1-9][\d,]*$/.test(text) && text.replaceAll(",", "");
  /** @type {[Match<RecordPage>, Match<Schemas["Block"]>, Match<Schemas["Transaction"]>, Match<Schemas["Commit"]>, Match<{result: Schemas["Receipt"]}>]} */
  const [firstPage, block, transaction, reference, namedReceipt] = await Promise.all([
    findMatch(SEARCH_PATH, { text }, signal),
    height ? findMatch(`/v1/blocks/${height}`, { limit: "1" }, signal) : {},
    /^[0-9a-f]{64}$/i.test(text) ? findMatch(`/v1/transactions/${text}`, {}, signal) : {},
    findMatch("/v1/references", { key: text }, signal),
    warehouse ? findMatch(RECEIPT_PATH, { warehouse, serial }, signal) : {},
  ]);
  const records = [...(firstPage.value?.rows ?? [])];
  for (let cursor = firstPage.value?.next_cursor; cursor;) {
    /** @type {RecordPage} */
    const page = await fetchJson(SEARCH_PATH, { text, cursor }, signal);
    records.push(...page.rows);
    cursor = page.next_cursor;
  }
  /** @type {Schemas["Receipt"][]} */
  const rows = [
    ...(namedReceipt.value ? [namedReceipt.value.result] : []),
    ...selectRecords(records, "receipt"),
  ];
  const otherCards = [
    ...createRecordCard(
      "Shipments",
      createShipmentColumns(context),
      selectRecords(records, "shipment"),
    ),
    ...createRecordCard("Loans", createLoanColumns(context), selectRecords(records, "loan")),
    ...createRecordCard(
      "Letters of credit",
      createCreditColumns(context),
      selectRecords(records, "credit"),
    ),
  ];
  const transactionId = transaction.value ? text : reference.value?.transaction_id;
  const others = [
    block.value &&
      createLink(`Block ${formatNumber(block.value.height)}`, "block", {
        height: block.value.height,
      }),
    transactionId &&
      createLink(`Transaction ${transactionId}`, "transaction", { id: transactionId }),
    reference.rejection &&
      `The operation with this reference was not applied: ${reference.rejection}`,
  ].filter(Boolean);
  if (
    rows.length + others.length === 1 &&
    otherCards.length === 0 &&
    !reference.rejection &&
    !block.value
  ) {
    return rows[0]
      ? redirectTo("receipt", { warehouse: rows[0].warehouse, serial: rows[0].serial })
      : redirectTo("transaction", { id: transactionId });
  }
  const cards = [
    ...createRecordCard(
      "Receipts",
      [...GOODS_COLUMNS, ["Ticket", (receipt) => receipt.ticket], createStatusColumn(context)],
      rows,
    ),
    ...otherCards,
    ...(others.length > 0
      ? [createCard("Ledger", ...others.map((item) => createElement("p", {}, item)))]
      : []),
  ];
  return [
    createHeader(
      "Search",
      `Matches of “${text}”, the exact ones first, and at most 100 of each kind.`,
    ),
    ...(cards.length > 0 ? cards : [createCard("", createPlaceholder("Nothing matches."))]),
  ];
}

/** Version 3 of grain finds only receipts, and names no kind. @template Row @param {{kind?: string}[]} records @param {string} expectedKind */
function selectRecords(records, expectedKind) {
  return /** @type {Row[]} */ (records.filter(({ kind = "receipt" }) => kind === expectedKind));
}

/** @template Row @param {string} title @param {import("../ui/tables.js").Column<Row>[]} columns @param {Row[]} rows */
function createRecordCard(title, columns, rows) {
  return rows.length > 0 ? [createCard(title, createTable(columns, rows))] : [];
}

/** @template Value @typedef {{value?: Value, rejection?: string}} Match */

/**
 * Text of the wrong form for one kind is no match of that kind. An outage stays an error.
 * @template Value
 * @param {string} path @param {TextValues} query @param {AbortSignal} signal
 * @returns {Promise<Match<Value>>}
 */
async function findMatch(path, query, signal) {
  try {
    return { value: await fetchJson(path, query, signal) };
  } catch (error) {
    if (
      error instanceof ApiError &&
      ["not_found", "invalid_request", "rejected", "cancelled"].includes(error.code)
    ) {
      return error.isSettled ? { rejection: error.message } : {};
    }
    throw error;
  }
}

/** @param {string} page @param {TextValues} parameters */
function redirectTo(page, parameters) {
  location.replace(buildPageUrl(page, parameters));
  return [];
}
