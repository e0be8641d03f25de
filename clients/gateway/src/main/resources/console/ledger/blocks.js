import { fetchJson } from "../api.js";
import { createElement, createLink } from "../ui/dom.js";
import { formatCount, formatLabel, formatNumber, formatTime, truncateText } from "../ui/format.js";
import { createPagedTable } from "../ui/tables.js";
import { createBadge, createCard, createCode, createDetails, createHeader } from "../ui/widgets.js";

/** @type {import("../ui/tables.js").Column<Schemas["Block"]>[]} */
const BLOCK_COLUMNS = [
  ["Block", ({ height }) => createBlockLink(height)],
  ["Time", (block) => formatTime(block.time)],
  ["Hash", (block) => createCode(truncateText(block.hash, 20))],
  [
    "Transactions",
    (block) =>
      block.configuration ? createBadge("configuration") : formatNumber(block.transaction_count),
    "number",
  ],
  [
    "Invalid",
    (block) => (block.invalid_count ? createBadge(formatNumber(block.invalid_count), "bad") : "0"),
    "number",
  ],
  ["Bytes", (block) => formatNumber(block.size_bytes), "number"],
];

/** @type {import("../ui/tables.js").Column<Schemas["Transaction"]>[]} */
const TRANSACTION_COLUMNS = [
  ["Index", (row) => String(row.index)],
  // By position: a duplicate shares its ID with the copy that has the verdict.
  [
    "Transaction",
    ({ content, height, index }) =>
      content &&
      createElement(
        "code",
        {},
        createLink(truncateText(content.transaction_id), "transaction", {
          height,
          index: String(index),
        }),
      ),
  ],
  ["Operation", ({ content, flag }) => content && formatOperation(content, flag), "wrap"],
  ["By", ({ content }) => content && `${content.identity} of ${content.organization}`],
  ["Flag", (row) => createBadge(row.flag, "bad")],
  ["Reason", (row) => row.flag !== "VALID" && row.explanation, "wrap"],
];

/**
 * The flags of transactions that retries leave beside the one with the operation's outcome.
 * @type {Record<string, string>}
 */
const RETRY_NOTES_BY_FLAG = {
  CANCELLED: "attempt withdrawn for an automatic retry",
  DUPLICATE: "copy from an automatic retry",
  REFERENCE_USED: "retry of a settled reference",
};

/** @param {Schemas["TransactionContent"]} content @param {string} flag */
export function formatOperation(content, flag) {
  const note = RETRY_NOTES_BY_FLAG[flag];
  const names = [...new Set(content.operations?.map((operation) => operation.function))];
  const label = content.function
    ? formatLabel(content.function)
    : `${formatCount(content.operations?.length ?? 0, "operation")}: ${names.map(formatLabel).join(", ")}`;
  return label + (note ? ` (${note})` : "");
}

/** @param {string} height */
export function createBlockLink(height) {
  return createLink(formatNumber(height), "block", { height });
}

/** @param {PageContext} context */
export async function renderBlocks({ signal }) {
  const table = await createPagedTable(
    BLOCK_COLUMNS,
    async (cursor) => {
      /** @type {{blocks: Schemas["Block"][], next_height?: string}} */
      const page = await fetchJson("/v1/blocks", { from_height: cursor }, signal);
      return { rows: page.blocks, next: page.next_height };
    },
    "No block is committed yet.",
  );
  return [
    createHeader(
      "Blocks",
      "Newest first. An invalid transaction stays in its block, and changes nothing.",
    ),
    createCard("", table),
  ];
}

/**
 * @param {string} height @param {TextValues} query @param {AbortSignal} signal
 * @returns {Promise<Schemas["BlockPage"]>}
 */
export function fetchBlock(height, query, signal) {
  return fetchJson(`/v1/blocks/${encodeURIComponent(height)}`, query, signal);
}

/** @param {PageContext} context */
export async function renderBlock({ parameters: { height = "", only }, signal }) {
  const block = await fetchBlock(height, { only }, signal);
  const table = await createPagedTable(
    TRANSACTION_COLUMNS,
    async (cursor) => {
      const page = cursor ? await fetchBlock(height, { only, from_index: cursor }, signal) : block;
      return { rows: page.transactions, next: page.next_index?.toString() };
    },
    block.configuration
      ? "This block changes the configuration."
      : "There are no such transactions.",
  );
  const previousHeight = BigInt(block.height) - 1n;
  return [
    createHeader(
      `Block ${formatNumber(block.height)}`,
      `Transactions: ${formatNumber(block.transaction_count)}. Invalid: ${formatNumber(block.invalid_count)}.`,
      only
        ? createLink("Show all", "block", { height })
        : createLink("Show only invalid", "block", { height, only: "invalid" }),
      previousHeight > 0n && createLink("Previous", "block", { height: String(previousHeight) }),
      createLink("Next", "block", { height: String(previousHeight + 2n) }),
    ),
    createCard(
      "",
      createDetails([
        ["Time", formatTime(block.time)],
        ["Hash", createCode(block.hash)],
        ["Previous hash", createCode(block.previous_hash)],
        ["Commit hash", createCode(block.commit_hash)],
      ]),
    ),
    createCard("Transactions", table),
  ];
}
