package org.wuhollow.peer.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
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
            StoreKeys.createClosedKey(createRowKey("c"), startVersion, Versions.of(9, 0)),
            new byte[0]);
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

  private static byte[] createRowKey(String key) {
    return StoreKeys.createKey(StoreKeys.ROW, ByteString.copyFromUtf8(key));
  }
}
