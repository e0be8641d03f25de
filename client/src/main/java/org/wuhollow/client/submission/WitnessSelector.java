package org.wuhollow.client.submission;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.wuhollow.client.routing.PeerGroup;
import org.wuhollow.client.routing.Topology;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.protocol.Policy;

/**
 * Completes a result's required organizations to a set that satisfies the contract's policy. One
 * instance serves one round, so all its transactions share the same few witnesses.
 */
final class WitnessSelector {
  private record Need(int contractId, OrganizationSet required, int avoidedId) {}

  private record Candidate(
      int id,
      boolean isUnavailable,
      boolean isSlow,
      boolean isExtra,
      boolean isFar,
      int distance) {}

  private static final Comparator<Candidate> PREFERENCE =
      Comparator.comparing(Candidate::isUnavailable)
          .thenComparing(Candidate::isSlow)
          .thenComparing(Candidate::isExtra)
          .thenComparing(Candidate::isFar)
          .thenComparingInt(Candidate::distance);

  private final Topology topology;
  private final NetworkConfiguration configuration;
  private final OrganizationSet organizationsInBundle;
  private final Map<Need, OrganizationSet> selections = new HashMap<>();
  private List<Integer> rankedIds = List.of();

  WitnessSelector(
      Topology topology,
      NetworkConfiguration configuration,
      OrganizationSet organizationsInBundle) {
    this.topology = topology;
    this.configuration = configuration;
    this.organizationsInBundle = organizationsInBundle;
  }

  /** Returns all endorsers of {@code attempt}. {@code avoidedId} is a witness of last resort. */
  OrganizationSet selectEndorsers(Attempt attempt, int avoidedId) {
    Need need =
        new Need(
            attempt.operation.call.contractId(), attempt.result.requiredOrganizations(), avoidedId);
    return selections.computeIfAbsent(need, this::computeEndorsers);
  }

  private OrganizationSet computeEndorsers(Need need) {
    Policy policy =
        Objects.requireNonNull(configuration.findContract(need.contractId())).getPolicy();
    if (configuration.isSatisfied(policy, need.required())) {
      return need.required();
    }
    List<Integer> candidateIds = new ArrayList<>(getRankedIds());
    if (candidateIds.remove(Integer.valueOf(need.avoidedId()))) {
      candidateIds.add(need.avoidedId());
    }
    List<Integer> witnessIds = new ArrayList<>();
    for (int id : candidateIds) {
      witnessIds.add(id);
      if (configuration.isSatisfied(policy, addWitnesses(need, witnessIds))) {
        break;
      }
    }
    // A policy that names organizations has no use for most of those passed on the way.
    for (int index = witnessIds.size() - 1; index >= 0; index--) {
      Integer id = witnessIds.remove(/* index */ index);
      if (!configuration.isSatisfied(policy, addWitnesses(need, witnessIds))) {
        witnessIds.add(index, id);
      }
    }
    return addWitnesses(need, witnessIds);
  }

  private static OrganizationSet addWitnesses(Need need, List<Integer> witnessIds) {
    return need.required().union(OrganizationSet.copyOf(witnessIds));
  }

  private List<Integer> getRankedIds() {
    if (rankedIds.isEmpty()) {
      rankedIds =
          configuration.getOrganizations().stream()
              .map(organization -> rateCandidate(organization.getId()))
              .sorted(PREFERENCE)
              .map(Candidate::id)
              .toList();
    }
    return rankedIds;
  }

  private Candidate rateCandidate(int id) {
    PeerGroup ownGroup = topology.getOwnGroup();
    PeerGroup group = topology.getGroup(id);
    return new Candidate(
        id,
        !group.checkAvailability(),
        group.isMuchSlowerThan(ownGroup),
        !organizationsInBundle.contains(id),
        !group.getSite().equals(ownGroup.getSite()),
        // Counting upwards from the client's own ID spreads witness work over the organizations.
        Math.floorMod(
            id - topology.getOrganizationId(), configuration.getMessage().getNextOrganizationId()));
  }
}
