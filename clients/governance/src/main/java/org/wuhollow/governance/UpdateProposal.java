package org.wuhollow.governance;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.PolicyText;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.protocol.Approval;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ConfigurationProposal;
import org.wuhollow.protocol.ConfigurationUpdate;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.Policy;
import org.wuhollow.protocol.SignedConfigurationUpdate;

/**
 * A proposed update that is valid but for its approvals.
 *
 * @param base the configuration that it replaces
 */
public record UpdateProposal(
    NetworkConfiguration base, ByteString updateBytes, List<Approval> approvals) {
  private static final int FORMAT_VERSION = 1;

  public static UpdateProposal create(NetworkConfiguration base, Configuration next)
      throws IOException {
    return create(base, next, List.of());
  }

  /** {@code leftBehindNames} are the nodes that may halt at the rules version of {@code next}. */
  public static UpdateProposal create(
      NetworkConfiguration base, Configuration next, List<String> leftBehindNames)
      throws IOException {
    if (next.toBuilder().setNumber(base.getNumber()).build().equals(base.getMessage())) {
      throw new IllegalArgumentException(
          "the proposal changes nothing in configuration " + base.getNumber());
    }
    ConfigurationUpdate.Builder update = UpdateRules.createUpdate(base, next).toBuilder();
    var nodes = new ConfigurationDraft(base.getMessage());
    leftBehindNames.stream()
        .map(name -> nodes.getNode(name).getId())
        .distinct()
        .sorted()
        .forEach(update::addLeftBehindNodeIds);
    var proposal = new UpdateProposal(base, update.build().toByteString(), List.of());
    proposal.checkUpdate("the proposal");
    return proposal;
  }

  /** {@code sourceName} names {@code bytes} in error messages. */
  public static UpdateProposal decode(byte[] bytes, String sourceName) throws IOException {
    try {
      ConfigurationProposal message = ConfigurationProposal.parseFrom(bytes);
      if (message.getFormatVersion() != FORMAT_VERSION || message.getUpdate().isEmpty()) {
        throw new IOException(
            sourceName + " is not a proposal of format_version " + FORMAT_VERSION);
      }
      var proposal =
          new UpdateProposal(
              NetworkConfiguration.fromGenesis(message.getGenesis())
                  .applyUpdates(message.getEarlierUpdatesList()),
              message.getUpdate(),
              List.of());
      proposal.checkUpdate(sourceName);
      return proposal;
    } catch (InvalidProtocolBufferException e) {
      throw new IOException(sourceName + " is not a proposal: " + e.getMessage(), e);
    }
  }

  /** Omits the approvals. */
  public byte[] encode() {
    return ConfigurationProposal.newBuilder()
        .setFormatVersion(FORMAT_VERSION)
        .setGenesis(base.getGenesisBytes())
        .addAllEarlierUpdates(base.listUpdates())
        .setUpdate(updateBytes)
        .build()
        .toByteArray();
  }

  private void checkUpdate(String sourceName) throws IOException {
    ConfigurationUpdate update = UpdateRules.parseUpdate(updateBytes);
    // The difference that a signer reads is relative to base, and shows known fields only.
    if (!update.getPreviousConfigurationHash().equals(base.getHash().toByteString())
        || !update.equals(
            DiscardUnknownFieldsParser.wrap(ConfigurationUpdate.parser()).parseFrom(updateBytes))) {
      throw new IOException(
          sourceName
              + " has fields that this release does not know, or does not replace the configuration that it holds");
    }
    if (update.getLeftBehindNodeIdsCount() > 0
        && !ActivationCheck.isActivation(base, update)
        && update.getConfiguration().getContractsList().equals(base.getContracts())) {
      throw new IllegalArgumentException(
          sourceName + " leaves nodes behind, but activates no rules and no contracts");
    }
    NetworkConfiguration.requireSupportedRules(getNext());
    UpdateRules.checkTransition(base, getNext());
    ValueChecks.checkNewValues(base.getMessage(), getNext());
    WithdrawnKeys.refuseWithdrawnKeys(base, getNext());
  }

  public Configuration getNext() {
    return UpdateRules.parseUpdate(updateBytes).getConfiguration();
  }

  /** Returns the hash of the configuration that the update installs. */
  public Hash getHash() {
    return Hash.compute(HashDomain.CONFIGURATION, updateBytes);
  }

  /** Returns whether this update is among those that led to {@code configuration}. */
  public boolean isAppliedIn(NetworkConfiguration configuration) {
    return configuration.listUpdates().stream()
        .anyMatch(update -> update.getUpdate().equals(updateBytes));
  }

  public List<String> formatDifference() {
    return Stream.concat(
            ConfigurationText.formatDifference(base.getMessage(), getNext()).stream(),
            listLeftBehindNames().stream()
                .map(
                    name ->
                        "! "
                            + name
                            + " is left behind, and "
                            + (getNext().getRulesVersion() > base.getRulesVersion()
                                ? "halts until it is upgraded"
                                : "its member's amounts are frozen until it has an encryption key")))
        .toList();
  }

  public List<String> listLeftBehindNames() {
    Set<Integer> ids = Set.copyOf(UpdateRules.parseUpdate(updateBytes).getLeftBehindNodeIdsList());
    return Stream.concat(base.getOrderers().stream(), base.getPeers().stream())
        .filter(node -> ids.contains(node.getId()))
        .map(NodeDefinition::getName)
        .toList();
  }

  /**
   * Throws if the update raises the rules version and the nodes are not ready for it. Returns
   * warnings about stopped nodes.
   */
  public List<String> checkNodeReleases(Member member) throws IOException {
    ConfigurationUpdate update = UpdateRules.parseUpdate(updateBytes);
    if (!ActivationCheck.isActivation(base, update)) {
      return List.of();
    }
    ActivationCheck check = ActivationCheck.probeNodes(member, base, update);
    check.requireUpgradedNodes();
    return check.listWarnings();
  }

  public String formatGovernancePolicy() {
    return PolicyText.format(base.getMessage().getGovernancePolicy(), base.getOrganizations());
  }

  /** Appends an approval by an admin key or the recovery key. */
  public UpdateProposal approve(String organizationName, SigningKey key) {
    Organization signer =
        requireOrganization(
            organization -> organization.getName().equals(organizationName),
            organizationName + " is not a member, and the proposal does not add it");
    if (!hasKey(signer, key.getVerifyingKey().getBytes())) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "the key is neither an admin key nor the recovery key of %s in configuration %d; run 'wuhollow member sync' after a rotation, or pass --key",
              organizationName,
              base.getNumber()));
    }
    return addApproval(
        UpdateRules.createApproval(base.getNetworkId(), updateBytes, signer.getId(), key));
  }

  /** Verifies {@code approval}, and appends it in place of any other of its organization. */
  public UpdateProposal addApproval(Approval approval) {
    int signerId = approval.getOrganizationId();
    Organization signer =
        requireOrganization(
            organization -> organization.getId() == signerId,
            "an approval names the unknown organization ID " + signerId);
    if (!hasKey(signer, approval.getPublicKey())
        || !VerifyingKey.fromBytes(approval.getPublicKey())
            .verify(
                SignatureDomain.CONFIGURATION_APPROVAL,
                base.getNetworkId(),
                getHash(),
                approval.getSignature())) {
      throw new IllegalArgumentException(
          "the approval of " + signer.getName() + " is not its signature of this proposal");
    }
    return new UpdateProposal(
        base,
        updateBytes,
        Stream.concat(
                approvals.stream().filter(other -> other.getOrganizationId() != signerId),
                Stream.of(approval))
            .toList());
  }

  private static boolean hasKey(Organization organization, ByteString publicKey) {
    return organization.getAdminKeysList().contains(publicKey)
        || organization.getRecoveryKey().equals(publicKey);
  }

  public SignedConfigurationUpdate toSignedUpdate() {
    return SignedConfigurationUpdate.newBuilder()
        .setUpdate(updateBytes)
        .addAllApprovals(approvals)
        .build();
  }

  /**
   * Returns the names of the organizations that must approve whatever the governance policy says.
   */
  public List<String> listRequiredNames() {
    OrganizationSet affected = UpdateRules.getAffectedOrganizations(base.getMessage(), getNext());
    return streamOrganizations()
        .filter(member -> affected.contains(member.getId()))
        .map(this::describeApprover)
        .distinct()
        .toList();
  }

  private String describeApprover(Organization member) {
    int successorId = UpdateRules.findActingSuccessor(base.getMessage(), member.getId());
    return member.getName()
        + (successorId == 0
            ? ""
            : " (or its successor " + base.getOrganizationName(successorId) + ")");
  }

  /** Returns the names in the order of the approvals. */
  public List<String> listSignerNames() {
    Map<Integer, String> names =
        streamOrganizations()
            .collect(
                Collectors.toMap(Organization::getId, Organization::getName, (first, _) -> first));
    return approvals.stream()
        .map(approval -> names.get(approval.getOrganizationId()))
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  /**
   * Returns the fewest further approvals that can suffice. Empty unless the governance policy only
   * counts members, since otherwise it depends on who approves.
   */
  public OptionalInt countMissingApprovals() {
    Policy policy = base.getMessage().getGovernancePolicy();
    if (!policy.hasMajority() && !policy.hasAnyOrganizations()) {
      return OptionalInt.empty();
    }
    Set<Integer> signerIds = new HashSet<>();
    approvals.forEach(approval -> signerIds.add(approval.getOrganizationId()));
    int initialCount = signerIds.size();
    for (int id : UpdateRules.getAffectedOrganizations(base.getMessage(), getNext()).toList()) {
      int successorId = UpdateRules.findActingSuccessor(base.getMessage(), id);
      if (!signerIds.contains(id)) {
        signerIds.add(successorId == 0 ? id : successorId);
      }
    }
    for (Organization member : base.getOrganizations()) {
      OrganizationSet memberIds =
          OrganizationSet.copyOf(
              signerIds.stream().filter(id -> base.findOrganization(id) != null).toList());
      if (!base.isSatisfied(policy, memberIds) && !isSuspended(member)) {
        signerIds.add(member.getId());
      }
    }
    return OptionalInt.of(signerIds.size() - initialCount);
  }

  private boolean isSuspended(Organization member) {
    return base.getMessage().getSuspensionsList().stream()
        .anyMatch(entry -> entry.getOrganizationId() == member.getId());
  }

  /** Returns why the approvals so far do not suffice, or empty if they do. */
  public Optional<String> findRefusal() {
    try {
      var _ = base.applyUpdate(toSignedUpdate());
      return Optional.empty();
    } catch (ConfigurationException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private Organization requireOrganization(Predicate<Organization> filter, String errorMessage) {
    return streamOrganizations()
        .filter(filter)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException(errorMessage));
  }

  private Stream<Organization> streamOrganizations() {
    return Stream.concat(
        base.getOrganizations().stream(), getNext().getOrganizationsList().stream());
  }
}
