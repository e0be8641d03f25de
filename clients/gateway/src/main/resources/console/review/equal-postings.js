import { fetchJson, GRAIN_PATH } from "../api.js";
import { formatTime, getLastSegment } from "../ui/format.js";
import { createNotice, createTransactionLink } from "../ui/widgets.js";
import { isGrainPath } from "./grain-values.js";

/** The functions that move cash again when they are repeated. Others use up a name or a title. */
const REPEATABLE_FUNCTIONS = ["transfer_cash", "deposit_cash", "withdraw_cash", "repay_loan"];
const MAX_AGE_MS = 24 * 60 * 60_000;
const MAX_POSTING_COUNT = 100;

/**
 * @typedef {object} PlannedPosting
 * @property {TextValues} account
 * @property {string} delta
 * @property {number} checkedHeight that of the account's newest posting at the review
 */

/**
 * Returns the posting that `changes` would make, and a notice if the account has a recent one like
 * it. Only the ledger knows what was committed in another browser, or at another gateway address.
 * @param {import("../transactions/requests.js").TransactionRequest} request
 * @param {Schemas["Change"][]} changes @param {string} organization
 * @returns {Promise<{posting: PlannedPosting, notice?: Node} | undefined>}
 */
export async function checkPosting(request, changes, organization) {
  const { path, values } = request;
  const functionName = getLastSegment(path);
  const change = changes
    .map(({ value }) => /** @type {TextValues} */ (value ?? {}))
    .find(
      ({ delta, owner, account }) =>
        delta &&
        (functionName === "deposit_cash" ||
          (delta.startsWith("-") &&
            owner === organization &&
            account === (values.account ?? account))),
    );
  if (!isGrainPath(path) || !REPEATABLE_FUNCTIONS.includes(functionName) || !change?.delta) {
    return undefined;
  }
  const { bank, owner, customer, currency, delta } = change;
  const account = { bank, owner, customer, account: change.account, currency };
  // Version 3 of grain and a peer without a history have no statements, and can still pay.
  const rows = await fetchPostings(account).catch(() => undefined);
  const equal = rows?.find(
    (row) => isEqualPosting(row, request, delta) && Date.now() - Date.parse(row.time) < MAX_AGE_MS,
  );
  return (
    rows && {
      posting: { account, delta, checkedHeight: Number(rows[0]?.height ?? 0) },
      notice:
        equal &&
        createNotice(
          `Account ${change.account} has an equal posting of ${formatTime(equal.time)}: `,
          createTransactionLink(equal.transaction_id),
          ". This one would be a second.",
        ),
    }
  );
}

/**
 * Returns the equal postings that have been committed since the review of `posting`.
 * @param {import("../transactions/requests.js").TransactionRequest} request
 * @param {PlannedPosting} posting
 */
export async function listLaterEqualPostings(request, { account, delta, checkedHeight }) {
  return (await fetchPostings(account)).filter(
    (row) => Number(row.height) > checkedHeight && isEqualPosting(row, request, delta),
  );
}

/** @param {TextValues} account */
async function fetchPostings(account) {
  /** @type {{rows: Schemas["Posting"][]}} */
  const { rows } = await fetchJson(`${GRAIN_PATH}/reports/account_statement`, {
    ...account,
    order: "newest",
    limit: String(MAX_POSTING_COUNT),
  });
  return rows;
}

/**
 * @param {Schemas["Posting"]} row
 * @param {import("../transactions/requests.js").TransactionRequest} request @param {string} delta
 */
function isEqualPosting(row, { path, values }, delta) {
  return (
    row.function === getLastSegment(path) &&
    Number(row.amount) === Number(delta) &&
    (!values.loan || row.subject === `loan ${values.loan}`) &&
    (!values.to ||
      (row.counterparty === values.to &&
        row.counterparty_customer === values.to_customer &&
        row.counterparty_account === values.to_account))
  );
}
