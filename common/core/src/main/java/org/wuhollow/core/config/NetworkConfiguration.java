package org.wuhollow.core.config;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ConfigurationUpdate;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.Policy;
import org.wuhollow.protocol.SignedConfigurationUpdate;

/** A validated configuration of one network, indexed for look-up. Immutable. */
public final class NetworkConfiguration {
  /**
   * The ID of no member. As a derived guard or a required organization, it stands for a majority of
   * the members. Among a key's stored guards, it makes all guards of that key overridable.
   */
  public static final int MAJORITY_ID = Integer.MAX_VALUE;

  public static final int GENESIS_FORMAT_VERSION = 1;
  public static final int RULES_VERSION = 5;

  /** That of release 0.3.0. Blocks of earlier versions are validated, but not endorsed. */
  public static final int MIN_ENDORSED_RULES_VERSION = 3;

  public static final int MAX_ORDERERS = 64;
  public static final String RAFT = "raft";
  public static final String BFT = "bft";
  private static final int CONTRACT_ID_COUNT = 256;

  /** The updates since the genesis, latest first. Successive configurations share the list. */
  private record UpdateLink(
      SignedConfigurationUpdate update,
      long membersVersion,
      long secrecyVersion,
      int earlierMaxTransactionBytes,
      int highestMaxTransactionBytes,
      @Nullable UpdateLink previous) {}

  private final Genesis genesis;
  private final @Nullable UpdateLink lastUpdate;
  private final ByteString genesisBytes;
  private final Hash networkId;
  private final Hash hash;
  private final Configuration message;
  private final Suspensions suspensions;
  private final Map<Integer, Organization> organizationsById = new HashMap<>();
  private final Map<String, Organization> organizationsByName = new HashMap<>();
  private final Map<Integer, NodeDefinition> peersById = new HashMap<>();
  private final Map<Integer, NodeDefinition> orderersById = new HashMap<>();
  private final Map<String, NodeDefinition> nodesByName = new HashMap<>();
  private final Map<Integer, List<NodeDefinition>> peersByOrganization;
  private final Map<Integer, VerifyingKey> nodeKeys = new HashMap<>();
  private final @Nullable ContractDefinition[] contractsById =
      new ContractDefinition[CONTRACT_ID_COUNT];
  private final Map<String, ContractDefinition> contractsByName = new HashMap<>();
  private final @Nullable GuardRules[] guardRules = new GuardRules[CONTRACT_ID_COUNT];

  /** By organization ID. Null until its first use, which parses all updates. */
  private volatile @Nullable Map<Integer, List<ByteString>> lastEncryptionKeys;

  private NetworkConfiguration(
      Genesis genesis,
      ByteString genesisBytes,
      Hash networkId,
      Hash hash,
      Configuration message,
      @Nullable UpdateLink lastUpdate) {
    this.lastUpdate = lastUpdate;
    this.genesis = genesis;
    this.genesisBytes = genesisBytes;
    this.networkId = networkId;
    this.hash = hash;
    this.message = message;
    this.suspensions = new Suspensions(message);
    for (Organization organization : message.getOrganizationsList()) {
      organizationsById.put(organization.getId(), organization);
      organizationsByName.put(organization.getName(), organization);
    }
    message.getPeersList().forEach(peer -> indexNode(peer, peersById));
    message.getOrderersList().forEach(orderer -> indexNode(orderer, orderersById));
    peersByOrganization =
        message.getPeersList().stream()
            .collect(
                Collectors.groupingBy(
                    NodeDefinition::getOrganizationId, Collectors.toUnmodifiableList()));
    for (ContractDefinition contract : message.getContractsList()) {
      contractsById[contract.getId()] = contract;
      contractsByName.put(contract.getName(), contract);
      guardRules[contract.getId()] = new GuardRules(contract.getGuardRulesList());
    }
  }

