package org.wuhollow.contract.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.CommodityDefinition;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.MinimumPeriods;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.CommittedEffects;
import org.wuhollow.contract.report.Report;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.spi.CallSequence;
import org.wuhollow.contract.spi.Change;
import org.wuhollow.contract.spi.FunctionTarget;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.SecretVault;
import org.wuhollow.contract.spi.Simulation;
import org.wuhollow.contract.spi.SimulationResult;

/**
 * Runs a contract in memory, one transaction at a time, with the peer's simulation semantics.
 * Arguments are written as on the command line: {@code "name=value"}. Not thread-safe.
 */
public final class ContractHarness {
  /** The name of {@link GuardRule#MAJORITY_ID}. */
  public static final String MAJORITY_NAME = "(majority)";

  private static final long INITIAL_VERSION = 1;

  /**
   * A committed transaction.
   *
   * @param requiredEndorsers names of the organizations that must endorse it; the contract's policy
   *     can ask for more. {@link #MAJORITY_NAME} stands for a majority.
   * @param result what it read and changed in this harness's contract, or else in the first that
   *     ran
   * @param overridableEndorsers names of the others that must endorse unless a majority does
   */
  public record Outcome(
      Set<String> requiredEndorsers, Set<String> overridableEndorsers, SimulationResult result) {}

  private final MemoryNetwork network;
  private final MemoryContract contract;

  public ContractHarness(Contract contract) {
    this(new MemoryNetwork(), contract, false);
  }

  private ContractHarness(MemoryNetwork network, Contract contract, boolean isOpeningState) {
    this.network = network;
    this.contract = network.addContract(contract, isOpeningState);
  }

  /**
   * Returns a harness of a further contract. The two share members and time, and can call each
   * other.
   */
  public ContractHarness addContract(Contract other) {
    return new ContractHarness(network, other, false);
  }

  /**
   * Creates a harness whose entries can be a network's initial state, which every member reads. It
   * stores amounts as public ones, and adds payments to the opening balances.
   */
  public static ContractHarness createForOpeningState(Contract contract) {
    return new ContractHarness(new MemoryNetwork(), contract, true);
  }

  /** Adds an organization with the next ID, starting at 1, and returns its admin. */
  public Caller addOrganization(String name, String... roles) {
    Organization organization =
        new Organization(network.organizations.size() + 1, name, Set.of(roles));
    network.organizations.add(organization);
    return new Caller(organization, Caller.ADMIN_IDENTITY, Set.of());
  }

  /** Makes the caller's organization a former member, which can endorse nothing. */
  public void removeOrganization(Caller caller) {
    network.formerOrganizations.add(caller.organization());
  }

  /** Suspends the caller's organization, but still lets it transact. */
  public void suspendOrganization(Caller caller) {
    network.suspendedIds.add(caller.organization().id());
  }

  /** Makes the table of commodities the default one with {@code changes}. */
  public void setCommodities(List<CommodityDefinition> changes) {
    network.commodities = CommodityDefinition.buildTable(changes);
  }

  public void setMinimumPeriods(MinimumPeriods minimumPeriods) {
    network.minimumPeriods = minimumPeriods;
  }

  /** Sets the timestamp of later invocations. It starts at 2030-01-01T00:00:00Z. */
  public void setTime(Instant time) {
    network.time = time;
  }

  /**
   * Simulates and commits a transaction.
   *
   * @throws org.wuhollow.contract.ContractRejection if the contract refuses, in which case nothing
   *     changes
   * @throws IllegalStateException if a changed key matches no guard rule, or {@link
   *     Contract#checkEffects} refuses the result
   */
  public Outcome invoke(Caller caller, String functionName, String... arguments) {
    return invokeAll(caller, HarnessCall.of(contract.descriptor.name(), functionName, arguments));
  }

  /** Like {@link #invoke}, for operations and their permits as one transaction. */
  public Outcome invokeAll(Caller caller, HarnessCall... calls) {
    var run = new MemoryRun(network, caller, false);
    CallSequence.Outcome outcome = run.runCalls(List.of(calls));
    boolean hasSecretEffects =
        run.listCompletedCalls().stream().anyMatch(call -> call.evaluator().hasSecretEffects());
    Set<Integer> required = new TreeSet<>();
    Set<Integer> overridable = new TreeSet<>();
    outcome
        .results()
        .forEach(
            (contractId, result) -> {
              required.addAll(result.requiredOrganizations());
              for (SimulationResult.KeyAccess access : listChanges(result)) {
                Set<Integer> ids =
                    access.overridableGuards() == null || hasSecretEffects ? required : overridable;
                ids.addAll(
                    network
                        .contracts
                        .get(contractId)
                        .deriveGuards(new String(access.key(), UTF_8)));
                ids.addAll(Objects.requireNonNullElse(access.overridableGuards(), List.of()));
              }
            });
    overridable.removeAll(required);
    network.formerOrganizations.forEach(former -> overridable.remove(former.id()));
    SimulationResult ownResult =
        outcome.results().getOrDefault(contract.id, outcome.results().firstEntry().getValue());
    var committed = new Outcome(toNames(required), toNames(overridable), ownResult);
    run.listCompletedCalls().forEach(call -> requireAttestable(caller, call, required));
    commitResults(outcome, run.listCompletedCalls());
    return committed;
  }

  /** Returns a query's result as text. */
  public String query(Caller caller, String functionName, String... arguments) {
    CallSequence.Outcome outcome =
        new MemoryRun(network, caller, true)
            .runCalls(List.of(HarnessCall.of(contract.descriptor.name(), functionName, arguments)));
    return new String(outcome.results().firstEntry().getValue().returnValue(), UTF_8);
  }

