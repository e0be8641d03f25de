import { fetchJson } from "../api.js";
import { describeChanges } from "../review/changes.js";
import { createFieldGrid } from "../review/record-fields.js";
import { createElement } from "../ui/dom.js";
import { CONFIDENTIAL, formatLabel } from "../ui/format.js";
import { createTable } from "../ui/tables.js";
import {
  createBadge,
  createCard,
  createCode,
  createDetails,
  createHeader,
  createReceiptLink,
  createSecret,
  createStack,
} from "../ui/widgets.js";
import { createBlockLink, fetchBlock, formatOperation } from "./blocks.js";
import { createProofCard } from "./proof-export.js";

/**
 * @param {PageContext} context
 * @returns {Promise<Schemas["Transaction"] | undefined>}
 */
async function fetchTransaction({ parameters: { id, key, height, index }, signal }) {
  if (height) {
    return (await fetchBlock(height, { from_index: index, limit: "1" }, signal)).transactions[0];
  }
  /** @type {{transaction_id: string}} */
  const found = id ? { transaction_id: id } : await fetchJson("/v1/references", { key }, signal);
  return fetchJson(`/v1/transactions/${encodeURIComponent(found.transaction_id)}`, {}, signal);
}

/** @param {{arguments: Record<string, string | null>, secret_arguments?: string[]}} content @returns {[string, Content][]} */
function describeArguments(content) {
  return Object.entries(content.arguments).map(([name, value]) => [
    name,
    value === null || content.secret_arguments?.includes(name)
      ? createSecret(value === null ? CONFIDENTIAL : `${value} (${CONFIDENTIAL})`)
      : value,
  ]);
}

/** @param {PageContext} context */
export async function renderTransaction(context) {
  const transaction = await fetchTransaction(context);
  if (!transaction?.content) {
    throw new Error(transaction?.explanation ?? "The block has no such transaction.");
  }
  const { content, flag } = transaction;
  const serial = content.arguments.serial ?? undefined;
  const warehouse = content.arguments.warehouse ?? content.organization;
  return [
    createHeader(
      formatOperation(content, flag),
      content.contract
        ? `A transaction of the contract ${content.contract}.`
        : "An atomic transaction: all of its operations apply, or none.",
    ),
    createCard(
      "",
      createDetails([
        ["ID", createCode(content.transaction_id)],
        ["Flag", createBadge(flag, "bad")],
        ["Reason", flag !== "VALID" && transaction.explanation],
        ["Block", createBlockLink(transaction.height)],
        ["Index", String(transaction.index)],
        ["By", `${content.identity} of ${content.organization}`],
        ["Reference", content.reference],
        ["Receipt", serial && createReceiptLink({ warehouse, serial })],
        ["Result", content.result !== undefined && createCode(JSON.stringify(content.result))],
      ]),
    ),
    ...(content.operations
      ? [createCard("Operations", describeOperations(content.operations))]
      : []),
    createElement(
      "div",
      { class: "columns" },
      content.function !== "" && createCard("Arguments", createDetails(describeArguments(content))),
      createCard(
        flag === "VALID" ? "Changes" : "Changes that were not applied",
        describeChanges(content, false),
      ),
    ),
    ...(flag === "VALID" ? [createProofCard(content)] : []),
  ];
}

/** @param {NonNullable<Schemas["TransactionContent"]["operations"]>} operations */
function describeOperations(operations) {
  const table = createTable(
    [
      [
        "Operation",
        (operation) =>
          createStack(
            formatLabel(operation.function),
            operation.contract,
            operation.called_by !== undefined && `Called by operation ${operation.called_by}`,
          ),
      ],
      ["Arguments", (operation) => createFieldGrid(describeArguments(operation)), "wrap"],
    ],
    operations,
  );
  table.classList.add("long-list");
  return table;
}
