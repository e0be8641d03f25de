package org.wuhollow.peer.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.contract.report.CommittedEffects;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.contract.report.Report;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.spi.ContractVersions;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.Simulation;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.protocol.ContractDefinition;

/** Finds the code of a contract's reports and indexer. Thread-safe. */
public final class ReportCatalog {
  private final Map<String, Contract> contractsByName = new HashMap<>();
  private final ContractReports.Resolver installedContracts;

  record BundledReports(Contract contract) implements ContractReports {
    @Override
    public BatchIndexer getIndexer() {
      return BatchIndexer.of(contract.getIndexer());
    }

    @Override
    public Map<String, List<String>> getParameterNamesByReport() {
      Map<String, List<String>> names = new LinkedHashMap<>();
      contract.getReports().forEach(report -> names.put(report.name(), report.parameterNames()));
      return names;
    }

    @Override
    public byte[] runReport(
        String name, Invocation invocation, StateReader state, ReportSource source) {
      Report report =
          contract.getReports().stream()
              .filter(each -> each.name().equals(name))
              .findFirst()
              .orElseThrow();
      var function =
          new ContractFunction(
              name,
              report.parameterNames(),
              true,
              context -> report.handler().invoke(context, source));
      return Simulation.run(function, invocation, state).returnValue();
    }

    @Override
    public void checkEffects(CommittedEffects effects, Invocation invocation, StateReader state) {
      ContractFunction function =
          contract.getDescriptor().findFunction(effects.function()).orElse(null);
      if (function == null) {
        return;
      }
      // An installed upgrade can append parameters, which this code does not ask for.
      List<String> parameterNames = new ArrayList<>(function.parameterNames());
      while (parameterNames.size() < invocation.arguments().size()) {
        parameterNames.add("appended_" + parameterNames.size());
      }
      Simulation.run(
          new ContractFunction(
              function.name(),
              parameterNames,
              true,
              context -> contract.checkEffects(context, effects)),
          invocation,
          state);
    }
  }

  public ReportCatalog(
      Iterable<Contract> bundledContracts, ContractReports.Resolver installedContracts) {
    bundledContracts.forEach(
        contract -> contractsByName.put(contract.getDescriptor().name(), contract));
    this.installedContracts = installedContracts;
  }

  public BatchIndexer getIndexer(NetworkConfiguration configuration, int contractId) {
    return findReports(
            configuration, Objects.requireNonNull(configuration.findContract(contractId)))
        .map(ContractReports::getIndexer)
        .orElseGet(() -> BatchIndexer.of(Indexer.NONE));
  }

  /**
   * This release's code also serves the previous version of a bundled contract. Otherwise all peers
   * would rebuild their indexes at the same time, at the activation.
   */
  Optional<ContractReports> findReports(
      NetworkConfiguration configuration, ContractDefinition definition) {
    return selectReports(
        findCurrentContract(configuration, definition.getId()),
        installedContracts.findReports(configuration, definition));
  }

  /** Like {@link #findReports}, but with the code of {@link #findContract}. */
  Optional<ContractReports> findAttestedReports(
      NetworkConfiguration configuration, ContractDefinition definition) {
    return selectReports(
        findContract(configuration, definition.getId()),
        findAttestingJar(configuration, definition));
  }

  /**
   * Returns the checks for a transaction of configuration {@code configurationNumber}. A later
   * version of a bundled contract would refuse the functions that it has retired or changed. An
   * installed upgrade of a bundled contract must pass the checks of both, and only its current JAR
   * is sure to be installed.
   */
  List<ContractReports> listEffectsCheckers(
      NetworkConfiguration configuration, long configurationNumber, int contractId) {
    NetworkConfiguration original = configuration.rewindTo(configurationNumber);
    boolean wasInstalled =
        !Objects.requireNonNull(original.findContract(contractId)).getCodeHash().isEmpty();
    return Stream.concat(
            findContract(original, contractId).map(BundledReports::new).stream(),
            wasInstalled
                ? findAttestingJar(
                    configuration, Objects.requireNonNull(configuration.findContract(contractId)))
                    .stream()
                : Stream.<ContractReports>empty())
        .toList();
  }

  /**
   * Returns whether {@code definition} is a version of a bundled contract from before its accounts
   * had payments. An upgrade activates such a contract's later version after the rules for secrets.
   * Payments need a guard rule for debits, and no upgrade can remove a rule.
   */
  boolean predatesPayments(NetworkConfiguration configuration, ContractDefinition definition) {
    return definition.getGuardRulesList().stream()
            .noneMatch(rule -> GuardRule.isDebitKey(rule.getKeyType()))
        && findCurrentContract(configuration, definition.getId()).stream()
            .flatMap(contract -> contract.getDescriptor().guardRules().stream())
            .anyMatch(rule -> GuardRule.isDebitKey(rule.keyType()));
  }

  /** Peers of release 0.3.0 ask no JAR, and all signers must attest the same. */
  private Optional<ContractReports> findAttestingJar(
      NetworkConfiguration configuration, ContractDefinition definition) {
    return RulesFeature.ATTESTING_JARS.isActiveUnder(configuration.getRulesVersion())
        ? installedContracts.findReports(configuration, definition)
        : Optional.empty();
  }

  /** A JAR without reports keeps those of the bundled contract that it upgrades. Can block. */
  private static Optional<ContractReports> selectReports(
      Optional<Contract> bundled, Optional<ContractReports> installed) {
    return installed
        .filter(reports -> bundled.isEmpty() || !reports.getParameterNamesByReport().isEmpty())
        .or(() -> bundled.map(BundledReports::new));
  }

  /**
   * Returns the version in force of a bundled contract, so that peers of two releases attest equal
   * answers. An installed JAR numbers its versions independently, so the rules version, which a
   * bundled contract's version never exceeds, is an upper bound.
   */
  private Optional<Contract> findContract(NetworkConfiguration configuration, int contractId) {
    ContractDefinition definition = configuration.findContract(contractId);
    int version =
        definition == null ? 0 : Math.min(definition.getVersion(), configuration.getRulesVersion());
    return findCurrentContract(configuration, contractId)
        .map(contract -> ContractVersions.selectVersion(contract, version));
  }

  /**
   * Returns the bundled contract of which {@code contractId} is any version, an installed one
   * included. Its first definition decides, because a later JAR and a later release can append
   * different functions.
   */
  private Optional<Contract> findCurrentContract(
      NetworkConfiguration configuration, int contractId) {
    return Stream.concat(
            Stream.of(configuration.getGenesis().getConfiguration()),
            configuration.listUpdates().stream()
                .map(signed -> UpdateRules.parseUpdate(signed.getUpdate()).getConfiguration()))
        .flatMap(message -> message.getContractsList().stream())
        .filter(definition -> definition.getId() == contractId)
        .findFirst()
        .flatMap(this::findContractWithSameFunctions);
  }

  /** An upgrade only appends functions, so two versions start with the same ones. */
  private Optional<Contract> findContractWithSameFunctions(ContractDefinition definition) {
    return Optional.ofNullable(contractsByName.get(definition.getName()))
        .filter(
            contract -> {
              List<ContractFunction> functions = contract.getDescriptor().functions();
              return IntStream.range(0, Math.min(functions.size(), definition.getFunctionsCount()))
                  .allMatch(
                      index ->
                          functions
                              .get(index)
                              .name()
                              .equals(definition.getFunctions(index).getName()));
            });
  }
}
