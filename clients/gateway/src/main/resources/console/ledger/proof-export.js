import { fetchJson } from "../api.js";
import { SECRET_FIELD_NAMES } from "../review/record-fields.js";
import { createButton, createElement } from "../ui/dom.js";
import { downloadBase64 } from "../ui/files.js";
import { createActions, createAlert, createCard, createCode } from "../ui/widgets.js";

/** @typedef {{label: string, names: string[]}} Disclosure */

/**
 * Downloads the proof of a valid transaction, with the confidential values that the user selects.
 * @param {Schemas["TransactionContent"]} content
 */
export function createProofCard(content) {
  const choices = [...listArgumentDisclosures(content), ...listRecordDisclosures(content)].map(
    (disclosure) => ({
      ...disclosure,
      checkbox: createElement("input", { type: "checkbox" }),
    }),
  );
  const status = createElement("div", { class: "messages", "aria-live": "polite" });
  const button = createButton("Download proof", async () => {
    const names = choices.flatMap((choice) => (choice.checkbox.checked ? choice.names : []));
    button.disabled = true;
    status.replaceChildren(await downloadProof(content.transaction_id, names).catch(createAlert));
    button.disabled = false;
  });
  return createCard(
    "Proof",
    createElement(
      "small",
      {},
      "A file with which an outsider checks this transaction, by ",
      createCode("wuhollow proof verify"),
      ". Whoever gets it can read what you disclose, for good.",
    ),
    createElement(
      "div",
      { class: "record long-list" },
      ...choices.map(({ label, checkbox }) =>
        createElement("label", { class: "choice" }, checkbox, `Disclose ${label}`),
      ),
    ),
    createActions(button),
    status,
  );
}

/** @param {string} id @param {string[]} names */
async function downloadProof(id, names) {
  /** @type {{proof_base64: string, disclosures: Record<string, string[]>}} */
  const proof = await fetchJson(`/v1/transactions/${id}/proof`, {
    disclose: names.join(",") || undefined,
  });
  downloadBase64(`${id}.proof`, proof.proof_base64);
  // One value can stand in several records, so the file can disclose more names than were selected.
  const disclosedNames = Object.keys(proof.disclosures);
  return createElement(
    "p",
    { class: "confirmation" },
    disclosedNames.length > 0
      ? `The file discloses: ${disclosedNames.join(", ")}.`
      : "The file discloses no confidential value.",
  );
}

/** One choice covers the argument of that name in all operations. @param {Schemas["TransactionContent"]} content @returns {Disclosure[]} */
function listArgumentDisclosures(content) {
  const calls = content.function
    ? [{ ...content, index: undefined }]
    : (content.operations ?? []).filter(({ index }) => index !== undefined);
  const entries = calls.flatMap((call) =>
    (call.secret_arguments ?? [])
      .filter((argument) => call.arguments[argument])
      .map((argument) => ({
        argument,
        name: call.index === undefined ? argument : `${call.index}:${argument}`,
      })),
  );
  return [...new Set(entries.map(({ argument }) => argument))].map((argument) => ({
    label: `the argument ${argument}`,
    names: entries.filter((entry) => entry.argument === argument).map(({ name }) => name),
  }));
}

/** One choice covers the records of one kind. @param {Schemas["TransactionContent"]} content @returns {Disclosure[]} */
function listRecordDisclosures({ changes }) {
  const hasSeveralContracts = new Set(changes.map(({ contract }) => contract)).size > 1;
  const entries = changes
    .filter(({ contract, value }) => contract === "grain" && value && hasReadableSecret(value))
    .map(({ key, value }) => ({
      label:
        value?.kind === "account"
          ? `the payments of account ${value.account} of ${value.owner} at ${value.bank}`
          : `the amounts in the ${String(value?.kind).replaceAll("-", " ")}`,
      name: hasSeveralContracts ? `grain:${key}` : key,
    }));
  return [...new Set(entries.map(({ label }) => label))].map((label) => ({
    label,
    names: [...new Set(entries.filter((entry) => entry.label === label).map(({ name }) => name))],
  }));
}

/** An account's `balance` in a change is its public opening balance. @param {object} record @returns {boolean} */
function hasReadableSecret(record) {
  return Object.entries(record).some(
    ([name, value]) =>
      value &&
      (typeof value === "object"
        ? hasReadableSecret(value)
        : name !== "balance" &&
          (SECRET_FIELD_NAMES.has(name) || (name === "delta" && "currency" in record))),
  );
}
