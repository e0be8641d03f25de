package org.wuhollow.contract;

import java.util.Set;

/** The client that signed a request, with the roles that its organization's admin gave it. */
public record Caller(Organization organization, String identity, Set<String> roles) {
  public static final String ADMIN_IDENTITY = "admin";

  public Caller {
    roles = Set.copyOf(roles);
  }

  public boolean isAdmin() {
    return identity.equals(ADMIN_IDENTITY);
  }

  /** Returns true if the organization has {@code role}, and the identity has it or is the admin. */
  public boolean hasRole(String role) {
    return organization.roles().contains(role) && (isAdmin() || roles.contains(role));
  }
}
