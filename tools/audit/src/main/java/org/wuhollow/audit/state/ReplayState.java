package org.wuhollow.audit.state;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.FieldWriter;
import org.wuhollow.audit.format.RecordStream;

/**
 * The state of a replay. Changes are kept beside the page of the initial state that covers their
 * key, so one binary search finds both, and the sorted maps stay shallow. Several threads may read
 * it while none changes it.
 */
public final class ReplayState implements StateView {
  private static final StateValue DELETED = new StateValue(0, List.of(), new byte[0]);

  /** A key's latest value. A search adds it empty, before the replay reaches the change. */
  private static final class Cell {
    /** Null until the key's first change, and never after it. */
    volatile @Nullable StateValue value;
  }

  /** The result of a search for a key. It stays valid until {@link #mergeChanges}. */
  public final class Location {
    private final byte[] stateKey;
    private final int pageIndex;

    /** Null if the key had none at the time of the search. */
    private final @Nullable Cell cell;

    /** Meaningful only while the key is unchanged. */
    private final @Nullable StateValue initialValue;

    private Location(byte[] stateKey, boolean mayChange) {
      this.stateKey = stateKey;
      pageIndex = findPageIndex(stateKey);
      cell = mayChange ? findOrAddCell(pageIndex, stateKey) : findCell(pageIndex, stateKey);
      boolean isChanged = cell != null && cell.value != null;
      initialValue = isChanged ? null : findInitialValue(pageIndex, stateKey);
    }

    public @Nullable StateValue getValue() {
      Cell current = cell == null ? findCell(pageIndex, stateKey) : cell;
      StateValue changed = current == null ? null : current.value;
      if (changed != null) {
        return changed.version() == 0 ? null : changed;
      }
      return initialValue;
    }

    /** Deletes the key if {@code value} is null. */
    public void setValue(@Nullable StateValue value) {
      Cell current = cell == null ? findOrAddCell(pageIndex, stateKey) : cell;
      StateValue next = value == null ? DELETED : value;
      heapBytes.add(
          (long) next.value().length
              - Objects.requireNonNullElse(current.value, DELETED).value().length);
      current.value = next;
    }
  }

  /** Of a cell, its map entry and its value, without the bytes of the key and the value. */
  private static final int CELL_HEAP_BYTES = 160;

  private final LongAdder heapBytes = new LongAdder();

  /** The state at the start of the replay, or at the last merge. */
  private StateFile initialState;

  /** Page 0 is empty and covers the keys below the file's first. */
  private final List<StateFile.Page> pages = new ArrayList<>();

  private boolean hasMerged;
  private byte[][] firstKeys;
  private AtomicReferenceArray<@Nullable NavigableMap<byte[], Cell>> cellsByPage;

  private ReplayState(StateFile initialState) {
    startFromFile(initialState);
  }

  private void startFromFile(StateFile file) {
    initialState = file;
    heapBytes.reset();
    pages.clear();
    pages.add(new StateFile.Page(new byte[0], 0, 0));
    pages.addAll(initialState.getPages());
    firstKeys = pages.stream().map(StateFile.Page::firstKey).toArray(byte[][]::new);
    cellsByPage = new AtomicReferenceArray<>(pages.size());
  }

  public static ReplayState createEmpty() {
    return new ReplayState(StateFile.createEmpty());
  }

  /**
   * Starts from an initial state file.
   *
   * @throws BadDataException if the file is malformed or does not have {@code expectedHash}
   */
  public static ReplayState open(Path stateFile, ByteString expectedHash) throws IOException {
    return new ReplayState(StateFile.open(stateFile, expectedHash, /* isInitial= */ true));
  }

  /** Like {@link #open}, for a file of {@link #writeFile}. */
  public static ReplayState openCheckpoint(Path stateFile, ByteString expectedHash)
      throws IOException {
    return new ReplayState(StateFile.open(stateFile, expectedHash, /* isInitial= */ false));
  }

