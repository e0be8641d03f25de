import { createButton, createElement } from "../ui/dom.js";
import { findControl } from "../ui/fields.js";
import { createFileChooser } from "../ui/files.js";
import { formatCount } from "../ui/format.js";
import { createTable } from "../ui/tables.js";
import { createAlert, createCode, createPlaceholder, showDialog } from "../ui/widgets.js";

// A file is hashed in the browser. Only its name and hash go to the ledger.

/** The browser hashes a file in one piece, in memory. */
const MAX_DOCUMENT_BYTES = 512 << 20;
const MAX_NAME_LENGTH = 32;

/** @typedef {Schemas["Document"]} DocumentHash */

/** @param {File} file */
async function computeSha256(file) {
  if (file.size > MAX_DOCUMENT_BYTES) {
    throw new Error(`${file.name} is larger than ${MAX_DOCUMENT_BYTES >> 20} MiB. Use sha256sum.`);
  }
  const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", await file.arrayBuffer()));
  return Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** Returns an identifier that is none of `usedNames`. @param {string} fileName @param {string[]} usedNames */
function createDocumentName(fileName, usedNames) {
  const base = fileName.replace(/[^\w.-]+/g, "_");
  for (let number = 1; ; number++) {
    const suffix = number > 1 ? `-${number}` : "";
    const name = base.slice(0, MAX_NAME_LENGTH - suffix.length) + suffix;
    if (!usedNames.includes(name)) {
      return name;
    }
  }
}

/** Adds the hashes of the files that the user chooses to the field `documents`. @param {HTMLFormElement} form */
export function addDocumentChooser(form) {
  const input = findControl(form, "documents");
  if (!input) {
    return;
  }
  const note = createElement(
    "small",
    { "aria-live": "polite" },
    "The files stay on this computer.",
  );
  const chooser = createFileChooser("Hash documents", async (files) => {
    // The form must not be reviewed without a hash that is still being computed.
    input.setCustomValidity("Wait until the files are hashed.");
    try {
      for (const file of files) {
        const hash = await computeSha256(file);
        const entries = input.value
          .split(",")
          .map((entry) => entry.trim())
          .filter(Boolean);
        const name = createDocumentName(
          file.name,
          entries.map((entry) => entry.split(":")[0] ?? ""),
        );
        if (!entries.some((entry) => entry.endsWith(`:${hash}`))) {
          input.value = [...entries, `${name}:${hash}`].join(",");
        }
      }
    } catch (error) {
      note.replaceChildren(createAlert(error));
    }
    input.setCustomValidity("");
    form.dispatchEvent(new Event("input"));
  });
  chooser.append(note);
  input.parentElement?.after(chooser);
}

/** Lists `documents`, and tells whether a file is one of them. @param {DocumentHash[]} documents */
export function createDocumentChecker(documents) {
  const results = createElement("div", { class: "messages", "aria-live": "polite" });
  /** @param {File} file */
  async function checkFile(file) {
    const hash = await computeSha256(file);
    const match = documents.find(({ sha256 }) => sha256 === hash);
    return match
      ? createElement(
          "p",
          { class: "confirmation" },
          `${file.name} is the document ${match.name}, unchanged since ${match.author} recorded it.`,
        )
      : createAlert(`${file.name} is none of these documents. Its SHA-256 is ${hash}.`);
  }
  return createElement(
    "div",
    { class: "messages" },
    createTable(
      [
        ["Document", ({ name }) => name],
        ["Recorded by", ({ author }) => author],
        ["SHA-256", ({ sha256 }) => createCode(sha256), "wrap"],
      ],
      documents,
    ),
    createFileChooser("Check a file", async (files) => {
      results.replaceChildren(createPlaceholder("Hashing…"));
      results.replaceChildren(
        ...(await Promise.all(files.map((file) => checkFile(file).catch(createAlert)))),
      );
    }),
    results,
  );
}

/** @param {DocumentHash[] | undefined} documents */
export function createDocumentButton(documents) {
  return (
    documents &&
    createButton(
      formatCount(documents.length, "document"),
      () => showDialog("Documents", createDocumentChecker(documents)),
      "link",
    )
  );
}
