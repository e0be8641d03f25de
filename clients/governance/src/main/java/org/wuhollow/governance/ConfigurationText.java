package org.wuhollow.governance;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.wuhollow.contract.MinimumPeriods;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.Policies;
import org.wuhollow.core.config.PolicyText;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.protocol.CommodityEntry;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.GuardRule;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.Policy;

/**
 * Shows a configuration as one line per fact. The lines cover every field, so a proposer cannot
 * hide a change from the signers.
 */
public final class ConfigurationText {
  /** What applies where a limit is 0. */
  private static final Map<String, Number> DEFAULTS_BY_LIMIT =
      Map.of(
          "min_grace_period_seconds", MinimumPeriods.DEFAULT_GRACE_MS / 1_000,
          "min_dispute_period_seconds", MinimumPeriods.DEFAULT_DISPUTE_MS / 1_000,
          "max_organization_bytes_per_second",
              ConfigurationDefaults.LIMITS.getMaxOrganizationBytesPerSecond());

  private final Configuration configuration;
  private final Map<String, String> values = new LinkedHashMap<>();

  private ConfigurationText(Configuration configuration) {
    this.configuration = configuration;
    putValue("ordering", configuration.getOrderingPlugin());
    putValue("rules_version", configuration.getRulesVersion());
    putValue("governance_policy", formatPolicy(configuration.getGovernancePolicy()));
    Limits.getDescriptor()
        .getFields()
        .forEach(
            field ->
                putValue(
                    "limit " + field.getName(),
                    formatLimit(field.getName(), configuration.getLimits().getField(field))));
    configuration.getOrganizationsList().forEach(this::putOrganization);
    configuration
        .getSuspensionsList()
        .forEach(
            entry ->
                putValue(
                    "suspended "
                        + formatPolicy(Policies.requireOrganization(entry.getOrganizationId())),
                    entry.getMayTransact() ? "may transact" : "may not transact"));
    putValue(
        "orderers", configuration.getOrderersList().stream().map(NodeDefinition::getName).toList());
    configuration.getOrderersList().forEach(node -> putNode("orderer", node));
    configuration.getPeersList().forEach(node -> putNode("peer", node));
    configuration.getContractsList().forEach(this::putContract);
    configuration.getCommoditiesList().forEach(this::putCommodity);
    putValue("next_organization_id", configuration.getNextOrganizationId());
    putValue("next_node_id", configuration.getNextNodeId());
  }

  public static List<String> formatConfiguration(NetworkConfiguration network) {
    List<String> lines =
        new ArrayList<>(
            List.of(
                "network_id: " + network.getNetworkId().toHex(),
                "network_name: " + escapeText(network.getGenesis().getNetworkName()),
                "initial_state_hash: " + formatBytes(network.getGenesis().getInitialStateHash()),
                "configuration: " + network.getNumber()));
    new ConfigurationText(network.getMessage())
        .values.forEach((name, value) -> lines.add(name + ": " + value));
    return lines;
  }

  /** Returns a line with "- " for each old value and one with "+ " for each new value. */
  public static List<String> formatDifference(Configuration current, Configuration next) {
    Map<String, String> oldValues = new ConfigurationText(current).values;
    Map<String, String> newValues = new ConfigurationText(next).values;
    List<String> lines = new ArrayList<>();
    for (String name :
        Stream.concat(oldValues.keySet().stream(), newValues.keySet().stream())
            .distinct()
            .toList()) {
      if (!Objects.equals(oldValues.get(name), newValues.get(name))) {
        Optional.ofNullable(oldValues.get(name))
            .ifPresent(value -> lines.add("- " + name + ": " + value));
        Optional.ofNullable(newValues.get(name))
            .ifPresent(value -> lines.add("+ " + name + ": " + value));
      }
    }
    lines.addAll(
        formatOrderChange(
            "organizations",
            current.getOrganizationsList(),
            next.getOrganizationsList(),
            Organization::getName));
    lines.addAll(
        formatOrderChange(
            "peers", current.getPeersList(), next.getPeersList(), NodeDefinition::getName));
    lines.addAll(
        formatOrderChange(
            "contracts",
            current.getContractsList(),
            next.getContractsList(),
            ContractDefinition::getName));
    lines.addAll(
        formatOrderChange(
            "commodities",
            current.getCommoditiesList(),
            next.getCommoditiesList(),
            CommodityEntry::getName));
    for (ContractDefinition oldContract : current.getContractsList()) {
      for (ContractDefinition newContract : next.getContractsList()) {
        if (oldContract.getId() == newContract.getId()) {
          lines.addAll(
              formatOrderChange(
                  newContract.getName() + " guard rules",
                  oldContract.getGuardRulesList(),
                  newContract.getGuardRulesList(),
                  GuardRule::getKeyType));
        }
      }
    }
    return lines;
  }

