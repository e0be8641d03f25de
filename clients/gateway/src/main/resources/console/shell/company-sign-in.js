import { postJson } from "../api.js";
import { deleteToken, fetchSignIn, findGrant, redeemGrant } from "../credentials.js";

const ATTEMPT_KEY = "wuhollow-sign-in";
const RANDOM_BYTE_COUNT = 32;

/**
 * @typedef {{authorization_endpoint: string, end_session_endpoint?: string, client_id: string,
 *   scope: string}} Provider
 */

/** @returns {Promise<Provider | undefined>} */
export async function findProvider() {
  const provider = await fetchSignIn("./sign-in");
  return provider.client_id ? provider : undefined;
}

/** Leaves for the provider, with an authorization request under PKCE. @param {Provider} provider */
export async function startCompanySignIn(provider) {
  const attempt = { state: generateSecret(), verifier: generateSecret(), hash: location.hash };
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(attempt.verifier));
  sessionStorage.setItem(ATTEMPT_KEY, JSON.stringify(attempt));
  openProviderPage(provider.authorization_endpoint, {
    response_type: "code",
    client_id: provider.client_id,
    scope: provider.scope,
    redirect_uri: getConsoleUrl(),
    state: attempt.state,
    code_challenge: encodeBase64Url(new Uint8Array(digest)),
    code_challenge_method: "S256",
  });
}

/** Stores the token if the provider has just sent the browser back, and throws if it refused. */
export async function finishCompanySignIn() {
  const answer = new URLSearchParams(location.search);
  if (!answer.has("state")) {
    return;
  }
  const attempt = JSON.parse(sessionStorage.getItem(ATTEMPT_KEY) ?? "{}");
  sessionStorage.removeItem(ATTEMPT_KEY);
  history.replaceState(null, "", getConsoleUrl() + (attempt.hash ?? ""));
  if (answer.get("state") !== attempt.state) {
    throw new Error("This tab did not start that sign-in. Sign in again.");
  }
  const code = answer.get("code");
  if (code === null) {
    throw new Error(
      `The sign-in failed: ${answer.get("error_description") ?? answer.get("error")}`,
    );
  }
  await redeemGrant({
    grant_type: "authorization_code",
    code,
    code_verifier: attempt.verifier,
    redirect_uri: getConsoleUrl(),
  });
}

/** The tab forgets the token even if neither the ledger nor the provider answers. */
export async function endCompanySession() {
  const idToken = findGrant()?.idToken ?? "";
  await postJson("/v1/session/revoke", {}, { "Timeout-Seconds": "5" }).catch(() => {});
  deleteToken();
  const provider = await findProvider().catch(() => undefined);
  if (provider?.end_session_endpoint) {
    openProviderPage(provider.end_session_endpoint, {
      client_id: provider.client_id,
      id_token_hint: idToken,
      post_logout_redirect_uri: getConsoleUrl(),
    });
  } else {
    location.reload();
  }
}

/** @param {string} endpoint @param {Record<string, string>} parameters */
function openProviderPage(endpoint, parameters) {
  const url = new URL(endpoint);
  for (const [name, value] of Object.entries(parameters)) {
    url.searchParams.set(name, value);
  }
  location.assign(url);
}

function getConsoleUrl() {
  return new URL(".", location.href).href;
}

function generateSecret() {
  return encodeBase64Url(crypto.getRandomValues(new Uint8Array(RANDOM_BYTE_COUNT)));
}

/** @param {Uint8Array} bytes */
function encodeBase64Url(bytes) {
  return btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");
}
