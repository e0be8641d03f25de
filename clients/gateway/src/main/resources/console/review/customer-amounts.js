import { fetchJson, GRAIN_PATH } from "../api.js";
import { createLoader } from "../lists/lists.js";
import { findOwnCustomer } from "../session.js";
import { sumDecimals } from "../ui/decimals.js";
import { getLastSegment } from "../ui/format.js";
import { loadAllPages } from "../ui/tables.js";
import { isGrainPath } from "./grain-values.js";

// A peer reveals to a confined identity only amounts that are committed, so its preview has none.
// The console takes them from the arguments and from the customer's records instead.

/** @typedef {Record<string, string>} Values */

/**
 * Replaces the null amounts in the `changes` of a confined identity's preview that it may know.
 * @param {Schemas["Session"]} session
 * @param {import("../transactions/requests.js").TransactionRequest} request
 * @param {Schemas["Change"][]} changes
 */
export async function addCustomerAmounts(session, { path, values, parts = [{}] }, changes) {
  const customer = findOwnCustomer(session);
  if (!customer || !isGrainPath(path)) {
    return;
  }
  for (const { value } of changes.filter(({ kind }) => kind === "write")) {
    addArguments(value ?? {}, values);
  }
  const cashChanges = changes.filter(({ kind, value }) => kind === "add" && value?.delta === null);
  if (cashChanges.length === 0) {
    return;
  }
  const owner = session.organization;
  const calls = parts.map((part) => /** @type {Values} */ ({ ...values, ...part }));
  const amounts = await Promise.all(
    calls.map((call) => fetchPayment(getLastSegment(path), call, owner)),
  );
  if (!amounts.every((amount) => typeof amount === "string")) {
    return;
  }
  // In every function that a customer can call, it is the one who pays.
  const { bank, account, to, to_customer, to_account, to_bank = bank } = values;
  const payer = findAccount(cashChanges, { owner, customer }, { bank, account });
  const otherChanges = cashChanges.filter((change) => change !== payer);
  const payee =
    otherChanges.length === 1
      ? otherChanges[0]
      : findAccount(
          otherChanges,
          { owner: to, customer: to_customer },
          { bank: to_bank, account: to_account },
        );
  if (payer) {
    setDelta(payer, `-${sumDecimals(amounts)}`);
    setDelta(payee, sumDecimals(amounts));
  }
}

/** Fills each null field that has the name of an argument. @param {Record<string, unknown>} record @param {Values} values */
function addArguments(record, values) {
  for (const name of ["amount", "principal"]) {
    if (record[name] === null && values[name]) {
      record[name] = values[name];
    }
  }
  const offer = /** @type {Schemas["Offer"] | undefined} */ (record.offer);
  if (offer?.price === null) {
    Object.assign(offer, {
      price: values.price ?? null,
      price_per_bushel: values.price_per_bushel,
    });
  }
}

/**
 * Returns what one call takes from the customer's account. A record is read after the preview, so a
 * submission is cancelled if the record has changed in between.
 * @param {string} functionName @param {Values} call @param {string} owner
 */
async function fetchPayment(functionName, { amount, price, bank, loan, release, reversal }, owner) {
  if (functionName === "repay_loan" && !amount) {
    /** @type {{result: Schemas["Loan"]}} */
    const { result } = await fetchJson(`${GRAIN_PATH}/queries/get_loan`, {
      bank,
      borrower: owner,
      loan,
    });
    const freesAll = Number(release ?? result.receipts.length) === result.receipts.length;
    return freesAll ? result.outstanding : result.receipts[Number(release) - 1]?.release_amount;
  }
  if (functionName === "approve_reversal") {
    /** @type {import("../ui/tables.js").PageLoader<Schemas["Reversal"]>} */
    const loadPage = createLoader({
      path: "reports/reversals",
      filters: { party: owner, status: "requested" },
    });
    const { rows } = await loadAllPages(loadPage);
    return rows.find((row) => row.bank === bank && row.owner === owner && row.reversal === reversal)
      ?.amount;
  }
  return amount ?? price;
}

/**
 * Returns the only account of `party` among `changes`, or else the one with `name`.
 * @param {Schemas["Change"][]} changes @param {TextValues} party @param {TextValues} name
 */
function findAccount(changes, party, name) {
  /** @param {TextValues} fields */
  const listMatches = (fields) =>
    changes.filter(({ value }) =>
      Object.entries(fields).every(([field, text]) => value?.[field] === text),
    );
  const accounts = listMatches(party);
  return accounts.length === 1 ? accounts[0] : listMatches({ ...party, ...name })[0];
}

/**
 * Also sets `amount`, by whose sign a repeat of the submission finds the debited account.
 * @param {Schemas["Change"] | undefined} change @param {string} delta
 */
function setDelta(change, delta) {
  Object.assign(change ?? {}, { amount: delta, value: { ...change?.value, delta } });
}
