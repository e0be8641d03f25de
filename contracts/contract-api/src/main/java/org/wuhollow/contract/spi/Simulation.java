package org.wuhollow.contract.spi;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Arguments;
import org.wuhollow.contract.CallResult;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.CommodityDefinition;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.MinimumPeriods;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.Secrets;
import org.wuhollow.contract.SnapshotKeys;
import org.wuhollow.contract.StateEntry;

/** Runs one function against a snapshot and records what it reads and would change. */
public final class Simulation implements ContractContext {
  private static final int MAX_KEY_BYTES = 512;
  private static final int MAX_CACHED_QUERY_KEYS = 64;

  /**
   * Validators keep block time within six minutes of the timestamp, so a bound that is this far
   * from it always holds, and is not stored.
   */
  private static final long IMPLIED_BOUND_DISTANCE_MS = 15 * 60_000;

  private final ContractFunction function;
  private final Invocation invocation;
  private final StateReader state;
  private final Arguments arguments;
  private final NavigableMap<byte[], KeyState> keyStates = new TreeMap<>(Arrays::compareUnsigned);
  private final List<SimulationResult.RangeRead> ranges = new ArrayList<>();
  private final List<SimulationResult.Event> events = new ArrayList<>();
  private final Set<Integer> requiredOrganizations = new TreeSet<>();
  // What look-ups found. A rejection depends on that, unlike a transaction.
  private final List<SimulationResult.KeyAccess> lookups = new ArrayList<>();
  private final List<SimulationResult.RangeRead> emptyRanges = new ArrayList<>();
  private @Nullable KeyState lastKeyState;
  private @Nullable SecretRecorder secrets;
  private long rangeRowCount;
  private BlockTimeBounds timeBounds = BlockTimeBounds.UNBOUNDED;

  /** The block times that compare with every required bound as the timestamp does. */
  private BlockTimeBounds rejectionTimeBounds = BlockTimeBounds.UNBOUNDED;

  private byte[] returnValue = new byte[0];

  private Simulation(ContractFunction function, Invocation invocation, StateReader state) {
    this.function = function;
    this.invocation = invocation;
    this.state = state;
    this.arguments =
        new Arguments(
            function.parameterNames(), invocation.arguments(), function.secretParameterNames());
  }

  /**
   * Runs {@code function} on the calling thread. Any exception other than a rejection is a failure
   * of the contract or of {@code state}.
   *
   * @throws ContractRejection if the function refuses
   */
  public static SimulationResult run(
      ContractFunction function, Invocation invocation, StateReader state) {
    Simulation simulation = new Simulation(function, invocation, state);
    simulation.invokeFunction();
    return simulation.buildResult();
  }

  /** Like {@link #run}, but a rejection is a {@link ConditionalRejection}. */
  public static SimulationResult runWithConditions(
      ContractFunction function, Invocation invocation, StateReader state) {
    Simulation simulation = new Simulation(function, invocation, state);
    try {
      simulation.invokeFunction();
    } catch (ContractRejection e) {
      throw new ConditionalRejection(String.valueOf(e.getMessage()), simulation.buildConditions());
    }
    return simulation.buildResult();
  }

  @Override
  public Caller getCaller() {
    if (invocation.caller().equals(Invocation.NO_CALLER)) {
      throw new ContractRejection(
          "the answer depends on the caller, which a proof does not show; name the organization in one of the arguments "
              + function.parameterNames());
    }
    if (invocation.caller().identity().equals(Invocation.HIDDEN_IDENTITY)) {
      throw new ContractRejection(Invocation.NO_PERMIT_MESSAGE);
    }
    return invocation.caller();
  }

  @Override
  public Arguments getArguments() {
    return arguments;
  }

  @Override
  public Secrets getSecrets() {
    if (secrets == null) {
      secrets = new SecretRecorder(function, invocation, arguments, this::loadKeyState);
    }
    return secrets;
  }

  @Override
  public Optional<Organization> findOrganization(String name) {
    return invocation.organizations().findByName(name);
  }

  @Override
  public Optional<Organization> findOrganization(int id) {
    return invocation.organizations().findById(id);
  }

  @Override
  public List<Organization> listOrganizations() {
    return invocation.organizations().listOrganizations();
  }

  @Override
  public List<Organization> listFormerOrganizations() {
    return invocation.organizations().listFormerOrganizations();
  }

  @Override
  public boolean isSuspended(int organizationId) {
    return invocation.organizations().listSuspendedIds().contains(organizationId);
  }

  @Override
  public List<CommodityDefinition> listCommodities() {
    return invocation.organizations().listCommodities();
  }

  @Override
  public MinimumPeriods getMinimumPeriods() {
    return invocation.organizations().getMinimumPeriods();
  }

  @Override
  public long getTimestampMs() {
    return invocation.timestampMs();
  }

  @Override
  public byte[] getTransactionId() {
    return invocation.transactionId().clone();
  }

  @Override
  public Optional<StateEntry> get(String key) {
    if (function.isQuery() && keyStates.size() >= MAX_CACHED_QUERY_KEYS) {
      // A query records no reads, so its values need not accumulate on the heap.
      keyStates.clear();
    }
    return loadKeyState(key).readEntry();
  }

