package org.wuhollow.node.generator;

import java.util.ArrayList;
import java.util.List;

/** An organization to generate. By default all its nodes are in {@code site}. */
public record OrganizationSpecification(String name, List<String> roles, String site) {
  private static final List<String> ROLES = List.of("trader", "warehouse", "shipper", "bank");
  private static final int SITE_COUNT = 4;

  /** 5 traders, 3 warehouses, 3 shippers and 3 banks, interleaved so that any prefix is a mix. */
  private static final int[] ROLE_INDEXES = {0, 1, 3, 2, 0, 1, 3, 2, 0, 1, 3, 2, 0, 0};

  /**
   * Returns the default grain consortium. With 14 or more organizations each has the one role in
   * its name; with fewer, each has every role.
   */
  public static List<OrganizationSpecification> createDefaults(int count) {
    List<OrganizationSpecification> organizations = new ArrayList<>();
    int[] countsByRole = new int[ROLES.size()];
    for (int index = 0; index < count; index++) {
      int roleIndex = ROLE_INDEXES[index % ROLE_INDEXES.length];
      String role = ROLES.get(roleIndex);
      countsByRole[roleIndex]++;
      organizations.add(
          new OrganizationSpecification(
              role + countsByRole[roleIndex],
              count < ROLE_INDEXES.length ? ROLES : List.of(role),
              // The offset keeps the organizations of one role in different sites.
              "site" + ((index + index / SITE_COUNT) % SITE_COUNT + 1)));
    }
    return organizations;
  }
}
