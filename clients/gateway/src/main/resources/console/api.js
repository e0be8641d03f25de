import { getToken } from "./credentials.js";
import { encodeQuery } from "./ui/dom.js";

// Both exceed the gateway's timeout, so that its own answer arrives first.
const GET_TIMEOUT_MS = 20_000;
const POST_TIMEOUT_MS = 35_000;
const MAX_EXACT_DIGIT_COUNT = 15;
const JSON_HEADERS = { "Content-Type": "application/json" };
const NO_ANSWER = /** @type {const} */ ({
  code: "unresolved",
  detail: "The gateway did not answer.",
});

export const GRAIN_PATH = "/v1/contracts/grain";

export class ApiError extends Error {
  /** @param {Pick<Schemas["Problem"], "code" | "detail" | "settled" | "approval_id">} problem */
  constructor(problem) {
    // The console repeats a request by itself, so the advice for programs would only confuse.
    super(problem.detail?.replace(/^not settled: (repeat .*?Cause: )?/, ""));
    this.approvalId = problem.approval_id;
    this.code = problem.code;
    this.isSettled = problem.settled ?? false;
  }
}

/** @param {unknown} error */
export function isAccessDenied(error) {
  return error instanceof ApiError && ["unauthenticated", "forbidden"].includes(error.code);
}

/**
 * @template Result
 * @param {string} path
 * @param {TextValues} query
 * @param {AbortSignal} [signal]
 * @returns {Promise<Result>}
 */
export function fetchJson(path, query = {}, signal) {
  const signals = [AbortSignal.timeout(GET_TIMEOUT_MS), ...(signal ? [signal] : [])];
  return sendRequest(
    `${path}?${encodeQuery(query)}`,
    { signal: AbortSignal.any(signals) },
    { "Timeout-Seconds": "15" },
  );
}

/**
 * @template Result
 * @param {string} path
 * @param {object} values
 * @param {Record<string, string>} headers
 * @returns {Promise<Result>}
 */
export function postJson(path, values, headers) {
  return sendRequest(path, createPost(values), { ...JSON_HEADERS, ...headers });
}

/**
 * Keeps the text of a contract's number that a double would change.
 * @param {string} _name @param {unknown} value @param {{source: string}} [context]
 */
function keepExactNumber(_name, value, context) {
  return typeof value === "number" && context && context.source.length > MAX_EXACT_DIGIT_COUNT
    ? context.source
    : value;
}

/**
 * Returns the results by the index of their item. An item without a result is not settled.
 * @param {Schemas["BatchItem"][]} items
 * @returns {Promise<Map<number, Schemas["BatchResult"]>>}
 */
export async function postBatch(items) {
  /** @type {Schemas["BatchResult"][]} */
  const results = await sendRequest("/v1/batch", createPost(items), JSON_HEADERS, (text) =>
    text.trimEnd().split("\n").map(parseJson),
  );
  return new Map(results.map((result) => [result.item, result]));
}

/** @param {object} body */
function createPost(body) {
  return {
    method: "POST",
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(POST_TIMEOUT_MS),
  };
}

/** @param {string} text */
function parseJson(text) {
  return JSON.parse(text, keepExactNumber);
}

/** @param {string} url @param {RequestInit} options @param {Record<string, string>} headers */
async function sendRequest(url, options, headers, parseSuccess = parseJson) {
  let response;
  let body;
  try {
    // A proxy can serve the console below a path prefix.
    response = await fetch(`.${url}`, {
      ...options,
      headers: { ...headers, Authorization: `Bearer ${await getToken()}` },
    });
    body = (response.ok ? parseSuccess : parseJson)(await response.text());
  } catch {
    throw new ApiError(NO_ANSWER);
  }
  if (!response.ok) {
    throw new ApiError(body);
  }
  return body;
}

/**
 * Runs a grain query once for each of `calls`. The result of a rejected call is undefined.
 * @template Result
 * @param {string} query @param {Record<string, string>[]} calls
 */
export async function runQueries(query, calls) {
  const items = calls.map((call) => ({ contract: "grain", query, arguments: call }));
  const results = items.length > 0 ? await postBatch(items) : undefined;
  return items.map((_, index) => {
    const body = results?.get(index)?.body ?? NO_ANSWER;
    if (!("code" in body)) {
      return /** @type {Result} */ (body.result);
    }
    if (body.code !== "rejected") {
      throw new ApiError(body);
    }
    return undefined;
  });
}
