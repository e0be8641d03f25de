package org.wuhollow.contract.spi;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.DeltaRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.spi.SimulationResult.ReadBounds;

/** One key within a simulation: its row in the snapshot and the transaction's change so far. */
final class KeyState {
  private static final Integer MAJORITY_ID = GuardRule.MAJORITY_ID;

  /** What a later call of the transaction sees as the version of a changed key. */
  private static final long PENDING_VERSION = Long.MAX_VALUE;

  private final String key;
  private final StateReader.@Nullable Row row;
  private boolean isRead;

  /** Whether a rejection needs the version. A delta that leaves its bounds does not set it. */
  private boolean isReadExactly;

  /** Whether an earlier call's look-up found the snapshot's integer. */
  private boolean isFoundByLookup;

  /** Null until a delta leaves its bounds; then all deltas so far, the failed ones inverted. */
  private @Nullable List<Change.Delta> deltaConditions;

  private @Nullable ReadBounds readBounds;
  private @Nullable Change change;
  private byte @Nullable [] value;
  private List<Integer> guards;

  KeyState(String key, StateReader.@Nullable Row row) {
    this.key = key;
    this.row = row;
    this.value = row == null ? null : row.value();
    this.guards = row == null ? List.of() : row.guards();
  }

  /** Returns the entry after the change so far, without recording a read. */
  Optional<StateEntry> peekEntry() {
    return value == null ? Optional.empty() : Optional.of(new StateEntry(key, value, guards));
  }

  /** Like {@link #peekEntry}. */
  StateReader.@Nullable Row peekRow(byte[] encodedKey) {
    if (change == null) {
      return row;
    }
    return value == null ? null : new StateReader.Row(encodedKey, PENDING_VERSION, guards, value);
  }

  /** Adds what a call's look-up found in {@link #peekRow} to the conditions of a rejection. */
  void mergeLookup(SimulationResult.KeyAccess lookup) {
    if (lookup.readVersion() == SimulationResult.NOT_READ) {
      isFoundByLookup |= change == null;
    } else {
      isReadExactly |= !isIndependentOfSnapshot();
    }
  }

  /** Adds the access of a call that saw {@link #peekRow}. */
  void mergeAccess(SimulationResult.KeyAccess access) {
    ReadBounds bounds = access.readBounds();
    if (access.readVersion() != SimulationResult.NOT_READ
        || (bounds != null && change != null && !(change instanceof Change.Add))) {
      recordRead(!isIndependentOfSnapshot());
    } else if (bounds != null) {
      long sum = copyDeltas().stream().mapToLong(Change.Delta::amount).sum();
      readBounds =
          new ReadBounds(
                  bounds.minimum() == Long.MIN_VALUE
                      ? Long.MIN_VALUE
                      : computeLimit(bounds.minimum(), sum, 0),
                  bounds.maximum() == Long.MAX_VALUE
                      ? Long.MAX_VALUE
                      : computeLimit(bounds.maximum(), sum, 0))
              .intersect(readBounds);
    }
    if (access.change() instanceof Change.Write write) {
      write(write.value(), write.guards());
    } else if (access.change() instanceof Change.Add add) {
      add.deltas().forEach(this::add);
    } else if (access.change() != null) {
      delete();
    }
  }

  /**
   * Returns the access of each key, and adds the guards that must endorse to {@code requiredIds}.
   */
  static List<SimulationResult.KeyAccess> listAccesses(
      SortedMap<byte[], KeyState> keyStates, Set<Integer> requiredIds) {
    List<SimulationResult.KeyAccess> keys = new ArrayList<>(keyStates.size());
    keyStates.forEach(
        (key, keyState) -> {
          keys.add(keyState.toAccess(key));
          keyState.collectGuards(requiredIds);
        });
    return keys;
  }

  Optional<StateEntry> readEntry() {
    recordRead(!isIndependentOfSnapshot());
    return peekEntry();
  }

  boolean isAtLeast(long threshold) {
    boolean isAtLeast =
        value != null && isInteger(value) && IntegerValues.decode(value) >= threshold;
    if (change == null && value != null && isInteger(value)) {
      var bounds =
          isAtLeast
              ? new ReadBounds(threshold, Long.MAX_VALUE)
              : new ReadBounds(Long.MIN_VALUE, threshold - 1);
      readBounds = bounds.intersect(readBounds);
    } else {
      recordRead(!isIndependentOfSnapshot());
    }
    return isAtLeast;
  }

  boolean hasKey(String other) {
    return key.equals(other);
  }

  boolean isDeleted() {
    return change instanceof Change.Delete;
  }

  boolean isChanged() {
    return change != null;
  }

  void write(byte[] newValue, @Nullable List<Integer> newGuards) {
    if (newGuards != null) {
      guards = newGuards;
    }
    boolean replacesGuards = newGuards != null || isIndependentOfSnapshot();
    replaceChange(new Change.Write(newValue, replacesGuards ? guards : null));
    value = newValue;
  }

  void delete() {
    replaceChange(new Change.Delete());
    value = null;
    guards = List.of();
  }

  void add(Change.Delta delta) {
    byte[] sum = IntegerValues.encode(computeSum(delta));
    if (change instanceof Change.Write write) {
      change = new Change.Write(sum, write.guards());
    } else {
      // A copy for each delta would take quadratic time.
      List<Change.Delta> deltas =
          change instanceof Change.Add add ? add.deltas() : new ArrayList<>();
      deltas.add(delta);
      change = new Change.Add(deltas);
      if (deltaConditions != null) {
        deltaConditions.add(delta);
      }
    }
    value = sum;
  }

