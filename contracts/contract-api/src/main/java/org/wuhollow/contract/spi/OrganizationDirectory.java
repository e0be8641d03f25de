package org.wuhollow.contract.spi;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.wuhollow.contract.CommodityDefinition;
import org.wuhollow.contract.MinimumPeriods;
import org.wuhollow.contract.Organization;

/** What contracts see of one configuration: mainly its members, and those that left before it. */
public final class OrganizationDirectory {
  private final Map<Integer, Organization> organizationsById = new HashMap<>();
  private final Map<String, Organization> organizationsByName = new HashMap<>();

  private final List<Organization> sortedOrganizations;
  private final List<Organization> formerOrganizations;
  private final List<Integer> suspendedIds;
  private final MinimumPeriods minimumPeriods;
  private final List<CommodityDefinition> commodities;

  public OrganizationDirectory(Collection<Organization> organizations) {
    this(organizations, List.of());
  }

  public OrganizationDirectory(
      Collection<Organization> organizations, Collection<Organization> formerOrganizations) {
    this(
        organizations,
        formerOrganizations,
        List.of(),
        MinimumPeriods.UNSET,
        CommodityDefinition.DEFAULTS);
  }

  public OrganizationDirectory(
      Collection<Organization> organizations,
      Collection<Organization> formerOrganizations,
      Collection<Integer> suspendedIds,
      MinimumPeriods minimumPeriods,
      List<CommodityDefinition> commodities) {
    this.commodities = List.copyOf(commodities);
    this.suspendedIds = List.copyOf(suspendedIds);
    this.minimumPeriods = minimumPeriods;
    Comparator<Organization> order = Comparator.comparingInt(Organization::id);
    sortedOrganizations = organizations.stream().sorted(order).toList();
    this.formerOrganizations = formerOrganizations.stream().sorted(order).toList();
    for (Organization organization : organizations) {
      organizationsById.put(organization.id(), organization);
      organizationsByName.put(organization.name(), organization);
    }
  }

  public List<Organization> listOrganizations() {
    return sortedOrganizations;
  }

  public List<Organization> listFormerOrganizations() {
    return formerOrganizations;
  }

  public Optional<Organization> findById(int id) {
    return Optional.ofNullable(organizationsById.get(id));
  }

  public Optional<Organization> findByName(String name) {
    return Optional.ofNullable(organizationsByName.get(name));
  }

  public List<Integer> listSuspendedIds() {
    return suspendedIds;
  }

  public List<CommodityDefinition> listCommodities() {
    return commodities;
  }

  public MinimumPeriods getMinimumPeriods() {
    return minimumPeriods;
  }
}
