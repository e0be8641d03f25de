package org.wuhollow.governance;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.spi.ContractVersions;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.EncryptionRules;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.Release;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;

/**
 * The updates that bring a network of an earlier release to this one. The bundled contracts need
 * the members' encryption keys, which rules before version 4 cannot hold. Such a network activates
 * the rules first, and the contracts once the keys are registered. Any other needs one update.
 */
public final class ReleaseUpgrade {
  private static final Limits RULES_1_DEFAULT_LIMITS =
      Limits.newBuilder()
          .setMaxBlockTransactions(2_000)
          .setMaxBlockBytes(4 << 20)
          .setMaxBundleTransactions(250)
          .setMaxBundleBytes(1 << 20)
          .setMaxTransactionBytes(256 << 10)
          .setMaxRangeRows(10_000)
          .setExpiryWindowBlocks(4_000)
          .setBlockTimeoutMs(25)
          .build();

  private ReleaseUpgrade() {}

  static boolean isComplete(Configuration current) {
    return current.getRulesVersion() == NetworkConfiguration.RULES_VERSION
        && isIdentityContractCurrent(current)
        && listContractUpgrades(current, UnaryOperator.identity()).isEmpty();
  }

  private static boolean isIdentityContractCurrent(Configuration current) {
    Configuration.Builder upgraded = current.toBuilder();
    ConfigurationDefaults.upgradeIdentityContract(upgraded);
    return upgraded.getContractsList().equals(current.getContractsList());
  }

  /**
   * Keeps each limit that the members have changed, and each contract that they have replaced by a
   * JAR.
   *
   * @param leftBehindNames the nodes whose service the members give up
   * @throws IllegalArgumentException with what is missing, if no stage is possible
   */
  public static void applyNextStage(ConfigurationDraft draft, List<String> leftBehindNames) {
    Configuration current = draft.build();
    if (isComplete(current)) {
      List<String> replacements = ReplacedContracts.describeAll(current);
      throw new IllegalArgumentException(
          replacements.isEmpty()
              ? "the rules and contracts of release "
                  + Release.CURRENT.name()
                  + " are already active"
              : "nothing remains to activate, but " + String.join("; ", replacements));
    }
    Optional<String> obstacle = findContractObstacle(current, leftBehindNames);
    if (current.getRulesVersion() < NetworkConfiguration.RULES_VERSION) {
      upgradeDefaultLimits(draft);
      draft.getBuilder().setRulesVersion(NetworkConfiguration.RULES_VERSION);
    } else if (obstacle.isPresent()) {
      throw new IllegalArgumentException(obstacle.get());
    }
    boolean upgradesContracts = EncryptionRules.areActive(current) && obstacle.isEmpty();
    if (upgradesContracts) {
      ConfigurationDefaults.upgradeIdentityContract(draft.getBuilder());
    }
    // The earliest bundled version needs no keys, and still earlier ones run no transactions.
    UnaryOperator<Contract> versionSelector =
        upgradesContracts
            ? UnaryOperator.identity()
            : contract -> ContractVersions.selectVersion(contract, 0);
    listContractUpgrades(current, versionSelector)
        .forEach(descriptor -> draft.putContract(descriptor, ByteString.EMPTY));
  }

  /** Says why the members cannot activate the contracts yet. */
  static Optional<String> findContractObstacle(
      Configuration current, List<String> leftBehindNames) {
    if (!listMembersWithoutKey(current).isEmpty()) {
      return Optional.of(
          "this release's contracts need an encryption key of every unsuspended member; "
              + describeMissingKeys(current));
    }
    if (hasConfidentialAmounts(current)) {
      return Optional.empty();
    }
    for (Organization member : current.getOrganizationsList()) {
      List<String> peerNames =
          current.getPeersList().stream()
              .filter(peer -> peer.getOrganizationId() == member.getId())
              .map(NodeDefinition::getName)
              .toList();
      if (member.getEncryptionKeysCount() == 0 && !leftBehindNames.containsAll(peerNames)) {
        return Optional.of(
            describeFrozenAmounts(member)
                + ". To activate the contracts all the same, pass --leave-behind "
                + String.join(",", peerNames));
      }
    }
    // The activation would let admins set amount limits that such a JAR ignores.
    return ReplacedContracts.describeJarsWithoutSecrets(current).stream().findFirst();
  }