  @Override
  public boolean isAtLeast(String key, long threshold) {
    return loadKeyState(key).isAtLeast(threshold);
  }

  @Override
  public List<StateEntry> scan(String startKey, String endKey, int rowLimit) {
    if (rowLimit < 1) {
      throw new IllegalArgumentException("rowLimit must be at least 1, but is " + rowLimit);
    }
    byte[] start = encodeKey(startKey, 0);
    byte[] end = encodeKey(endKey, 0);
    if (end.length > 0 && Arrays.compareUnsigned(start, end) >= 0) {
      return List.of();
    }
    SortedMap<byte[], KeyState> ownKeys =
        end.length == 0 ? keyStates.tailMap(start) : keyStates.subMap(start, end);
    // Each key that this transaction deleted can hide one row of the snapshot.
    long snapshotLimit = rowLimit + ownKeys.values().stream().filter(KeyState::isDeleted).count();
    rangeRowCount += snapshotLimit;
    if (rangeRowCount > invocation.maxRangeRows()) {
      throw new ContractRejection(
          String.format(
              Locale.ROOT,
              "scans ask for %d rows, but the limit is %d",
              rangeRowCount,
              invocation.maxRangeRows()));
    }
    List<StateReader.Row> rows = state.scan(start, end, (int) snapshotLimit);
    if (!function.isQuery()) {
      ranges.add(new SimulationResult.RangeRead(start, end, (int) snapshotLimit, rows));
    }
    return ownKeys.isEmpty()
        ? rows.stream().map(Simulation::toEntry).toList()
        : mergeRows(rows, ownKeys, rowLimit);
  }

  @Override
  public SnapshotKeys getSnapshotKeys() {
    return new SnapshotKeys() {
      @Override
      public boolean containsKey(String key) {
        return lookUpRow(key) != null;
      }

      @Override
      public Optional<StateEntry> findEntry(String key) {
        return Optional.ofNullable(lookUpExactRow(key)).map(Simulation::toEntry);
      }

      @Override
      public boolean areWrittenTogether(String firstKey, String secondKey) {
        StateReader.Row first = lookUpExactRow(firstKey);
        StateReader.Row second = lookUpExactRow(secondKey);
        return first != null && second != null && first.version() == second.version();
      }

      @Override
      public Optional<String> findFirstKey(String startKey, String endKey) {
        byte[] start = encodeKey(startKey, 0);
        byte[] end = encodeKey(endKey, 0);
        Optional<StateReader.Row> firstRow = state.scan(start, end, 1).stream().findFirst();
        firstRow.ifPresent(Simulation.this::recordPresence);
        Optional<byte[]> firstKey = firstRow.map(StateReader.Row::key);
        byte[] emptyEnd = firstKey.orElse(end);
        if (emptyEnd.length == 0 || Arrays.compareUnsigned(start, emptyEnd) < 0) {
          emptyRanges.add(new SimulationResult.RangeRead(start, emptyEnd, 1, List.of()));
        }
        return firstKey.map(key -> new String(key, UTF_8));
      }
    };
  }

  /** Like {@link #lookUpRow}, but a rejection also depends on the version of a present row. */
  private StateReader.@Nullable Row lookUpExactRow(String key) {
    StateReader.Row row = lookUpRow(key);
    if (row != null) {
      lookups.add(new SimulationResult.KeyAccess(encodeKey(key, 1), row.version(), null));
    }
    return row;
  }

  private StateReader.@Nullable Row lookUpRow(String key) {
    byte[] encodedKey = encodeKey(key, 1);
    StateReader.Row row = state.get(encodedKey);
    if (row == null) {
      lookups.add(new SimulationResult.KeyAccess(encodedKey, 0, null));
    } else {
      recordPresence(row);
    }
    return row;
  }

  /** For a value that is no integer, only its version implies its presence. */
  private void recordPresence(StateReader.Row row) {
    lookups.add(
        KeyState.isInteger(row.value())
            ? new SimulationResult.KeyAccess(
                row.key(), SimulationResult.NOT_READ, null, SimulationResult.ReadBounds.WIDEST)
            : new SimulationResult.KeyAccess(row.key(), row.version(), null));
  }

  @Override
  public void put(String key, byte[] value) {
    requireTransaction();
    loadKeyState(key).write(value.clone(), null);
  }

  @Override
  public void put(String key, byte[] value, Collection<Integer> guards) {
    requireTransaction();
    guards.forEach(Simulation::checkOrganizationId);
    loadKeyState(key)
        .write(value.clone(), List.copyOf(guards.size() == 1 ? guards : new TreeSet<>(guards)));
  }

  @Override
  public void delete(String key) {
    requireTransaction();
    loadKeyState(key).delete();
  }

  @Override
  public void add(String key, long amount, long minimum, long maximum) {
    requireTransaction();
    loadKeyState(key).add(new Change.Delta(amount, minimum, maximum));
  }

  @Override
  public void requireOrganization(int organizationId) {
    requireTransaction();
    checkOrganizationId(organizationId);
    requiredOrganizations.add(organizationId);
  }

