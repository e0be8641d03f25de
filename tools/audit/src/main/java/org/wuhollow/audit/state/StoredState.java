package org.wuhollow.audit.state;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.FieldWriter;

/**
 * The state that a peer or a backup holds for one height. Reading damage throws {@link
 * BadDataException}.
 */
public abstract sealed class StoredState implements AutoCloseable
    permits TableState, SnapshotState {

  /** {@code end} is excluded, or null. */
  @SuppressWarnings("ArrayRecordComponent")
  private record KeyRange(byte[] start, byte @Nullable [] end) {}

  private final String description;
  private final long height;
  private final ByteString commitHash;

  StoredState(String description, long height, ByteString commitHash) {
    this.description = description;
    this.height = height;
    this.commitHash = commitHash;
  }

  /** Returns ascending keys at which a cursor starts cheaply, and which divide the rows evenly. */
  abstract List<byte[]> listBoundaryKeys();

  abstract RowCursor createCursor(byte[] startKey);

  @Override
  public abstract void close() throws IOException;

  public String getDescription() {
    return description;
  }

  public long getHeight() {
    return height;
  }

  public ByteString getCommitHash() {
    return commitHash;
  }

  /** Covers the commit hash and all rows. */
  public ByteString computeDigest() {
    var sum = new RowSum();
    checkRanges(range -> addRows(range, sum));
    return sum.computeDigest(commitHash);
  }

  private void addRows(KeyRange range, RowSum sum) {
    RowCursor rows = createCursor(range.start).endAt(range.end);
    byte[] previousKey = new byte[0];
    for (StateRow row = readLiveRow(rows); row != null; row = readLiveRow(rows)) {
      // The sum does not cover the order, on which the peer's look-ups depend.
      require(
          Arrays.compareUnsigned(previousKey, row.key()) < 0, "keys are not strictly ascending");
      previousKey = row.key();
      sum.addRow(row);
    }
  }

  /**
   * Throws at the first row that differs from {@code expected}, the state at {@code
   * expectedHeight}. If that height is above this one, it skips the keys that can have changed or
   * been deleted since.
   */
  public void compareRows(ReplayState expected, long expectedHeight) {
    checkRanges(range -> compareRange(range, expected, expectedHeight));
  }

  /** Runs {@code check} on one range for each core, and throws the failure of the lowest range. */
  private void checkRanges(Consumer<KeyRange> check) {
    List<byte[]> startKeys = new ArrayList<>(listBoundaryKeys());
    startKeys.addFirst(new byte[0]);
    // Each range skips its way into the tables of the newer runs, so more ranges would cost more.
    int step = Math.ceilDiv(startKeys.size(), Runtime.getRuntime().availableProcessors());
    List<KeyRange> ranges = new ArrayList<>();
    for (int index = 0; index < startKeys.size(); index += step) {
      ranges.add(
          new KeyRange(
              startKeys.get(index),
              index + step < startKeys.size() ? startKeys.get(index + step) : null));
    }
    List<BadDataException> failures =
        ranges.parallelStream().flatMap(range -> findFailure(check, range).stream()).toList();
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }

  private static Optional<BadDataException> findFailure(Consumer<KeyRange> check, KeyRange range) {
    try {
      check.accept(range);
      return Optional.empty();
    } catch (BadDataException e) {
      return Optional.of(e);
    }
  }

  private void compareRange(KeyRange range, ReplayState expected, long expectedHeight) {
    RowCursor storedRows = createCursor(range.start).endAt(range.end);
    RowCursor expectedRows = expected.createCursor(range.start).endAt(range.end);
    StateRow storedRow = readLiveRow(storedRows);
    StateRow expectedRow = readLiveRow(expectedRows);
    while (storedRow != null || expectedRow != null) {
      int order =
          storedRow == null
              ? 1
              : expectedRow == null
                  ? -1
                  : Arrays.compareUnsigned(storedRow.key(), expectedRow.key());
      StateRow row = Objects.requireNonNull(order < 0 ? storedRow : expectedRow);
      boolean isComparable =
          expectedHeight == height
              || (order >= 0 && row.value().version() / StateValue.VERSIONS_PER_BLOCK <= height);
      if (isComparable
          && (order != 0 || !isEqual(row.value(), Objects.requireNonNull(storedRow).value()))) {
        throw new BadDataException(
            "key %s of contract %s differs from the re-validated state"
                .formatted(
                    TextFormat.escapeBytes(ByteString.copyFrom(row.key()).substring(1)),
                    Byte.toUnsignedInt(row.key()[0])));
      }
      if (order <= 0) {
        storedRow = readLiveRow(storedRows);
      }
      if (order >= 0) {
        expectedRow = readLiveRow(expectedRows);
      }
    }
  }

  private static boolean isEqual(StateValue first, StateValue second) {
    return first.version() == second.version()
        && first.guards().equals(second.guards())
        && Arrays.equals(first.value(), second.value());
  }

  private static @Nullable StateRow readLiveRow(RowCursor rows) {
    StateRow row = rows.readRow();
    while (row != null && row.isDeletion()) {
      row = rows.readRow();
    }
    return row;
  }

  /** Returns the digest that a summary of format version 1 holds. It takes a pass on one thread. */
  public static ByteString computeSequentialDigest(ByteString commitHash, ReplayState state) {
    RowCursor rows = state.createCursor(new byte[0]);
    var digest = new Digest(Digest.AUDIT_SUMMARY);
    digest.addRaw(commitHash);
    for (StateRow row = readLiveRow(rows); row != null; row = readLiveRow(rows)) {
      var fields = new FieldWriter();
      row.encodeTo(fields);
      digest.addRaw(fields.toByteString());
    }
    return digest.finish();
  }
}