  /** Throws {@link ConfigurationException} or {@link UnsupportedVersionException}. */
  public static NetworkConfiguration fromGenesis(ByteString genesisBytes) {
    Genesis genesis;
    try {
      genesis = Genesis.parseFrom(genesisBytes);
    } catch (InvalidProtocolBufferException e) {
      throw new ConfigurationException(
          "the genesis is damaged or is not a genesis: " + e.getMessage());
    }
    ConfigurationException.require(
        genesis.getFormatVersion() != 0, "the genesis is empty or is not a genesis");
    if (genesis.getFormatVersion() != GENESIS_FORMAT_VERSION) {
      throw new UnsupportedVersionException(
          "the genesis format_version", genesis.getFormatVersion(), GENESIS_FORMAT_VERSION);
    }
    Configuration configuration = genesis.getConfiguration();
    requireSupportedRules(configuration);
    ConfigurationException.require(
        configuration.getNumber() == 0,
        "the genesis has configuration number %d, not 0",
        configuration.getNumber());
    ConfigurationValidator.validate(configuration);
    Hash networkId = Hash.compute(HashDomain.GENESIS, genesisBytes);
    return new NetworkConfiguration(
        genesis, genesisBytes, networkId, networkId, configuration, null);
  }

  /**
   * Returns the configuration that {@code update} installs. Orderers, peers and clients all use
   * this function.
   *
   * @throws ConfigurationException if the update is refused
   * @throws UnsupportedVersionException if it is approved but needs a later release
   */
  public NetworkConfiguration applyUpdate(SignedConfigurationUpdate update) {
    Configuration next = UpdateRules.check(this, update);
    boolean changesMembers =
        RulesFeature.MEMBERS_VERSION.isActiveUnder(next.getRulesVersion())
            && !next.getOrganizationsList().equals(getOrganizations());
    return new NetworkConfiguration(
        genesis,
        genesisBytes,
        networkId,
        Hash.compute(HashDomain.CONFIGURATION, update.getUpdate()),
        next,
        new UpdateLink(
            update,
            changesMembers ? next.getNumber() : getMembersVersion(),
            EncryptionRules.restrictsReaders(message, next)
                ? next.getNumber()
                : getSecrecyVersion(),
            !hasFeature(RulesFeature.OVERSIZED_CANCELLATIONS)
                ? 0
                : Math.max(getEarlierMaxTransactionBytes(), getLimits().getMaxTransactionBytes()),
            getMaxRepeatBytes(),
            lastUpdate));
  }

  public NetworkConfiguration applyUpdates(List<SignedConfigurationUpdate> updates) {
    NetworkConfiguration result = this;
    for (SignedConfigurationUpdate update : updates) {
      result = result.applyUpdate(update);
    }
    return result;
  }

  /**
   * Returns the number of the last configuration of rules version 3 or later that added, removed or
   * changed an organization, or 0.
   */
  public long getMembersVersion() {
    return lastUpdate == null ? 0 : lastUpdate.membersVersion();
  }

  /**
   * Returns the number of the last configuration that made a parameter secret or rotated an
   * encryption key, or 0. A bundle of an earlier configuration must not be ordered: blocks keep
   * invalid transactions, so it would show the values of operations that commit after the update.
   */
  public long getSecrecyVersion() {
    return lastUpdate == null ? 0 : lastUpdate.secrecyVersion();
  }

  /** Returns the configuration with {@code number}, which is this one or precedes it. */
  public NetworkConfiguration rewindTo(long number) {
    if (number == getNumber()) {
      return this;
    }
    UpdateLink link = lastUpdate;
    for (long current = getNumber(); link != null && current > number; current--) {
      link = link.previous();
    }
    if (link == null) {
      return new NetworkConfiguration(
          genesis, genesisBytes, networkId, networkId, genesis.getConfiguration(), null);
    }
    return new NetworkConfiguration(
        genesis,
        genesisBytes,
        networkId,
        Hash.compute(HashDomain.CONFIGURATION, link.update().getUpdate()),
        parseConfiguration(link.update()),
        link);
  }

  /** Returns the names of all present and former members. */
  public List<String> listAllOrganizationNames() {
    return streamAllOrganizations().map(Organization::getName).distinct().toList();
  }

  /** Returns {@link #getLastOrganizationName} of each former member. */
  public List<String> listFormerOrganizationNames() {
    return listFormerOrganizationIds().stream().map(this::getLastOrganizationName).toList();
  }

  public List<Integer> listFormerOrganizationIds() {
    return streamAllOrganizations()
        .map(Organization::getId)
        .distinct()
        .filter(id -> findOrganization(id) == null)
        .toList();
  }

