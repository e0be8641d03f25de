package org.wuhollow.contract.spi;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a function read and would change. A query's result has only a return value.
 *
 * @param keys ascending as unsigned bytes
 * @param requiredOrganizations ascending IDs: the caller's organization, those that the function
 *     required, and the old and new stored guards of changed keys. Derived and overridable guards
 *     are not included.
 */
@SuppressWarnings("ArrayRecordComponent")
public record SimulationResult(
    List<KeyAccess> keys,
    List<RangeRead> ranges,
    List<Event> events,
    List<Integer> requiredOrganizations,
    byte[] returnValue,
    BlockTimeBounds timeBounds,
    Observations observations) {

  /** Creates a result without observations. */
  public SimulationResult(
      List<KeyAccess> keys,
      List<RangeRead> ranges,
      List<Event> events,
      List<Integer> requiredOrganizations,
      byte[] returnValue,
      BlockTimeBounds timeBounds) {
    this(keys, ranges, events, requiredOrganizations, returnValue, timeBounds, Observations.NONE);
  }

  /** Creates a result without time bounds. */
  public SimulationResult(
      List<KeyAccess> keys,
      List<RangeRead> ranges,
      List<Event> events,
      List<Integer> requiredOrganizations,
      byte[] returnValue) {
    this(keys, ranges, events, requiredOrganizations, returnValue, BlockTimeBounds.UNBOUNDED);
  }

  SimulationResult withRequiredOrganizations(Set<Integer> furtherIds) {
    if (requiredOrganizations.containsAll(furtherIds)) {
      return this;
    }
    Set<Integer> ids = new TreeSet<>(requiredOrganizations);
    ids.addAll(furtherIds);
    return new SimulationResult(
        keys, ranges, events, List.copyOf(ids), returnValue, timeBounds, observations);
  }

  /**
   * What the function saw without making it a condition of its transaction. The rejection of a
   * later call depends on it, since that rejection states that this function did not reject first.
   *
   * @param lookups each with a version, or with the bounds that only require an integer's presence
   * @param emptyRanges the ranges in which look-ups found no key
   * @param timeBounds the block times that compare with every required bound as the timestamp does
   */
  public record Observations(
      List<KeyAccess> lookups, List<RangeRead> emptyRanges, BlockTimeBounds timeBounds) {
    public static final Observations NONE =
        new Observations(List.of(), List.of(), BlockTimeBounds.UNBOUNDED);
  }

  /** The {@code readVersion} of a key that is changed without being read. */
  public static final long NOT_READ = -1;

  /**
   * One key's read, change, or both.
   *
   * @param readVersion 0 for an absent key, or {@link #NOT_READ}
   * @param change null for a key that is only read
   * @param readBounds null if the function relies on no range of the key's integer
   * @param overridableGuards null unless the key is changed and its guards are overridable; then
   *     the old and new stored guards that a majority can replace, as it can the derived ones
   */
  public record KeyAccess(
      byte[] key,
      long readVersion,
      @Nullable Change change,
      @Nullable ReadBounds readBounds,
      @Nullable List<Integer> overridableGuards) {
    /** Creates an access without overridable guards. */
    public KeyAccess(
        byte[] key, long readVersion, @Nullable Change change, @Nullable ReadBounds readBounds) {
      this(key, readVersion, change, readBounds, null);
    }

    /** Creates an access without read bounds. */
    public KeyAccess(byte[] key, long readVersion, @Nullable Change change) {
      this(key, readVersion, change, null);
    }
  }

  /** The inclusive range in which a key's integer must be before the transaction. */
  public record ReadBounds(long minimum, long maximum) {
    /** Requires an integer's presence, and conflicts with no delta. */
    static final ReadBounds WIDEST = new ReadBounds(Long.MIN_VALUE, Long.MAX_VALUE);

    ReadBounds intersect(@Nullable ReadBounds other) {
      return other == null
          ? this
          : new ReadBounds(Math.max(minimum, other.minimum), Math.min(maximum, other.maximum));
    }
  }

  /** A scan, with the snapshot's rows, which exclude the transaction's own changes. */
  public record RangeRead(
      byte[] startKey, byte[] endKey, int rowLimit, List<StateReader.Row> rows) {}

  /** A notification that is published if the transaction is valid. */
  public record Event(String name, byte[] payload) {}
}
