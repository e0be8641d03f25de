package org.wuhollow.peer.contract;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Arguments;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.KeyPredictor;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.contract.spi.Simulation;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.protocol.ContractDefinition;

/** Runs the contracts that ship with the peer, inside its process. */
public final class BundledContracts implements ContractRuntime {
  private final Map<String, ContractDescriptor> descriptorsByName = new HashMap<>();
  private final Map<String, KeyPredictor> predictorsByName = new HashMap<>();

  /** Adds the identity contract to {@code contracts}. */
  public BundledContracts(Iterable<Contract> contracts) {
    contracts.forEach(this::addContract);
    addContract(new IdentityContract());
  }

  @Override
  public SimulationResult runFunction(
      ContractDefinition definition, int functionId, Invocation invocation, StateReader state) {
    return Simulation.runWithConditions(resolveFunction(definition, functionId), invocation, state);
  }

  @Override
  public @Nullable String predictKey(
      ContractDefinition definition,
      int functionId,
      List<? extends @Nullable String> arguments,
      OrganizationDirectory organizations) {
    KeyPredictor predictor = predictorsByName.get(definition.getName());
    return predictor == null
        ? null
        : predictor.predictKey(
            new Arguments(resolveFunction(definition, functionId).parameterNames(), arguments),
            organizations);
  }

  private ContractFunction resolveFunction(ContractDefinition definition, int functionId) {
    if (!definition.getCodeHash().isEmpty()) {
      throw new ContractUnavailableException(
          "contract "
              + definition.getName()
              + " is installed, so its calls need a request of their own");
    }
    ContractDescriptor descriptor = descriptorsByName.get(definition.getName());
    if (descriptor == null
        || descriptor.version() < definition.getVersion()
        || functionId >= descriptor.functions().size()) {
      throw new ContractUnavailableException(
          "the peer lacks version "
              + definition.getVersion()
              + " of contract "
              + definition.getName());
    }
    ContractFunction function = descriptor.functions().get(functionId);
    // A later version reads all earlier records, so queries work while the upgrade awaits approval.
    if (descriptor.version() > definition.getVersion() && !function.isQuery()) {
      throw new ContractUnavailableException(
          "the network has version "
              + definition.getVersion()
              + " of contract "
              + definition.getName()
              + " and the peer version "
              + descriptor.version()
              + "; approve the update of 'wuhollow config propose upgrade'");
    }
    return function;
  }

  private void addContract(Contract contract) {
    ContractDescriptor descriptor = contract.getDescriptor();
    descriptorsByName.put(descriptor.name(), descriptor);
    if (contract instanceof KeyPredictor predictor) {
      predictorsByName.put(descriptor.name(), predictor);
    }
  }
}
