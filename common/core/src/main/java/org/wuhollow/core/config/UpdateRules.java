package org.wuhollow.core.config;

import static org.wuhollow.core.config.ConfigurationException.require;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.protocol.Approval;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ConfigurationUpdate;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.Policy;
import org.wuhollow.protocol.SignedConfigurationUpdate;

/** The rules for replacing one configuration by the next, and who must approve. */
public final class UpdateRules {
  private UpdateRules() {}

  public static ConfigurationUpdate createUpdate(NetworkConfiguration current, Configuration next) {
    return ConfigurationUpdate.newBuilder()
        .setPreviousConfigurationHash(current.getHash().toByteString())
        .setConfiguration(next.toBuilder().setNumber(current.getNumber() + 1))
        .build();
  }

  public static Approval createApproval(
      Hash networkId, ByteString updateBytes, int organizationId, SigningKey key) {
    return Approval.newBuilder()
        .setOrganizationId(organizationId)
        .setPublicKey(key.getVerifyingKey().getBytes())
        .setSignature(
            key.sign(
                SignatureDomain.CONFIGURATION_APPROVAL,
                networkId,
                Hash.compute(HashDomain.CONFIGURATION, updateBytes)))
        .build();
  }

  /**
   * Returns the organizations that must approve besides the governance policy: those that join,
   * leave, or whose own keys or nodes change. Removing an orderer needs no consent of its owner, so
   * that a faulty one can be expelled. Nor does removing a suspended member that has no active
   * successor.
   */
  public static OrganizationSet getAffectedOrganizations(
      Configuration current, Configuration next) {
    Set<Integer> affected = new HashSet<>();
    addDifference(
        affected, current.getOrganizationsList(), next.getOrganizationsList(), Organization::getId);
    addDifference(
        affected, next.getOrganizationsList(), current.getOrganizationsList(), Organization::getId);
    addDifference(
        affected, current.getPeersList(), next.getPeersList(), NodeDefinition::getOrganizationId);
    addDifference(
        affected,
        ConfigurationValidator.getNodes(next),
        ConfigurationValidator.getNodes(current),
        NodeDefinition::getOrganizationId);
    var suspensions = new Suspensions(current);
    affected.removeIf(
        id ->
            suspensions.isSuspended(id)
                && !isMember(next, id)
                && !isProtectedBySuccessor(current, id));
    return OrganizationSet.copyOf(affected);
  }

  /** From rules version 3 on, two suspended members cannot block each other's removal. */
  private static boolean isProtectedBySuccessor(Configuration current, int organizationId) {
    int successorId = findActingSuccessor(current, organizationId);
    return successorId != 0
        && (!RulesFeature.SUSPENDED_SUCCESSORS.isActiveUnder(current.getRulesVersion())
            || !new Suspensions(current).isSuspended(successorId));
  }

  /** Returns the member that can approve in place of a suspended one, or 0. */
  public static int findActingSuccessor(Configuration current, int organizationId) {
    return current.getOrganizationsList().stream()
        .filter(
            member ->
                member.getId() == organizationId
                    && new Suspensions(current).isSuspended(organizationId))
        .map(Organization::getSuccessorId)
        .filter(id -> id != organizationId && isMember(current, id))
        .findFirst()
        .orElse(0);
  }

  private static boolean isMember(Configuration configuration, int organizationId) {
    return configuration.getOrganizationsList().stream()
        .anyMatch(member -> member.getId() == organizationId);
  }

  /** Checks everything but the approvals. */
  public static void checkTransition(NetworkConfiguration network, Configuration next) {
    Configuration current = network.getMessage();
    ConfigurationValidator.validate(next);
    require(
        next.getNumber() == current.getNumber() + 1,
        "the update has number %d, not %d",
        next.getNumber(),
        current.getNumber() + 1);
    require(
        next.getOrderingPlugin().equals(current.getOrderingPlugin()),
        "ordering_plugin is fixed by the genesis");
    require(
        next.getRulesVersion() >= current.getRulesVersion(),
        "rules_version must not fall from %d to %d",
        current.getRulesVersion(),
        next.getRulesVersion());
    checkIdentifiers(current, next);
    checkOrderers(current, next);
    checkGrowth(network, next);
    checkSuccessors(current, next);
    current.getContractsList().forEach(contract -> checkContract(contract, next));
    EncryptionRules.checkTransition(current, next);
    CommodityRules.checkTransition(current, next);
  }

