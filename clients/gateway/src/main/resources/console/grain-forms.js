import { fetchJson } from "./api.js";
import { createButton, createElement } from "./dom.js";
import { readFields } from "./fields.js";
import { formatMoney } from "./format.js";
import { createNotice } from "./widgets.js";

const MAX_SUGGESTION_COUNT = 5;

/** @param {HTMLFormElement} form @param {string} functionName @param {Schemas["Session"]} session */
export function adaptGrainForm(form, functionName, { organization }) {
  findInput(form, "quantities")
    ?.parentElement?.querySelector("small")
    ?.replaceChildren(
      "Separated by semicolons, as in 25,500; 10,000. A remainder gets its own receipt.",
    );
  if (functionName !== "open_account") {
    suggestAccounts(form, "account", ({ bank, owner }) =>
      form.elements.namedItem("owner")
        ? { bank: organization, owner }
        : { bank: functionName === "settle_trade" ? undefined : bank, owner: organization },
    );
  }
  suggestAccounts(form, "bank_account", () => ({ bank: organization, owner: organization }));
  if (functionName === "decide_credit") {
    addPayerChoice(form);
  }
}

/** @param {HTMLFormElement} form @param {string} name */
function findInput(form, name) {
  const control = form.elements.namedItem(name);
  return control instanceof HTMLInputElement || control instanceof HTMLSelectElement
    ? control
    : undefined;
}

/**
 * Offers the existing accounts that fit the other fields, below the field `name`.
 * @param {HTMLFormElement} form @param {string} name
 * @param {(values: Record<string, string>) => {bank?: string, owner?: string}} getParties
 */
async function suggestAccounts(form, name, getParties) {
  const input = findInput(form, name);
  if (!input) {
    return;
  }
  const list = createElement("div", { class: "suggestions" });
  input.parentElement?.append(list);
  /** @type {{rows: Schemas["Account"][]}} */
  const { rows } = await fetchJson("/v1/contracts/grain/reports/accounts", { limit: "1000" }).catch(
    () => ({ rows: [] }),
  );
  /** @param {Schemas["Account"]} account */
  const selectAccount = ({ bank, owner, account, currency }) => {
    const values = name === "account" ? { bank, owner, account, currency } : { [name]: account };
    for (const [fieldName, value] of Object.entries(values)) {
      Object.assign(findInput(form, fieldName) ?? {}, { value });
    }
    form.dispatchEvent(new Event("input"));
  };
  const showSuggestions = () => {
    const { bank, owner } = getParties(readFields(form));
    list.replaceChildren(
      ...rows
        .filter(
          (row) =>
            row.bank === (bank ?? row.bank) &&
            row.owner === (owner ?? row.owner) &&
            row.account.startsWith(input.value),
        )
        .slice(0, MAX_SUGGESTION_COUNT)
        .map((row) =>
          createButton(
            `${row.account} of ${row.owner} at ${row.bank}: ${formatMoney(row.balance, row.currency)}`,
            () => selectAccount(row),
          ),
        ),
    );
  };
  form.addEventListener("input", showSuggestions);
  showSuggestions();
}

/** With `bank_account`, the bank buys the title itself, so that takes an explicit choice. @param {HTMLFormElement} form */
function addPayerChoice(form) {
  const input = findInput(form, "bank_account");
  const field = input?.parentElement;
  if (!input || !field) {
    return;
  }
  const choice = createElement(
    "select",
    {},
    createElement("option", {}, "The applicant"),
    createElement("option", {}, "The bank"),
  );
  const warning = createNotice(
    "The bank pays from its own account and becomes the holder. The applicant pays nothing.",
  );
  const applyChoice = () => {
    input.required = choice.selectedIndex === 1;
    input.disabled = !input.required;
    field.hidden = input.disabled;
    warning.hidden = input.disabled;
  };
  choice.addEventListener("input", applyChoice);
  applyChoice();
  field.before(
    createElement("label", {}, createElement("span", {}, "Who pays and gets the title"), choice),
  );
  field.parentElement?.append(warning);
}
