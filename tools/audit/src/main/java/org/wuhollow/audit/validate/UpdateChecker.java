package org.wuhollow.audit.validate;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.SignatureVerifier;
import org.wuhollow.protocol.Approval;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ConfigurationUpdate;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedConfigurationUpdate;

/**
 * Checks that a configuration update follows its predecessor, has the approvals that it needs, and
 * leaves the meaning of earlier blocks and guards intact.
 */
public final class UpdateChecker {
  private final Epoch current;
  private final Epoch next;
  private final Set<Integer> approverIds = new TreeSet<>();

  private UpdateChecker(Epoch current, Epoch next) {
    this.current = current;
    this.next = next;
  }

  /** Returns the epoch that a configuration block's payload starts. */
  public static Epoch applyUpdate(
      Epoch current, long height, ByteString payload, SignatureVerifier verifier) {
    SignedConfigurationUpdate signed;
    ConfigurationUpdate update;
    try {
      signed = SignedConfigurationUpdate.parseFrom(payload);
      update = ConfigurationUpdate.parseFrom(signed.getUpdate());
    } catch (InvalidProtocolBufferException e) {
      throw new BadDataException("the configuration update is malformed: " + e.getMessage());
    }
    Configuration before = current.getConfiguration();
    Configuration after = update.getConfiguration();
    require(
        update.getPreviousConfigurationHash().equals(current.getHash()),
        "the update replaces another configuration than the one in force");
    require(
        after.getNumber() == before.getNumber() + 1,
        "the update does not have the next configuration number");
    require(after.getRulesVersion() >= before.getRulesVersion(), "the update lowers rules_version");
    require(
        after.getOrderingPlugin().equals(before.getOrderingPlugin()),
        "the update changes the ordering plugin");
    require(
        after.getNextOrganizationId() >= before.getNextOrganizationId()
            && after.getNextNodeId() >= before.getNextNodeId(),
        "the update makes used IDs available again");
    UpdateChecker checker =
        new UpdateChecker(
            current,
            new Epoch(
                after,
                Digest.compute(Digest.CONFIGURATION, signed.getUpdate()),
                after.getRulesVersion() > 2
                        && !after.getOrganizationsList().equals(before.getOrganizationsList())
                    ? after.getNumber()
                    : current.getMembersVersion(),
                before.getRulesVersion() > 2
                    ? Math.max(
                        current.getEarlierMaxExpiryHeight(),
                        height + before.getLimits().getExpiryWindowBlocks())
                    : 0,
                before.getRulesVersion() > 2
                    ? Math.max(
                        current.getEarlierMaxTransactionBytes(),
                        before.getLimits().getMaxTransactionBytes())
                    : 0));
    signed.getApprovalsList().forEach(approval -> checker.addApproval(approval, verifier));
    checker.checkOrganizations();
    checker.checkNodes(before.getOrderersList(), after.getOrderersList());
    checker.checkNodes(before.getPeersList(), after.getPeersList());
    before.getPeersList().stream()
        .filter(peer -> !after.getPeersList().contains(peer))
        .forEach(
            peer ->
                checker.requireApproval(
                    peer.getOrganizationId(), "removes or changes peer " + peer.getName()));
    before.getContractsList().forEach(checker::checkContract);
    EncryptionRules.checkUpdate(current, checker.next);
    CommodityRules.checkUpdate(before, after);
    return checker.next;
  }

  private void addApproval(Approval approval, SignatureVerifier verifier) {
    int id = approval.getOrganizationId();
    Organization member = current.findOrganization(id);
    Organization organization = member == null ? next.findOrganization(id) : member;
    ByteString key = approval.getPublicKey();
    require(
        organization != null
            && (organization.getAdminKeysList().contains(key)
                || organization.getRecoveryKey().equals(key))
            && verifier.verify(
                key, SignatureVerifier.CONFIGURATION, next.getHash(), approval.getSignature()),
        "the update has a wrong approval of organization " + id);
    require(approverIds.add(id), "organization " + id + " approves the update twice");
  }

  private void checkOrganizations() {
    Set<Integer> memberIds =
        approverIds.stream()
            .filter(id -> current.findOrganization(id) != null)
            .collect(Collectors.toSet());
    require(
        current.isSatisfied(current.getConfiguration().getGovernancePolicy(), memberIds),
        "the update's approvals, by organizations "
            + approverIds
            + ", do not satisfy the governance policy");
    for (Organization before : current.getConfiguration().getOrganizationsList()) {
      if (!before.equals(next.findOrganization(before.getId()))) {
        requireApproval(before.getId(), "removes or changes " + before.getName());
      }
    }
    for (Organization after : next.getConfiguration().getOrganizationsList()) {
      if (current.findOrganization(after.getId()) == null) {
        requireUnusedId(after.getId(), Configuration::getNextOrganizationId, after.getName());
        requireApproval(after.getId(), "adds " + after.getName());
      }
    }
  }

  private void checkNodes(List<NodeDefinition> before, List<NodeDefinition> after) {
    for (NodeDefinition node : after) {
      if (before.stream().noneMatch(earlier -> earlier.getId() == node.getId())) {
        requireUnusedId(node.getId(), Configuration::getNextNodeId, node.getName());
      }
      if (!before.contains(node)) {
        requireApproval(node.getOrganizationId(), "adds or changes node " + node.getName());
      }
    }
  }

  private void checkContract(ContractDefinition before) {
    ContractDefinition after = next.findContract(before.getId());
    if (after == null) {
      throw new BadDataException("the update removes contract " + before.getName());
    }
    boolean isCompatible =
        after.getName().equals(before.getName())
            && after.getGuardRulesList().containsAll(before.getGuardRulesList())
            && after.getFunctionsCount() >= before.getFunctionsCount()
            && IntStream.range(0, before.getFunctionsCount())
                .allMatch(
                    index -> isExtension(before.getFunctions(index), after.getFunctions(index)));
    require(
        isCompatible,
        "the update changes the name, guard rules or functions of contract " + before.getName());
    require(
        after.getVersion() > before.getVersion()
            || after.toBuilder().setPolicy(before.getPolicy()).build().equals(before),
        "the update changes contract " + before.getName() + " without raising its version");
  }

  private static boolean isExtension(FunctionDefinition before, FunctionDefinition after) {
    return after.getName().equals(before.getName())
        && Collections.indexOfSubList(after.getParameterNamesList(), before.getParameterNamesList())
            == 0;
  }

  private void requireUnusedId(int id, Function<Configuration, Integer> nextId, String name) {
    require(
        id >= nextId.apply(current.getConfiguration())
            && id < nextId.apply(next.getConfiguration()),
        "the update does not give " + name + " an unused ID");
  }

  private void requireApproval(int organizationId, String change) {
    Organization member = current.findOrganization(organizationId);
    if (member != null && current.isSuspended(organizationId)) {
      int successorId = member.getSuccessorId();
      boolean hasSuccessor =
          successorId != organizationId && current.findOrganization(successorId) != null;
      boolean isProtected =
          hasSuccessor
              && (current.getConfiguration().getRulesVersion() < 3
                  || !current.isSuspended(successorId));
      if ((hasSuccessor && approverIds.contains(successorId))
          || (!isProtected && next.findOrganization(organizationId) == null)) {
        return;
      }
    }
    require(
        approverIds.contains(organizationId),
        "the update " + change + " without the approval of organization " + organizationId);
  }
}
