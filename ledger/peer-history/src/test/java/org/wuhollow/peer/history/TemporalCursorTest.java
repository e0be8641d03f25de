package org.wuhollow.peer.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.transaction.Versions;

class TemporalCursorTest {
  /** The malformed entry reveals how far the cursor has read in the window. */
  @Test
  void windowIsNotScannedBeyondTheReturnedEntry(@TempDir Path directory) throws Exception {
    try (var engine = new StoreEngine(directory, 0);
        Store store = Store.open(engine, directory.resolve("store"))) {
      long startVersion = Versions.of(1, 0);
      try (StoreSnapshot snapshot = store.openSnapshot()) {
        var batch = new StoreBatch(snapshot, () -> {});
        batch.openEntry(new TemporalEntry(createRowKey("a"), startVersion, new byte[0]));
        batch.closeEntry(
            new TemporalEntry(createRowKey("b"), startVersion, new byte[0]), Versions.of(2, 0));
        batch.putValue(
            createClosedKey(createRowKey("c"), startVersion, Versions.of(9, 0)), new byte[0]);
        store.writeBatch(batch);
      }

      try (StoreSnapshot snapshot = store.openSnapshot();
          TemporalCursor cursor =
              TemporalReader.afterBlock(snapshot, 9, 8)
                  .openCursor(createRowKey("a"), createRowKey("z"))) {
        assertThat(cursor.readNext().logicalKey()).isEqualTo(createRowKey("a"));
        assertThatThrownBy(cursor::readNext).isInstanceOf(MalformedDataException.class);
      }
    }
  }

  /** Each key has entries before and after the read version, and three have one at it. */
  @Test
  void laterCursorsSkipEmptyRangesAndReturnTheSameEntries(@TempDir Path directory)
      throws Exception {
    List<Integer> holdingNumbers = List.of(1_000, 1_400, 1_401);
    try (var engine = new StoreEngine(directory, 0);
        Store store = Store.open(engine, directory.resolve("store"))) {
      try (StoreSnapshot snapshot = store.openSnapshot()) {
        var batch = new StoreBatch(snapshot, () -> {});
        for (int number = 1_000; number < 2_000; number++) {
          for (int height = 1; height <= 3; height++) {
            if (height != 2 || holdingNumbers.contains(number)) {
              batch.closeEntry(
                  new TemporalEntry(
                      createRowKey("k" + number), Versions.of(height, 0), new byte[0]),
                  Versions.of(height + 1, 0));
            }
          }
        }
        store.writeBatch(batch);
      }
      byte[][] expectedKeys =
          holdingNumbers.stream().map(number -> createRowKey("k" + number)).toArray(byte[][]::new);

      try (StoreSnapshot snapshot = store.openSnapshot()) {
        TemporalReader reader = TemporalReader.afterBlock(snapshot, 9, 2);
        assertThat(readKeys(reader, "k1300")).containsExactly(expectedKeys[0]);
        assertThat(readKeys(reader, "z")).containsExactly(expectedKeys);
        assertThat(readKeys(reader, "z")).containsExactly(expectedKeys);
        assertThat(readKeys(reader, "k1700")).containsExactly(expectedKeys);
        assertThat(readKeys(reader.withVersion(Versions.of(3, 0)), "z")).hasSize(1_000);

        // A malformed entry in each known range reveals whether the cursor scans it.
        var batch = new StoreBatch(snapshot, () -> {});
        for (String key : List.of("k1250x", "k1900x")) {
          batch.putValue(
              createClosedKey(createRowKey(key), Versions.of(1, 0), Versions.of(9, 0)),
              new byte[0]);
        }
        store.writeBatch(batch);
        try (StoreSnapshot damaged = store.openSnapshot()) {
          assertThatThrownBy(() -> readKeys(TemporalReader.afterBlock(damaged, 9, 2), "z"))
              .isInstanceOf(MalformedDataException.class);
          assertThat(
                  readKeys(
                      new TemporalReader(damaged, 9, reader.version(), reader.emptyRanges()), "z"))
              .containsExactly(expectedKeys);
        }
      }
    }
  }

  private static List<byte[]> readKeys(TemporalReader reader, String endKey) {
    List<byte[]> keys = new ArrayList<>();
    try (TemporalCursor cursor = reader.openCursor(createRowKey("a"), createRowKey(endKey))) {
      for (TemporalEntry entry = cursor.readNext(); entry != null; entry = cursor.readNext()) {
        keys.add(entry.logicalKey());
      }
    }
    return keys;
  }

  private static byte[] createClosedKey(byte[] logicalKey, long startVersion, long endVersion) {
    return Bytes.concat(
        StoreKeys.createWindowPrefix(StoreKeys.findWindowId(startVersion, endVersion)),
        logicalKey,
        Longs.toByteArray(endVersion));
  }

  private static byte[] createRowKey(String key) {
    return StoreKeys.createKey(StoreKeys.ROW, ByteString.copyFromUtf8(key));
  }
}
