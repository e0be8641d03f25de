package org.wuhollow.governance;

import com.google.protobuf.ByteString;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.wuhollow.contract.CommodityDefinition;
import org.wuhollow.core.config.EncryptionRules;
import org.wuhollow.core.config.PolicyText;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.peer.contract.OrganizationDirectories;
import org.wuhollow.protocol.CommodityEntry;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.Policy;

/**
 * Checks the values that validation never reads as strictly as the code that uses them. Proposers
 * and signers apply these checks. They are no rule of the ledger, so earlier updates stay valid,
 * and nodes confine a bad value to the node or organization that has it.
 */
final class ValueChecks {
  private static final Pattern ROLE = Pattern.compile("[a-z][a-z0-9_-]{0,31}");
  private static final Pattern SITE = Pattern.compile("\\P{Cc}{0,64}");

  private ValueChecks() {}

  /** Checks only what differs from {@code current}, so that an old bad value blocks no update. */
  static void checkNewValues(Configuration current, Configuration next) {
    checkIgnoredEncryption(current, next);
    checkIgnoredDisputeFields(current, next);
    checkIgnoredCommodities(current, next);
    checkNewPolicies(current, next);
    List<NodeDefinition> nodes = new ArrayList<>(next.getOrderersList());
    nodes.addAll(next.getPeersList());
    nodes.removeAll(Set.copyOf(current.getOrderersList()));
    nodes.removeAll(Set.copyOf(current.getPeersList()));
    for (NodeDefinition node : nodes) {
      var _ = new Endpoint(node.getHost(), node.getPort());
      requireMatch("the site of " + node.getName(), node.getSite(), SITE);
    }
    for (Organization member : next.getOrganizationsList()) {
      Organization old =
          current.getOrganizationsList().stream()
              .filter(candidate -> candidate.getId() == member.getId())
              .findFirst()
              .orElse(Organization.getDefaultInstance());
      // Signers and approval files are selected by name.
      if (current.getOrganizationsList().stream()
          .anyMatch(
              other ->
                  other.getName().equals(member.getName()) && other.getId() != member.getId())) {
        throw new IllegalArgumentException(
            "another member has the name "
                + member.getName()
                + "; remove it, and reuse its name in a later proposal");
      }
      member.getRolesList().stream()
          .filter(role -> !old.getRolesList().contains(role))
          .forEach(role -> requireMatch("a role of " + member.getName(), role, ROLE));
      if (!member.getTlsRootsList().equals(old.getTlsRootsList()) || old.getId() == 0) {
        checkTlsRoots(member);
      }
    }
  }

  private static void checkNewPolicies(Configuration current, Configuration next) {
    List<Policy> policies = listPolicies(next);
    // An earlier release can have approved such a policy, so its upgrade must replace that.
    if (next.getRulesVersion() == current.getRulesVersion()) {
      policies.removeAll(listPolicies(current));
    }
    policies.forEach(policy -> collectNamedMembers(policy, next));
  }

  private static List<Policy> listPolicies(Configuration configuration) {
    List<Policy> policies = new ArrayList<>(List.of(configuration.getGovernancePolicy()));
    configuration.getContractsList().forEach(contract -> policies.add(contract.getPolicy()));
    return policies;
  }

  /** Validators evaluate each term alone, so a member that two terms name would count twice. */
  private static Set<Integer> collectNamedMembers(Policy policy, Configuration configuration) {
    if (policy.hasOrganizationId()) {
      return Set.of(policy.getOrganizationId());
    }
    Set<Integer> ids = new HashSet<>();
    for (Policy term : policy.getThreshold().getPoliciesList()) {
      for (int id : collectNamedMembers(term, configuration)) {
        if (!ids.add(id) && policy.getThreshold().getCount() > 1) {
          List<Organization> members = configuration.getOrganizationsList();
          throw new IllegalArgumentException(
              "%s names %s in two terms, so that one signer would count twice; list the permitted combinations with OR and AND instead"
                  .formatted(
                      PolicyText.format(policy, members),
                      PolicyText.format(
                          Policy.newBuilder().setOrganizationId(id).build(), members)));
        }
      }
    }
    return ids;
  }

