package org.wuhollow.governance;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.CommodityDefinition;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.core.config.EncryptionRules;
import org.wuhollow.core.config.PolicyText;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.node.NodeRole;
import org.wuhollow.peer.contract.ContractDefinitions;
import org.wuhollow.peer.contract.OrganizationDirectories;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.Suspension;
import org.wuhollow.transport.TlsCredential;

/**
 * Edits a configuration by names. The result is validated when it becomes a genesis or an update.
 */
public final class ConfigurationDraft {
  private final Configuration.Builder builder;

  public ConfigurationDraft(Configuration base) {
    this.builder = base.toBuilder();
  }

  /** For changes that need no method here. */
  public Configuration.Builder getBuilder() {
    return builder;
  }

  public Configuration build() {
    return builder.build();
  }

  public void addOrganization(MemberBundle bundle) {
    int id = builder.getNextOrganizationId();
    builder.addOrganizations(createEntry(bundle, id)).setNextOrganizationId(id + 1);
    bundle.nodes().forEach(node -> addNode(bundle.name(), node));
  }

  private Organization createEntry(MemberBundle bundle, int id) {
    Organization entry = bundle.toOrganization(id);
    return EncryptionRules.areActive(builder)
        ? entry
        : entry.toBuilder().clearEncryptionKeys().build();
  }

  /** Lists the key under which values are encrypted for the organization from now on. */
  public void addEncryptionKey(String name, ByteString publicKey) {
    requireEncryptionRules();
    getOrganization(name).addEncryptionKeys(publicKey);
  }

  /** Throws unless the draft can list encryption keys. */
  public void requireEncryptionRules() {
    requireFeature(RulesFeature.SECRETS);
  }

  /** Also removes its nodes. */
  public void removeOrganization(String name) {
    int id = getOrganization(name).getId();
    removeNodes(node -> node.getOrganizationId() == id);
    endSuspension(name);
    builder.removeOrganizations(
        builder.getOrganizationsList().stream().map(Organization::getId).toList().indexOf(id));
  }

  public void suspendOrganization(String name, boolean mayTransact) {
    requireFeature(RulesFeature.SUSPENSIONS);
    endSuspension(name);
    builder
        .addSuspensionsBuilder()
        .setOrganizationId(getOrganization(name).getId())
        .setMayTransact(mayTransact);
  }

  public void endSuspension(String name) {
    int id = getOrganization(name).getId();
    List<Suspension> others =
        builder.getSuspensionsList().stream()
            .filter(entry -> entry.getOrganizationId() != id)
            .toList();
    builder.clearSuspensions().addAllSuspensions(others);
  }

  public void setSuccessor(String name, @Nullable String successorName) {
    requireFeature(RulesFeature.SUSPENSIONS);
    if (name.equals(successorName)) {
      throw new IllegalArgumentException(name + " cannot be its own successor");
    }
    getOrganization(name)
        .setSuccessorId(successorName == null ? 0 : getOrganization(successorName).getId());
  }

  private void requireFeature(RulesFeature feature) {
    int version = feature.getRulesVersion();
    if (builder.getRulesVersion() < version) {
      throw new IllegalArgumentException(
          "this change needs rules version "
              + version
              + "; first approve 'wuhollow config propose upgrade'");
    }
  }

  /**
   * Replaces the keys of the bundle's organization. It keeps its roles, its nodes, and its earlier
   * encryption keys.
   */
  public void replaceKeys(MemberBundle bundle) {
    Organization replacement = createEntry(bundle, 0);
    getOrganization(bundle.name())
        .setRecoveryKey(replacement.getRecoveryKey())
        .addAllEncryptionKeys(replacement.getEncryptionKeysList())
        .clearAdminKeys()
        .addAllAdminKeys(replacement.getAdminKeysList())
        .clearTlsRoots()
        .addAllTlsRoots(replacement.getTlsRootsList());
  }

  public void revokeCredential(TlsCredential credential) {
    requireFeature(RulesFeature.CERTIFICATE_REVOCATION);
    if (credential.certificate().getBasicConstraints() >= 0) {
      throw new IllegalArgumentException(
          "the certificate is a TLS root; propose 'rotate-keys --tls-root' and then 'retire-tls-roots'");
    }
    getOrganization(credential.getOrganizationName())
        .addRevokedTlsKeys(TlsCredential.computeKeyHash(credential.certificate()));
  }

  public Organization.Builder getOrganization(String name) {
    return findByName(
        "organization", name, builder.getOrganizationsBuilderList(), Organization.Builder::getName);
  }

  public void addNode(String organizationName, MemberBundle.Node node) {
    NodeDefinition definition =
        node.toDefinition(builder.getNextNodeId(), getOrganization(organizationName).getId());
    builder.setNextNodeId(definition.getId() + 1);
    if (node.role() == NodeRole.ORDERER) {
      builder.addOrderers(definition);
    } else {
      builder.addPeers(definition);
    }
  }

