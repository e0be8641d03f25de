import { encodeQuery } from "./dom.js";

// Session storage ends with the tab, and is never sent without being asked for, as a cookie is.
const TOKEN_KEY = "wuhollow-token";
// Both exceed the gateway's timeout, so that its own answer arrives first.
const GET_TIMEOUT_MS = 20_000;
const POST_TIMEOUT_MS = 35_000;
const MAX_EXACT_DIGIT_COUNT = 15;

export class ApiError extends Error {
  /** @param {Pick<Schemas["Problem"], "code" | "detail" | "settled">} problem */
  constructor(problem) {
    super(problem.detail);
    this.code = problem.code;
    this.isSettled = problem.settled ?? false;
  }
}

/** @param {unknown} error */
export function isAccessDenied(error) {
  return error instanceof ApiError && ["unauthenticated", "forbidden"].includes(error.code);
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string} token */
export function saveToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function deleteToken() {
  sessionStorage.removeItem(TOKEN_KEY);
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
  return sendRequest(
    path,
    { method: "POST", body: JSON.stringify(values), signal: AbortSignal.timeout(POST_TIMEOUT_MS) },
    { "Content-Type": "application/json", ...headers },
  );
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

/** @param {string} url @param {RequestInit} options @param {Record<string, string>} headers */
async function sendRequest(url, options, headers) {
  let response;
  let body;
  try {
    response = await fetch(url, {
      ...options,
      headers: { ...headers, Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    });
    body = JSON.parse(await response.text(), keepExactNumber);
  } catch {
    throw new ApiError({ code: "unresolved", detail: "The gateway did not answer." });
  }
  if (!response.ok) {
    throw new ApiError(body);
  }
  return body;
}
