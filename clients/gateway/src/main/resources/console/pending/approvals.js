import { fetchJson, postJson } from "../api.js";
import { findOwnCustomer } from "../session.js";
import { createConfirmationButton } from "../ui/confirmation.js";
import { createButton, createElement } from "../ui/dom.js";
import { formatLabel, formatNumber, formatTime } from "../ui/format.js";
import { createTable, loadAllPages } from "../ui/tables.js";
import {
  createActions,
  createAlert,
  createCode,
  createDetails,
  createStack,
  createTransactionLink,
  showDialog,
} from "../ui/widgets.js";

const LIST_PATH = "/v1/contracts/identity/queries/list_approvals";

/** @typedef {Schemas["Approval"]} Approval */
/** @typedef {PageContext["operations"]} Operations */

/**
 * Returns the operations of the member that wait for a second identity, oldest first.
 * @param {Operations} operations @param {number} maxCount @param {AbortSignal} [signal]
 */
export async function fetchApprovals({ openApi, session }, maxCount, signal) {
  if (!(LIST_PATH in openApi.paths) || findOwnCustomer(session)) {
    return [];
  }
  const { rows } = await loadAllPages(async (after) => {
    /** @type {{result: {approvals: Approval[], next_after?: string}}} */
    const { result } = await fetchJson(LIST_PATH, { after }, signal);
    return { rows: result.approvals, next: result.next_after };
  }, maxCount);
  return rows;
}

/** @param {Operations} operations @param {Approval[]} approvals */
export function createApprovalTable(operations, approvals) {
  /** @type {import("../ui/tables.js").Column<Approval>[]} */
  const columns = [
    ["Operation", (approval) => summarizeCalls(operations, approval), "wrap"],
    ["Requested by", ({ requester }) => requester],
    ["Amount", formatAmount, "secret"],
    ["Expires", ({ expires }) => formatTime(expires)],
    ["", (approval) => createButton("Review", () => showReview(operations, approval))],
  ];
  return createTable(columns, approvals);
}

/** The arguments name the currency. @param {Approval} approval */
function formatAmount({ amount }) {
  return formatNumber(amount);
}

/** @param {Operations} operations @param {Approval} approval */
function summarizeCalls(operations, { calls }) {
  const names = [...new Set(calls.map((call) => describeFunction(operations, call)))];
  return createStack(names.join(", "), calls.length > 1 && `${calls.length} calls, all or none`);
}

/** @param {Operations} operations @param {Approval["calls"][number]} call */
function describeFunction({ openApi }, { contract, function: name, is_permit }) {
  const summary = openApi.paths[`/v1/contracts/${contract}/transactions/${name}`]?.post?.summary;
  return `${is_permit ? "Permit: " : ""}${summary ?? `${contract}.${name}`}`;
}

/** @param {Operations} operations @param {Approval} approval */
function showReview(operations, approval) {
  const { identity, read_only } = operations.session;
  const isOwn = approval.requester === identity;
  const failure = createElement("div");
  /** @param {"approve" | "decline"} decision */
  async function sendDecision(decision) {
    try {
      /** @type {Schemas["Commit"] | Schemas["Settlement"]} */
      const answer = await postJson(`/v1/approvals/${approval.id}/${decision}`, {}, {});
      failure.closest("dialog")?.close();
      operations.handleCommit(
        `Request of ${approval.requester}: `,
        ...describeAnswer(decision, answer),
      );
    } catch (error) {
      failure.replaceChildren(createAlert(error));
    }
  }
  showDialog(
    "Approval request",
    createElement(
      "div",
      { class: "messages" },
      createDetails([
        ["Requested by", approval.requester],
        ["Amount", formatAmount(approval)],
        ["Reference", createCode(approval.reference)],
        ["Expires", formatTime(approval.expires)],
      ]),
      ...approval.calls.flatMap((call) => [
        createElement("h3", {}, describeFunction(operations, call)),
        createDetails(
          Object.entries(call.arguments).map(([name, value]) => [formatLabel(name), value]),
        ),
      ]),
      isOwn && createElement("p", {}, "Another identity must approve your request."),
      failure,
      !read_only &&
        createActions(
          !isOwn && createConfirmationButton("Approve", () => sendDecision("approve")),
          createConfirmationButton(
            isOwn ? "Withdraw request" : "Decline",
            () => sendDecision("decline"),
            "",
          ),
        ),
    ),
  );
}

/** @param {string} decision @param {Schemas["Commit"] | Schemas["Settlement"]} answer @returns {Content[]} */
function describeAnswer(decision, answer) {
  if ("outcome" in answer && answer.outcome !== "committed") {
    return ["declined, and never applied."];
  }
  return [
    decision === "approve" ? "approved, and committed as " : "not declined: it had committed as ",
    createTransactionLink(answer.transaction_id),
  ];
}
