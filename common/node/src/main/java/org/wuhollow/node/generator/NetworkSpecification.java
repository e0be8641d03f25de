package org.wuhollow.node.generator;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Limits;

/**
 * A mutable description of the network to generate. The default is 4 organizations with one peer
 * each and 4 orderers under {@code bft}, on free loopback ports, with no contracts.
 */
public final class NetworkSpecification {
  String networkName = "wuhollow";
  List<OrganizationSpecification> organizations = OrganizationSpecification.createDefaults(4);
  int peersPerOrganization = 1;
  int ordererCount = 4;
  String orderingPlugin = NetworkConfiguration.BFT;
  List<ContractDefinition> contracts = List.of();
  Limits limits = ConfigurationDefaults.LIMITS;
  int basePort;
  Map<String, NodeAddress> addresses = Map.of();
  final Map<String, Object> nodeSettings = new LinkedHashMap<>();
  @Nullable InitialStateWriter initialStateWriter;

  public NetworkSpecification setNetworkName(String networkName) {
    this.networkName = networkName;
    return this;
  }

  /** Organization IDs count from 1 in this order. */
  public NetworkSpecification setOrganizations(List<OrganizationSpecification> organizations) {
    this.organizations = List.copyOf(organizations);
    return this;
  }

  public NetworkSpecification setOrganizationCount(int count) {
    return setOrganizations(OrganizationSpecification.createDefaults(count));
  }

  public NetworkSpecification setPeersPerOrganization(int peersPerOrganization) {
    this.peersPerOrganization = peersPerOrganization;
    return this;
  }

  /** Orderers are assigned to the organizations in turn. */
  public NetworkSpecification setOrdererCount(int ordererCount) {
    this.ordererCount = ordererCount;
    return this;
  }

  public NetworkSpecification setOrderingPlugin(String orderingPlugin) {
    this.orderingPlugin = orderingPlugin;
    return this;
  }

  /** Sets the application contracts. The identity contract is always present. */
  public NetworkSpecification setContracts(List<ContractDefinition> contracts) {
    this.contracts = List.copyOf(contracts);
    return this;
  }

  public NetworkSpecification updateLimits(UnaryOperator<Limits.Builder> update) {
    this.limits = update.apply(limits.toBuilder()).build();
    return this;
  }

  /** Sets the first loopback port. 0 finds a free range. */
  public NetworkSpecification setBasePort(int basePort) {
    this.basePort = basePort;
    return this;
  }

  /** Sets an address for every name of {@link #getNodeNames}, instead of loopback ports. */
  public NetworkSpecification setAddresses(Map<String, NodeAddress> addresses) {
    this.addresses = Map.copyOf(addresses);
    return this;
  }

  /** Overrides one setting in every node's {@code node.yaml}. */
  public NetworkSpecification setNodeSetting(String name, Object value) {
    nodeSettings.put(name, value);
    return this;
  }

  public NetworkSpecification setInitialStateWriter(InitialStateWriter initialStateWriter) {
    this.initialStateWriter = initialStateWriter;
    return this;
  }

  /** Returns the orderers' names and then the peers'. Node IDs count from 1 in this order. */
  public List<String> getNodeNames() {
    List<String> names = new ArrayList<>();
    for (int number = 1; number <= ordererCount; number++) {
      names.add("orderer" + number);
    }
    for (OrganizationSpecification organization : organizations) {
      for (int number = 1; number <= peersPerOrganization; number++) {
        names.add(organization.name() + "-peer" + number);
      }
    }
    return names;
  }

  int getOrganizationIndex(int nodeIndex) {
    return nodeIndex < ordererCount
        ? nodeIndex % organizations.size()
        : (nodeIndex - ordererCount) / peersPerOrganization;
  }
}