  /** Returns no lines if {@code newItems} only removes items and appends others. */
  private static <T> List<String> formatOrderChange(
      String listName, List<T> oldItems, List<T> newItems, Function<T, String> getName) {
    List<String> oldNames = oldItems.stream().map(getName).toList();
    List<String> newNames = newItems.stream().map(getName).toList();
    List<String> expectedNames =
        Stream.concat(oldNames.stream().filter(Set.copyOf(newNames)::contains), newNames.stream())
            .distinct()
            .toList();
    return newNames.equals(expectedNames)
        ? List.of()
        : List.of(
            escapeText("- order of " + listName + ": " + oldNames),
            escapeText("+ order of " + listName + ": " + newNames));
  }

  private static String formatLimit(String name, Object value) {
    Number fallback = DEFAULTS_BY_LIMIT.get(name);
    return fallback != null && value.equals(0) ? fallback + " (default)" : value.toString();
  }

  private void putOrganization(Organization organization) {
    String prefix = "organization " + organization.getName();
    putValue(prefix, "ID " + organization.getId() + ", roles " + organization.getRolesList());
    putValue(
        prefix + " admin_keys",
        organization.getAdminKeysList().stream().map(ConfigurationText::formatBytes).toList());
    if (organization.getSuccessorId() != 0) {
      putValue(
          prefix + " successor",
          formatPolicy(Policies.requireOrganization(organization.getSuccessorId())));
    }
    organization
        .getRevokedTlsKeysList()
        .forEach(hash -> putValue(prefix + " tls_key " + formatBytes(hash), "revoked"));
    for (int number = 0; number < organization.getEncryptionKeysCount(); number++) {
      putValue(
          prefix + " encryption_key " + number,
          formatBytes(organization.getEncryptionKeys(number)));
    }
    putValue(prefix + " recovery_key", formatBytes(organization.getRecoveryKey()));
    putValue(
        prefix + " tls_roots",
        organization.getTlsRootsList().stream()
            .map(root -> Hash.compute(HashDomain.CONFIGURATION, root).toHex())
            .toList());
  }

  private void putCommodity(CommodityEntry entry) {
    putValue(
        "commodity " + entry.getName(),
        entry.getPoundsPerBushel()
            + " pounds per bushel, base moisture "
            + BigDecimal.valueOf(entry.getBaseMoistureBasisPoints(), 2)
            + "%"
            + (entry.getIsRetired() ? ", retired" : ""));
  }

  private void putNode(String role, NodeDefinition node) {
    putValue(
        role + " " + node.getName(),
        String.format(
            Locale.ROOT,
            "ID %d, of %s, at %s:%d, site '%s'",
            node.getId(),
            formatPolicy(Policies.requireOrganization(node.getOrganizationId())),
            node.getHost(),
            node.getPort(),
            node.getSite()));
    putValue(role + " " + node.getName() + " signing_key", formatBytes(node.getSigningKey()));
  }

  private void putContract(ContractDefinition contract) {
    String prefix = "contract " + contract.getName();
    putValue(
        prefix,
        String.format(
            Locale.ROOT,
            "ID %d, version %d, code %s",
            contract.getId(),
            contract.getVersion(),
            contract.getCodeHash().isEmpty() ? "bundled" : formatBytes(contract.getCodeHash())));
    putValue(prefix + " policy", formatPolicy(contract.getPolicy()));
    contract
        .getGuardRulesList()
        .forEach(
            rule ->
                putValue(
                    prefix + " guard_rule " + rule.getKeyType(),
                    "segments " + rule.getOrganizationSegmentsList()));
    for (int index = 0; index < contract.getFunctionsCount(); index++) {
      FunctionDefinition function = contract.getFunctions(index);
      putValue(
          prefix + (function.getIsQuery() ? " query " : " function ") + function.getName(),
          "ID "
              + index
              + ", parameters "
              + function.getParameterNamesList()
              + formatSecretParameters(function)
              + (function.getAllowsSuspended() ? ", also for suspended members" : ""));
    }
  }

  private static String formatSecretParameters(FunctionDefinition function) {
    List<String> names =
        function.getSecretParametersList().stream()
            .map(
                index ->
                    index >= 0 && index < function.getParameterNamesCount()
                        ? function.getParameterNames(index)
                        : "#" + index)
            .toList();
    return names.isEmpty() ? "" : ", secret " + names;
  }

  private String formatPolicy(Policy policy) {
    return PolicyText.format(policy, configuration.getOrganizationsList());
  }

  private void putValue(String name, Object value) {
    values.put(escapeText(name), escapeText(value.toString()));
  }

  /** A host, site or role is another member's text, and could hold terminal control characters. */
  public static String escapeText(String text) {
    return TextFormat.escapeBytes(ByteString.copyFromUtf8(text)).replace("\\'", "'");
  }

  public static String formatBytes(ByteString bytes) {
    return bytes.isEmpty() ? "none" : HexFormat.of().formatHex(bytes.toByteArray());
  }
}
