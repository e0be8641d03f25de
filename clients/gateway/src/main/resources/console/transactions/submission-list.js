import { createButton, createElement } from "../ui/dom.js";
import {
  formatLabel,
  formatNumber,
  formatReceiptName,
  formatTime,
  truncateText,
} from "../ui/format.js";
import { createTable } from "../ui/tables.js";
import { createActions, createBadge, createCode, createTransactionLink } from "../ui/widgets.js";

const MAX_PART_LIST_LENGTH = 200;
/** @type {Record<string, string>} */
const TEXTS_BY_APPROVAL_STATUS = {
  void: "Nobody can approve this request, because your identity was enrolled again. Repeat it, or cancel it.",
  expired:
    "The request has expired without an approval. Repeat renews it, and cancelling makes that final.",
};

/** @typedef {import("./submissions.js").Submission} Submission */

/** @param {Submission} submission @returns {Content[]} */
export function describeOutcome(submission) {
  const { outcome, cause, isCancelling, hasOtherEffects, needsApproval, approval } = submission;
  if (!outcome && needsApproval && !isCancelling) {
    return [
      TEXTS_BY_APPROVAL_STATUS[approval?.status ?? ""] ??
        "Waits for approval: another identity finds it under To do, for 72 hours. Repeat renews the request.",
    ];
  }
  if (!outcome && submission.rivalIdentity && !isCancelling) {
    return [
      `The outcome is not known yet, and ${submission.rivalIdentity} has entered an equal operation since. Cancel this submission, or repeat it if both are meant.`,
    ];
  }
  if (!outcome) {
    const state = isCancelling ? "The cancellation is pending" : "The outcome is not known yet";
    return [`${state}: it can still be applied, and at most once.`, cause && ` (${cause})`];
  }
  if (outcome.state === "cancelled" && hasOtherEffects) {
    return ["Not applied: its effects changed after your review."];
  }
  if (outcome.state === "cancelled") {
    const decider = approval?.decided_by ?? (needsApproval && !isCancelling && "another identity");
    return [
      decider && decider !== submission.identity
        ? `Not applied: ${decider} has declined it.`
        : "Not applied: it was cancelled.",
    ];
  }
  if (outcome.state !== "committed") {
    return [`Not applied: ${outcome.detail}`];
  }
  const { height, transaction_id, result } = outcome.commit;
  const entries = typeof result === "object" ? Object.entries(result ?? {}) : [];
  return [
    `Committed in block ${formatNumber(height)} as `,
    createTransactionLink(transaction_id),
    ...entries.map(([name, value]) => ` · ${formatLabel(name)}: ${[value].flat().join(", ")}`),
  ];
}

/**
 * Lists the submissions above every page, until the user dismisses their outcomes.
 * @param {import("./submissions.js").Submissions} submissions @param {Schemas["Session"]} session
 */
export function createSubmissionList(submissions, session) {
  /** @type {import("../ui/tables.js").Column<Submission>[]} */
  const columns = [
    ["Operation", describeRequest, "wrap"],
    ["Status", ({ outcome }) => createBadge(outcome?.state ?? "unsettled", "bad")],
    ["Outcome", (submission) => createElement("span", {}, ...describeOutcome(submission)), "wrap"],
    [
      "",
      (submission) => {
        const { key, outcome, isCancelling } = submission;
        const isOpen = !outcome && !isCancelling && !session.read_only;
        return createActions(
          outcome && createButton("Dismiss", () => submissions.acknowledgeOutcome(key)),
          isOpen && createButton("Repeat", () => submissions.sendSubmission(submission)),
          isOpen && createButton("Cancel submission", () => submissions.cancelSubmission(key)),
        );
      },
    ],
  ];
  const section = createElement("section", {
    class: "card submissions",
    "aria-label": "Earlier submissions",
  });
  let shownJson = "";
  function showSubmissions() {
    const rows = submissions.listAll();
    if (shownJson !== JSON.stringify(rows)) {
      shownJson = JSON.stringify(rows);
      section.hidden = rows.length === 0;
      section.replaceChildren(
        createElement("h2", {}, "Earlier submissions"),
        createTable(columns, rows),
      );
    }
  }
  submissions.addEventListener("change", showSubmissions);
  showSubmissions();
  return section;
}

/** @param {Submission} submission */
export function describeRequest({ summary, values, parts, identity, timeMs, key }) {
  return createElement(
    "div",
    { class: "stack" },
    createElement("strong", {}, summary),
    Object.entries(values)
      .map(([name, value]) => `${formatLabel(name)}: ${value}`)
      .join(" · "),
    parts &&
      createElement(
        "span",
        {},
        truncateText(parts.map(formatReceiptName).join(", "), MAX_PART_LIST_LENGTH),
      ),
    createElement(
      "small",
      {},
      `${identity}, ${formatTime(new Date(timeMs).toISOString())}, `,
      createCode(key),
    ),
  );
}
