package org.wuhollow.contract;

import java.util.Set;

/** A member of the network. Its ID is never reused, so keys and values hold IDs, not names. */
public record Organization(int id, String name, Set<String> roles) {
  public Organization {
    roles = Set.copyOf(roles);
  }
}
