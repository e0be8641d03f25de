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
