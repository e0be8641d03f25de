import { fetchJson, GRAIN_PATH } from "../api.js";
import { findOwnCustomer } from "../session.js";
import { offerCommodities } from "../titles/commodities.js";
import { addDocumentChooser } from "../titles/documents.js";
import { createElement } from "../ui/dom.js";
import { findControl, readFields } from "../ui/fields.js";
import { createNotice } from "../ui/widgets.js";
import { suggestAccounts } from "./account-suggestions.js";

/** @param {HTMLFormElement} form @param {string} functionName @param {PageContext["operations"]} operations
 * @param {TextValues} sharedValues arguments that the form has no field for */
export function adaptGrainForm(form, functionName, operations, sharedValues = {}) {
  const { session } = operations;
  const { organization } = session;
  addDocumentChooser(form);
  offerCommodities(form, operations, functionName !== "issue_receipt");
  findControl(form, "quantities")
    ?.parentElement?.querySelector("small")
    ?.replaceChildren(
      "Separated by semicolons, as in 25,500; 10,000. A remainder gets its own receipt.",
    );
  if (functionName !== "open_account") {
    suggestAccounts(
      form,
      "account",
      (values) => {
        const { bank, owner, customer = findOwnCustomer(session) } = { ...sharedValues, ...values };
        return form.elements.namedItem("owner")
          ? { bank: organization, owner, customer }
          : {
              bank: functionName === "settle_trade" ? undefined : bank,
              owner: organization,
              customer,
            };
      },
      operations,
    );
  }
  suggestAccounts(
    form,
    "bank_account",
    () => ({ bank: organization, owner: organization }),
    operations,
  );
  if (functionName === "accept_outturn" || functionName === "deliver_shipment") {
    showDestinationUnit(form, functionName === "accept_outturn" ? "quantity" : "gross");
  }
  if (functionName === "decide_credit") {
    addPayerChoice(form);
  }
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