  /** Estimates the heap that {@link #mergeChanges} would free. */
  public long estimateHeapBytes() {
    return heapBytes.sum();
  }

  /**
   * Returns whether the state is the file that it was opened from plus the changes on the heap, and
   * those are smaller than that file.
   */
  public boolean canSaveIncrementally() {
    return !hasMerged && estimateHeapBytes() < initialState.getSizeBytes();
  }

  /** Writes the changes on the heap, deletions included. */
  public void saveChanges(DataOutputStream output) throws IOException {
    for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
      Iterator<Map.Entry<byte[], Cell>> cells = iterateCells(pageIndex, new byte[0]);
      for (var change = readChange(cells); change != null; change = readChange(cells)) {
        output.writeBoolean(true);
        RecordStream.writeRecord(
            output,
            StateFileOutput.writeRow(new FieldWriter(), change.getKey(), change.getValue()));
      }
    }
    output.writeBoolean(false);
  }

  /** Applies the output of {@link #saveChanges} for a state with the same file. */
  public void loadChanges(DataInputStream input) throws IOException {
    while (input.readBoolean()) {
      Decoder row = RecordStream.readRecord(input);
      new Location(row.readBytes(), /* mayChange= */ true).setValue(StateFile.readValue(row));
    }
  }

  /** Writes the whole state durably to a new file, and returns its hash. */
  public ByteString writeFile(Path file) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      var output = new StateFileOutput(Channels.newOutputStream(channel));
      for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
        scanPage(pageIndex, new byte[0], output);
      }
      ByteString hash = output.finishFile();
      channel.force(/* metaData= */ true);
      return hash;
    } catch (UncheckedIOException e) {
      throw new IOException("cannot write " + file + ": " + e.getMessage(), e);
    }
  }

  /**
   * Moves the changes from the heap into a mapped file, which is unlinked at once. No other thread
   * may use the state meanwhile.
   */
  public void mergeChanges(Path scratchDirectory) throws IOException {
    Path directory = Files.createTempDirectory(scratchDirectory, "audit-");
    Path file = directory.resolve("state.tmp");
    try {
      StateFile merged = StateFile.open(file, writeFile(file), /* isInitial= */ false);
      initialState.unmapFile();
      startFromFile(merged);
      hasMerged = true;
    } finally {
      Files.deleteIfExists(file);
      Files.delete(directory);
    }
  }

  public static byte[] buildStateKey(int contractId, byte[] key) {
    byte[] stateKey = new byte[1 + key.length];
    stateKey[0] = (byte) contractId;
    System.arraycopy(key, 0, stateKey, 1, key.length);
    return stateKey;
  }

  /**
   * Any thread may call this while another changes the state.
   *
   * @param mayChange saves a later search if the key is changed, and affects no answer
   */
  public Location locateKey(int contractId, byte[] key, boolean mayChange) {
    return new Location(buildStateKey(contractId, key), mayChange);
  }

  @Override
  public @Nullable StateValue get(int contractId, byte[] key) {
    return locateKey(contractId, key, false).getValue();
  }

  private @Nullable Cell findCell(int pageIndex, byte[] stateKey) {
    NavigableMap<byte[], Cell> cells = cellsByPage.get(pageIndex);
    return cells == null ? null : cells.get(stateKey);
  }

  private Cell findOrAddCell(int pageIndex, byte[] stateKey) {
    if (cellsByPage.get(pageIndex) == null) {
      cellsByPage.compareAndSet(
          pageIndex, null, new ConcurrentSkipListMap<>(Arrays::compareUnsigned));
    }
    return Objects.requireNonNull(cellsByPage.get(pageIndex))
        .computeIfAbsent(
            stateKey,
            _ -> {
              heapBytes.add((long) CELL_HEAP_BYTES + stateKey.length);
              return new Cell();
            });
  }

  private @Nullable StateValue findInitialValue(int pageIndex, byte[] stateKey) {
    Decoder decoder = initialState.readPage(pages.get(pageIndex));
    while (decoder.hasRemaining()) {
      int order = decoder.compareBytes(stateKey);
      if (order >= 0) {
        return order == 0 ? StateFile.readValue(decoder) : null;
      }
      StateFile.skipValue(decoder);
    }
    return null;
  }

  /** Sets a key, or deletes it if {@code value} is null. */
  public void put(int contractId, byte[] key, @Nullable StateValue value) {
    locateKey(contractId, key, true).setValue(value);
  }

  @Override
  public void scan(int contractId, byte[] startKey, byte[] endKey, RowVisitor visitor) {
    byte[] start = buildStateKey(contractId, startKey);
    byte[] end = buildStateKey(contractId, endKey);
    RowVisitor rangeVisitor =
        (stateKey, value) -> {
          if (Arrays.compareUnsigned(stateKey, start) < 0) {
            return true;
          }
          if (stateKey[0] != start[0]
              || (endKey.length > 0 && Arrays.compareUnsigned(stateKey, end) >= 0)) {
            return false;
          }
          return value.version() == 0
              || visitor.visitRow(Arrays.copyOfRange(stateKey, 1, stateKey.length), value);
        };
    int pageIndex = findPageIndex(start);
    while (pageIndex < pages.size() && scanPage(pageIndex, start, rangeVisitor)) {
      pageIndex++;
    }
  }

  @Override
  public void forEachRowInParallel(int contractId, BiConsumer<byte[], StateValue> action) {
    RowVisitor visitor =
        (stateKey, value) -> {
          if (stateKey[0] == (byte) contractId && value.version() != 0) {
            action.accept(Arrays.copyOfRange(stateKey, 1, stateKey.length), value);
          }
          return true;
        };
    IntStream.range(0, pages.size())
        .parallel()
        .forEach(pageIndex -> scanPage(pageIndex, new byte[0], visitor));
  }

  /** Visits a page's records merged with its changes, and returns false if the visitor did. */
  private boolean scanPage(int pageIndex, byte[] start, RowVisitor visitor) {
    Iterator<Map.Entry<byte[], Cell>> remaining = iterateCells(pageIndex, start);
    Map.Entry<byte[], StateValue> change = readChange(remaining);
    Decoder decoder = initialState.readPage(pages.get(pageIndex));
    Map.Entry<byte[], StateValue> initial = readRecord(decoder);
    while (true) {
      boolean isChangeNext =
          change != null
              && (initial == null
                  || Arrays.compareUnsigned(change.getKey(), initial.getKey()) <= 0);
      Map.Entry<byte[], StateValue> row = isChangeNext ? change : initial;
      if (row == null || !visitor.visitRow(row.getKey(), row.getValue())) {
        return row == null;
      }
      if (initial != null && Arrays.equals(initial.getKey(), row.getKey())) {
        initial = readRecord(decoder);
      }
      if (isChangeNext) {
        change = readChange(remaining);
      }
    }
  }

  private Iterator<Map.Entry<byte[], Cell>> iterateCells(int pageIndex, byte[] start) {
    NavigableMap<byte[], Cell> cells = cellsByPage.get(pageIndex);
    return cells == null ? Collections.emptyIterator() : cells.tailMap(start).entrySet().iterator();
  }

  private static Map.@Nullable Entry<byte[], StateValue> readChange(
      Iterator<Map.Entry<byte[], Cell>> cells) {
    while (cells.hasNext()) {
      Map.Entry<byte[], Cell> entry = cells.next();
      StateValue value = entry.getValue().value;
      if (value != null) {
        return Map.entry(entry.getKey(), value);
      }
    }
    return null;
  }

  private static Map.@Nullable Entry<byte[], StateValue> readRecord(Decoder decoder) {
    return decoder.hasRemaining()
        ? Map.entry(decoder.readBytes(), StateFile.readValue(decoder))
        : null;
  }

  private int findPageIndex(byte[] stateKey) {
    int index = Arrays.binarySearch(firstKeys, stateKey, Arrays::compareUnsigned);
    return index >= 0 ? index : -index - 2;
  }
}