  /** Describes what an earlier upgrade has left undone, although the members have completed it. */
  public static List<String> listGaps(Configuration current) {
    if (!hasConfidentialAmounts(current)) {
      return List.of();
    }
    return Stream.concat(
            current.getOrganizationsList().stream()
                .filter(member -> member.getEncryptionKeysCount() == 0)
                .map(ReleaseUpgrade::describeFrozenAmounts),
            ReplacedContracts.describeJarsWithoutSecrets(current).stream())
        .toList();
  }

  private static boolean hasConfidentialAmounts(Configuration current) {
    return !current.getContractsList().contains(ConfigurationDefaults.IDENTITY_CONTRACT);
  }

  private static String describeFrozenAmounts(Organization member) {
    return "the suspended member %s has no encryption key, so under confidential amounts no account, loan or offer that involves it can change, also another member's. It, or its successor, must register one with 'wuhollow config propose rotate-keys --encryption'"
        .formatted(member.getName());
  }

  /** Says what remains to do, if the update from {@code base} to {@code next} is a step of it. */
  public static Optional<String> describeNextStage(Configuration base, Configuration next) {
    boolean isStep =
        base.getRulesVersion() < next.getRulesVersion()
            || !listMembersWithoutKey(base).equals(listMembersWithoutKey(next));
    if (!isStep || next.getRulesVersion() < NetworkConfiguration.RULES_VERSION) {
      return Optional.empty();
    }
    List<String> notes = new ArrayList<>(ReplacedContracts.describeAll(next));
    if (!isComplete(next)) {
      notes.add(
          "After this update, "
              + (listMembersWithoutKey(next).isEmpty() ? "" : describeMissingKeys(next) + "; then ")
              + "'wuhollow config propose upgrade' activates this release's contracts");
    }
    return notes.isEmpty() ? Optional.empty() : Optional.of(String.join("\n", notes));
  }

  /** Returns the names of the unsuspended members that have registered no encryption key. */
  static List<String> listMembersWithoutKey(Configuration current) {
    return current.getOrganizationsList().stream()
        .filter(member -> member.getEncryptionKeysCount() == 0)
        .filter(
            member ->
                current.getSuspensionsList().stream()
                    .noneMatch(suspension -> suspension.getOrganizationId() == member.getId()))
        .map(Organization::getName)
        .toList();
  }

  private static String describeMissingKeys(Configuration current) {
    return "each of %s must register a key with 'wuhollow config propose rotate-keys --encryption'"
        .formatted(listMembersWithoutKey(current));
  }

  private static void upgradeDefaultLimits(ConfigurationDraft draft) {
    if (draft.getBuilder().getRulesVersion() > 1) {
      return;
    }
    Limits.Builder limits = draft.getBuilder().getLimitsBuilder();
    for (FieldDescriptor field : Limits.getDescriptor().getFields()) {
      if (limits.getField(field).equals(RULES_1_DEFAULT_LIMITS.getField(field))) {
        limits.setField(field, ConfigurationDefaults.LIMITS.getField(field));
      }
    }
  }

  private static List<ContractDescriptor> listContractUpgrades(
      Configuration current, UnaryOperator<Contract> versionSelector) {
    return ServiceLoader.load(Contract.class).stream()
        .map(provider -> versionSelector.apply(provider.get()).getDescriptor())
        .filter(
            descriptor ->
                current.getContractsList().stream()
                    .anyMatch(
                        definition ->
                            definition.getName().equals(descriptor.name())
                                && definition.getCodeHash().isEmpty()
                                && definition.getVersion() < descriptor.version()))
        .toList();
  }
}
