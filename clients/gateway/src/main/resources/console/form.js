import { postJson } from "./api.js";
import { describeChanges } from "./changes.js";
import { createButton, createElement } from "./dom.js";
import { createField, readFields } from "./fields.js";
import { adaptGrainForm, normalizeGrainValues } from "./grain-forms.js";
import { describeOutcome, describeRequest } from "./submission-list.js";
import { createActions, createAlert, createNotice } from "./widgets.js";

/** @typedef {import("./submissions.js").Submission} Submission */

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
  #operations;
  #path;
  #summary;
  #isGrain;

  /**
   * @param {import("./operations.js").Operations} operations @param {string} path
   * @param {OpenApiOperation} operation @param {TextValues} values
   */
  constructor(operations, path, operation, values) {
    this.#operations = operations;
    this.#path = path;
    this.#summary = operation.summary;
    this.#isGrain = path.startsWith("/v1/contracts/grain/");
    const { properties, required } = operation.requestBody.content["application/json"].schema;
    this.#fields.append(
      ...Object.entries(properties)
        .map(([name, schema]) => ({
          name,
          schema,
          isRequired: required.includes(name),
          value: values[name],
        }))
        .sort((first, second) => Number(second.isRequired) - Number(first.isRequired))
        .map((field) => createField(field, operations.session, false)),
    );
    if (this.#isGrain) {
      adaptGrainForm(this.#form, path.slice(path.lastIndexOf("/") + 1), operations.session);
    }
  }

  showDialog() {
    this.#form.addEventListener("input", () => this.#showEditing());
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#reviewValues();
    });
    this.#dialog.addEventListener("close", () => {
      this.#stateController.abort();
      this.#dialog.remove();
    });
    this.#dialog.ariaLabel = this.#summary;
    this.#dialog.append(createElement("h2", {}, this.#summary), this.#form);
    document.body.append(this.#dialog);
    this.#showEditing();
    this.#dialog.showModal();
  }

  /** @param {Content[]} messages @param {Node[]} buttons */
  #showState(messages, buttons, isSubmitted = false) {
    this.#stateController.abort();
    this.#stateController = new AbortController();
    this.#fields.disabled = isSubmitted;
    this.#messages.replaceChildren(...messages.flatMap((message) => message || []));
    this.#actions.replaceChildren(
      createButton(isSubmitted ? "Close" : "Cancel", () => this.#dialog.close()),
      ...buttons,
    );
    if (messages.length > 0) {
      this.#actions.scrollIntoView({ block: "nearest" });
    }
    return this.#stateController.signal;
  }

  /** @param {Content[]} messages */
  #showEditing(...messages) {
    this.#showState(messages, [createElement("button", { class: "primary" }, "Review")]);
  }

  async #reviewValues() {
    const values = this.#isGrain
      ? normalizeGrainValues(readFields(this.#form))
      : readFields(this.#form);
    const duplicate = this.#operations.submissions.findDuplicate(this.#path, values);
    if (!duplicate) {
      return this.#showPreview(values);
    }
    const notice = createNotice(
      "You have submitted this before. Submit settles that submission, and does not apply it a second time.",
      describeRequest(duplicate),
    );
    this.#showState(
      [notice],
      [
        createButton("Make another one", () => this.#showPreview(values, true)),
        createButton("Submit", () => this.#repeatSubmission(duplicate), "primary"),
      ],
    );
  }

  /** @param {Record<string, string>} values */
  async #showPreview(values, isSeparate = false) {
    const { submissions } = this.#operations;
    const signal = this.#showState(
      [createElement("p", { class: "empty" }, "Computing the effects…")],
      [],
    );
    /** @type {Schemas["Preview"] | Error} */
    const preview = await postJson(this.#path.replace("/transactions/", "/previews/"), values, {
      "Timeout-Seconds": "10",
    }).catch((error) => error);
    if (signal.aborted) {
      return;
    }
    if (preview instanceof Error) {
      return this.#showEditing(createAlert(`Not submitted: ${preview.message}`));
    }
    const submitValues = () => {
      // Another tab can have submitted the same values since the review.
      const duplicate = isSeparate ? undefined : submissions.findDuplicate(this.#path, values);
      return duplicate
        ? this.#repeatSubmission(duplicate)
        : this.#followSubmission(
            submissions.addSubmission(this.#path, this.#summary, values).key,
            false,
          );
    };
    const similar = submissions
      .listAll()
      .filter(
        ({ path, outcome }) =>
          path === this.#path && (outcome?.state ?? "committed") === "committed",
      );
    const button = createButton("Submit", submitValues, "primary");
    this.#showState(
      [
        createElement(
          "div",
          { class: "preview" },
          createElement("h3", {}, "If you submit this now"),
          describeChanges(preview.changes),
        ),
        similar.length > 0 &&
          createNotice("This is applied in addition to:", ...similar.map(describeRequest)),
      ],
      [button],
    );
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
            : createElement("p", { class: "empty" }, "Waiting for the commit…"),
        );
      } else if (this.#dialog.open) {
        this.#showOutcome(submission, isRepeat);
      }
    };
    submissions.addEventListener("change", showProgress, { signal });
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
        ...description,
      );
    } else {
      this.#showEditing(createAlert(description.join("")));
    }
    this.#operations.submissions.acknowledgeOutcome(submission.key);
  }
}
