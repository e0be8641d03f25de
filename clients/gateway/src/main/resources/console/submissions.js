import { ApiError, fetchJson, postJson } from "./api.js";
import { encodeQuery } from "./dom.js";

const SETTLE_INTERVAL_MS = 2_000;
const ATTEMPT_HEADERS = { "Timeout-Seconds": "10" };
/** An older submission is only looked up, since the user may have done its work in another way. */
const MAX_REPEAT_AGE_MS = 10 * 60_000;
/** Some forms prefill these, and others leave them empty. */
const DEFAULT_VALUES = { currency: "USD" };

/**
 * @typedef {{state: "committed", commit: {height: string, transaction_id?: string, result?: unknown}}
 *   | {state: "rejected" | "cancelled", detail: string}} Outcome
 */

/**
 * @typedef {object} Submission
 * @property {string} key its Idempotency-Key
 * @property {string} path
 * @property {string} summary
 * @property {Record<string, string>} values
 * @property {string} identity
 * @property {number} timeMs
 * @property {string} [cause] why the last attempt settled nothing
 * @property {boolean} [isCancelling]
 * @property {Outcome} [outcome]
 */

/**
 * The submissions whose outcome the user has not acknowledged. Each is stored before it is sent, so
 * it survives its form, a reload and the browser. Dispatches "change".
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
    addEventListener("storage", () => this.dispatchEvent(new Event("change")));
    this.#settleAll();
  }

  listAll() {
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
   * Returns a submission of the same request that has committed, or still can.
   * @param {string} path @param {Record<string, string>} values
   */
  findDuplicate(path, values) {
    return this.listAll().find(
      (other) =>
        other.path === path &&
        (other.outcome?.state ?? "committed") === "committed" &&
        isSameRequest({ ...DEFAULT_VALUES, ...values }, { ...DEFAULT_VALUES, ...other.values }),
    );
  }

  /** @param {string} path @param {string} summary @param {Record<string, string>} values */
  addSubmission(path, summary, values) {
    const key = crypto.randomUUID();
    const submission = {
      key,
      path,
      summary,
      values,
      identity: this.#session.identity,
      timeMs: Date.now(),
    };
    this.#saveSubmission(submission);
    this.sendSubmission(submission);
    return submission;
  }

  /** @param {Submission} submission */
  async sendSubmission({ key, path, values }) {
    if (!this.#activeKeys.has(key)) {
      this.#activeKeys.add(key);
      await this.#recordAnswer(
        key,
        postJson(path, values, { ...ATTEMPT_HEADERS, "Idempotency-Key": key }),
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

  /** Forgets a settled submission. @param {string} key */
  acknowledgeOutcome(key) {
    if (this.findByKey(key)?.outcome) {
      localStorage.removeItem(this.#prefix + key);
      this.dispatchEvent(new Event("change"));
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
  #settleSubmission(submission) {
    const { key, identity, timeMs, isCancelling } = submission;
    const isWritable = !this.#session.read_only;
    if (isWritable && isCancelling) {
      return this.cancelSubmission(key);
    }
    return isWritable &&
      identity === this.#session.identity &&
      Date.now() - timeMs < MAX_REPEAT_AGE_MS
      ? this.sendSubmission(submission)
      : this.#recordAnswer(key, fetchJson("/v1/references", { key }));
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
      const { code, message } = error;
      this.#updateSubmission(
        key,
        error.isSettled
          ? { outcome: { state: code === "cancelled" ? code : "rejected", detail: message } }
          : { cause: message.replace(/^not settled: .*?Cause: /, "") },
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

/** @param {TextValues} first @param {TextValues} second */
function isSameRequest(first, second) {
  return Object.keys({ ...first, ...second }).every((name) => first[name] === second[name]);
}
