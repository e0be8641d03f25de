import { fetchJson, GRAIN_PATH } from "../api.js";
import { createButton, createElement } from "../ui/dom.js";
import { findControl, readFields } from "../ui/fields.js";
import { formatMoney } from "../ui/format.js";
import { createNotice } from "../ui/widgets.js";

const MAX_SUGGESTION_COUNT = 5;

/** @param {HTMLFormElement} form @param {string} functionName @param {Schemas["Session"]} session */
export function adaptGrainForm(form, functionName, { organization }) {
  findControl(form, "quantities")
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
  if (functionName === "accept_outturn" || functionName === "deliver_shipment") {
    showDestinationUnit(form, functionName === "accept_outturn" ? "quantity" : "gross");
  }
  if (functionName === "decide_credit") {
    addPayerChoice(form);
  }
}

/**
 * Offers the existing accounts that fit the other fields, below the field `name`.
 * @param {HTMLFormElement} form @param {string} name
 * @param {(values: Record<string, string>) => {bank?: string, owner?: string}} getParties
 */
async function suggestAccounts(form, name, getParties) {
  const input = findControl(form, name);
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
      Object.assign(findControl(form, fieldName) ?? {}, { value });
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

/** The destination can weigh in another unit than the bill of lading. @param {HTMLFormElement} form @param {string} name */
function showDestinationUnit(form, name) {
  const hint = createElement("small", { class: "strong" });
  findControl(form, name)?.after(hint);
  const updateHint = async () => {
    const { shipper, shipment } = readFields(form);
    /** @type {{result: Schemas["Shipment"]}} */
    const { result: bill } = await fetchJson(`${GRAIN_PATH}/queries/get_shipment`, {
      shipper,
      shipment,
    });
    /** @type {{result: Schemas["Site"]}} */
    const { result: site } = await fetchJson(`${GRAIN_PATH}/queries/get_site`, {
      warehouse: bill.destination,
      site: bill.destination_site,
    });
    hint.textContent = `${site.site} weighs in ${site.unit}.`;
  };
  // The review names the unit too, and reports a shipment that does not exist.
  const tryUpdateHint = () => updateHint().catch(() => hint.replaceChildren());
  for (const keyName of ["shipper", "shipment"]) {
    findControl(form, keyName)?.addEventListener("change", tryUpdateHint);
  }
  tryUpdateHint();
}

/** With `bank_account`, the bank buys the title itself, so that takes an explicit choice. @param {HTMLFormElement} form */
function addPayerChoice(form) {
  const input = findControl(form, "bank_account");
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
