package org.wuhollow.cli.command;

import java.util.Comparator;
import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.IntStream;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.peer.contract.ContractDefinitions;
import org.wuhollow.protocol.ContractDefinition;

/** The contracts on the class path, as entries of a new network's configuration. */
public final class BundledDefinitions {
  private BundledDefinitions() {}

  /** IDs count from 1 in the order of the names, so that they do not depend on the class path. */
  public static List<ContractDefinition> createDefinitions() {
    List<ContractDescriptor> descriptors =
        ServiceLoader.load(Contract.class).stream()
            .map(provider -> provider.get().getDescriptor())
            .sorted(Comparator.comparing(ContractDescriptor::name))
            .toList();
    return IntStream.range(0, descriptors.size())
        .mapToObj(index -> ContractDefinitions.create(index + 1, descriptors.get(index), List.of()))
        .toList();
  }
}
