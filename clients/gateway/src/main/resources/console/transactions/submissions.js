import { ApiError, fetchJson, postJson } from "../api.js";
import { listLaterEqualPostings } from "../review/equal-postings.js";
import { canonicalizeValues } from "../review/grain-values.js";
import { findOwnCustomer } from "../session.js";
import { encodeQuery } from "../ui/dom.js";
import { describeFailure, postRequest } from "./requests.js";

const SETTLE_INTERVAL_MS = 2_000;
const ATTEMPT_HEADERS = { "Timeout-Seconds": "10" };
/** An older submission is only looked up, since the user may have done its work in another way. */
const MAX_REPEAT_AGE_MS = 10 * 60_000;
/** A submission that is acknowledged later than this is delayed: other tabs keep listing it. */
export const MAX_PROMPT_ACKNOWLEDGEMENT_MS = 2_000;
/** Applies to the delayed submissions and to the others separately. */
const MAX_ACKNOWLEDGED_COUNT = 50;
const APPROVAL_PATH = "/v1/contracts/identity/queries/get_approval";
const TAB_START_KEY = "wuhollow-tab-start-ms";

/**
 * @typedef {{state: "committed", commit: {height: string, transaction_id?: string, result?: unknown}}
 *   | {state: "rejected" | "cancelled", detail: string}} Outcome
 */

/**
 * @typedef {object} Review What a submission keeps of the preview that its user saw.
 * @property {string} digest
 * @property {string} [subject] what its confirmation names, such as a ticket and its weight
 * @property {string} deltas its additions to balances, which are the same in every unit
 * @property {import("../review/equal-postings.js").PlannedPosting} [posting] if it can be repeated
 */

/**
 * @typedef {object} Submission
 * @property {string} key its Idempotency-Key
 * @property {string} path
 * @property {string} summary
 * @property {Record<string, string>} values
 * @property {TextValues[]} [parts] as in a `TransactionRequest`
 * @property {string} identity
 * @property {string} [customer] to which that identity is confined
 * @property {number} timeMs
 * @property {string} [cause] why the last attempt settled nothing
 * @property {Review} [review] absent if release 0.2.0 stored the submission
 * @property {boolean} [hasOtherEffects] than those of its review, which cancels it
 * @property {boolean} [needsApproval] by a second identity, whose decision settles it
 * @property {string} [approvalId] absent if release 0.4.0 stored the submission
 * @property {Pick<Schemas["Approval"], "status" | "decided_by">} [approval] as last looked up
 * @property {string} [rivalIdentity] has entered the same since, so only the user repeats this one
 * @property {boolean} [isCancelling]
 * @property {Outcome} [outcome]
 * @property {number} [acknowledgedMs] when the first tab acknowledged the outcome
 */

/**
 * The submissions whose outcome the user has not acknowledged. Each is stored before it is sent, so
 * it survives its form, a reload and the browser. Dispatches "change".
 *
 * All tabs share the records, in local storage, but each identity gets only its own. An acknowledged record stays there for the tabs that
 * were open before; each marks its own acknowledgement in session storage.
 */
export class Submissions extends EventTarget {
  /** @type {Set<string>} */
  #activeKeys = new Set();
  #prefix;
  #session;

  /** @param {Schemas["Session"]} session */
  constructor(session) {
    super();
    this.#session = session;
    // One entry each, so that two tabs do not overwrite each other's list.
    this.#prefix = `wuhollow-submission/${session.genesis_hash}/${session.organization}/`;
    sessionStorage.setItem(
      TAB_START_KEY,
      sessionStorage.getItem(TAB_START_KEY) ?? String(Date.now()),
    );
    addEventListener("storage", () => this.dispatchEvent(new Event("change")));
    this.#settleAll();
  }

  /**
   * Returns the submissions that this tab has yet to acknowledge.
   * @param {number} sinceMs also includes all that another tab has acknowledged since this time
   */
  listAll(sinceMs = Infinity) {
    return this.#listStored().filter((submission) => this.#isListed(submission, sinceMs));
  }

  /** @param {Submission} submission @param {number} sinceMs as in `listAll` */
  #isListed(submission, sinceMs) {
    const tabStartMs = Number(sessionStorage.getItem(TAB_START_KEY));
    return (
      sessionStorage.getItem(this.#prefix + submission.key) === null &&
      (submission.acknowledgedMs ?? Infinity) >= (isDelayed(submission) ? tabStartMs : sinceMs)
    );
  }

