import { encodeQuery } from "./dom.js";

// Session storage ends with the tab, and is never sent without being asked for, as a cookie is.
const TOKEN_KEY = "wuhollow-token";

export class ApiError extends Error {
  /** @param {Pick<Schemas["Problem"], "code" | "detail">} problem */
  constructor(problem) {
    super(problem.detail);
    this.code = problem.code;
  }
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
  return sendRequest(`${path}?${encodeQuery(query)}`, { signal }, {});
}

/**
 * @param {string} path
 * @param {TextValues} values
 * @param {string} idempotencyKey
 * @returns {Promise<Schemas["Commit"]>}
 */
export function submitTransaction(path, values, idempotencyKey) {
  return sendRequest(
    path,
    { method: "POST", body: JSON.stringify(values) },
    { "Content-Type": "application/json", "Idempotency-Key": idempotencyKey },
  );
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
    body = await response.json();
  } catch {
    throw new ApiError({ code: "unresolved", detail: "The gateway did not answer." });
  }
  if (!response.ok) {
    throw new ApiError(body);
  }
  return body;
}
