package org.wuhollow.peer.recovery;

import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  /** For old blocks that no other peer of the own organization can supply. */
  boolean isSatisfiedWithoutOwnOrganization(Collection<NodeDefinition> peers) {
    return countOrganizations(peers.stream().map(NodeDefinition::getOrganizationId))
        >= Math.max(2, getMinOrganizationCount());
  }

  /** Returns whether one of {@code peers} is of the own organization, or one must be correct. */
  boolean includesTrustedPeer(Collection<NodeDefinition> peers) {
    return peers.stream().anyMatch(peer -> peer.getOrganizationId() == ownOrganizationId)
        || isSatisfiedWithoutOwnOrganization(peers);
  }

  /** As {@link #includesTrustedPeer}, except that of two members each accepts the other's word. */
  boolean confirmsCopy(Collection<NodeDefinition> holders) {
    return includesTrustedPeer(holders) || countMissingOrganizations(holders) <= 0;
  }

  /** Returns how many more organizations than those of {@code peers} make one of them correct. */
  int countMissingOrganizations(Collection<NodeDefinition> peers) {
    return getMinOrganizationCount()
        - (int) countOrganizations(peers.stream().map(NodeDefinition::getOrganizationId));
  }

  boolean isSatisfiedByOrganizations(Set<Integer> organizationIds) {
    return countOrganizations(organizationIds.stream()) >= getMinOrganizationCount()
        && (!needsOwnOrganization || organizationIds.contains(ownOrganizationId));
  }

  private long countOrganizations(Stream<Integer> organizationIds) {
    return organizationIds.distinct().filter(countedIds::contains).count();
  }
}
