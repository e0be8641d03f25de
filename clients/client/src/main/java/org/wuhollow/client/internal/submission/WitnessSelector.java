package org.wuhollow.client.internal.submission;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.internal.routing.PeerGroup;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Organization;

/**
 * Completes a result's required organizations to a set that satisfies its contracts' policies, and
 * that holds its overridable organizations or, if one of them does not endorse, a majority. One
 * instance serves one round, so all its transactions share the same few witnesses.
 */
final class WitnessSelector {
  /**
   * The other organizations that must endorse.
   *
   * @param overload present if the limit of one of them is reached
   */
  record Endorsers(List<Integer> foreignIds, @Nullable RetryCause overload) {}

  private record Need(
      List<Integer> contractIds,
      OrganizationSet required,
      OrganizationSet overridable,
      List<Integer> refusingIds,
      int avoidedId) {}

  private static final Endorsers NO_ENDORSERS = new Endorsers(List.of(), null);

  private record Candidate(
      int id,
      boolean isRefusing,
      boolean isSlow,
      boolean isExtra,
      int loadLevel,
      boolean isFar,
      int distance) {
    boolean isHealthy() {
      return !isRefusing && !isSlow;
    }
  }

  /** Enough for a policy of three organizations, and one to spare. */
  private static final int LEADING_EXTRA_COUNT = 3;

  // A saturated organization sheds its own operations first, so to others it looks neither refusing
  // nor slow. Only its load level shows it.
  private static final Comparator<Candidate> PREFERENCE =
      Comparator.comparing(Candidate::isRefusing)
          .thenComparing(Candidate::isSlow)
          .thenComparing(Candidate::isExtra)
          .thenComparingInt(Candidate::loadLevel)
          .thenComparing(Candidate::isFar)
          .thenComparingInt(Candidate::distance);

  private final Topology topology;
  private final NetworkConfiguration configuration;
  private final OrganizationSet organizationsInBundle;
  private final Map<Need, Endorsers> selections = new HashMap<>();
  // A round sends each organization one request.
  private final Map<Integer, Boolean> admissionsById = new HashMap<>();
  private List<Integer> leadingIds = List.of();
  private List<Integer> rankedIds = List.of();

  WitnessSelector(
      Topology topology,
      NetworkConfiguration configuration,
      OrganizationSet organizationsInBundle) {
    this.topology = topology;
    this.configuration = configuration;
    this.organizationsInBundle = organizationsInBundle;
  }

  /**
   * Organizations that have refused the operation rank last as witnesses, and {@code avoidedId},
   * unless it is 0, after those.
   */
  Endorsers selectEndorsers(Attempt attempt, int avoidedId) {
    if (attempt.result.kind() != ResultKind.EXECUTION) {
      return attempt.operation.needsArbiters() ? selectArbiters(attempt, avoidedId) : NO_ENDORSERS;
    }
    Need need =
        new Need(
            attempt.listContractIds(),
            attempt.result.requiredOrganizations(),
            attempt.result.overridableOrganizations(),
            attempt.operation.getRefusingOrganizationIds(),
            avoidedId);
    return selections.computeIfAbsent(need, this::selectWithinLimits);
  }

  /** Selects the available organizations that give turns at the keys that a rejection read. */
  private Endorsers selectArbiters(Attempt attempt, int avoidedId) {
    List<Integer> ids =
        configuration.getOrganizations().stream()
            .map(Organization::getId)
            .filter(id -> id != topology.getOrganizationId() && id != avoidedId)
            .filter(id -> !attempt.operation.getOmittedArbiterIds().contains(id))
            .filter(id -> attempt.hasArbitratedKey(configuration, id, KeyEntry::isRead))
            .filter(id -> topology.getGroup(id).checkAvailability())
            .filter(id -> checkLimits(OrganizationSet.of(id)).overload() == null)
            .toList();
    return new Endorsers(ids, null);
  }

  /** Replaces each mere witness whose limit is reached, as long as the policy allows another. */
  private Endorsers selectWithinLimits(Need need) {
    List<Integer> overloadedIds = new ArrayList<>();
    while (true) {
      Endorsers endorsers = checkLimits(computeEndorsers(need, overloadedIds));
      RetryCause overload = endorsers.overload();
      if (overload == null
          || need.required().contains(overload.organizationId())
          || overloadedIds.contains(overload.organizationId())) {
        return endorsers;
      }
      overloadedIds.add(overload.organizationId());
    }
  }

  private Endorsers checkLimits(OrganizationSet endorsers) {
    List<Integer> ids =
        endorsers.toList().stream().filter(id -> id != topology.getOrganizationId()).toList();
    for (int id : ids) {
      PeerGroup group = topology.getGroup(id);
      // In a transition, requests wait in order at the peers.
      boolean isLimitReached = group.getEndorsementLimit().isReached() && !group.defersRefusal(0);
      if (isLimitReached) {
        group.getEndorsementLimit().recordShedding();
      }
      if (isLimitReached
          || !admissionsById.computeIfAbsent(id, unused -> group.tryStartEndorsement())) {
        String message =
            "organization "
                + group.getName()
                + " is overloaded (the client's limit for it is reached)";
        return new Endorsers(ids, new RetryCause(RetryCause.Kind.LIMIT_REACHED, message, id));
      }
    }
    return new Endorsers(ids, null);
  }