  /**
   * Like {@link #getOrganizationName}, but parses the earlier updates to name a former member.
   * Returns the decimal ID if a later member has taken the name.
   */
  public String getLastOrganizationName(int id) {
    if (findOrganization(id) != null) {
      return getOrganizationName(id);
    }
    List<Organization> organizations = streamAllOrganizations().toList();
    String name =
        organizations.stream()
            .filter(organization -> organization.getId() == id)
            .map(Organization::getName)
            .reduce(getOrganizationName(id), (earlier, later) -> later);
    boolean isTaken =
        organizations.stream()
            .anyMatch(other -> other.getId() > id && other.getName().equals(name));
    return isTaken ? Integer.toString(id) : name;
  }

  /** Returns the public encryption keys of a present or former member, by key number. */
  public List<ByteString> getEncryptionKeys(int organizationId) {
    Organization member = findOrganization(organizationId);
    if (member != null) {
      return EncryptionRules.areActive(message) ? member.getEncryptionKeysList() : List.of();
    }
    Map<Integer, List<ByteString>> keys = lastEncryptionKeys;
    if (keys == null) {
      keys =
          streamAllConfigurations()
              .filter(EncryptionRules::areActive)
              .flatMap(configuration -> configuration.getOrganizationsList().stream())
              .collect(
                  Collectors.toMap(
                      Organization::getId,
                      Organization::getEncryptionKeysList,
                      (earlier, later) -> later));
      lastEncryptionKeys = keys;
    }
    return keys.getOrDefault(organizationId, List.of());
  }

  /** Returns every definition of a present or former peer or orderer. */
  public List<NodeDefinition> listAllNodes() {
    return streamAllConfigurations()
        .flatMap(configuration -> ConfigurationValidator.getNodes(configuration).stream())
        .distinct()
        .toList();
  }

  /** Returns whether {@code node} has the name of a former node of its organization. */
  public boolean isNameReused(NodeDefinition node) {
    return listAllNodes().stream()
        .anyMatch(
            other ->
                other.getName().equals(node.getName())
                    && other.getOrganizationId() == node.getOrganizationId()
                    && !other.getSigningKey().equals(node.getSigningKey()));
  }

  private Stream<Organization> streamAllOrganizations() {
    return streamAllConfigurations()
        .flatMap(configuration -> configuration.getOrganizationsList().stream());
  }

  Stream<Configuration> streamAllConfigurations() {
    return Stream.concat(
        Stream.of(genesis.getConfiguration()),
        listUpdates().stream().map(NetworkConfiguration::parseConfiguration));
  }

  private static Configuration parseConfiguration(SignedConfigurationUpdate applied) {
    try {
      return ConfigurationUpdate.parseFrom(applied.getUpdate()).getConfiguration();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("an applied update is malformed", e);
    }
  }

  /** Returns the updates that lead from the genesis to this configuration. */
  public List<SignedConfigurationUpdate> listUpdates() {
    List<SignedConfigurationUpdate> updates = new ArrayList<>();
    for (UpdateLink link = lastUpdate; link != null; link = link.previous()) {
      updates.add(link.update());
    }
    return updates.reversed();
  }

  /** Returns whether {@code updates}, which start at the genesis, end at or pass through here. */
  public boolean isReachedBy(List<SignedConfigurationUpdate> updates) {
    return lastUpdate == null
        || (updates.size() >= getNumber()
            && updates
                .get((int) getNumber() - 1)
                .getUpdate()
                .equals(lastUpdate.update().getUpdate()));
  }

  /** As {@link #applyUpdate(SignedConfigurationUpdate)}, for a configuration block's payload. */
  public NetworkConfiguration applyUpdate(ByteString signedUpdateBytes) {
    try {
      return applyUpdate(SignedConfigurationUpdate.parseFrom(signedUpdateBytes));
    } catch (InvalidProtocolBufferException e) {
      throw new ConfigurationException("the signed update is malformed: " + e.getMessage());
    }
  }

  public static void requireSupportedRules(Configuration configuration) {
    ConfigurationException.require(
        configuration.getRulesVersion() > 0,
        "rules_version is %d, but must be at least 1",
        configuration.getRulesVersion());
    if (configuration.getRulesVersion() > RULES_VERSION) {
      throw new UnsupportedVersionException(
          "rules_version of configuration " + configuration.getNumber(),
          configuration.getRulesVersion(),
          RULES_VERSION);
    }
  }

