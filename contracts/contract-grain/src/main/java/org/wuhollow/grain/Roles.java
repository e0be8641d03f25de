package org.wuhollow.grain;

import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractRejection;

/** The roles of organizations and client identities. */
public final class Roles {
  public static final String TRADER = "trader";
  public static final String SHIPPER = "shipper";
  public static final String WAREHOUSE = "warehouse";
  public static final String BANK = "bank";

  private Roles() {}

  /** Returns the caller's organization ID if the caller may act in {@code role}. */
  static int requireRole(Caller caller, String role) {
    if (!caller.hasRole(role)) {
      String subject =
          caller.organization().roles().contains(role)
              ? "identity " + caller.identity() + " of "
              : "organization ";
      throw new ContractRejection(
          subject + caller.organization().name() + " does not have the role " + role);
    }
    return caller.organization().id();
  }

  /**
   * Returns the caller's organization ID if the caller may dispose of its titles and cash. That
   * takes the admin or an identity with the trader role, whatever roles the organization has.
   */
  static int requireOwnerRole(Caller caller) {
    if (!hasOwnerRole(caller)) {
      throw new ContractRejection(
          "identity "
              + caller.identity()
              + " of "
              + caller.organization().name()
              + " does not have the role "
              + TRADER);
    }
    return caller.organization().id();
  }

  /** Admits the issuer of a request in {@code issuerRole}, and the owner that it concerns. */
  static void requireIssuerOrOwner(Caller caller, int issuerId, String issuerRole, int ownerId) {
    int callerId = caller.organization().id();
    if (callerId == ownerId && (callerId != issuerId || hasOwnerRole(caller))) {
      requireOwnerRole(caller);
    } else if (callerId == issuerId) {
      requireRole(caller, issuerRole);
    } else {
      throw new ContractRejection(caller.organization().name() + " is not a party to the request");
    }
  }

  private static boolean hasOwnerRole(Caller caller) {
    return caller.isAdmin() || caller.roles().contains(TRADER);
  }
}
