package org.wuhollow.core.config;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.Policy;
import org.wuhollow.protocol.Suspension;

/** The suspended members of one configuration. */
final class Suspensions {

  private final OrganizationSet suspendedIds;
  private final OrganizationSet blockedIds;

  Suspensions(Configuration configuration) {
    List<Suspension> entries =
        !RulesFeature.SUSPENSIONS.isActiveUnder(configuration.getRulesVersion())
            ? List.of()
            : configuration.getSuspensionsList();
    Set<Integer> memberIds =
        configuration.getOrganizationsList().stream()
            .map(Organization::getId)
            .collect(Collectors.toCollection(HashSet::new));
    for (Suspension entry : entries) {
      ConfigurationException.require(
          memberIds.remove(entry.getOrganizationId()),
          "organization ID %d is suspended twice, or is not a member",
          entry.getOrganizationId());
    }
    suspendedIds =
        OrganizationSet.copyOf(entries.stream().map(Suspension::getOrganizationId).toList());
    blockedIds =
        OrganizationSet.copyOf(
            entries.stream()
                .filter(entry -> !entry.getMayTransact())
                .map(Suspension::getOrganizationId)
                .toList());
  }

  boolean isSuspended(int organizationId) {
    return suspendedIds.contains(organizationId);
  }

  /** A suspended member must always be able to revoke its identities. */
  boolean mayTransact(int organizationId, int contractId) {
    return !blockedIds.contains(organizationId)
        || contractId == ConfigurationDefaults.IDENTITY_CONTRACT.getId();
  }

  /**
   * Evaluates {@code policy} as if the suspended members were not among the {@code memberCount}.
   */
  boolean isSatisfied(Policy policy, OrganizationSet signers, int memberCount) {
    OrganizationSet activeSigners =
        suspendedIds.isEmpty()
            ? signers
            : OrganizationSet.copyOf(
                signers.toList().stream().filter(id -> !isSuspended(id)).toList());
    return Policies.isSatisfied(policy, activeSigners, memberCount - suspendedIds.size());
  }
}
