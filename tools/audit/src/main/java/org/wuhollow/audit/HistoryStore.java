package org.wuhollow.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.wuhollow.audit.format.BadDataException.require;
import static org.wuhollow.audit.state.StateValue.VERSIONS_PER_BLOCK;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.wuhollow.audit.format.Decoder;

/** One store of a peer's history, as it was when it was opened. */
final class HistoryStore implements AutoCloseable {
  /** The blocks that a store contains. {@code blockHash} is empty if it has none. */
  record Head(long baseHeight, long height, ByteString blockHash) {}

  /** Receives a row that held from one version up to another, which is 2^63-1 if it still does. */
  interface RowVisitor {
    void visitRow(
        byte[] key, List<Integer> guards, byte[] value, long startVersion, long endVersion);
  }

  private static final String FORMAT_PREFIX = "[1, ";
  private static final byte OPEN = 'O';
  private static final byte CLOSED = 'C';
  private static final byte ROW = 'r';

  private final Options options;
  private final RocksDB database;

  /** Opens all files at once, so that a running peer can delete them meanwhile. */
  HistoryStore(Path directory) throws RocksDBException {
    RocksDB.loadLibrary();
    options = new Options();
    try {
      database = RocksDB.openReadOnly(options.setMaxOpenFiles(-1), directory.toString());
    } catch (RocksDBException e) {
      options.close();
      throw e;
    }
  }

  /**
   * Returns nothing for a store that is unfinished or has another format. A peer serves neither.
   */
  Optional<Head> findHead() throws RocksDBException {
    byte[] stored = database.get(new byte[] {'M'});
    if (stored == null) {
      return Optional.empty();
    }
    var fields = new Decoder(stored);
    if (!new String(fields.readBytes(), UTF_8).startsWith(FORMAT_PREFIX)) {
      return Optional.empty();
    }
    long baseHeight = fields.readUvarint();
    long height = fields.readUvarint();
    var _ = fields.readUvarint();
    return Optional.of(new Head(baseHeight, height, ByteString.copyFrom(fields.readBytes())));
  }

  /** RocksDB's own check would open the files again, which can be gone by now. */
  void verifyChecksums() throws RocksDBException {
    try (RocksIterator items = database.newIterator()) {
      items.seekToFirst();
      while (items.isValid()) {
        items.next();
      }
      items.status();
    }
  }

  /** Also requires that each closed row is in the window in which a read looks for it. */
  void visitRows(RowVisitor visitor) throws RocksDBException {
    try (RocksIterator items = database.newIterator()) {
      for (items.seek(new byte[] {CLOSED});
          items.isValid() && items.key()[0] == CLOSED;
          items.next()) {
        var key = new Decoder(items.key(), 1);
        int windowBits = key.readByte();
        long window = key.readUvarint();
        if (key.readByte() == ROW) {
          byte[] rowKey = readEscapedKey(key);
          long endVersion = ByteBuffer.wrap(key.readRaw(Long.BYTES)).getLong();
          long startVersion = visitValue(rowKey, items.value(), endVersion, visitor);
          require(
              windowBits >= 8
                  && windowBits % 4 == 0
                  && (((startVersion - 1) / VERSIONS_PER_BLOCK) >>> windowBits) == window
                  && (((endVersion - 1) / VERSIONS_PER_BLOCK) >>> windowBits) == window,
              "a row is in the wrong window");
        }
      }
      items.status();
      for (items.seek(new byte[] {OPEN, ROW}); items.isValid(); items.next()) {
        var key = new Decoder(items.key());
        if (key.readByte() != OPEN || key.readByte() != ROW) {
          break;
        }
        visitValue(readEscapedKey(key), items.value(), Long.MAX_VALUE, visitor);
      }
      items.status();
    }
  }

  @Override
  public void close() {
    database.close();
    options.close();
  }

  /** Returns the start version. */
  private static long visitValue(byte[] key, byte[] stored, long endVersion, RowVisitor visitor) {
    var fields = new Decoder(stored);
    long startVersion = fields.readUvarint();
    List<Integer> guards = fields.readIds();
    visitor.visitRow(
        key, guards, fields.readRaw(stored.length - fields.getOffset()), startVersion, endVersion);
    return startVersion;
  }

  /** A zero is followed by 0xff within the key, and by 1 at its end. */
  private static byte[] readEscapedKey(Decoder encoded) {
    var key = new ByteArrayOutputStream();
    for (int next = encoded.readByte();
        next != 0 || encoded.readByte() != 1;
        next = encoded.readByte()) {
      key.write(next);
    }
    return key.toByteArray();
  }
}
