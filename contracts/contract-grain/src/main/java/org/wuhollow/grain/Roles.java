package org.wuhollow.grain;

import java.util.Optional;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.Party;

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
   * Returns for whom the caller disposes of titles and cash: the argument customer, by default the
   * member itself, or the customer of a confined identity. Any other caller must be the admin or
   * have the trader role, whatever roles the organization has.
   */
  static Party requireOwner(ContractContext context) {
    Caller caller = context.getCaller();
    String customer = new GrainArguments(context, false).getCustomer("customer");
    String confinedCustomer = caller.findCustomer().orElse(null);
    if (confinedCustomer == null) {
      requireOwnerRole(caller);
      return new Party(caller.organization().id(), customer);
    }
    if (!GrainArguments.isIdentifier(confinedCustomer)
        || !(customer.isEmpty() || customer.equals(confinedCustomer))) {
      throw rejectIdentity(caller, "can act only for customer " + confinedCustomer);
    }
    return new Party(caller.organization().id(), confinedCustomer);
  }

  /** Rejects an identity that cannot act for its member and all its customers. */
  static void requireOwnerRole(Caller caller) {
    if (!caller.isAdmin() && !caller.roles().contains(TRADER)) {
      throw rejectIdentity(caller, "does not have the role " + TRADER);
    }
  }

  /**
   * Admits the issuer of a request in {@code issuerRole}, and the owner that it concerns. Returns
   * that owner, or nothing for the issuer.
   */
  static Optional<Party> requireIssuerOrOwner(
      ContractContext context, int issuerId, String issuerRole, int ownerId) {
    Caller caller = context.getCaller();
    int callerId = caller.organization().id();
    if (callerId == ownerId && (callerId != issuerId || !caller.hasRole(issuerRole))) {
      return Optional.of(requireOwner(context));
    }
    if (callerId != issuerId) {
      throw new ContractRejection(caller.organization().name() + " is not a party to the request");
    }
    requireRole(caller, issuerRole);
    return Optional.empty();
  }

  private static ContractRejection rejectIdentity(Caller caller, String reason) {
    return new ContractRejection(
        "identity " + caller.identity() + " of " + caller.organization().name() + " " + reason);
  }
}
