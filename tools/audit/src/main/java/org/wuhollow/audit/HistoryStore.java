package org.wuhollow.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.wuhollow.audit.format.BadDataException.require;
import static org.wuhollow.audit.state.StateValue.VERSIONS_PER_BLOCK;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.wuhollow.audit.format.Decoder;

/** One store of a peer's history, as it was when it was opened. */
final class HistoryStore implements AutoCloseable {
  /** The blocks that a store contains. {@code blockHash} is empty if it has none. */
  record Head(String scope, long baseHeight, long height, ByteString blockHash) {}

  /** Receives a row that held from one version up to another, which is 2^63-1 if it still does. */
  interface RowVisitor {
    void visitRow(
        byte[] key, List<Integer> guards, byte[] value, long startVersion, long endVersion);
  }

  /** Like {@link RowVisitor}, for any entry. {@code parts} are those of its key. */
  interface EntryVisitor {
    void visitEntry(List<byte[]> parts, byte[] payload, long startVersion, long endVersion);
  }

  /** {@code checkpointHeight} is that of the first checkpoint with the change, or -1. */
  interface ChangeVisitor {
    void visitChange(byte[] name, long amount, long height, long checkpointHeight);
  }

  static final byte INVARIANT = 'i';
  static final byte TOTAL = 's';
  static final byte TERM = 't';

  private static final String FORMAT_PREFIX = "[2, ";
  private static final byte OPEN = 'O';
  private static final byte CLOSED = 'C';
  private static final byte SUM_LOG = 'L';
  private static final byte POSTING = 'P';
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
    var scope = new String(fields.readBytes(), UTF_8);
    if (!scope.startsWith(FORMAT_PREFIX)) {
      return Optional.empty();
    }
    long baseHeight = fields.readUvarint();
    long height = fields.readUvarint();
    var _ = fields.readUvarint();
    return Optional.of(
        new Head(scope, baseHeight, height, ByteString.copyFrom(fields.readBytes())));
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

  void visitRows(RowVisitor visitor) throws RocksDBException {
    visitEntries(
        ROW,
        (parts, payload, startVersion, endVersion) -> {
          var fields = new Decoder(payload);
          List<Integer> guards = fields.readIds();
          byte[] value = fields.readRaw(payload.length - fields.getOffset());
          visitor.visitRow(parts.getFirst(), guards, value, startVersion, endVersion);
        });
  }

  /** Also requires that each closed entry is in the window in which a read looks for it. */
  void visitEntries(byte space, EntryVisitor visitor) throws RocksDBException {
    try (RocksIterator items = database.newIterator()) {
      items.seek(new byte[] {CLOSED});
      while (items.isValid()) {
        byte[] stored = items.key();
        var key = new Decoder(stored);
        if (key.readByte() != CLOSED) {
          break;
        }
        int windowBits = key.readByte();
        long window = key.readUvarint();
        int storedSpace = key.readByte();
        if (storedSpace != space) {
          byte[] next = Arrays.copyOf(stored, key.getOffset());
          require(storedSpace < Byte.MAX_VALUE, "an entry has an unknown space");
          next[next.length - 1] = storedSpace < space ? space : Byte.MAX_VALUE;
          items.seek(next);
          continue;
        }
        List<byte[]> parts = readParts(space, key);
        long endVersion = ByteBuffer.wrap(key.readRaw(Long.BYTES)).getLong();
        long startVersion = visitValue(parts, items.value(), endVersion, visitor);
        require(
            windowBits >= 8
                && windowBits % 4 == 0
                && (((startVersion - 1) / VERSIONS_PER_BLOCK) >>> windowBits) == window
                && (((endVersion - 1) / VERSIONS_PER_BLOCK) >>> windowBits) == window,
            "an entry is in the wrong window");
        items.next();
      }
      items.status();
      for (items.seek(new byte[] {OPEN, space}); items.isValid(); items.next()) {
        var key = new Decoder(items.key());
        if (key.readByte() != OPEN || key.readByte() != space) {
          break;
        }
        visitValue(readParts(space, key), items.value(), Long.MAX_VALUE, visitor);
      }
      items.status();
    }
  }

  /** The log has later heights first, and a checkpoint before the blocks that it includes. */
  void visitSumLog(byte space, ChangeVisitor visitor) throws RocksDBException {
    NavigableMap<Long, byte[]> blocks = new TreeMap<>();
    long checkpointHeight = -1;
    try (RocksIterator items = database.newIterator()) {
      for (items.seek(new byte[] {SUM_LOG, space}); items.isValid(); items.next()) {
        var key = new Decoder(items.key());
        if (key.readByte() != SUM_LOG || key.readByte() != space) {
          break;
        }
        long height = ~ByteBuffer.wrap(key.readRaw(Long.BYTES)).getLong();
        if (key.readByte() == 0) {
          visitChanges(blocks, checkpointHeight, visitor);
          blocks.clear();
          checkpointHeight = height;
        } else {
          blocks.put(height, items.value());
        }
      }
      items.status();
    }
    visitChanges(blocks, checkpointHeight, visitor);
  }

  /** Requires that the running sum of each posting adds up the account's payments so far. */
  void verifyPostingSums() throws RocksDBException {
    byte[] lastAccount = {};
    BigInteger expectedSum = BigInteger.ZERO;
    try (RocksIterator items = database.newIterator()) {
      for (items.seek(new byte[] {POSTING}); items.isValid(); items.next()) {
        var key = new Decoder(items.key());
        if (key.readByte() != POSTING) {
          break;
        }
        byte[] account = readEscapedKey(key);
        expectedSum = Arrays.equals(account, lastAccount) ? expectedSum : BigInteger.ZERO;
        lastAccount = account;
        var fields = new Decoder(items.value());
        boolean isPayment = fields.readUvarint() > 0;
        var units = new BigInteger(fields.readBytes(1, Integer.MAX_VALUE));
        expectedSum = isPayment ? expectedSum.add(units) : expectedSum;
        require(
            expectedSum.equals(new BigInteger(fields.readBytes(1, Integer.MAX_VALUE))),
            "the postings of an account do not add up");
      }
      items.status();
    }
  }

  @Override
  public void close() {
    database.close();
    options.close();
  }

  private static void visitChanges(
      NavigableMap<Long, byte[]> blocks, long checkpointHeight, ChangeVisitor visitor) {
    List<byte[]> names = new ArrayList<>();
    blocks.forEach(
        (height, block) -> {
          var records = new Decoder(block);
          while (records.hasRemaining()) {
            int number = records.readInt();
            require(number <= names.size(), "a change of a sum has no name");
            if (number == names.size()) {
              names.add(records.readBytes());
            }
            visitor.visitChange(names.get(number), records.readSvarint(), height, checkpointHeight);
          }
        });
  }

  /** Returns the start version. */
  private static long visitValue(
      List<byte[]> parts, byte[] stored, long endVersion, EntryVisitor visitor) {
    var fields = new Decoder(stored);
    long startVersion = fields.readUvarint();
    visitor.visitEntry(
        parts, fields.readRaw(stored.length - fields.getOffset()), startVersion, endVersion);
    return startVersion;
  }

  private static List<byte[]> readParts(byte space, Decoder key) {
    return space == TERM
        ? List.of(readEscapedKey(key), readEscapedKey(key))
        : List.of(readEscapedKey(key));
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