  #listStored() {
    return this.#listOfMember().filter(({ identity }) => identity === this.#session.identity);
  }

  #listOfMember() {
    return Object.keys(localStorage)
      .filter((name) => name.startsWith(this.#prefix))
      .flatMap((name) => this.findByKey(name.slice(this.#prefix.length)) ?? [])
      .sort((first, second) => first.timeMs - second.timeMs);
  }

  /** @param {string} key @returns {Submission | undefined} */
  findByKey(key) {
    return JSON.parse(localStorage.getItem(this.#prefix + key) ?? "null") ?? undefined;
  }

  /**
   * Returns the submissions to `path` that have committed, or still can.
   * @param {string} path @param {number} sinceMs as in `listAll`
   */
  listSimilar(path, sinceMs) {
    return this.listAll(sinceMs).filter((other) => other.path === path && mayBeApplied(other));
  }

  /**
   * Returns those of `listSimilar` that have the same values, in any notation.
   * @param {import("./requests.js").TransactionRequest} request @param {number} sinceMs
   * @param {Review} [review] shows what omitted values and other units stand for
   */
  listDuplicates(request, sinceMs, review) {
    return this.listSimilar(request.path, sinceMs).filter((submission) =>
      isDuplicate(submission, request, findOwnCustomer(this.#session), review),
    );
  }

  /**
   * Returns the duplicates of the member's other identities, such as the clerk of the last shift.
   * @param {import("./requests.js").TransactionRequest} request @param {number} sinceMs
   * @param {Review} review
   */
  listForeignDuplicates(request, sinceMs, review) {
    return this.#listStoredForeignDuplicates(request, review).filter((other) =>
      this.#isListed(other, sinceMs),
    );
  }

  /**
   * A confined identity gets only its customer's, since it must not test its guess of another amount.
   * @param {import("./requests.js").TransactionRequest} request @param {Review} [review]
   */
  #listStoredForeignDuplicates(request, review) {
    const customer = findOwnCustomer(this.#session);
    return this.#listOfMember().filter(
      (other) =>
        this.#session.roles_known &&
        other.identity !== this.#session.identity &&
        (!customer || other.customer === customer) &&
        other.path === request.path &&
        mayBeApplied(other) &&
        isDuplicate(other, request, customer, review),
    );
  }

  /**
   * @param {import("./requests.js").TransactionRequest} request @param {string} summary
   * @param {Review} review
   */
  addSubmission(request, summary, review) {
    const key = crypto.randomUUID();
    const submission = {
      key,
      ...request,
      summary,
      review,
      identity: this.#session.identity,
      customer: findOwnCustomer(this.#session),
      timeMs: Date.now(),
    };
    this.#saveSubmission(submission);
    this.sendSubmission(submission);
    return submission;
  }

  /** @param {Submission} submission */
  async sendSubmission(submission) {
    const { key, review } = submission;
    if (!this.#activeKeys.has(key)) {
      this.#activeKeys.add(key);
      await this.#recordAnswer(
        key,
        postRequest("transactions", submission, {
          ...ATTEMPT_HEADERS,
          "Idempotency-Key": key,
          ...(review && { "Preview-Digest": review.digest }),
        }),
      );
      this.#activeKeys.delete(key);
    }
  }

  /** The outcome is still "committed" if the submission reaches the ledger first. @param {string} key */
  cancelSubmission(key) {
    this.#updateSubmission(key, { isCancelling: true });
    return this.#recordAnswer(
      key,
      postJson(`/v1/references/cancel?${encodeQuery({ key })}`, {}, ATTEMPT_HEADERS),
    );
  }

  /** Removes a settled submission from the list of this tab, and of later ones. @param {string} key */
  acknowledgeOutcome(key) {
    const submission = this.findByKey(key);
    if (submission?.outcome) {
      sessionStorage.setItem(this.#prefix + key, "acknowledged");
      this.#saveSubmission({ acknowledgedMs: Date.now(), ...submission });
      this.#pruneAcknowledged();
    }
  }

  #pruneAcknowledged() {
    const acknowledged = this.#listStored()
      .filter(({ acknowledgedMs }) => acknowledgedMs !== undefined)
      .sort((first, second) => Number(second.acknowledgedMs) - Number(first.acknowledgedMs));
    for (const { key } of [
      ...acknowledged.filter(isDelayed).slice(MAX_ACKNOWLEDGED_COUNT),
      ...acknowledged.filter((submission) => !isDelayed(submission)).slice(MAX_ACKNOWLEDGED_COUNT),
    ]) {
      localStorage.removeItem(this.#prefix + key);
      sessionStorage.removeItem(this.#prefix + key);
    }
  }

  /** One at a time, because a browser opens few connections. */
  async #settleAll() {
    for (const { key } of this.listAll()) {
      const submission = this.findByKey(key);
      if (submission && !submission.outcome) {
        await this.#settleSubmission(submission);
      }
    }
    setTimeout(() => this.#settleAll(), SETTLE_INTERVAL_MS);
  }

  /** @param {Submission} submission */
  async #settleSubmission(submission) {
    const { key, timeMs, isCancelling } = submission;
    const isWritable = !this.#session.read_only;
    if (isWritable && isCancelling) {
      return this.cancelSubmission(key);
    }
    if (submission.approvalId) {
      return this.#followApproval(key, submission.approvalId);
    }
    return isWritable && !submission.needsApproval && Date.now() - timeMs < MAX_REPEAT_AGE_MS
      ? this.#repeatUnlessEnteredAgain(submission)
      : this.#lookUpOutcome(key);
  }

  /** @param {string} key */
  #lookUpOutcome(key) {
    return this.#recordAnswer(key, fetchJson("/v1/references", { key }));
  }

  /** Somebody who could not see the submission may have done its work. @param {Submission} submission */
  async #repeatUnlessEnteredAgain(submission) {
    const { key } = submission;
    if (this.#activeKeys.has(key)) {
      return;
    }
    /** @type {string | undefined} */
    let rivalIdentity;
    try {
      rivalIdentity = await this.#findRivalIdentity(submission);
    } catch {
      await this.#lookUpOutcome(key);
      return;
    }
    // The rival can be the submission's own commit.
    if (rivalIdentity) {
      await this.#lookUpOutcome(key);
    }
    const current = this.findByKey(key);
    if (current?.rivalIdentity !== rivalIdentity) {
      this.#updateSubmission(key, { rivalIdentity });
    }
    if (!rivalIdentity && current && !current.outcome && !current.isCancelling) {
      await this.sendSubmission(submission);
    }
  }

  /** The user's other submissions in this browser were made knowingly. @param {Submission} submission */
  async #findRivalIdentity(submission) {
    const { timeMs, review } = submission;
    const stored = this.#listStoredForeignDuplicates(submission, review).find(
      (other) => other.timeMs > timeMs,
    );
    if (stored || !review?.posting) {
      return stored?.identity;
    }
    const postings = await listLaterEqualPostings(submission, review.posting);
    const ownIds = this.#listStored().map(
      ({ outcome }) => outcome?.state === "committed" && outcome.commit.transaction_id,
    );
    return postings.find(({ transaction_id }) => !ownIds.includes(transaction_id))?.identity;
  }

  /** A request that is void or has expired leaves its key unsettled. @param {string} key @param {string} id */
  async #followApproval(key, id) {
    /** @type {{result: Schemas["Approval"]} | undefined} */
    const answer = await fetchJson(APPROVAL_PATH, { id }).catch(() => undefined);
    if (answer && this.findByKey(key)?.approvalId === id) {
      const { status, decided_by } = answer.result;
      this.#updateSubmission(key, { approval: { status, decided_by } });
    }
    if (answer?.result.status !== "pending") {
      await this.#lookUpOutcome(key);
    }
  }

  /** @param {string} key @param {Promise<Schemas["Commit"] | Schemas["Settlement"]>} request */
  async #recordAnswer(key, request) {
    try {
      const answer = await request;
      this.#updateSubmission(key, {
        outcome:
          "outcome" in answer && answer.outcome !== "committed"
            ? { state: answer.outcome, detail: answer.detail ?? "" }
            : { state: "committed", commit: answer },
      });
    } catch (error) {
      if (!(error instanceof ApiError)) {
        throw error;
      }
      const { code, approvalId } = error;
      const message = describeFailure(error, this.findByKey(key)?.parts);
      if (code === "effects_changed") {
        this.#updateSubmission(key, { hasOtherEffects: true });
        await this.cancelSubmission(key);
        return;
      }
      this.#updateSubmission(
        key,
        error.isSettled
          ? { outcome: { state: code === "cancelled" ? code : "rejected", detail: message } }
          : {
              cause: message,
              ...(approvalId && { needsApproval: true, approvalId, approval: undefined }),
            },
      );
    }
  }

  /** @param {string} key @param {Partial<Submission>} change */
  #updateSubmission(key, change) {
    const submission = this.findByKey(key);
    if (submission && !submission.outcome) {
      this.#saveSubmission({ ...submission, ...change });
    }
  }

  /** @param {Submission} submission */
  #saveSubmission(submission) {
    localStorage.setItem(this.#prefix + submission.key, JSON.stringify(submission));
    this.dispatchEvent(new Event("change"));
  }
}

