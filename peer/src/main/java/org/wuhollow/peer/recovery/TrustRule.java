package org.wuhollow.peer.recovery;

import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import org.wuhollow.protocol.NodeDefinition;

/** Decides whose signatures a peer requires for data that it has not validated itself. */
record TrustRule(int organizationCount, int ownOrganizationId, boolean needsOwnOrganization) {
  int getMinOrganizationCount() {
    return organizationCount / 3 + 1;
  }

  /** Several peers of one organization count once. */
  boolean isSatisfiedBy(Collection<NodeDefinition> peers) {
    return isSatisfiedByOrganizations(
        peers.stream().map(NodeDefinition::getOrganizationId).collect(Collectors.toSet()));
  }

  boolean isSatisfiedByOrganizations(Set<Integer> organizationIds) {
    return organizationIds.size() >= getMinOrganizationCount()
        && (!needsOwnOrganization || organizationIds.contains(ownOrganizationId));
  }
}
