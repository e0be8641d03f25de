package org.wuhollow.peer.recovery;

import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Decides whose signatures a peer requires for data that it has not validated itself.
 *
 * @param countedIds omits suspended members, whose keys a successor may hold
 */
record TrustRule(OrganizationSet countedIds, int ownOrganizationId, boolean needsOwnOrganization) {
  int getMinOrganizationCount() {
    return countedIds.size() / 3 + 1;
  }

  /** Several peers of one organization count once. */
  boolean isSatisfiedBy(Collection<NodeDefinition> peers) {
    return isSatisfiedByOrganizations(
        peers.stream().map(NodeDefinition::getOrganizationId).collect(Collectors.toSet()));
  }

  boolean isSatisfiedByOrganizations(Set<Integer> organizationIds) {
    return organizationIds.stream().filter(countedIds::contains).count()
            >= getMinOrganizationCount()
        && (!needsOwnOrganization || organizationIds.contains(ownOrganizationId));
  }
}
