package org.wuhollow.core.config;

import static org.wuhollow.core.config.ConfigurationException.require;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.GuardRule;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;

/** The rules that one configuration must satisfy by itself. */
public final class ConfigurationValidator {
  private static final Pattern NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_-]{0,63}");
  private static final int MAX_CONTRACT_ID = 255;
  private static final int MAX_CONFIGURATION_BYTES = 2 << 20;

  private ConfigurationValidator() {}

  /** Throws {@link ConfigurationException} at the first violation. */
  public static void validate(Configuration configuration) {
    requireRange(
        "the configuration's size in bytes",
        configuration.getSerializedSize(),
        1,
        MAX_CONFIGURATION_BYTES);
    require(
        List.of(NetworkConfiguration.RAFT, NetworkConfiguration.BFT)
            .contains(configuration.getOrderingPlugin()),
        "ordering_plugin is '%s', not raft or bft",
        configuration.getOrderingPlugin());
    OrganizationSet organizations = validateOrganizations(configuration);
    validateNodes(configuration, organizations);
    validateOrdererShares(configuration);
    validateContracts(
        configuration.getContractsList(), organizations, configuration.getRulesVersion());
    validateLimits(configuration.getLimits());
    Policies.validate("governance_policy", configuration.getGovernancePolicy(), organizations, 1);
    validateSuspensions(configuration, organizations);
    EncryptionRules.validate(configuration);
    CommodityRules.validate(configuration);
  }

  private static void validateSuspensions(
      Configuration configuration, OrganizationSet organizations) {
    var suspensions = new Suspensions(configuration);
    require(
        suspensions.isSatisfied(
            configuration.getGovernancePolicy(), organizations, organizations.size()),
        "the members that are not suspended cannot satisfy governance_policy; change it in the same update");
    for (ContractDefinition contract : configuration.getContractsList()) {
      require(
          suspensions.isSatisfied(contract.getPolicy(), organizations, organizations.size()),
          "the members that are not suspended cannot satisfy the policy of contract %s; change it in the same update",
          contract.getName());
    }
  }

  private static OrganizationSet validateOrganizations(Configuration configuration) {
    List<Organization> organizations = configuration.getOrganizationsList();
    require(!organizations.isEmpty(), "the configuration has no organization");
    requireDistinct("organization ID", organizations, Organization::getId);
    requireNames("organization", organizations, Organization::getName);
    Set<ByteString> tlsRoots = new HashSet<>();
    for (Organization organization : organizations) {
      String name = organization.getName();
      requireRange(
          "the ID of " + name, organization.getId(), 1, configuration.getNextOrganizationId() - 1L);
      require(organization.getAdminKeysCount() > 0, "%s has no admin key", name);
      organization.getAdminKeysList().forEach(key -> requireKey("an admin key of " + name, key));
      if (!organization.getRecoveryKey().isEmpty()) {
        requireKey("the recovery key of " + name, organization.getRecoveryKey());
      }
      organization
          .getTlsRootsList()
          .forEach(
              root ->
                  require(
                      tlsRoots.add(root),
                      "a TLS root of %s appears twice in the configuration",
                      name));
    }
    return OrganizationSet.copyOf(organizations.stream().map(Organization::getId).toList());
  }

  private static void validateNodes(Configuration configuration, OrganizationSet organizations) {
    requireRange(
        "the orderer count",
        configuration.getOrderersCount(),
        1,
        NetworkConfiguration.MAX_ORDERERS);
    List<NodeDefinition> nodes = getNodes(configuration);
    requireDistinct("node ID", nodes, NodeDefinition::getId);
    requireNames("node", nodes, NodeDefinition::getName);
    requireDistinct(
        "node signing key",
        nodes,
        node -> HexFormat.of().formatHex(node.getSigningKey().toByteArray()));
    for (NodeDefinition node : nodes) {
      requireRange(
          "the ID of " + node.getName(), node.getId(), 1, configuration.getNextNodeId() - 1L);
      require(
          organizations.contains(node.getOrganizationId()),
          "%s belongs to organization ID %d, which is not a member",
          node.getName(),
          node.getOrganizationId());
      requireRange("the port of " + node.getName(), node.getPort(), 0, 65_535);
      requireKey("the signing key of " + node.getName(), node.getSigningKey());
    }
  }

  static List<NodeDefinition> getNodes(Configuration configuration) {
    return Stream.concat(
            configuration.getOrderersList().stream(), configuration.getPeersList().stream())
        .toList();
  }

  private static void validateOrdererShares(Configuration configuration) {
    int ordererCount = configuration.getOrderersCount();
    if (ordererCount == 1) {
      return;
    }
    int faultLimit = NetworkConfiguration.getMaxFaultyOrderers(configuration);
    require(
        faultLimit > 0,
        "%d orderers tolerate no fault under %s; use 1 orderer for a test, or at least 3 for raft and 4 for bft",
        ordererCount,
        configuration.getOrderingPlugin());
    for (Organization organization : configuration.getOrganizationsList()) {
      long share =
          configuration.getOrderersList().stream()
              .filter(orderer -> orderer.getOrganizationId() == organization.getId())
              .count();
      require(
          share <= faultLimit,
          "%s runs %d of %d orderers, but %s tolerates the failure of only %d; spread the orderers over more organizations",
          organization.getName(),
          share,
          ordererCount,
          configuration.getOrderingPlugin(),
          faultLimit);
    }
  }

  private static void validateContracts(
      List<ContractDefinition> contracts, OrganizationSet organizations, int rulesVersion) {
    require(
        contracts.contains(ConfigurationDefaults.IDENTITY_CONTRACT)
            || (RulesFeature.IDENTITY_LIMITS.isActiveUnder(rulesVersion)
                && contracts.contains(ConfigurationDefaults.IDENTITY_CONTRACT_VERSION_2)),
        "the identity contract is missing or changed");
    requireDistinct("contract ID", contracts, ContractDefinition::getId);
    requireNames("contract", contracts, ContractDefinition::getName);
    for (ContractDefinition contract : contracts) {
      String name = contract.getName();
      requireRange("the ID of contract " + name, contract.getId(), 0, MAX_CONTRACT_ID);
      requireRange("the version of contract " + name, contract.getVersion(), 1, Integer.MAX_VALUE);
      require(
          contract.getCodeHash().isEmpty() || contract.getCodeHash().size() == Hash.BYTES,
          "code_hash of contract %s is not a SHA-256",
          name);
      Policies.validate("the policy of contract " + name, contract.getPolicy(), organizations, 1);
      requireNames("key type", contract.getGuardRulesList(), GuardRule::getKeyType);
      for (GuardRule rule : contract.getGuardRulesList()) {
        rule.getOrganizationSegmentsList()
            .forEach(
                segment -> requireRange("a guard segment of " + rule.getKeyType(), segment, 1, 32));
      }
      requireNames("function", contract.getFunctionsList(), FunctionDefinition::getName);
      for (FunctionDefinition function : contract.getFunctionsList()) {
        requireRange(
            "the parameter count of " + function.getName(),
            function.getParameterNamesCount(),
            0,
            64);
        requireNames("parameter", function.getParameterNamesList(), Function.identity());
      }
    }
  }

  private static void validateLimits(Limits limits) {
    requireRange("max_block_transactions", limits.getMaxBlockTransactions(), 1, 65_535);
    requireRange("max_block_bytes", limits.getMaxBlockBytes(), 64 << 10, 8 << 20);
    requireRange(
        "max_bundle_transactions",
        limits.getMaxBundleTransactions(),
        1,
        limits.getMaxBlockTransactions());
    requireRange(
        "max_bundle_bytes", limits.getMaxBundleBytes(), 16 << 10, limits.getMaxBlockBytes() / 2);
    requireRange(
        "max_transaction_bytes",
        limits.getMaxTransactionBytes(),
        4 << 10,
        limits.getMaxBundleBytes() / 2);
    requireRange("max_range_rows", limits.getMaxRangeRows(), 1, 100_000);
    requireRange("expiry_window_blocks", limits.getExpiryWindowBlocks(), 4, 100_000);
    requireRange("block_timeout_ms", limits.getBlockTimeoutMs(), 0, 10_000);
    requireRange(
        "max_organization_bytes_per_second",
        limits.getMaxOrganizationBytesPerSecond(),
        0,
        Integer.MAX_VALUE);
  }

  private static void requireRange(String description, long value, long minimum, long maximum) {
    require(
        value >= minimum && value <= maximum,
        "%s is %d, outside %d to %d",
        description,
        value,
        minimum,
        maximum);
  }

  private static void requireKey(String description, ByteString key) {
    try {
      VerifyingKey.fromBytes(key);
    } catch (MalformedDataException e) {
      throw new ConfigurationException(description + " is invalid: " + e.getMessage());
    }
  }

  public static void requireName(String kind, String name) {
    require(NAME.matcher(name).matches(), "%s name '%s' does not match %s", kind, name, NAME);
  }

  private static <T> void requireNames(String kind, List<T> items, Function<T, String> getName) {
    items.forEach(item -> requireName(kind, getName.apply(item)));
    requireDistinct(kind + " name", items, getName);
  }

  private static <T> void requireDistinct(
      String description, List<T> items, Function<T, ?> getValue) {
    Set<Object> values = new HashSet<>();
    for (T item : items) {
      require(
          values.add(getValue.apply(item)),
          "%s %s appears twice",
          description,
          getValue.apply(item));
    }
  }
}
