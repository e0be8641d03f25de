package org.wuhollow.contract.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractDescriptor;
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
import org.wuhollow.contract.spi.Change;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.contract.spi.SecretEvaluator;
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

  private static final int MAX_RANGE_ROWS = 10_000;
  private static final int TRANSACTION_ID_BYTES = 32;
  private static final long INITIAL_VERSION = 1;
  private static final Pattern ORGANIZATION_ID =
      Pattern.compile("[1-9][0-9]{0,8}|" + GuardRule.MAJORITY_ID);

  /**
   * A committed transaction.
   *
   * @param requiredEndorsers names of the organizations that must endorse it; the contract's policy
   *     can ask for more. {@link #MAJORITY_NAME} stands for a majority.
   * @param overridableEndorsers names of the others that must endorse unless a majority does
   */
  public record Outcome(
      Set<String> requiredEndorsers, Set<String> overridableEndorsers, SimulationResult result) {}

  private final ContractDescriptor descriptor;
  private final Contract contract;
  private final MemoryState state = new MemoryState();
  private final MemorySecrets secrets;
  private final List<Organization> organizations = new ArrayList<>();
  private final List<Organization> formerOrganizations = new ArrayList<>();
  private final List<Integer> suspendedIds = new ArrayList<>();
  private MinimumPeriods minimumPeriods = MinimumPeriods.UNSET;
  private Instant time = Instant.parse("2030-01-01T00:00:00Z");
  private long invocationCount;

  public ContractHarness(Contract contract) {
    this(contract, false);
  }

  private ContractHarness(Contract contract, boolean isOpeningState) {
    this.descriptor = contract.getDescriptor();
    this.contract = contract;
    secrets = new MemorySecrets(state, this::deriveGuards, isOpeningState);
  }

  /**
   * Creates a harness whose entries can be a network's initial state, which every member reads. It
   * stores amounts as public ones, and adds payments to the opening balances.
   */
  public static ContractHarness createForOpeningState(Contract contract) {
    return new ContractHarness(contract, true);
  }

  /** Adds an organization with the next ID, starting at 1, and returns its admin. */
  public Caller addOrganization(String name, String... roles) {
    Organization organization = new Organization(organizations.size() + 1, name, Set.of(roles));
    organizations.add(organization);
    return new Caller(organization, Caller.ADMIN_IDENTITY, Set.of());
  }

  /** Makes the caller's organization a former member, which can endorse nothing. */
  public void removeOrganization(Caller caller) {
    formerOrganizations.add(caller.organization());
  }

  /** Suspends the caller's organization, but still lets it transact. */
  public void suspendOrganization(Caller caller) {
    suspendedIds.add(caller.organization().id());
  }

  public void setMinimumPeriods(MinimumPeriods minimumPeriods) {
    this.minimumPeriods = minimumPeriods;
  }

  /** Sets the timestamp of later invocations. It starts at 2030-01-01T00:00:00Z. */
  public void setTime(Instant time) {
    this.time = time;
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
    ContractFunction function = getFunction(functionName, false);
    int callerId = caller.organization().id();
    var evaluator =
        new SecretEvaluator(
            callerId,
            function.parameterNames(),
            secrets.createCipher(callerId, orderArguments(function, arguments)));
    SimulationResult result =
        evaluator.runSimulation(
            () -> runFunction(caller, function, arguments, MAX_RANGE_ROWS, evaluator));
    Set<Integer> required = new TreeSet<>(result.requiredOrganizations());
    Set<Integer> overridable = new TreeSet<>();
    for (SimulationResult.KeyAccess access : result.keys()) {
      if (access.change() != null) {
        Set<Integer> ids =
            access.overridableGuards() == null || evaluator.hasSecretEffects()
                ? required
                : overridable;
        ids.addAll(deriveGuards(new String(access.key(), UTF_8)));
        ids.addAll(Objects.requireNonNullElse(access.overridableGuards(), List.of()));
      }
    }
    overridable.removeAll(required);
    formerOrganizations.forEach(former -> overridable.remove(former.id()));
    Outcome outcome = new Outcome(toNames(required), toNames(overridable), result);
    requireAttestable(caller, functionName, arguments, result, required);
    for (SimulationResult.KeyAccess access : result.keys()) {
      if (access.change() != null) {
        state.apply(access.key(), access.change(), INITIAL_VERSION + invocationCount);
      }
    }
    evaluator.listPayments().forEach(secrets::applyPayment);
    secrets.updateOpeningBalances(INITIAL_VERSION + invocationCount);
    return outcome;
  }

  /** Returns a query's result as text. */
  public String query(Caller caller, String functionName, String... arguments) {
    return runQuery(caller, getFunction(functionName, true), arguments, MAX_RANGE_ROWS);
  }

  /** Returns the secrets and balances that the caller's member may read. */
  public SecretReader getSecretReader(Caller caller) {
    return secrets.createReader(caller.organization().id());
  }

  /**
   * Returns a report's answer as text. {@code source} stands for the peer's indexes and history.
   */
  public String runReport(
      Caller caller, ReportSource source, String reportName, String... arguments) {
    Report report =
        contract.getReports().stream()
            .filter(candidate -> candidate.name().equals(reportName))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "contract " + descriptor.name() + " has no report named " + reportName));
    var function =
        new ContractFunction(
            reportName,
            report.parameterNames(),
            true,
            context -> report.handler().invoke(context, source));
    return runQuery(caller, function, arguments, Integer.MAX_VALUE);
  }

  /** Runs {@link Contract#checkEffects} for a transaction with this caller and these arguments. */
  public void checkEffects(Caller caller, CommittedEffects effects, String... arguments) {
    List<String> parameterNames =
        descriptor.findFunction(effects.function()).orElseThrow().parameterNames();
    runFunction(
        caller,
        new ContractFunction(
            effects.function(),
            parameterNames,
            true,
            context -> contract.checkEffects(context, effects)),
        arguments,
        0,
        SecretVault.NONE);
  }

  public void deleteEntry(String key) {
    state.apply(key.getBytes(UTF_8), new Change.Delete(), INITIAL_VERSION);
  }

  /** Sets a key directly, as an initial state file does. */
  public void putEntry(StateEntry entry) {
    state.apply(
        entry.key().getBytes(UTF_8),
        new Change.Write(entry.value(), entry.guards()),
        INITIAL_VERSION);
  }

  /** Returns the whole state in key order. */
  public List<StateEntry> listEntries() {
    return state.scan(new byte[0], new byte[0], Integer.MAX_VALUE).stream()
        .map(row -> new StateEntry(new String(row.key(), UTF_8), row.value(), row.guards()))
        .toList();
  }

  public Optional<StateEntry> findEntry(String key) {
    return Optional.ofNullable(state.get(key.getBytes(UTF_8)))
        .map(row -> new StateEntry(key, row.value(), row.guards()));
  }

  /**
   * Returns the names of the organizations that guard {@code key} now, overridable ones included.
   */
  public Set<String> getGuards(String key) {
    Set<Integer> guards = new TreeSet<>(deriveGuards(key));
    findEntry(key).stream()
        .flatMap(entry -> entry.guards().stream())
        .filter(id -> id != GuardRule.MAJORITY_ID)
        .forEach(guards::add);
    return toNames(guards);
  }

  private void requireAttestable(
      Caller caller,
      String functionName,
      String[] arguments,
      SimulationResult result,
      Set<Integer> endorserIds) {
    var effects =
        new CommittedEffects(
            functionName,
            result.keys().stream()
                .filter(access -> access.change() != null)
                .map(access -> new String(access.key(), UTF_8))
                .toList(),
            endorserIds);
    try {
      checkEffects(caller, effects, arguments);
    } catch (ContractRejection e) {
      throw new IllegalStateException(
          "checkEffects refuses the result of " + functionName + ": " + e.getMessage(), e);
    }
  }

  private ContractFunction getFunction(String functionName, boolean isQuery) {
    return descriptor
        .findFunction(functionName)
        .filter(candidate -> candidate.isQuery() == isQuery)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "contract %s has no %s named %s"
                        .formatted(
                            descriptor.name(), isQuery ? "query" : "transaction", functionName)));
  }

  private String runQuery(
      Caller caller, ContractFunction function, String[] arguments, int maxRangeRows) {
    SecretVault vault = SecretVault.forReading(getSecretReader(caller));
    return new String(
        runFunction(caller, function, arguments, maxRangeRows, vault).returnValue(), UTF_8);
  }

  private SimulationResult runFunction(
      Caller caller,
      ContractFunction function,
      String[] arguments,
      int maxRangeRows,
      SecretVault vault) {
    byte[] transactionId =
        ByteBuffer.allocate(TRANSACTION_ID_BYTES).putLong(++invocationCount).array();
    Invocation invocation =
        new Invocation(
            caller,
            orderArguments(function, arguments),
            time.toEpochMilli(),
            transactionId,
            new OrganizationDirectory(
                organizations.stream()
                    .filter(organization -> !formerOrganizations.contains(organization))
                    .toList(),
                formerOrganizations,
                suspendedIds,
                minimumPeriods),
            maxRangeRows,
            vault);
    return Simulation.run(function, invocation, state);
  }

  private static List<String> orderArguments(ContractFunction function, String[] arguments) {
    String[] values = new String[function.parameterNames().size()];
    for (String argument : arguments) {
      String[] parts = argument.split("=", 2);
      int index = function.parameterNames().indexOf(parts[0]);
      if (parts.length < 2 || index < 0) {
        throw new IllegalArgumentException(
            "argument '%s' must be name=value, with a name among %s"
                .formatted(argument, function.parameterNames()));
      }
      values[index] = parts[1];
    }
    return Arrays.asList(values);
  }

  private List<Integer> deriveGuards(String key) {
    String[] segments = key.split("/", -1);
    for (GuardRule rule : descriptor.guardRules()) {
      if (rule.keyType().equals(segments[0])
          && rule.organizationSegments().stream()
              .allMatch(
                  index ->
                      index < segments.length
                          && ORGANIZATION_ID.matcher(segments[index]).matches())) {
        return rule.organizationSegments().stream()
            .map(index -> Integer.valueOf(segments[index]))
            .toList();
      }
    }
    throw new IllegalStateException("key " + key + " matches no guard rule, so it is unwritable");
  }

  private Set<String> toNames(Set<Integer> organizationIds) {
    Set<String> names = new TreeSet<>();
    for (int id : organizationIds) {
      if (id == GuardRule.MAJORITY_ID) {
        names.add(MAJORITY_NAME);
        continue;
      }
      if (id > organizations.size() || formerOrganizations.contains(organizations.get(id - 1))) {
        throw new IllegalStateException("organization " + id + " must endorse, but does not exist");
      }
      names.add(organizations.get(id - 1).name());
    }
    return names;
  }
}
