package org.wuhollow.peer.contract;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Arguments;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.spi.ContractVersions;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.KeyPredictor;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.contract.spi.Simulation;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.protocol.ContractDefinition;

/** Runs the contracts that ship with the peer, in the version in force, inside its process. */
public final class BundledContracts implements ContractRuntime {

  /** One version of a contract, which may build its descriptor anew for each call. */
  private record Code(ContractDescriptor descriptor, @Nullable KeyPredictor predictor) {
    Code(Contract contract) {
      this(contract.getDescriptor(), contract instanceof KeyPredictor own ? own : null);
    }
  }

  /** An earlier version is loaded at its first call. */
  private static final class Versions {
    private final IntFunction<Contract> selector;
    private final Code current;
    private final Map<Integer, Code> earlierByVersion = new ConcurrentHashMap<>();

    Versions(IntFunction<Contract> selector) {
      this.selector = selector;
      this.current = new Code(selector.apply(Integer.MAX_VALUE));
    }

    Code getCode(int version) {
      return version >= current.descriptor().version()
          ? current
          : earlierByVersion.computeIfAbsent(version, _ -> new Code(selector.apply(version)));
    }
  }

  private final Map<String, Versions> versionsByName = new HashMap<>();

  /** Adds the identity contract to {@code contracts}. */
  public BundledContracts(Iterable<Contract> contracts) {
    contracts.forEach(this::addContract);
    versionsByName.put(
        ConfigurationDefaults.IDENTITY_CONTRACT.getName(),
        new Versions(
            version ->
                version == 1
                    ? new IdentityContract(ConfigurationDefaults.IDENTITY_CONTRACT)
                    : new IdentityContract()));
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
    Code code = findCode(definition);
    KeyPredictor predictor = code == null ? null : code.predictor();
    return predictor == null
        ? null
        : predictor.predictKey(
            new Arguments(resolveFunction(definition, functionId).parameterNames(), arguments),
            organizations);
  }

  private @Nullable Code findCode(ContractDefinition definition) {
    Versions versions = versionsByName.get(definition.getName());
    return versions == null ? null : versions.getCode(definition.getVersion());
  }

  private ContractFunction resolveFunction(ContractDefinition definition, int functionId) {
    if (!definition.getCodeHash().isEmpty()) {
      throw new ContractUnavailableException(
          "contract "
              + definition.getName()
              + " is installed, so its calls need a request of their own");
    }
    Code code = findCode(definition);
    ContractDescriptor descriptor = code == null ? null : code.descriptor();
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
    versionsByName.put(
        contract.getDescriptor().name(),
        new Versions(version -> ContractVersions.selectVersion(contract, version)));
  }
}
