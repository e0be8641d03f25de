import { fetchJson } from "./api.js";

const CUSTOMER_ROLE_PREFIX = "customer:";

/** Returns the customer to which the identity is confined. @param {Schemas["Session"]} session */
export function findOwnCustomer({ roles }) {
  return roles
    .find((role) => role.startsWith(CUSTOMER_ROLE_PREFIX))
    ?.slice(CUSTOMER_ROLE_PREFIX.length);
}

/** @param {Schemas["Session"]} session */
export function describeAccess(session) {
  const customer = findOwnCustomer(session);
  const roles = session.roles.filter((role) => !role.startsWith(CUSTOMER_ROLE_PREFIX));
  return [session.read_only ? "read-only" : roles.join(", "), customer && `only for ${customer}`]
    .filter(Boolean)
    .join(", ");
}

/**
 * Returns the transactions to which the identity is limited, each as `contract.function`. Returns
 * undefined if it has no such limit, or if no peer can tell: signing in must work in an outage.
 * @param {Schemas["Session"]} session
 */
export async function fetchAllowedFunctions({ identity, connected, read_only }) {
  if (identity === "admin" || !connected || read_only) {
    return undefined;
  }
  /** @type {{result: Schemas["Identity"]} | undefined} */
  const answer = await fetchJson("/v1/contracts/identity/queries/get_identity", {
    name: identity,
  }).catch(() => undefined);
  return /(?:^| )functions=(\S*)/
    .exec(answer?.result.limits ?? "")?.[1]
    ?.split(",")
    .map((name) => (name.includes(".") ? name : `grain.${name}`));
}
