import { ApiError } from "../api.js";
import { fetchEffects } from "../review/effects.js";
import { checkPosting } from "../review/equal-postings.js";
import { adaptGrainForm } from "../review/grain-forms.js";
import { isGrainPath, normalizeGrainValues } from "../review/grain-values.js";
import { createConfirmationButton } from "../ui/confirmation.js";
import { createButton, createElement, joinText, replaceContent } from "../ui/dom.js";
import { createField, findControl, readFields } from "../ui/fields.js";
import { formatTime, getLastSegment } from "../ui/format.js";
import {
  createActions,
  createAlert,
  createCode,
  createNotice,
  createPlaceholder,
} from "../ui/widgets.js";
import { FormDraft } from "./form-draft.js";
import { describeFailure } from "./requests.js";
import { describeOutcome, describeRequest } from "./submission-list.js";
import { MAX_PROMPT_ACKNOWLEDGEMENT_MS } from "./submissions.js";

/** @typedef {import("./submissions.js").Submission} Submission */
/** @typedef {import("./submissions.js").Review} Review */

const REVIEW_INTERVAL_MS = 3_000;

/**
 * The dialog of one transaction. Its states are editing, reviewed and submitted. Any input, and a
 * settled failure, lead back to editing.
 */
export class TransactionForm {
  #fields = createElement("fieldset", { class: "fields" });
  #messages = createElement("div", { class: "messages", "aria-live": "polite" });
  #actions = createActions();
  #form = createElement("form", {}, this.#fields, this.#messages, this.#actions);
  #dialog = createElement("dialog");
  /** Aborted when the state changes, so that a late answer does not apply to other values. */
  #stateController = new AbortController();
  #openedMs = Date.now();
  #operations;
  #path;
  #summary;
  #isGrain;
  #parts;
  #draft;
  /** The fields' texts as the page has prefilled them. */
  #prefill;

  /**
   * @param {import("./operations.js").Operations} operations @param {string} path
   * @param {OpenApiOperation} operation @param {TextValues} values
   * @param {TextValues[]} [parts] makes it an atomic transaction, whose form lacks their fields
   */
  constructor(operations, path, operation, values, parts) {
    this.#parts = parts;
    this.#operations = operations;
    this.#path = path;
    this.#summary = parts
      ? `${operation.summary}, as one deal of ${parts.length}`
      : operation.summary;
    this.#isGrain = isGrainPath(path);
    this.#prefill = values;
    this.#draft = new FormDraft(operations.session, path, [values, parts]);
    const draftValues = this.#draft.loadValues();
    const { properties, required } = operation.requestBody.content["application/json"].schema;
    this.#fields.append(
      ...Object.entries(properties)
        .filter(([name]) => !parts?.some((part) => name in part))
        .map(([name, schema]) => ({
          name,
          schema,
          isRequired: required.includes(name),
          value: draftValues[name] ?? values[name],
        }))
        .sort((first, second) => Number(second.isRequired) - Number(first.isRequired))
        .map((field) => createField(field, operations.session, false)),
    );
    if (this.#isGrain) {
      adaptGrainForm(this.#form, getLastSegment(path), operations, parts?.[0]);
    }
  }