  /** Adds the old and new stored guards that no majority can replace, if the key is changed. */
  private void collectGuards(Set<Integer> organizationIds) {
    if (change == null || staysOverridable()) {
      return;
    }
    organizationIds.addAll(omitMajorityId(guards));
    if (!isOverridable()) {
      organizationIds.addAll(getOldGuards());
    }
  }

  private @Nullable List<Integer> selectOverridableGuards() {
    if (change == null || !isOverridable()) {
      return null;
    }
    return omitMajorityId(
        Stream.concat(
                getOldGuards().stream(), staysOverridable() ? guards.stream() : Stream.empty())
            .distinct()
            .toList());
  }

  private List<Integer> getOldGuards() {
    return row == null ? List.of() : row.guards();
  }

  private boolean isOverridable() {
    return hasMajorityId(getOldGuards());
  }

  private boolean staysOverridable() {
    return isOverridable() && hasMajorityId(guards);
  }

  private static boolean hasMajorityId(List<Integer> ids) {
    return ids.contains(MAJORITY_ID);
  }

  private static List<Integer> omitMajorityId(List<Integer> ids) {
    return hasMajorityId(ids) ? ids.stream().filter(id -> !id.equals(MAJORITY_ID)).toList() : ids;
  }

  private SimulationResult.KeyAccess toAccess(byte[] encodedKey) {
    long version = row == null ? 0 : row.version();
    return new SimulationResult.KeyAccess(
        encodedKey,
        isRead ? version : SimulationResult.NOT_READ,
        change,
        selectReadBounds(),
        selectOverridableGuards());
  }

  /**
   * A version does not show the sum of earlier deltas, so a write states the integer it replaces.
   */
  private @Nullable ReadBounds selectReadBounds() {
    if (isRead && change instanceof Change.Write && row != null && isInteger(row.value())) {
      long replaced = IntegerValues.decode(row.value());
      return new ReadBounds(replaced, replaced);
    }
    return readBounds;
  }

  static boolean isInteger(byte[] bytes) {
    return bytes.length == Long.BYTES;
  }

  /** Returns what a rejection needs of this key: its version, bounds on its value, or nothing. */
  Optional<SimulationResult.KeyAccess> toCondition(byte[] encodedKey) {
    // A debit that has passed would pass again as long as no other debit of its account commits.
    if (isReadExactly || (change != null && GuardRule.isDebitKey(key))) {
      return Optional.of(
          new SimulationResult.KeyAccess(encodedKey, row == null ? 0 : row.version(), null));
    }
    ReadBounds bounds = readBounds == null && isFoundByLookup ? ReadBounds.WIDEST : readBounds;
    List<Change.Delta> deltas = deltaConditions != null ? deltaConditions : copyDeltas();
    if (deltas.isEmpty() && bounds == null) {
      return Optional.empty();
    }
    return Optional.of(
        new SimulationResult.KeyAccess(
            encodedKey,
            SimulationResult.NOT_READ,
            deltas.isEmpty() ? null : new Change.Add(deltas),
            bounds));
  }

  private List<Change.Delta> copyDeltas() {
    return change instanceof Change.Add add ? new ArrayList<>(add.deltas()) : new ArrayList<>();
  }

  private void recordRead(boolean dependsOnSnapshot) {
    isRead |= dependsOnSnapshot;
    isReadExactly |= dependsOnSnapshot;
  }

  private boolean isIndependentOfSnapshot() {
    return isDeleted() || (change instanceof Change.Write write && write.guards() != null);
  }

  private void replaceChange(Change newChange) {
    // Validators will not see the replaced deltas; a read keeps their bounds checks true.
    recordRead(change instanceof Change.Add);
    change = newChange;
  }

  private long computeSum(Change.Delta delta) {
    if (value == null || value.length != Long.BYTES) {
      recordRead(!isIndependentOfSnapshot());
      throw rejectDelta(value == null ? "does not exist" : "is not an integer", null);
    }
    long current = IntegerValues.decode(value);
    long sum = current + delta.amount();
    boolean overflows = ((current ^ sum) & (delta.amount() ^ sum)) < 0;
    if (overflows || sum < delta.minimum() || sum > delta.maximum()) {
      recordFailedDelta(delta, overflows ? delta.amount() < 0 : sum < delta.minimum());
      throw rejectDelta(
          String.format(
              Locale.ROOT,
              "is %d, and adding %d leaves the range %d to %d",
              current,
              delta.amount(),
              delta.minimum(),
              delta.maximum()),
          current);
    }
    return sum;
  }

  private void recordFailedDelta(Change.Delta delta, boolean isBelowMinimum) {
    // A function that catches the rejection has learned something about the value.
    isRead |= !isIndependentOfSnapshot();
    if (change instanceof Change.Write) {
      return;
    }
    if (deltaConditions == null) {
      deltaConditions = copyDeltas();
    }
    deltaConditions.add(
        isBelowMinimum
            ? new Change.Delta(0, Long.MIN_VALUE, computeLimit(delta.minimum(), delta.amount(), -1))
            : new Change.Delta(
                0, computeLimit(delta.maximum(), delta.amount(), 1), Long.MAX_VALUE));
  }

  /** Returns {@code bound - amount + offset}, saturated to 64 bits. */
  private static long computeLimit(long bound, long amount, int offset) {
    return BigInteger.valueOf(bound)
        .subtract(BigInteger.valueOf(amount))
        .add(BigInteger.valueOf(offset))
        .max(BigInteger.valueOf(Long.MIN_VALUE))
        .min(BigInteger.valueOf(Long.MAX_VALUE))
        .longValueExact();
  }

  private DeltaRejection rejectDelta(String reason, @Nullable Long current) {
    boolean dependsOnSnapshot = !isIndependentOfSnapshot();
    return new DeltaRejection(
        "key " + key + " " + reason, current, () -> recordRead(dependsOnSnapshot));
  }
}