  /** Under earlier rules, an argument would be public although its parameter is shown as secret. */
  private static void checkIgnoredEncryption(Configuration current, Configuration next) {
    boolean hasNewValue =
        next.getContractsList().stream()
                .anyMatch(
                    contract ->
                        EncryptionRules.hasSecretParameters(contract)
                            && !current.getContractsList().contains(contract))
            || next.getOrganizationsList().stream()
                .anyMatch(
                    member ->
                        member.getEncryptionKeysCount() > 0
                            && !current.getOrganizationsList().contains(member));
    if (hasNewValue && !EncryptionRules.areActive(next)) {
      throw new IllegalArgumentException(
          "encryption keys and secret parameters need rules version "
              + RulesFeature.SECRETS.getRulesVersion()
              + "; first approve 'wuhollow config propose upgrade'");
    }
  }

  /** Earlier rules ignore these fields, and signers with the previous release cannot see them. */
  private static void checkIgnoredDisputeFields(Configuration current, Configuration next) {
    boolean hasNewValue =
        next.getLimits().getMinGracePeriodSeconds()
                != current.getLimits().getMinGracePeriodSeconds()
            || next.getLimits().getMinDisputePeriodSeconds()
                != current.getLimits().getMinDisputePeriodSeconds()
            || next.getContractsList().stream()
                .filter(contract -> !current.getContractsList().contains(contract))
                .flatMap(contract -> contract.getFunctionsList().stream())
                .anyMatch(FunctionDefinition::getAllowsSuspended);
    if (hasNewValue && !RulesFeature.OVERRIDABLE_GUARDS.isActiveUnder(next.getRulesVersion())) {
      throw new IllegalArgumentException(
          "minimum periods and functions for suspended members need rules version "
              + RulesFeature.OVERRIDABLE_GUARDS.getRulesVersion()
              + "; first approve 'wuhollow config propose upgrade'");
    }
  }

  /** Signers must not approve a value that contracts would not see. */
  private static void checkIgnoredCommodities(Configuration current, Configuration next) {
    List<CommodityDefinition> table = OrganizationDirectories.listCommodities(next);
    for (CommodityEntry entry : next.getCommoditiesList()) {
      if (current.getCommoditiesList().contains(entry)) {
        continue;
      }
      if (!RulesFeature.COMMODITIES.isActiveUnder(next.getRulesVersion())) {
        throw new IllegalArgumentException(
            "commodities need rules version "
                + RulesFeature.COMMODITIES.getRulesVersion()
                + "; first approve 'wuhollow config propose upgrade'");
      }
      for (CommodityDefinition row : table) {
        if (row.name().equals(entry.getName())
            && row.poundsPerBushel() != entry.getPoundsPerBushel()) {
          throw new IllegalArgumentException(
              String.format(
                  Locale.ROOT,
                  "commodity %s must keep its %d pounds per bushel; retire it, and add one of another name",
                  row.name(),
                  row.poundsPerBushel()));
        }
      }
    }
  }

  private static void checkTlsRoots(Organization member) {
    if (member.getTlsRootsCount() == 0) {
      throw new IllegalArgumentException(member.getName() + " has no TLS root");
    }
    for (ByteString root : member.getTlsRootsList()) {
      try {
        var _ = CertificateFactory.getInstance("X.509").generateCertificate(root.newInput());
      } catch (CertificateException e) {
        throw new IllegalArgumentException(
            "a TLS root of " + member.getName() + " is not an X.509 certificate: " + e.getMessage(),
            e);
      }
    }
  }

  private static void requireMatch(String description, String value, Pattern pattern) {
    if (!pattern.matcher(value).matches()) {
      throw new IllegalArgumentException(
          description
              + " is '"
              + ConfigurationText.escapeText(value)
              + "', which does not match "
              + pattern);
    }
  }
}
