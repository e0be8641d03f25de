import { fetchJson, GRAIN_PATH } from "../api.js";
import { listParameters } from "../lists/lists.js";
import { createButton, createElement } from "../ui/dom.js";
import { findControl, readFields } from "../ui/fields.js";
import { formatMoney, formatParty } from "../ui/format.js";

const MAX_SUGGESTION_COUNT = 5;

/**
 * Offers the existing accounts that fit the other fields, below the field `name`.
 * @param {HTMLFormElement} form @param {string} name
 * @param {(values: TextValues) => TextValues} getParties returns any of `bank`, `owner` and `customer`
 * @param {PageContext["operations"]} operations
 */
export function suggestAccounts(form, name, getParties, operations) {
  const input = findControl(form, name);
  if (!input) {
    return;
  }
  const list = createElement("div", { class: "suggestions" });
  input.parentElement?.append(list);
  /** @type {Map<string | undefined, Promise<Schemas["Account"][]>>} */
  const accountsByCustomer = new Map();
  /** @param {Schemas["Account"]} account */
  const selectAccount = ({ bank, owner, account, currency }) => {
    const values = name === "account" ? { bank, owner, account, currency } : { [name]: account };
    for (const [fieldName, value] of Object.entries(values)) {
      Object.assign(findControl(form, fieldName) ?? {}, { value });
    }
    form.dispatchEvent(new Event("input"));
  };
  const showSuggestions = async () => {
    const { customer } = getParties(readFields(form));
    const request = accountsByCustomer.get(customer) ?? fetchAccounts(operations, customer);
    accountsByCustomer.set(customer, request);
    const accounts = await request;
    const current = getParties(readFields(form));
    if (current.customer === customer) {
      list.replaceChildren(
        ...accounts
          .filter(
            (row) =>
              row.bank === (current.bank ?? row.bank) &&
              row.owner === (current.owner ?? row.owner) &&
              row.customer === customer &&
              row.account.startsWith(input.value),
          )
          .slice(0, MAX_SUGGESTION_COUNT)
          .map((row) => createButton(formatAccount(row), () => selectAccount(row))),
      );
    }
  };
  form.addEventListener("input", showSuggestions);
  showSuggestions();
}

/** @param {Schemas["Account"]} row */
function formatAccount({ account, owner, customer, bank, balance, currency }) {
  return `${account} of ${formatParty(owner, customer)} at ${bank}: ${formatMoney(balance, currency)}`;
}

/**
 * A failure only leaves the field without suggestions.
 * @param {PageContext["operations"]} operations @param {string | undefined} customer
 */
async function fetchAccounts(operations, customer) {
  const hasCustomers = listParameters({ operations }, "reports/accounts").some(
    ({ name }) => name === "customer",
  );
  const filters = hasCustomers ? { customer, own: customer ? undefined : "true" } : {};
  /** @type {{rows: Schemas["Account"][]}} */
  const { rows } = await fetchJson(`${GRAIN_PATH}/reports/accounts`, {
    ...filters,
    limit: "1000",
  }).catch(() => ({ rows: [] }));
  return rows;
}
