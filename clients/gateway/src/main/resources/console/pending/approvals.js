import { ApiError, fetchJson, postJson } from "../api.js";
import { fetchEffects } from "../review/effects.js";
import { findOwnCustomer } from "../session.js";
import { createConfirmationButton } from "../ui/confirmation.js";
import { createButton, createElement } from "../ui/dom.js";
import { formatLabel, formatMoney, formatNumber, formatParty, formatTime } from "../ui/format.js";
import { createTable, loadAllPages } from "../ui/tables.js";
import {
  createActions,
  createAlert,
  createCode,
  createDetails,
  createNotice,
  createPlaceholder,
  createStack,
  createTransactionLink,
  showDialog,
} from "../ui/widgets.js";

const LIST_PATH = "/v1/contracts/identity/queries/list_approvals";
/** Each of these shows that the request has submitted nothing. */
const REFUSAL_CODES = [
  "invalid_request",
  "forbidden",
  "not_permitted",
  "rejected",
  "cancelled",
  "idempotency_key_reused",
  "effects_changed",
];
/** The arguments that name the other party, and its customer. */
const PARTY_NAMES = [
  ["to", "to_customer"],
  ["buyer", "buyer_customer"],
  ["beneficiary", "beneficiary_customer"],
  ["owner", "customer"],
  ["borrower"],
  ["applicant"],
  ["bank"],
];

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
    ["Amount", (approval) => formatAmount(operations, approval), "secret"],
    ["Expires", ({ expires }) => formatTime(expires)],
    ["", (approval) => createButton("Review", () => showReview(operations, approval))],
  ];
  return createTable(columns, approvals);
}

/**
 * Omits the currency if it is that of a record, such as a loan's, which only the review shows.
 * @param {Operations} operations @param {Approval} approval
 */
function formatAmount(operations, { amount, calls }) {
  const currencies = new Set(
    calls.map(({ contract, function: name, arguments: { currency = "USD" } }) =>
      contract === "grain" && "currency" in operations.listFields(name)
        ? currency.toUpperCase()
        : "",
    ),
  );
  const text = [...currencies].join(" and ");
  return currencies.has("") ? formatNumber(amount) : formatMoney(amount, text);
}

/** @param {Operations} operations @param {Approval} approval */
function summarizeCalls(operations, { calls }) {
  const names = [...new Set(calls.map((call) => describeFunction(operations, call)))];
  const parties = [...new Set(calls.flatMap(describeParty))];
  return createStack(
    names.join(", "),
    parties.length > 0 && parties.join("; "),
    calls.length > 1 && `${calls.length} calls, all or none`,
  );
}

/** @param {Approval["calls"][number]} call */
function describeParty({ arguments: values }) {
  const [name, customerName = ""] = PARTY_NAMES.find(([member = ""]) => values[member]) ?? [];
  const account = values.to_account ? `, account ${values.to_account}` : "";
  return name
    ? `${formatLabel(name)}: ${formatParty(values[name], values[customerName])}${account}`
    : [];
}

/**
 * Shows who would pay what, which the arguments of a purchase or a repayment do not say.
 * @param {Operations} operations @param {Approval} approval
 */
async function describeEffects({ session }, { calls, is_atomic }) {
  const [first] = calls;
  const isUniform = calls.every(
    (call) =>
      !call.is_permit && call.contract === first?.contract && call.function === first.function,
  );
  if (!first || !isUniform) {
    return [];
  }
  const request = {
    path: `/v1/contracts/${first.contract}/transactions/${first.function}`,
    values: is_atomic ? {} : first.arguments,
    parts: is_atomic ? calls.map((call) => call.arguments) : undefined,
  };
  return fetchEffects(session, request, "If it is approved now").then(
    ({ nodes }) => nodes,
    (error) => [createNotice(`The effects are not known: ${error.message}`)],
  );
}

/** @param {Operations} operations @param {Approval["calls"][number]} call */
function describeFunction({ openApi }, { contract, function: name, is_permit }) {
  const summary = openApi.paths[`/v1/contracts/${contract}/transactions/${name}`]?.post?.summary;
  return `${is_permit ? "Permit: " : ""}${summary ?? `${contract}.${name}`}`;
}

/** @param {Operations} operations @param {Approval} approval */
async function showReview(operations, approval) {
  const { identity, read_only } = operations.session;
  const isOwn = approval.requester === identity;
  const failure = createElement("div");
  const effects = createElement("div", { class: "messages" });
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
      const { message } = /** @type {Error} */ (error);
      failure.replaceChildren(
        error instanceof ApiError && REFUSAL_CODES.includes(error.code)
          ? createAlert(error)
          : createNotice(
              `The outcome is not known yet: your decision can still take effect. It is safe to repeat it, since the operation is applied at most once. (${message})`,
            ),
      );
    }
  }
  showDialog(
    "Approval request",
    createElement(
      "div",
      { class: "messages" },
      createDetails([
        ["Requested by", approval.requester],
        ["Amount", formatAmount(operations, approval)],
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
      effects,
    ),
  );
  // The buttons come with the effects, which would otherwise move them under the pointer.
  if (!read_only) {
    effects.append(createPlaceholder("Computing the effects…"));
    effects.replaceChildren(
      ...(await describeEffects(operations, approval)),
      failure,
      createActions(
        !isOwn && createConfirmationButton("Approve", () => sendDecision("approve")),
        createConfirmationButton(
          isOwn ? "Withdraw request" : "Decline",
          () => sendDecision("decline"),
          "",
        ),
      ),
    );
  }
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