  public void removeNode(String name) {
    int id = getNode(name).getId();
    removeNodes(node -> node.getId() == id);
  }

  public NodeDefinition.Builder getNode(String name) {
    return findByName(
        "node",
        name,
        Stream.concat(
                builder.getOrderersBuilderList().stream(), builder.getPeersBuilderList().stream())
            .toList(),
        NodeDefinition.Builder::getName);
  }

  public void setLimit(String name, String value) {
    FieldDescriptor field =
        findByName("limit", name, Limits.getDescriptor().getFields(), FieldDescriptor::getName);
    if (!String.valueOf(value).matches("[0-9]{1,9}")) {
      throw new IllegalArgumentException(
          "limit %s is '%s', not an integer of up to 9 digits".formatted(name, value));
    }
    builder.getLimitsBuilder().setField(field, Integer.parseInt(value));
  }

  /** Adds or changes a commodity. A null argument keeps the value of an existing one. */
  public void putCommodity(
      String name,
      @Nullable Integer poundsPerBushel,
      @Nullable BigDecimal baseMoisturePercent,
      boolean isRetired) {
    requireFeature(RulesFeature.COMMODITIES);
    Optional<CommodityDefinition> current =
        OrganizationDirectories.listCommodities(builder.build()).stream()
            .filter(row -> row.name().equals(name))
            .findFirst();
    if (current.isEmpty() && (poundsPerBushel == null || baseMoisturePercent == null)) {
      throw new IllegalArgumentException(
          "commodity " + name + " is new, so it needs its pounds per bushel and its base moisture");
    }
    builder.getCommoditiesBuilderList().stream()
        .filter(entry -> entry.getName().equals(name))
        .findFirst()
        .orElseGet(builder::addCommoditiesBuilder)
        .setName(name)
        .setPoundsPerBushel(
            poundsPerBushel == null ? current.orElseThrow().poundsPerBushel() : poundsPerBushel)
        .setBaseMoistureBasisPoints(
            baseMoisturePercent == null
                ? current.orElseThrow().baseMoistureBasisPoints()
                : convertToBasisPoints(baseMoisturePercent))
        .setIsRetired(isRetired);
  }

  private static int convertToBasisPoints(BigDecimal percent) {
    try {
      return percent.movePointRight(2).intValueExact();
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException(
          "the base moisture is " + percent + ", not a percentage with up to 2 decimals", e);
    }
  }

  public void setGovernancePolicy(String policy) {
    builder.setGovernancePolicy(PolicyText.parse(policy, builder.getOrganizationsList()));
  }

  /** An upgrade keeps the contract's ID, and the policy that the members have set. */
  public void putContract(ContractDescriptor descriptor, ByteString codeHash) {
    int maxId = 0;
    for (int index = 0; index < builder.getContractsCount(); index++) {
      ContractDefinition current = builder.getContracts(index);
      if (current.getName().equals(descriptor.name())) {
        // The JAR's policy can name a former member.
        var upgrade =
            new ContractDescriptor(
                descriptor.name(),
                descriptor.version(),
                "Majority()",
                descriptor.guardRules(),
                descriptor.functions());
        builder.setContracts(
            index,
            defineContract(current.getId(), upgrade, codeHash).setPolicy(current.getPolicy()));
        return;
      }
      maxId = Math.max(maxId, current.getId());
    }
    builder.addContracts(defineContract(maxId + 1, descriptor, codeHash));
  }

  private ContractDefinition.Builder defineContract(
      int id, ContractDescriptor descriptor, ByteString codeHash) {
    return ContractDefinitions.create(id, descriptor, builder.getOrganizationsList()).toBuilder()
        .setCodeHash(codeHash);
  }

  public void setContractPolicy(String contractName, String policy) {
    findByName(
            "contract",
            contractName,
            builder.getContractsBuilderList(),
            ContractDefinition.Builder::getName)
        .setPolicy(PolicyText.parse(String.valueOf(policy), builder.getOrganizationsList()));
  }

  private void removeNodes(Predicate<NodeDefinition> isRemoved) {
    List<NodeDefinition> orderers =
        builder.getOrderersList().stream().filter(isRemoved.negate()).toList();
    List<NodeDefinition> peers =
        builder.getPeersList().stream().filter(isRemoved.negate()).toList();
    builder.clearOrderers().addAllOrderers(orderers).clearPeers().addAllPeers(peers);
  }

  private static <T> T findByName(
      String kind, String name, List<T> items, Function<T, String> getName) {
    return items.stream()
        .filter(item -> getName.apply(item).equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "no %s is named '%s'; the names are %s"
                        .formatted(
                            kind,
                            name,
                            items.stream().map(getName).collect(Collectors.joining(", ")))));
  }
}