  @Override
  public void requireBlockTime(long notBeforeMs, long notAfterMs) {
    requireTransaction();
    long timestampMs = invocation.timestampMs();
    long minTimeMs = notBeforeMs < timestampMs - IMPLIED_BOUND_DISTANCE_MS ? 0 : notBeforeMs;
    long maxTimeMs =
        notAfterMs > timestampMs + IMPLIED_BOUND_DISTANCE_MS ? Long.MAX_VALUE : notAfterMs;
    BlockTimeBounds bounds = new BlockTimeBounds(Math.max(0, minTimeMs), maxTimeMs);
    timeBounds = timeBounds.intersect(bounds);
    rejectionTimeBounds = rejectionTimeBounds.intersect(bounds.selectIntervalOf(timestampMs));
  }

  @Override
  public CallResult callContract(
      String contract, String functionName, Map<String, String> namedArguments) {
    return invocation.calls().callFunction(contract, functionName, Map.copyOf(namedArguments));
  }

  @Override
  public void emitEvent(String name, byte[] payload) {
    requireTransaction();
    events.add(new SimulationResult.Event(name, payload.clone()));
  }

  @Override
  public void setReturnValue(byte[] value) {
    returnValue = value;
  }

  private void invokeFunction() {
    if (!function.isQuery()
        && !function.allowsConfined()
        && invocation.caller().findCustomer().isPresent()) {
      throw new ContractRejection(
          "the identity is confined to customer "
              + invocation.caller().findCustomer().orElseThrow()
              + ", so it cannot call this function");
    }
    try {
      function.handler().invoke(this);
    } catch (ContractRejection e) {
      if (secrets != null) {
        secrets.verifyArguments();
      }
      throw e;
    }
    if (secrets != null) {
      secrets.finishSteps();
    }
  }

  private SimulationResult buildResult() {
    if (function.isQuery()) {
      return new SimulationResult(List.of(), List.of(), List.of(), List.of(), returnValue);
    }
    requiredOrganizations.add(invocation.caller().organization().id());
    List<SimulationResult.KeyAccess> keys = KeyState.listAccesses(keyStates, requiredOrganizations);
    return new SimulationResult(
        keys,
        ranges,
        events,
        List.copyOf(requiredOrganizations),
        returnValue,
        timeBounds,
        new SimulationResult.Observations(lookups, emptyRanges, rejectionTimeBounds));
  }

  private SimulationResult buildConditions() {
    SortedMap<byte[], SimulationResult.KeyAccess> keys = new TreeMap<>(Arrays::compareUnsigned);
    keyStates.forEach(
        (key, keyState) ->
            keyState.toCondition(key).ifPresent(condition -> keys.put(key, condition)));
    // A version implies every other condition of its key, and each of those implies its presence.
    lookups.forEach(
        lookup ->
            keys.merge(
                lookup.key(),
                lookup,
                (other, unused) ->
                    lookup.readVersion() == SimulationResult.NOT_READ ? other : lookup));
    return new SimulationResult(
        List.copyOf(keys.values()),
        Stream.concat(ranges.stream(), emptyRanges.stream()).toList(),
        List.of(),
        List.of(),
        new byte[0],
        rejectionTimeBounds);
  }

  private KeyState loadKeyState(String key) {
    if (lastKeyState == null || !lastKeyState.hasKey(key)) {
      lastKeyState =
          keyStates.computeIfAbsent(
              encodeKey(key, 1), encoded -> new KeyState(key, state.get(encoded)));
    }
    return lastKeyState;
  }

  private void requireTransaction() {
    if (function.isQuery()) {
      throw new IllegalStateException("query " + function.name() + " may only read");
    }
  }

  private static List<StateEntry> mergeRows(
      List<StateReader.Row> rows, SortedMap<byte[], KeyState> ownKeys, int rowLimit) {
    SortedMap<byte[], StateEntry> merged = new TreeMap<>(Arrays::compareUnsigned);
    rows.forEach(row -> merged.put(row.key(), toEntry(row)));
    ownKeys.forEach(
        (key, keyState) -> {
          if (keyState.isChanged()) {
            keyState
                .peekEntry()
                .ifPresentOrElse(entry -> merged.put(key, entry), () -> merged.remove(key));
          }
        });
    return merged.values().stream().limit(rowLimit).toList();
  }

  private static StateEntry toEntry(StateReader.Row row) {
    return new StateEntry(new String(row.key(), UTF_8), row.value(), row.guards());
  }

  private static byte[] encodeKey(String key, int minBytes) {
    byte[] encoded = key.getBytes(UTF_8);
    if (encoded.length < minBytes || encoded.length > MAX_KEY_BYTES) {
      throw new ContractRejection(
          String.format(
              Locale.ROOT,
              "a key has %d bytes, but must have %d to %d",
              encoded.length,
              minBytes,
              MAX_KEY_BYTES));
    }
    return encoded;
  }

  private static void checkOrganizationId(int organizationId) {
    if (organizationId < 1) {
      throw new IllegalArgumentException(
          "organizationId must be at least 1, but is " + organizationId);
    }
  }
}
