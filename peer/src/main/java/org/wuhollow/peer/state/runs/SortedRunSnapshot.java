package org.wuhollow.peer.state.runs;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.peer.state.StateSnapshot;

/** Reads the memtables and then the runs, each newest first. */
final class SortedRunSnapshot implements StateSnapshot {
  private final KeyHasher hasher;
  private final MemTableView[] memTables;
  private final RunSet runSet;
  private final Run[] runs;

  SortedRunSnapshot(KeyHasher hasher, List<MemTableView> memTables, RunSet runSet) {
    this.hasher = hasher;
    this.memTables = memTables.toArray(MemTableView[]::new);
    this.runSet = runSet;
    this.runs = runSet.getRuns().toArray(Run[]::new);
  }

  /** The JVM reports a failed read of a mapped page as an {@link InternalError}. */
  static StateDamagedException describeMappingError(InternalError error) {
    return new StateDamagedException("a state table is truncated or its disk fails", error);
  }

  @Override
  public @Nullable StateEntry get(StateKey key) {
    try {
      return findEntry(key.getBytes());
    } catch (InternalError e) {
      throw describeMappingError(e);
    }
  }

  @Override
  public @Nullable StateEntry[] getAll(List<StateKey> keys) {
    try {
      var lookup = new BatchLookup(keys, hasher);
      for (MemTableView memTable : memTables) {
        lookup.searchMemTable(memTable);
      }
      lookup.searchRuns(runs, runSet.getCache());
      return lookup.getEntries();
    } catch (InternalError e) {
      throw describeMappingError(e);
    }
  }

  @Override
  public List<StateRow> scan(ByteString startKey, ByteString endKey, int rowLimit) {
    try {
      return readRows(createCursor(startKey.toByteArray()), endKey.toByteArray(), rowLimit);
    } catch (InternalError e) {
      throw describeMappingError(e);
    }
  }

  @Override
  public void visitRows(ByteString startKey, EncodedRowVisitor visitor) {
    try {
      Cursor cursor = createCursor(startKey.toByteArray());
      while (cursor.advance()) {
        if (cursor.valueLength > 0
            && !visitor.visitRow(
                cursor.key,
                cursor.keyLength,
                cursor.valueBuffer,
                cursor.valueOffset,
                cursor.valueLength)) {
          return;
        }
      }
    } catch (InternalError e) {
      throw describeMappingError(e);
    }
  }

  @Override
  public void close() {
    runSet.release();
  }

  private @Nullable StateEntry findEntry(byte[] key) {
    long hash = hasher.computeHash(key, key.length);
    for (MemTableView memTable : memTables) {
      byte[] value = memTable.find(key, hash);
      if (value != null) {
        return decodeValue(value);
      }
    }
    StateEntry cachedEntry = runSet.getCache().findEntry(key, hash);
    if (cachedEntry != null) {
      return cachedEntry;
    }
    byte[] lineBuffer = new byte[TableFormat.LINE_BYTES];
    for (Run run : runs) {
      byte[] value = run.find(key, hash, lineBuffer);
      if (value != null) {
        return decodeValue(value);
      }
    }
    return null;
  }

  private static @Nullable StateEntry decodeValue(byte[] value) {
    return value.length == 0 ? null : StateEntry.decode(value);
  }

  private Cursor createCursor(byte[] startKey) {
    List<Cursor> cursors = new ArrayList<>();
    for (MemTableView memTable : memTables) {
      memTable.addCursors(startKey, cursors);
    }
    for (Run run : runs) {
      cursors.add(run.createCursor(startKey, false));
    }
    return new MergingCursor(cursors);
  }

  private static List<StateRow> readRows(Cursor cursor, byte[] endKey, int rowLimit) {
    List<StateRow> rows = new ArrayList<>();
    while (rows.size() < rowLimit
        && cursor.advance()
        && cursor.compareKey(endKey, endKey.length) < 0) {
      if (cursor.valueLength > 0) {
        byte[] value =
            Arrays.copyOfRange(
                cursor.valueBuffer, cursor.valueOffset, cursor.valueOffset + cursor.valueLength);
        rows.add(
            new StateRow(
                ByteString.copyFrom(cursor.key, 0, cursor.keyLength), StateEntry.decode(value)));
      }
    }
    return rows;
  }
}
