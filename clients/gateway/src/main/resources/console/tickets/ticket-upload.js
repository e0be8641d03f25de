import { createElement } from "../ui/dom.js";
import { createField, readFields } from "../ui/fields.js";
import { createFileChooser } from "../ui/files.js";
import { formatLabel } from "../ui/format.js";
import { MAX_FILE_BYTES } from "./import-api.js";
import { ImportReview } from "./import-review.js";

/** @type {Record<string, FieldSchema>} */
const OPTION_SCHEMAS = {
  kind: { enum: ["tickets", "receipts"], description: "Scale tickets, or opening receipts." },
  encoding: {
    enum: ["UTF-8", "windows-1252", "UTF-16"],
    description: "Excel's plain CSV is usually windows-1252.",
  },
  decimal_separator: {
    enum: ["point", "comma"],
    description: "Needed if a number such as 80,000 is ambiguous.",
  },
};
/** A warehouse can use its ticket numbers as serials. */
const TICKET_AND_SERIAL = "ticket,serial";
const COLUMNS_KEY = "wuhollow-import-columns";

/** Imports a CSV file. The user can say what its headers mean, and supply the columns that it lacks. */
export class TicketUpload {
  element = createElement("div", { class: "messages" });
  #optionForm = createElement("form", { class: "fields" });
  #columnForm = createElement("form", { class: "fields" });
  #constantForm = createElement("form", { class: "fields" });
  #fieldset = createElement("fieldset", { class: "messages" });
  #review = new ImportReview({
    handlePlan: (plan) => this.#showColumns(plan),
    formatRowName: (rowNumber) => `Row ${rowNumber}`,
    handleBusy: (isBusy) => {
      this.#fieldset.disabled = isBusy;
    },
  });
  /** A copy, since the browser refuses to read a file again that has changed. @type {Blob | undefined} */
  #file;
  #fileName = createElement("strong");
  /** What the user has selected for each header of this file. @type {Map<string, string>} */
  #columnsByHeader = new Map();
  #session;

  /** @param {Schemas["Session"]} session */
  constructor(session) {
    this.#session = session;
    /** @type {TextValues} */
    const defaults = { kind: "tickets", encoding: "UTF-8" };
    this.#optionForm.append(
      ...Object.entries(OPTION_SCHEMAS).map(([name, schema]) =>
        createField(
          { name, schema, isRequired: name in defaults, value: defaults[name] },
          session,
          false,
        ),
      ),
    );
    for (const form of [this.#optionForm, this.#columnForm, this.#constantForm]) {
      form.addEventListener("submit", (event) => event.preventDefault());
      form.addEventListener("input", () => this.#review.clearPlan());
      form.addEventListener("change", () => this.#reviewFile());
    }
    this.#optionForm.hidden = true;
    this.#fieldset.append(
      createFileChooser("CSV file", ([file]) => file && this.#openFile(file), false),
      this.#fileName,
      this.#optionForm,
      this.#columnForm,
      this.#constantForm,
    );
    this.element.append(this.#fieldset, this.#review.element);
  }

  /** @param {File} file */
  async #openFile(file) {
    this.#review.clearPlan();
    this.#file = new Blob([await file.slice(0, MAX_FILE_BYTES + 1).arrayBuffer()]);
    this.#fileName.textContent = file.name;
    this.#columnsByHeader.clear();
    this.#columnForm.replaceChildren();
    this.#constantForm.replaceChildren();
    this.#optionForm.hidden = false;
    this.#reviewFile();
  }

  #reviewFile() {
    const columns = Object.fromEntries(this.#columnsByHeader);
    const suppliedNames = Object.values(columns).flatMap((list) => list.split(","));
    const constants = Object.fromEntries(
      Object.entries(readFields(this.#constantForm)).filter(
        ([name]) => !suppliedNames.includes(name),
      ),
    );
    if (this.#file) {
      this.#review.reviewFile(this.#file, { ...readFields(this.#optionForm), columns, constants });
    }
  }

  /** @param {Schemas["ImportPlan"]} plan */
  #showColumns({ headers, known_columns, required_columns }) {
    this.#columnsByHeader = new Map(
      [...this.#columnsByHeader].filter(([header]) => headers.some(({ text }) => text === header)),
    );
    const unknownHeaders = headers.filter(
      ({ text, columns }) => columns.length === 0 || this.#columnsByHeader.has(text),
    );
    const rememberedColumns = [...loadRememberedColumns()].filter(
      ([header, columns]) =>
        !this.#columnsByHeader.has(header) &&
        unknownHeaders.some(({ text }) => text === header) &&
        ["", TICKET_AND_SERIAL, ...known_columns].includes(columns),
    );
    if (rememberedColumns.length > 0) {
      this.#columnsByHeader = new Map([...this.#columnsByHeader, ...rememberedColumns]);
      this.#reviewFile();
      return;
    }
    this.#columnForm.replaceChildren(
      ...[...new Set(unknownHeaders.map(({ text }) => text))].map((text) =>
        this.#createColumnField(text, known_columns),
      ),
    );
    const constants = readFields(this.#constantForm);
    this.#constantForm.replaceChildren(
      ...required_columns
        .filter((name) => !headers.some(({ columns }) => columns.includes(name)))
        .map((name) =>
          createField(
            {
              name,
              schema: { description: "The file lacks it. One value for all rows." },
              isRequired: true,
              value: constants[name],
            },
            this.#session,
            false,
          ),
        ),
    );
  }

  /** @param {string} header @param {string[]} columnNames */
  #createColumnField(header, columnNames) {
    const select = createElement(
      "select",
      {},
      createElement("option", { value: "", disabled: true }, "Select…"),
      createElement("option", { value: "" }, "Ignore it"),
      ...[...columnNames, TICKET_AND_SERIAL].map((value) =>
        createElement("option", { value }, formatLabel(value.replace(",", " and "))),
      ),
    );
    const columns = this.#columnsByHeader.get(header);
    select.selectedIndex =
      columns === undefined
        ? 0
        : [...select.options].findLastIndex(({ value }) => value === columns);
    select.addEventListener("change", () => {
      this.#columnsByHeader.set(header, select.value);
      localStorage.setItem(
        COLUMNS_KEY,
        JSON.stringify([...loadRememberedColumns().set(header, select.value)]),
      );
    });
    return createElement(
      "label",
      {},
      createElement("span", {}, header ? `Column “${header}”` : "Columns without a header"),
      select,
    );
  }
}

/** Returns what the user has selected for the unknown headers of earlier files. @returns {Map<string, string>} */
function loadRememberedColumns() {
  return new Map(JSON.parse(localStorage.getItem(COLUMNS_KEY) ?? "[]"));
}
