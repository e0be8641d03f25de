import { postJson } from "../api.js";
import { formatReceiptName } from "../ui/format.js";

/**
 * One call of the function at `path`, or with `parts` one atomic transaction of a call for each part.
 * @typedef {object} TransactionRequest
 * @property {string} path
 * @property {Record<string, string>} values the arguments of every call
 * @property {TextValues[]} [parts] the further arguments of each call
 */

export const MAX_PART_COUNT = 256;

/**
 * @template Result
 * @param {"transactions" | "previews"} kind @param {TransactionRequest} request
 * @param {Record<string, string>} headers
 * @returns {Promise<Result>}
 */
export function postRequest(kind, { path, values, parts }, headers) {
  if (!parts) {
    return postJson(path.replace("/transactions/", `/${kind}/`), values, headers);
  }
  const [, , , contract, , name] = path.split("/");
  const operations = parts.map((part) => ({
    contract,
    function: name,
    arguments: { ...values, ...part },
  }));
  return postJson(`/v1/${kind}`, { operations }, headers);
}

/** Names a rejected call by its receipt instead of its index. @param {Error} error @param {TransactionRequest["parts"]} parts */
export function describeFailure({ message }, parts) {
  return message.replace(/^operations\[(\d+)\] \(\w+\)/, (prefix, index) => {
    const part = parts?.[Number(index)];
    return part ? formatReceiptName(part) : prefix;
  });
}