  public int getRulesVersion() {
    return getMessage().getRulesVersion();
  }

  public boolean hasFeature(RulesFeature feature) {
    return feature.isActiveUnder(getRulesVersion());
  }

  public Genesis getGenesis() {
    return genesis;
  }

  /** Returns the bytes whose hash is the network ID. */
  public ByteString getGenesisBytes() {
    return genesisBytes;
  }

  public Hash getNetworkId() {
    return networkId;
  }

  public Hash getHash() {
    return hash;
  }

  public long getNumber() {
    return message.getNumber();
  }

  public Configuration getMessage() {
    return message;
  }

  public Limits getLimits() {
    return message.getLimits();
  }

  /**
   * Returns the size limit of a bundle with {@code transactionCount} transactions. A cancellation
   * repeats its proposal, so a single one must fit after any update that lowers the limits.
   */
  public int getMaxBundleBytes(long transactionCount) {
    return Math.max(
        getLimits().getMaxBundleBytes(),
        transactionCount == 1 ? 2 * getEarlierMaxTransactionBytes() : 0);
  }

  /** Returns the size limit of a batch or block, which any one bundle and its framing satisfy. */
  public int getMaxBlockBytes(long transactionCount) {
    return Math.max(getLimits().getMaxBlockBytes(), 2 * getMaxBundleBytes(transactionCount));
  }

  /**
   * Returns the size limit of a proposal for the look-up of its reference, whose holder can have
   * committed under any earlier configuration, of any rules version.
   */
  public int getMaxRepeatBytes() {
    return Math.max(
        getLimits().getMaxTransactionBytes(),
        lastUpdate == null ? 0 : lastUpdate.highestMaxTransactionBytes());
  }

  /** Returns the highest limit of an earlier configuration of rules version 3 or later, or 0. */
  private int getEarlierMaxTransactionBytes() {
    return lastUpdate == null ? 0 : lastUpdate.earlierMaxTransactionBytes();
  }

  public List<Organization> getOrganizations() {
    return message.getOrganizationsList();
  }

  public @Nullable Organization findOrganization(int id) {
    return organizationsById.get(id);
  }

  public @Nullable Organization findOrganization(String name) {
    return organizationsByName.get(name);
  }

  /** Returns the name, or a description by ID of an organization that is not a member. */
  public String getOrganizationName(int id) {
    if (id == MAJORITY_ID) {
      return "a majority of the members";
    }
    Organization organization = findOrganization(id);
    return organization == null ? "organization #" + id : organization.getName();
  }

  public List<NodeDefinition> getOrderers() {
    return message.getOrderersList();
  }

  public List<NodeDefinition> getPeers() {
    return message.getPeersList();
  }

  public List<NodeDefinition> getPeers(int organizationId) {
    return peersByOrganization.getOrDefault(organizationId, List.of());
  }

  public @Nullable NodeDefinition findPeer(int nodeId) {
    return peersById.get(nodeId);
  }

  public @Nullable NodeDefinition findOrderer(int nodeId) {
    return orderersById.get(nodeId);
  }

  public @Nullable NodeDefinition findNode(String name) {
    return nodesByName.get(name);
  }

  /** Returns the key of a peer or orderer of this configuration. */
  public VerifyingKey getNodeKey(int nodeId) {
    return Objects.requireNonNull(nodeKeys.get(nodeId), "nodeId is not in the configuration");
  }

  public List<ContractDefinition> getContracts() {
    return message.getContractsList();
  }

  public @Nullable ContractDefinition findContract(int id) {
    return id >= 0 && id < CONTRACT_ID_COUNT ? contractsById[id] : null;
  }

  public @Nullable ContractDefinition findContract(String name) {
    return contractsByName.get(name);
  }

  /** Returns {@code #} and the ID for an unknown contract. */
  public String getContractName(int contractId) {
    ContractDefinition contract = findContract(contractId);
    return contract == null ? "#" + contractId : contract.getName();
  }

  public GuardRules getGuardRules(int contractId) {
    return Objects.requireNonNull(guardRules[contractId], "contractId is not in the configuration");
  }

