import { fetchJson, GRAIN_PATH } from "../api.js";
import { formatTime, getLastSegment } from "../ui/format.js";
import { createNotice, createTransactionLink } from "../ui/widgets.js";
import { isGrainPath } from "./grain-values.js";

/** The functions that move cash again when they are repeated. Others use up a name or a title. */
const REPEATABLE_FUNCTIONS = ["transfer_cash", "deposit_cash", "withdraw_cash", "repay_loan"];
const MAX_AGE_MS = 24 * 60 * 60_000;
const MAX_POSTING_COUNT = 100;

/**
 * Returns a notice if the account has a recent posting like the one that `changes` would make.
 * Only the ledger knows what was submitted in another browser, or at another gateway address.
 * @param {import("../transactions/requests.js").TransactionRequest} request
 * @param {Schemas["Change"][]} changes @param {string} organization
 */
export async function findEqualPosting({ path, values }, changes, organization) {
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
  if (!isGrainPath(path) || !REPEATABLE_FUNCTIONS.includes(functionName) || !change) {
    return undefined;
  }
  const { bank, owner, customer, account, currency, delta } = change;
  try {
    /** @type {{rows: Schemas["Posting"][]}} */
    const { rows } = await fetchJson(`${GRAIN_PATH}/reports/account_statement`, {
      ...{ bank, owner, customer, account, currency },
      order: "newest",
      limit: String(MAX_POSTING_COUNT),
    });
    const posting = rows.find(
      (row) =>
        row.function === functionName &&
        Number(row.amount) === Number(delta) &&
        Date.now() - Date.parse(row.time) < MAX_AGE_MS &&
        (!values.loan || row.subject === `loan ${values.loan}`) &&
        (!values.to ||
          (row.counterparty === values.to &&
            row.counterparty_customer === values.to_customer &&
            row.counterparty_account === values.to_account)),
    );
    return (
      posting &&
      createNotice(
        `Account ${account} has an equal posting of ${formatTime(posting.time)}: `,
        createTransactionLink(posting.transaction_id),
        ". This one would be a second.",
      )
    );
  } catch {
    // Version 3 of grain and a peer without a history have no statements, and can still pay.
    return undefined;
  }
}
