package org.wuhollow.cli.command;

import java.util.Comparator;
import java.util.List;
import java.util.ServiceLoader;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.spi.ContractVersions;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.contract.ContractDefinitions;
import org.wuhollow.protocol.ContractDefinition;

/** The contracts on the class path, as entries of a new network's configuration. */
public final class BundledDefinitions {
  private BundledDefinitions() {}

  /** IDs count from 1 in the order of the names, so that they do not depend on the class path. */
  public static List<ContractDefinition> createDefinitions() {
    return defineContracts(UnaryOperator.identity());
  }

  /** Each version has its own classes, so a warm-up must run the one that the network uses. */
  public static List<ContractDefinition> createDefinitionsInForce(NetworkConfiguration network) {
    return defineContracts(
        contract -> {
          ContractDefinition active = network.findContract(contract.getDescriptor().name());
          return active == null
              ? contract
              : ContractVersions.selectVersion(contract, active.getVersion());
        });
  }

  private static List<ContractDefinition> defineContracts(UnaryOperator<Contract> versionSelector) {
    List<ContractDescriptor> descriptors =
        ServiceLoader.load(Contract.class).stream()
            .map(provider -> versionSelector.apply(provider.get()).getDescriptor())
            .sorted(Comparator.comparing(ContractDescriptor::name))
            .toList();
    return IntStream.range(0, descriptors.size())
        .mapToObj(index -> ContractDefinitions.create(index + 1, descriptors.get(index), List.of()))
        .toList();
  }
}