  /** Returns false if a suspension bars the member from calling the function. */
  public boolean mayTransact(int organizationId, int contractId, int functionId) {
    if (suspensions.mayTransact(organizationId, contractId)) {
      return true;
    }
    ContractDefinition contract = findContract(contractId);
    return hasFeature(RulesFeature.OVERRIDABLE_GUARDS)
        && contract != null
        && functionId < contract.getFunctionsCount()
        && contract.getFunctions(functionId).getAllowsSuspended();
  }

  /**
   * Returns the lowest ID of {@code required} that {@code signers} lacks, or else that of {@code
   * overridable} unless they are a majority, or else 0.
   */
  public int findMissingEndorser(
      OrganizationSet required, OrganizationSet overridable, OrganizationSet signers) {
    int missingId = signers.findMissing(required);
    if (missingId != 0 && missingId != MAJORITY_ID) {
      return missingId;
    }
    missingId = missingId != 0 ? missingId : signers.findMissing(overridable);
    return missingId == 0 || isMajority(signers) ? 0 : missingId;
  }

  /** Unlike in a policy, a suspension does not lower the number of signers that this takes. */
  private boolean isMajority(OrganizationSet signers) {
    return hasFeature(RulesFeature.OVERRIDABLE_GUARDS)
        && 2 * signers.toList().stream().filter(id -> !suspensions.isSuspended(id)).count()
            > message.getOrganizationsCount();
  }

  public OrganizationSet getActiveOrganizationIds() {
    return OrganizationSet.copyOf(
        getOrganizations().stream()
            .map(Organization::getId)
            .filter(id -> !suspensions.isSuspended(id))
            .toList());
  }

  /** Suspended members count neither as signers nor toward a majority. */
  public boolean isSatisfied(Policy policy, OrganizationSet signers) {
    return suspensions.isSatisfied(policy, signers, message.getOrganizationsCount());
  }

  public boolean isByzantine() {
    return message.getOrderingPlugin().equals(BFT);
  }

  /** Returns f, the number of orderers that may fail. */
  public int getMaxFaultyOrderers() {
    return getMaxFaultyOrderers(message);
  }

  static int getMaxFaultyOrderers(Configuration configuration) {
    return (configuration.getOrderersCount() - 1)
        / (configuration.getOrderingPlugin().equals(BFT) ? 3 : 2);
  }

  /** Returns the least size at which any two sets of orderers share a truthful one. */
  public int getOrdererQuorum() {
    return getOrdererQuorum(message);
  }

  static int getOrdererQuorum(Configuration configuration) {
    return (configuration.getOrderersCount() + getMaxLyingOrderers(configuration)) / 2 + 1;
  }

  /**
   * Returns how many orderers sign a header. Under bft it is a quorum, since the liars that a
   * later, larger set tolerates can be more than f of this one.
   */
  public int getHeaderQuorum() {
    return message.getOrderingPlugin().equals(BFT) ? getOrdererQuorum() : 1;
  }

  /** Returns how many signatures a valid header has at least: f + 1 before rules version 3. */
  public int getMinHeaderSignatureCount() {
    return hasFeature(RulesFeature.QUORUM_HEADERS)
        ? getHeaderQuorum()
        : getHeaderSignatureThreshold();
  }

  /** Returns the least number of orderers that includes a truthful one. */
  public int getHeaderSignatureThreshold() {
    return getMaxLyingOrderers(message) + 1;
  }

  /**
   * Returns the least number of these orderers that includes a truthful one, also if the network
   * has since grown to tolerate more liars. It parses all updates.
   */
  public int computeGrowthSafeThreshold() {
    return Math.max(
        getHeaderSignatureThreshold(), Math.min(getHeaderQuorum(), computeMinOrdererQuorum()));
  }

  /** No update may tolerate as many liars as the smallest quorum since the genesis. */
  int computeMinOrdererQuorum() {
    return streamAllConfigurations()
        .mapToInt(NetworkConfiguration::getOrdererQuorum)
        .min()
        .orElseThrow();
  }

  static int getMaxLyingOrderers(Configuration configuration) {
    return configuration.getOrderingPlugin().equals(BFT) ? getMaxFaultyOrderers(configuration) : 0;
  }

  private void indexNode(NodeDefinition node, Map<Integer, NodeDefinition> nodesById) {
    nodesById.put(node.getId(), node);
    nodesByName.put(node.getName(), node);
    nodeKeys.put(node.getId(), VerifyingKey.fromValidatedBytes(node.getSigningKey()));
  }
}