  public static ConfigurationUpdate parseUpdate(ByteString updateBytes) {
    try {
      return ConfigurationUpdate.parseFrom(updateBytes);
    } catch (InvalidProtocolBufferException e) {
      throw new ConfigurationException("the update is malformed: " + e.getMessage());
    }
  }

  static Configuration check(NetworkConfiguration current, SignedConfigurationUpdate signed) {
    ConfigurationUpdate update = parseUpdate(signed.getUpdate());
    require(
        update.getPreviousConfigurationHash().equals(current.getHash().toByteString()),
        "the update is stale or for another network: it does not replace configuration %d (%s); propose it again. If that is refused too, updates.bin may hold a discarded update; see \"Continuing from the peers\" in docs/reference/rejoin.md",
        current.getNumber(),
        current.getHash());
    Configuration next = update.getConfiguration();
    Map<Boolean, List<Approval>> approvalsByIsMember =
        signed.getApprovalsList().stream()
            .collect(
                Collectors.partitioningBy(
                    approval -> current.findOrganization(approval.getOrganizationId()) != null));
    Hash updateHash = Hash.compute(HashDomain.CONFIGURATION, signed.getUpdate());
    OrganizationSet members =
        verifyApprovals(
            current, next, updateHash, approvalsByIsMember.getOrDefault(true, List.of()));
    Policy policy = current.getMessage().getGovernancePolicy();
    require(
        current.isSatisfied(policy, members),
        "the approvals of %s do not satisfy the governance policy %s",
        members.toList().stream().map(current::getOrganizationName).toList(),
        PolicyText.format(policy, current.getOrganizations()));
    // Only now: anyone can invent thousands of joining organizations, each with a right signature.
    OrganizationSet approvers =
        members.union(
            verifyApprovals(
                current, next, updateHash, approvalsByIsMember.getOrDefault(false, List.of())));
    NetworkConfiguration.requireSupportedRules(next);
    checkTransition(current, next);
    for (int id : getAffectedOrganizations(current.getMessage(), next).toList()) {
      require(
          approvers.contains(id) || members.contains(findActingSuccessor(current.getMessage(), id)),
          "the update changes %s and lacks its approval",
          getApprover(current, next, id).getName());
    }
    return next;
  }

  private static OrganizationSet verifyApprovals(
      NetworkConfiguration current, Configuration next, Hash updateHash, List<Approval> approvals) {
    Set<Integer> approvers = new HashSet<>();
    for (Approval approval : approvals) {
      Organization organization = getApprover(current, next, approval.getOrganizationId());
      String name = organization.getName();
      ByteString key = approval.getPublicKey();
      require(
          organization.getId() >= 1 && approvers.add(organization.getId()),
          "the update has two approvals of %s",
          name);
      require(
          organization.getAdminKeysList().contains(key)
              || organization.getRecoveryKey().equals(key),
          "the approval of %s is by neither an admin key nor its recovery key",
          name);
      require(
          isSigned(current.getNetworkId(), updateHash, approval),
          "the approval of %s has a wrong signature",
          name);
    }
    return OrganizationSet.copyOf(approvers);
  }

  private static boolean isSigned(Hash networkId, Hash updateHash, Approval approval) {
    try {
      return VerifyingKey.fromBytes(approval.getPublicKey())
          .verify(
              SignatureDomain.CONFIGURATION_APPROVAL,
              networkId,
              updateHash,
              approval.getSignature());
    } catch (MalformedDataException e) {
      return false;
    }
  }