  /** Returns the secrets and balances that the caller's member may read. */
  public SecretReader getSecretReader(Caller caller) {
    return contract.secrets.createReader(caller.organization().id());
  }

  /**
   * Returns a report's answer as text. {@code source} stands for the peer's indexes and history.
   */
  public String runReport(
      Caller caller, ReportSource source, String reportName, String... arguments) {
    Report report =
        contract.code.getReports().stream()
            .filter(candidate -> candidate.name().equals(reportName))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "contract "
                            + contract.descriptor.name()
                            + " has no report named "
                            + reportName));
    var function =
        new ContractFunction(
            reportName,
            report.parameterNames(),
            true,
            context -> report.handler().invoke(context, source));
    Invocation invocation =
        createInvocation(
            caller,
            MemoryContract.orderArguments(report.parameterNames(), List.of(arguments)),
            Integer.MAX_VALUE,
            SecretVault.forReading(getSecretReader(caller)));
    return new String(Simulation.run(function, invocation, contract.state).returnValue(), UTF_8);
  }

  /** Runs {@link Contract#checkEffects} for a transaction with this caller and these arguments. */
  public void checkEffects(Caller caller, CommittedEffects effects, String... arguments) {
    List<String> parameterNames =
        contract.descriptor.findFunction(effects.function()).orElseThrow().parameterNames();
    checkEffects(
        contract,
        caller,
        effects,
        MemoryContract.orderArguments(parameterNames, List.of(arguments)));
  }

  public void deleteEntry(String key) {
    contract.state.apply(key.getBytes(UTF_8), new Change.Delete(), INITIAL_VERSION);
  }

  /** Sets a key directly, as an initial state file does. */
  public void putEntry(StateEntry entry) {
    contract.state.apply(
        entry.key().getBytes(UTF_8),
        new Change.Write(entry.value(), entry.guards()),
        INITIAL_VERSION);
  }

  /** Returns the whole state in key order. */
  public List<StateEntry> listEntries() {
    return contract.state.scan(new byte[0], new byte[0], Integer.MAX_VALUE).stream()
        .map(row -> new StateEntry(new String(row.key(), UTF_8), row.value(), row.guards()))
        .toList();
  }

  public Optional<StateEntry> findEntry(String key) {
    return Optional.ofNullable(contract.state.get(key.getBytes(UTF_8)))
        .map(row -> new StateEntry(key, row.value(), row.guards()));
  }

  /**
   * Returns the names of the organizations that guard {@code key} now, overridable ones included.
   */
  public Set<String> getGuards(String key) {
    Set<Integer> guards = new TreeSet<>(contract.deriveGuards(key));
    findEntry(key).stream()
        .flatMap(entry -> entry.guards().stream())
        .filter(id -> id != GuardRule.MAJORITY_ID)
        .forEach(guards::add);
    return toNames(guards);
  }

  private void commitResults(CallSequence.Outcome outcome, List<MemoryRun.CompletedCall> calls) {
    long version = INITIAL_VERSION + network.invocationCount;
    outcome
        .results()
        .forEach(
            (contractId, result) -> {
              for (SimulationResult.KeyAccess access : listChanges(result)) {
                network
                    .contracts
                    .get(contractId)
                    .state
                    .apply(access.key(), Objects.requireNonNull(access.change()), version);
              }
            });
    for (MemoryRun.CompletedCall call : calls) {
      MemorySecrets secrets = network.contracts.get(call.call().target().contractId()).secrets;
      call.evaluator().listPayments().forEach(secrets::applyPayment);
      secrets.updateOpeningBalances(version);
    }
  }

  private void requireAttestable(
      Caller caller, MemoryRun.CompletedCall completed, Set<Integer> endorserIds) {
    FunctionTarget target = completed.call().target();
    var effects =
        new CommittedEffects(
            target.functionName(),
            listChanges(completed.result()).stream()
                .map(access -> new String(access.key(), UTF_8))
                .toList(),
            endorserIds);
    try {
      checkEffects(
          network.contracts.get(target.contractId()),
          caller,
          effects,
          completed.call().arguments());
    } catch (ContractRejection e) {
      throw new IllegalStateException(
          "checkEffects refuses the result of " + target.functionName() + ": " + e.getMessage(), e);
    }
  }

  private void checkEffects(
      MemoryContract checked,
      Caller caller,
      CommittedEffects effects,
      List<? extends @Nullable String> arguments) {
    var function =
        new ContractFunction(
            effects.function(),
            checked.descriptor.findFunction(effects.function()).orElseThrow().parameterNames(),
            true,
            context -> checked.code.checkEffects(context, effects));
    Simulation.run(
        function, createInvocation(caller, arguments, 0, SecretVault.NONE), checked.state);
  }

  private Invocation createInvocation(
      Caller caller,
      List<? extends @Nullable String> arguments,
      int maxRangeRows,
      SecretVault vault) {
    return new Invocation(
        caller,
        arguments,
        network.time.toEpochMilli(),
        network.createTransactionId(),
        network.createDirectory(),
        maxRangeRows,
        vault);
  }

  private static List<SimulationResult.KeyAccess> listChanges(SimulationResult result) {
    return result.keys().stream().filter(access -> access.change() != null).toList();
  }

  private Set<String> toNames(Set<Integer> organizationIds) {
    Set<String> names = new TreeSet<>();
    for (int id : organizationIds) {
      if (id == GuardRule.MAJORITY_ID) {
        names.add(MAJORITY_NAME);
        continue;
      }
      if (id > network.organizations.size()
          || network.formerOrganizations.contains(network.organizations.get(id - 1))) {
        throw new IllegalStateException("organization " + id + " must endorse, but does not exist");
      }
      names.add(network.organizations.get(id - 1).name());
    }
    return names;
  }
}
