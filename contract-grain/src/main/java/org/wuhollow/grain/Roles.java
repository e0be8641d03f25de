package org.wuhollow.grain;

import java.util.Set;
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
   * takes the trader role or, in an organization without it, any of the organization's roles.
   */
  static int requireOwnerRole(Caller caller) {
    Set<String> organizationRoles = caller.organization().roles();
    if (!organizationRoles.contains(TRADER)
        && organizationRoles.stream().anyMatch(caller::hasRole)) {
      return caller.organization().id();
    }
    return requireRole(caller, TRADER);
  }
}
