package org.wuhollow.peer.contract;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.wuhollow.contract.CommodityDefinition;
import org.wuhollow.contract.MinimumPeriods;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.core.config.CommodityRules;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.Suspension;

/** Converts the configurations of a network to the organizations that a contract sees. */
public final class OrganizationDirectories {
  private OrganizationDirectories() {}

  /**
   * Returns the members and former members as of configuration {@code number}, which is at most
   * that of {@code latest}.
   */
  public static OrganizationDirectory createDirectory(NetworkConfiguration latest, long number) {
    Configuration configuration = latest.getGenesis().getConfiguration();
    Map<Integer, Organization> formerMembersById = new HashMap<>();
    for (SignedConfigurationUpdate signed :
        latest.listUpdates().subList(0, Math.toIntExact(number))) {
      listMembers(configuration).forEach(member -> formerMembersById.put(member.id(), member));
      configuration = UpdateRules.parseUpdate(signed.getUpdate()).getConfiguration();
    }
    List<Organization> members = listMembers(configuration);
    members.forEach(member -> formerMembersById.remove(member.id()));
    Limits limits = configuration.getLimits();
    return new OrganizationDirectory(
        members,
        formerMembersById.values(),
        configuration.getSuspensionsList().stream().map(Suspension::getOrganizationId).toList(),
        new MinimumPeriods(
            1_000 * Integer.toUnsignedLong(limits.getMinGracePeriodSeconds()),
            1_000 * Integer.toUnsignedLong(limits.getMinDisputePeriodSeconds())),
        listCommodities(configuration));
  }

  public static List<CommodityDefinition> listCommodities(Configuration configuration) {
    return CommodityDefinition.buildTable(
        CommodityRules.listEntriesInForce(configuration).stream()
            .map(
                entry ->
                    new CommodityDefinition(
                        entry.getName(),
                        entry.getPoundsPerBushel(),
                        entry.getBaseMoistureBasisPoints(),
                        entry.getIsRetired()))
            .toList());
  }

  private static List<Organization> listMembers(Configuration configuration) {
    return configuration.getOrganizationsList().stream()
        .map(
            member ->
                new Organization(
                    member.getId(), member.getName(), Set.copyOf(member.getRolesList())))
        .toList();
  }
}
