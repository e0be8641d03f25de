package org.wuhollow.contract;

import java.util.Collection;
import java.util.Optional;
import java.util.Set;

/** The client that signed a request, with the roles that its organization's admin gave it. */
public record Caller(Organization organization, String identity, Set<String> roles) {
  public static final String ADMIN_IDENTITY = "admin";

  /** A role with this prefix confines an identity to the customer whose ID follows. */
  public static final String CUSTOMER_ROLE_PREFIX = "customer:";

  public Caller {
    roles = Set.copyOf(roles);
  }

  public boolean isAdmin() {
    return identity.equals(ADMIN_IDENTITY);
  }

  /** Returns the customer of its organization to which the identity is confined, if any. */
  public Optional<String> findCustomer() {
    return findCustomer(roles);
  }

  /** Returns the customer to which an identity with these roles is confined, if any. */
  public static Optional<String> findCustomer(Collection<String> roles) {
    String customer = null;
    for (String role : roles) {
      if (role.startsWith(CUSTOMER_ROLE_PREFIX)) {
        String id = role.substring(CUSTOMER_ROLE_PREFIX.length());
        // An organization can write any record for its own identities, and endorsers must agree.
        customer = customer == null || id.compareTo(customer) < 0 ? id : customer;
      }
    }
    return Optional.ofNullable(customer);
  }

  /**
   * Returns true if the organization has {@code role}, and the identity has it or is the admin. A
   * confined identity acts in no role of its organization.
   */
  public boolean hasRole(String role) {
    return organization.roles().contains(role)
        && (isAdmin() || (roles.contains(role) && findCustomer().isEmpty()));
  }
}