/** @param {Submission} submission */
function mayBeApplied({ outcome }) {
  return (outcome?.state ?? "committed") === "committed";
}

/**
 * @param {Submission} submission @param {import("./requests.js").TransactionRequest} request
 * @param {string | undefined} customer of a confined identity, which need not name it
 * @param {Review} [review]
 */
function isDuplicate(submission, { path, values, parts }, customer, review) {
  /** @type {Record<string, string>} */
  const defaults = customer ? { customer } : {};
  const [request, other] = [
    { values: { ...defaults, ...values }, review },
    { ...submission, values: { ...defaults, ...submission.values }, isSubmitted: true },
  ];
  return (
    encodeParts(parts) === encodeParts(submission.parts) &&
    isSameRequest(
      canonicalizeValues(path, request, other),
      canonicalizeValues(path, other, request),
    )
  );
}

/** The parts are in the order in which the user has selected them. @param {TextValues[] | undefined} parts */
function encodeParts(parts) {
  return parts
    ?.map((part) => JSON.stringify(part))
    .sort()
    .join();
}

/** @param {TextValues} first @param {TextValues} second */
function isSameRequest(first, second) {
  return Object.keys({ ...first, ...second }).every((name) => first[name] === second[name]);
}

/** @param {Submission} submission */
function isDelayed({ timeMs, acknowledgedMs = Infinity }) {
  return acknowledgedMs - timeMs > MAX_PROMPT_ACKNOWLEDGEMENT_MS;
}