  /** A member approves with its current keys, and a joining organization with its new ones. */
  private static Organization getApprover(
      NetworkConfiguration current, Configuration next, int id) {
    return Stream.concat(current.getOrganizations().stream(), next.getOrganizationsList().stream())
        .filter(organization -> organization.getId() == id)
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigurationException("an approval names the unknown organization ID " + id));
  }

  private static void checkIdentifiers(Configuration current, Configuration next) {
    require(
        next.getNextOrganizationId() >= current.getNextOrganizationId()
            && next.getNextNodeId() >= current.getNextNodeId(),
        "next_organization_id and next_node_id must not decrease");
    for (Organization organization : next.getOrganizationsList()) {
      require(
          organization.getId() >= current.getNextOrganizationId()
              || current.getOrganizationsList().stream()
                  .anyMatch(old -> old.getId() == organization.getId()),
          "%s reuses organization ID %d",
          organization.getName(),
          organization.getId());
    }
    checkNodeIdentifiers(current.getPeersList(), next.getPeersList(), current.getNextNodeId());
    checkNodeIdentifiers(
        current.getOrderersList(), next.getOrderersList(), current.getNextNodeId());
  }

  private static void checkNodeIdentifiers(
      List<NodeDefinition> current, List<NodeDefinition> next, int nextNodeId) {
    Map<Integer, Integer> owners =
        current.stream()
            .collect(Collectors.toMap(NodeDefinition::getId, NodeDefinition::getOrganizationId));
    for (NodeDefinition node : next) {
      require(
          node.getId() >= nextNodeId
              || Objects.equals(owners.get(node.getId()), node.getOrganizationId()),
          "%s reuses node ID %d",
          node.getName(),
          node.getId());
    }
  }

  /**
   * A majority could give an unused ID to an organization of its own, so a successor must exist.
   */
  private static void checkSuccessors(Configuration current, Configuration next) {
    for (Organization member : next.getOrganizationsList()) {
      require(
          !RulesFeature.SUSPENSIONS.isActiveUnder(next.getRulesVersion())
              || member.getSuccessorId() < next.getNextOrganizationId()
              || current.getOrganizationsList().contains(member),
          "the successor of %s has the unused ID %d",
          member.getName(),
          member.getSuccessorId());
    }
  }

  /** The unchanged orderers must be a quorum of the new set, so that ordering needs no new node. */
  private static void checkOrderers(Configuration current, Configuration next) {
    long unchangedCount =
        next.getOrderersList().stream().filter(current.getOrderersList()::contains).count();
    int quorum = NetworkConfiguration.getOrdererQuorum(next);
    require(
        unchangedCount >= quorum,
        "the update would lose the quorum: %d of the new %d orderers are unchanged, and %d must be; change fewer orderers at once",
        unchangedCount,
        next.getOrderersCount(),
        quorum);
  }

  /** The keys of every earlier set stay valid for a node that has not reached its end. */
  private static void checkGrowth(NetworkConfiguration current, Configuration next) {
    int liarCount = NetworkConfiguration.getMaxLyingOrderers(next);
    if (!RulesFeature.BOUNDED_ORDERER_GROWTH.isActiveUnder(next.getRulesVersion())
        || liarCount <= NetworkConfiguration.getMaxLyingOrderers(current.getMessage())) {
      return;
    }
    int minQuorum = current.computeMinOrdererQuorum();
    require(
        liarCount < minQuorum,
        "%d orderers must tolerate %d liars, which could sign as a quorum of an earlier configuration; this network can have at most %d orderers",
        next.getOrderersCount(),
        liarCount,
        3 * minQuorum);
  }

  /**
   * Guards must not be lost through a contract change, and stored function IDs must keep their
   * meaning.
   */
  private static void checkContract(ContractDefinition current, Configuration configuration) {
    String name = current.getName();
    ContractDefinition next =
        configuration.getContractsList().stream()
            .filter(
                contract -> contract.getId() == current.getId() && contract.getName().equals(name))
            .findFirst()
            .orElseThrow(
                () ->
                    new ConfigurationException(
                        "contract " + name + " cannot be removed or renamed"));
    require(
        next.getGuardRulesList().containsAll(current.getGuardRulesList()),
        "contract %s must keep its guard rules",
        name);
    boolean isSameCode = next.toBuilder().setPolicy(current.getPolicy()).build().equals(current);
    require(
        isSameCode || next.getVersion() > current.getVersion(),
        "contract %s changes, so its version must exceed %d",
        name,
        current.getVersion());
    for (int i = 0; i < current.getFunctionsCount(); i++) {
      require(
          i < next.getFunctionsCount()
              && isExtension(current.getFunctions(i), next.getFunctions(i)),
          "contract %s must keep function %s at index %d with its parameters; an upgrade can only append",
          name,
          current.getFunctions(i).getName(),
          i);
    }
  }

  private static boolean isExtension(FunctionDefinition current, FunctionDefinition next) {
    return next.getName().equals(current.getName())
        && next.getIsQuery() == current.getIsQuery()
        && next.getParameterNamesCount() >= current.getParameterNamesCount()
        && next.getParameterNamesList()
            .subList(0, current.getParameterNamesCount())
            .equals(current.getParameterNamesList());
  }

  private static <T> void addDifference(
      Set<Integer> target,
      List<T> items,
      List<T> excluded,
      Function<T, Integer> getOrganizationId) {
    Set<T> excludedSet = new HashSet<>(excluded);
    items.stream()
        .filter(item -> !excludedSet.contains(item))
        .map(getOrganizationId)
        .forEach(target::add);
  }
}
