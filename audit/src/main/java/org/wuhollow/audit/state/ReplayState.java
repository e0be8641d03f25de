package org.wuhollow.audit.state;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Decoder;

/**
 * The state of a replay. Changes are kept beside the page of the initial state that covers their
 * key, so one binary search finds both, and the sorted maps stay shallow. Several threads may read
 * it while none changes it.
 */
public final class ReplayState implements StateView {
  private static final StateValue DELETED = new StateValue(0, List.of(), new byte[0]);

  /** The page that covers a key, and the key's value in the initial state. */
  private record Location(int pageIndex, @Nullable StateValue initialValue) {}

  /**
   * Searches of the initial state, which never changes. Any one thread may fill it while another
   * changes the state.
   */
  public final class Prefetch {
    private final Map<ByteBuffer, Location> locations = new HashMap<>();

    public void addKey(int contractId, byte[] key) {
      byte[] stateKey = buildStateKey(contractId, key);
      locations.computeIfAbsent(ByteBuffer.wrap(stateKey), _ -> search(stateKey));
    }
  }

  private final StateFile initialState;

  /** Page 0 is empty and covers the keys below the file's first. */
  private final List<StateFile.Page> pages = new ArrayList<>();

  private final byte[][] firstKeys;
  private final List<@Nullable NavigableMap<byte[], StateValue>> changesByPage;
  private Prefetch prefetch = new Prefetch();

  private ReplayState(StateFile initialState) {
    this.initialState = initialState;
    pages.add(new StateFile.Page(new byte[0], 0, 0));
    pages.addAll(initialState.getPages());
    firstKeys = pages.stream().map(StateFile.Page::firstKey).toArray(byte[][]::new);
    changesByPage = new ArrayList<>(Collections.nCopies(pages.size(), null));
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
    return new ReplayState(StateFile.open(stateFile, expectedHash));
  }

  public static byte[] buildStateKey(int contractId, byte[] key) {
    byte[] stateKey = new byte[1 + key.length];
    stateKey[0] = (byte) contractId;
    System.arraycopy(key, 0, stateKey, 1, key.length);
    return stateKey;
  }

  /** Replaces the previous prefetch. It saves searches, and changes no answer. */
  public void setPrefetch(Prefetch prefetch) {
    this.prefetch = prefetch;
  }

  @Override
  public @Nullable StateValue get(int contractId, byte[] key) {
    byte[] stateKey = buildStateKey(contractId, key);
    Location location = locate(stateKey);
    NavigableMap<byte[], StateValue> changes = changesByPage.get(location.pageIndex);
    StateValue changed = changes == null ? null : changes.get(stateKey);
    if (changed != null) {
      return changed.version() == 0 ? null : changed;
    }
    return location.initialValue;
  }

  private Location locate(byte[] stateKey) {
    Location location = prefetch.locations.get(ByteBuffer.wrap(stateKey));
    return location == null ? search(stateKey) : location;
  }

  private Location search(byte[] stateKey) {
    int pageIndex = findPageIndex(stateKey);
    Decoder decoder = initialState.readPage(pages.get(pageIndex));
    while (decoder.hasRemaining()) {
      int order = decoder.compareBytes(stateKey);
      if (order >= 0) {
        return new Location(pageIndex, order == 0 ? StateFile.readValue(decoder) : null);
      }
      StateFile.skipValue(decoder);
    }
    return new Location(pageIndex, null);
  }

  /** Sets a key, or deletes it if {@code value} is null. */
  public void put(int contractId, byte[] key, @Nullable StateValue value) {
    byte[] stateKey = buildStateKey(contractId, key);
    int pageIndex = locate(stateKey).pageIndex;
    NavigableMap<byte[], StateValue> changes = changesByPage.get(pageIndex);
    if (changes == null) {
      changes = new TreeMap<>(Arrays::compareUnsigned);
      changesByPage.set(pageIndex, changes);
    }
    changes.put(stateKey, value == null ? DELETED : value);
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
    NavigableMap<byte[], StateValue> changes = changesByPage.get(pageIndex);
    Iterator<Map.Entry<byte[], StateValue>> remaining =
        changes == null
            ? Collections.emptyIterator()
            : changes.tailMap(start).entrySet().iterator();
    Map.Entry<byte[], StateValue> change = remaining.hasNext() ? remaining.next() : null;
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
        change = remaining.hasNext() ? remaining.next() : null;
      }
    }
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