  showDialog() {
    this.#form.addEventListener("input", () => {
      this.#saveDraft();
      this.#showEditing();
    });
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#reviewValues();
    });
    this.#dialog.addEventListener("close", () => {
      this.#stateController.abort();
      this.#dialog.remove();
    });
    this.#dialog.ariaLabel = this.#summary;
    this.#dialog.append(
      createElement("h2", {}, this.#summary),
      createElement("small", {}, this.#describeReaders()),
      this.#form,
    );
    document.body.append(this.#dialog);
    const isRestored = Object.keys(this.#draft.loadValues()).length > 0;
    this.#showEditing(
      isRestored && createNotice("This is what you had typed. Cancel discards it."),
    );
    this.#dialog.showModal();
  }

  #describeReaders() {
    return this.#fields.querySelector(".secret")
      ? "Every member can read these values, except those marked confidential."
      : "Every member can read these values.";
  }

  #saveDraft() {
    const controls = [...this.#form.elements].flatMap(
      (control) => findControl(this.#form, control.getAttribute("name") ?? "") ?? [],
    );
    this.#draft.saveValues(
      Object.fromEntries(
        controls
          .filter(({ name, value }) => value !== (this.#prefill[name] ?? ""))
          .map(({ name, value }) => [name, value]),
      ),
    );
  }

  /** @param {Content[]} messages @param {Node[]} buttons */
  #showState(messages, buttons, isSubmitted = false) {
    this.#stateController.abort();
    this.#stateController = new AbortController();
    this.#fields.disabled = isSubmitted;
    replaceContent(this.#messages, ...messages);
    this.#actions.replaceChildren(
      createButton(isSubmitted ? "Close" : "Cancel", () => {
        this.#draft.deleteValues();
        this.#dialog.close();
      }),
      ...buttons,
    );
    if (messages.some(Boolean)) {
      this.#actions.scrollIntoView({ block: "nearest" });
    }
    return this.#stateController.signal;
  }

  /** @param {Content[]} messages */
  #showEditing(...messages) {
    this.#showState(messages, [createElement("button", { class: "primary" }, "Review")]);
  }

  #reviewValues() {
    let values = readFields(this.#form);
    try {
      values = this.#isGrain ? normalizeGrainValues(values) : values;
    } catch (error) {
      return this.#showRefusal(/** @type {Error} */ (error));
    }
    const duplicate = this.#listDuplicates(values).at(-1);
    return duplicate ? this.#showDuplicate(duplicate, values) : this.#showPreview(values, []);
  }

  /** @param {Error} error */
  #showRefusal(error) {
    this.#showEditing(
      createAlert(
        `Not submitted: ${this.#operations.formatMessage(describeFailure(error, this.#parts))}`,
      ),
    );
  }

  /** @param {Record<string, string>} values @param {Review} [review] */
  #listDuplicates(values, review) {
    return this.#operations.submissions.listDuplicates(
      this.#createRequest(values),
      this.#openedMs,
      review,
    );
  }

  /** @param {Record<string, string>} values @param {Review} review @param {string[]} separateKeys */
  #findDuplicate(values, review, separateKeys) {
    return this.#listDuplicates(values, review).findLast(({ key }) => !separateKeys.includes(key));
  }

  /** @param {Submission} duplicate @param {Record<string, string>} values @param {Review} [review] */
  #showDuplicate(duplicate, values, review) {
    const duplicates = this.#listDuplicates(values, review);
    const shownKeys = duplicates.map(({ key }) => key);
    const notice = createNotice(
      "You have submitted this before. Submit settles that submission, and does not apply it a second time.",
      ...duplicates.flatMap((other) => [
        describeRequest(other),
        ...(other.outcome ? describeOutcome(other) : []),
      ]),
    );
    this.#showState(
      [notice],
      [
        createButton("Make another one", () => this.#showPreview(values, shownKeys)),
        createConfirmationButton("Submit", () => this.#repeatSubmission(duplicate)),
      ],
    );
  }

  /**
   * Returns whether another identity has submitted the same values, and then offers no Submit. Only
   * that identity can repeat its submission.
   * @param {Record<string, string>} values @param {Review} review @param {string[]} separateKeys
   */
  #stopForeignDuplicate(values, review, separateKeys) {
    const duplicates = this.#operations.submissions
      .listForeignDuplicates(this.#createRequest(values), this.#openedMs, review)
      .filter(({ key }) => !separateKeys.includes(key));
    if (duplicates.length > 0) {
      const shownKeys = [...separateKeys, ...duplicates.map(({ key }) => key)];
      this.#showState(
        duplicates.map(({ identity, timeMs, key }) =>
          createNotice(
            `Not submitted: ${identity} submitted the same values in this browser on ${formatTime(new Date(timeMs).toISOString())}. For that outcome, search for `,
            createCode(key),
            ".",
          ),
        ),
        [createButton("Make another one", () => this.#showPreview(values, shownKeys))],
      );
    }
    return duplicates.length > 0;
  }

  /**
   * @param {Record<string, string>} values
   * @param {string[]} separateKeys the duplicates in addition to which the user wants this applied
   */
  async #showPreview(values, separateKeys) {
    const signal = this.#showState([createPlaceholder("Computing the effects…")], []);
    const effects = await this.#fetchEffects(values).catch((/** @type {Error} */ error) => error);
    if (signal.aborted) {
      return;
    }
    if (effects instanceof Error) {
      return this.#showRefusal(effects);
    }
    this.#showEffects(effects, values, separateKeys, false);
  }

  /**
   * @param {{nodes: Node[], review: Review}} effects @param {Record<string, string>} values
   * @param {string[]} separateKeys @param {boolean} hasChanged
   * @returns {void}
   */
  #showEffects(effects, values, separateKeys, hasChanged) {
    let { review } = effects;
    const duplicate = this.#findDuplicate(values, review, separateKeys);
    if (duplicate) {
      return this.#showDuplicate(duplicate, values, review);
    }
    if (this.#stopForeignDuplicate(values, review, separateKeys)) {
      return;
    }
    const similar = this.#operations.submissions.listSimilar(this.#path, this.#openedMs);
    const signal = this.#showState(
      [
        ...effects.nodes,
        hasChanged && createNotice("The effects have changed since your review. Read them again."),
        similar.length > 0 &&
          createNotice("This is applied in addition to:", ...similar.map(describeRequest)),
      ],
      [createConfirmationButton("Submit", () => this.#submitValues(values, review, separateKeys))],
    );
    this.#operations.submissions.addEventListener(
      "change",
      () => this.#stopForeignDuplicate(values, review, separateKeys),
      { signal },
    );
    const refreshEffects = async () => {
      if (signal.aborted) {
        return;
      }
      // The submission itself reports an outage, and the outcome of another tab's duplicate.
      const current = await this.#fetchEffects(values).catch((error) =>
        error instanceof ApiError && error.code === "rejected"
          ? {
              nodes: [
                createNotice(
                  `This would now be rejected: ${this.#operations.formatMessage(describeFailure(error, this.#parts))}`,
                ),
              ],
              review,
            }
          : { nodes: effects.nodes, review },
      );
      if (joinText(current.nodes) === joinText(effects.nodes)) {
        review = current.review;
        setTimeout(refreshEffects, REVIEW_INTERVAL_MS);
      } else if (!signal.aborted) {
        this.#showEffects(current, values, separateKeys, true);
      }
    };
    // An offer's default expiry differs in each run, as can the keys of another contract.
    if (this.#isGrain && (values.expires || !this.#path.endsWith("/offer_trade"))) {
      setTimeout(refreshEffects, REVIEW_INTERVAL_MS);
    }
  }

  /** Adds the signs that it was entered in another browser. @param {Record<string, string>} values */
  async #fetchEffects(values) {
    const { session } = this.#operations;
    const request = this.#createRequest(values);
    const { nodes, changes, review, isBeingSubmitted } = await fetchEffects(session, request);
    const check = await checkPosting(request, changes, session.organization);
    const notices = [
      check?.notice,
      isBeingSubmitted &&
        createNotice(
          "An equal operation was submitted at this gateway, and may still be applied. This one would be a second.",
        ),
    ];
    return {
      nodes: [...nodes, ...notices.flatMap((notice) => notice || [])],
      review: { ...review, posting: check?.posting },
    };
  }

  /** @param {Record<string, string>} values */
  #createRequest(values) {
    return { path: this.#path, values, parts: this.#parts };
  }

  /** @param {Record<string, string>} values @param {Review} review @param {string[]} separateKeys */
  #submitValues(values, review, separateKeys) {
    // Another tab can have submitted the same values since the review.
    const duplicate = this.#findDuplicate(values, review, separateKeys);
    if (duplicate) {
      this.#repeatSubmission(duplicate);
    } else if (!this.#stopForeignDuplicate(values, review, separateKeys)) {
      const { key } = this.#operations.submissions.addSubmission(
        this.#createRequest(values),
        this.#summary,
        review,
      );
      this.#followSubmission(key, false);
    }
  }

  /** @param {Submission} submission */
  #repeatSubmission(submission) {
    if (!submission.outcome && !submission.isCancelling) {
      this.#operations.submissions.sendSubmission(submission);
    }
    this.#followSubmission(submission.key, true);
  }

  /** @param {string} key @param {boolean} isRepeat */
  #followSubmission(key, isRepeat) {
    const { submissions } = this.#operations;
    const signal = this.#showState([], [], true);
    // The submission is stored from here on. A restored draft would invite a second one.
    this.#draft.deleteValues();
    const startMs = Date.now();
    const showProgress = () => {
      const submission = submissions.findByKey(key);
      if (!submission) {
        this.#messages.replaceChildren(
          createNotice(`Another tab has shown the outcome of ${key}.`),
        );
      } else if (!submission.outcome) {
        this.#messages.replaceChildren(
          submission.cause
            ? createNotice(
                ...describeOutcome(submission),
                " If you close this form, it stays listed until it is settled.",
              )
            : createPlaceholder("Waiting for the commit…"),
        );
      } else if (this.#dialog.open && !document.hidden) {
        this.#showOutcome(submission, isRepeat);
        // After a wait or a failed attempt, the user may be in another window, and may enter it again.
        const isPrompt = Date.now() - startMs <= MAX_PROMPT_ACKNOWLEDGEMENT_MS;
        if (isPrompt && (isRepeat || !submission.cause)) {
          submissions.acknowledgeOutcome(key);
        }
      }
    };
    submissions.addEventListener("change", showProgress, { signal });
    document.addEventListener("visibilitychange", showProgress, { signal });
    showProgress();
  }

  /** @param {Submission} submission @param {boolean} isRepeat */
  #showOutcome(submission, isRepeat) {
    const description = describeOutcome(submission);
    if (submission.outcome?.state === "committed") {
      this.#stateController.abort();
      this.#dialog.close();
      this.#operations.handleCommit(
        `${this.#summary}: `,
        isRepeat && "the earlier submission was applied, once. ",
        submission.review?.subject && `${submission.review.subject}. `,
        ...description,
      );
    } else {
      this.#saveDraft();
      this.#showEditing(createAlert(this.#operations.formatMessage(description.join(""))));
    }
  }
}
