package org.wuhollow.peer.contract;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.SignedConfigurationUpdate;

/** Converts the configurations of a network to the organizations that a contract sees. */
public final class OrganizationDirectories {
  private OrganizationDirectories() {}

  /**
   * Returns the members and former members as of configuration {@code number}, which is at most
   * that of {@code latest}.
   */
  public static OrganizationDirectory createDirectory(NetworkConfiguration latest, long number) {
    List<Organization> members = listMembers(latest.getGenesis().getConfiguration());
    Map<Integer, Organization> formerMembersById = new HashMap<>();
    for (SignedConfigurationUpdate signed :
        latest.listUpdates().subList(0, Math.toIntExact(number))) {
      members.forEach(member -> formerMembersById.put(member.id(), member));
      members = listMembers(UpdateRules.parseUpdate(signed.getUpdate()).getConfiguration());
    }
    members.forEach(member -> formerMembersById.remove(member.id()));
    return new OrganizationDirectory(members, formerMembersById.values());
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
