// Session storage ends with the tab, and is never sent without being asked for, as a cookie is.
const TOKEN_KEY = "wuhollow-token";
const GRANT_KEY = "wuhollow-grant";
const REQUEST_TIMEOUT_MS = 15_000;
const REFRESH_FRACTION = 0.5;

/** @typedef {{token: string, expires_in: number, refresh_token: string | null}} GrantAnswer */
/** @typedef {{idToken: string, refreshToken: string | null, refreshTimeMs: number}} Grant */

/** @type {Promise<void> | undefined} */
let openRefresh;

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

export function isProviderToken() {
  return sessionStorage.getItem(GRANT_KEY) !== null;
}

/** @param {string} token */
export function saveToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function deleteToken() {
  sessionStorage.removeItem(TOKEN_KEY);
  sessionStorage.removeItem(GRANT_KEY);
}

/** @returns {Grant | null} */
export function findGrant() {
  return JSON.parse(sessionStorage.getItem(GRANT_KEY) ?? "null");
}

/** Renews an OpenID provider's token when it is due. Concurrent calls share one request. */
export async function getToken() {
  const grant = findGrant();
  if (grant?.refreshToken && Date.now() >= grant.refreshTimeMs) {
    // After a failure the old token serves until the gateway refuses it.
    openRefresh ??= redeemGrant({ grant_type: "refresh_token", refresh_token: grant.refreshToken })
      .catch(() => {})
      .finally(() => {
        openRefresh = undefined;
      });
    await openRefresh;
  }
  return sessionStorage.getItem(TOKEN_KEY);
}

/** Stores the tokens for a code or a refresh token. @param {Record<string, string>} fields */
export async function redeemGrant(fields) {
  /** @type {GrantAnswer} */
  const answer = await fetchSignIn("./sign-in/token", {
    method: "POST",
    headers: { Authorization: `Grant ${new URLSearchParams(fields)}` },
  });
  /** @type {Grant} */
  const grant = {
    // A renewal can yield an access token, which a provider does not accept at a sign-out.
    idToken: (fields.refresh_token && findGrant()?.idToken) || answer.token,
    refreshToken: answer.refresh_token ?? fields.refresh_token ?? null,
    refreshTimeMs: Date.now() + 1_000 * REFRESH_FRACTION * answer.expires_in,
  };
  saveToken(answer.token);
  sessionStorage.setItem(GRANT_KEY, JSON.stringify(grant));
}

/** Calls a path that needs no token. @param {string} url @param {RequestInit} [options] */
export async function fetchSignIn(url, options) {
  const response = await fetch(url, {
    ...options,
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.detail);
  }
  return body;
}