  private OrganizationSet computeEndorsers(Need need, List<Integer> overloadedIds) {
    OrganizationSet parties = selectParties(need, overloadedIds);
    if (isSufficient(need, parties)) {
      return parties;
    }
    List<Integer> usableIds =
        getLeadingIds().stream().filter(id -> isUsable(id, need, overloadedIds)).toList();
    OrganizationSet endorsers = completeEndorsers(need, parties, usableIds);
    return isSufficient(need, endorsers)
        ? endorsers
        : completeEndorsers(need, parties, rankAllCandidates(need, overloadedIds));
  }

  private boolean isUsable(int id, Need need, List<Integer> overloadedIds) {
    return id != need.avoidedId()
        && !need.refusingIds().contains(id)
        && !overloadedIds.contains(id)
        && configuration.findOrganization(id) != null
        && topology.getGroup(id).checkAvailability();
  }

  private SequencedSet<Integer> rankAllCandidates(Need need, List<Integer> overloadedIds) {
    SequencedSet<Integer> candidateIds = new LinkedHashSet<>(getRankedIds());
    Stream.concat(need.refusingIds().stream(), Stream.of(need.avoidedId()))
        .filter(candidateIds::contains)
        .forEachOrdered(candidateIds::addLast);
    overloadedIds.forEach(candidateIds::addLast);
    // One that has refused can still endorse, unlike one that is unreachable.
    getRankedIds().stream()
        .filter(id -> !topology.getGroup(id).checkAvailability())
        .forEachOrdered(candidateIds::addLast);
    return candidateIds;
  }

  /** Adds the first {@code candidateIds} that suffice, or all of them. */
  private OrganizationSet completeEndorsers(
      Need need, OrganizationSet parties, Iterable<Integer> candidateIds) {
    List<Integer> witnessIds = new ArrayList<>();
    for (int id : candidateIds) {
      witnessIds.add(id);
      if (isSufficient(need, addWitnesses(parties, witnessIds))) {
        break;
      }
    }
    // A policy that names organizations has no use for most of those passed on the way.
    for (int index = witnessIds.size() - 1; index >= 0; index--) {
      Integer id = witnessIds.remove(/* index */ index);
      if (!isSufficient(need, addWitnesses(parties, witnessIds))) {
        witnessIds.add(index, id);
      }
    }
    return addWitnesses(parties, witnessIds);
  }

  /** Returns the required members, and the overridable ones if all can be expected to endorse. */
  private OrganizationSet selectParties(Need need, List<Integer> overloadedIds) {
    if (need.required().contains(NetworkConfiguration.MAJORITY_ID)) {
      return OrganizationSet.copyOf(
          need.required().toList().stream()
              .filter(id -> id != NetworkConfiguration.MAJORITY_ID)
              .toList());
    }
    for (int id : need.overridable().toArray()) {
      if (!isUsable(id, need, overloadedIds)) {
        return need.required();
      }
    }
    return need.required().union(need.overridable());
  }

  private boolean isSufficient(Need need, OrganizationSet endorsers) {
    for (int contractId : need.contractIds()) {
      // The executing peer can know a contract that the client does not know yet.
      ContractDefinition contract = configuration.findContract(contractId);
      if (contract != null && !configuration.isSatisfied(contract.getPolicy(), endorsers)) {
        return false;
      }
    }
    return configuration.findMissingEndorser(need.required(), need.overridable(), endorsers) == 0;
  }

  private static OrganizationSet addWitnesses(OrganizationSet parties, List<Integer> witnessIds) {
    return parties.union(OrganizationSet.copyOf(witnessIds));
  }

  /**
   * Returns a prefix of {@link #getRankedIds} that nearly always suffices. Rating all of 240
   * organizations would take a fifth of a client's time.
   */
  private List<Integer> getLeadingIds() {
    if (leadingIds.isEmpty()) {
      int idCount = configuration.getMessage().getNextOrganizationId();
      Stream<Candidate> candidatesInBundle =
          rateMembers(IntStream.of(organizationsInBundle.toArray()))
              .filter(Candidate::isHealthy)
              .sorted(PREFERENCE);
      Stream<Candidate> extraCandidates =
          rateMembers(
                  IntStream.range(1, idCount)
                      .map(distance -> (topology.getOrganizationId() + distance) % idCount))
              .filter(extra -> extra.isExtra() && extra.isHealthy())
              .filter(extra -> extra.loadLevel() == 0 && !extra.isFar())
              .limit(LEADING_EXTRA_COUNT);
      leadingIds = Stream.concat(candidatesInBundle, extraCandidates).map(Candidate::id).toList();
    }
    return leadingIds;
  }

  private Stream<Candidate> rateMembers(IntStream ids) {
    return ids.filter(id -> configuration.findOrganization(id) != null)
        .mapToObj(this::rateCandidate);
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
        group.isRefusing() || group.getEndorsementLimit().isReached(),
        group.isMuchSlowerThan(ownGroup),
        !organizationsInBundle.contains(id),
        group.getLoadLevel(),
        !group.getSite().equals(ownGroup.getSite()),
        // Counting upwards from the client's own ID spreads witness work over the organizations.
        Math.floorMod(
            id - topology.getOrganizationId(), configuration.getMessage().getNextOrganizationId()));
  }
}
