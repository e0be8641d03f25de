package org.wuhollow.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.wuhollow.audit.format.BadDataException.require;
import static org.wuhollow.audit.state.StateValue.VERSIONS_PER_BLOCK;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.wuhollow.audit.format.Decoder;

/** One store of a peer's history, as it was when it was opened. */
final class HistoryStore implements AutoCloseable {
  /** The blocks that a store contains. {@code blockHash} is empty if it has none. */
  record Head(String scope, long baseHeight, long height, ByteString blockHash) {}

  /**
   * Receives, on many threads, the entries that held from one version up to another, which is
   * 2^63-1 if they still do. {@code parts} are those of the entry's key.
   */
  interface EntryVisitor {
    void visitEntry(
        byte space, List<byte[]> parts, byte[] payload, long startVersion, long endVersion);
  }

  /** {@code checkpointHeight} is that of the first checkpoint with the change, or -1. */
  interface ChangeVisitor {
    void visitChange(byte[] name, long amount, long height, long checkpointHeight);
  }

  /** {@code ciphertext} is null unless this posting's amount did not decrypt at the peer. */
  @SuppressWarnings("ArrayRecordComponent")
  record Posting(
      int paymentIndex,
      BigInteger units,
      BigInteger paymentSum,
      boolean hasUndecrypted,
      byte @Nullable [] ciphertext) {}

  record PostingCounts(long postingCount, long ciphertextCount) {}

  static final byte INVARIANT = 'i';
  static final byte ROW = 'r';
  static final byte TOTAL = 's';
  static final byte TERM = 't';

  /** Its only part is the complement of a block's time, in 8 bytes. */
  static final byte TIME = 'z';

  private static final String FORMAT_PREFIX = "[2, ";
  private static final byte OPEN = 'O';
  private static final byte CLOSED = 'C';
  private static final byte SUM_LOG = 'L';
  private static final byte POSTING = 'P';
  private static final byte UNDECRYPTED = 'U';
  private static final byte BLOCK_TIME = 'H';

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
    scanItems(_ -> {});
  }

  /**
   * Visits the rows, terms, sums and times. Also verifies all checksums, and requires that each
   * closed entry is in the window in which a read looks for it.
   */
  void visitEntries(EntryVisitor visitor) throws RocksDBException {
    scanItems(item -> visitItem(item, visitor));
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

  /** Passes each block's height and time. */
  void visitBlockTimes(BiConsumer<Long, Long> visitor) throws RocksDBException {
    try (RocksIterator items = database.newIterator()) {
      for (items.seek(new byte[] {BLOCK_TIME});
          items.isValid() && items.key()[0] == BLOCK_TIME;
          items.next()) {
        require(
            items.key().length == 1 + Long.BYTES && items.value().length == Long.BYTES,
            "a block time is malformed");
        visitor.accept(
            ByteBuffer.wrap(items.key()).getLong(1), ByteBuffer.wrap(items.value()).getLong());
      }
      items.status();
    }
  }

  /** A history omits debit keys, authority keys, and the references of rules version 1. */
  static boolean hasRowsOf(int contractId, byte[] key) {
    String text = new String(key, ISO_8859_1) + "/";
    String type = text.substring(0, text.indexOf('/'));
    return !type.endsWith("-debit")
        && !(contractId == 0 && (type.equals("reference") || type.equals("authority")));
  }

  /** Thread-safe. */
  @Nullable Posting findPosting(ByteString account, long version, int sequence)
      throws RocksDBException {
    var key = ByteBuffer.allocate(2 * account.size() + 3 + Long.BYTES + Integer.BYTES).put(POSTING);
    for (byte next : account.toByteArray()) {
      key.put(next);
      if (next == 0) {
        key.put((byte) 0xff);
      }
    }
    key.putShort((short) 1).putLong(version).putInt(sequence);
    byte[] keyBytes = Arrays.copyOf(key.array(), key.position());
    byte[] value = database.get(keyBytes);
    if (value == null) {
      return null;
    }
    Posting posting = decodePosting(value, null);
    keyBytes[0] = UNDECRYPTED;
    return posting.hasUndecrypted() ? decodePosting(value, database.get(keyBytes)) : posting;
  }

  /**
   * Counts the postings and ciphertexts above {@code firstVersion} and up to {@code lastVersion}.
   * Also requires that each posting has the sum of the account's payments so far, and notes every
   * earlier one that did not decrypt.
   */
  PostingCounts countPostings(long firstVersion, long lastVersion) throws RocksDBException {
    long postingCount = 0;
    long ciphertextCount = 0;
    try (RocksIterator items = database.newIterator()) {
      byte[] previousAccount = null;
      Posting previous = null;
      for (items.seek(new byte[] {POSTING});
          items.isValid() && items.key()[0] <= UNDECRYPTED;
          items.next()) {
        var key = new Decoder(items.key());
        boolean isPosting = key.readByte() == POSTING;
        byte[] account = readEscapedKey(key);
        long version = ByteBuffer.wrap(key.readRaw(Long.BYTES)).getLong();
        int count = version > firstVersion && version <= lastVersion ? 1 : 0;
        if (!isPosting) {
          ciphertextCount += count;
          continue;
        }
        postingCount += count;
        Posting posting = decodePosting(items.value(), null);
        previous = Arrays.equals(account, previousAccount) ? previous : null;
        requireSuccessor(previous, posting);
        if (posting.hasUndecrypted() && (previous == null || !previous.hasUndecrypted())) {
          byte[] ciphertextKey = items.key();
          ciphertextKey[0] = UNDECRYPTED;
          require(database.get(ciphertextKey) != null, "a posting lacks its ciphertext");
        }
        previousAccount = account;
        previous = posting;
      }
      items.status();
    }
    return new PostingCounts(postingCount, ciphertextCount);
  }

  private static void requireSuccessor(@Nullable Posting previous, Posting posting) {
    BigInteger sum = previous == null ? BigInteger.ZERO : previous.paymentSum();
    require(
        posting.paymentSum().equals(posting.paymentIndex() < 0 ? sum : sum.add(posting.units()))
            && (previous == null || !previous.hasUndecrypted() || posting.hasUndecrypted()),
        "the postings of an account do not add up");
  }

  private static Posting decodePosting(byte[] value, byte @Nullable [] ciphertext) {
    var fields = new Decoder(value);
    return new Posting(
        fields.readInt() - 1,
        new BigInteger(fields.readBytes(1, Integer.MAX_VALUE)),
        new BigInteger(fields.readBytes(1, Integer.MAX_VALUE)),
        fields.readByte() == 1,
        ciphertext);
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

  /** Scans the ranges between the first keys of the store's files in parallel. */
  private void scanItems(Consumer<RocksIterator> visitor) throws RocksDBException {
    NavigableSet<byte[]> startKeys = new TreeSet<>(Arrays::compareUnsigned);
    startKeys.add(new byte[0]);
    database.getLiveFilesMetaData().forEach(file -> startKeys.add(file.smallestKey()));
    // A stream that throws would leave other scans running while the database is closed.
    List<Exception> failures =
        List.copyOf(startKeys).parallelStream()
            .flatMap(start -> tryScanRange(start, startKeys.higher(start), visitor).stream())
            .toList();
    for (Exception failure : failures) {
      if (failure instanceof RocksDBException damage) {
        throw damage;
      }
    }
    if (!failures.isEmpty()) {
      throw (RuntimeException) failures.getFirst();
    }
  }

  /** Returns the failure, if any. {@code endKey} is exclusive, and null for no bound. */
  private Optional<Exception> tryScanRange(
      byte[] startKey, byte @Nullable [] endKey, Consumer<RocksIterator> visitor) {
    try (Slice upperBound = endKey == null ? null : new Slice(endKey);
        var readOptions = new ReadOptions()) {
      if (upperBound != null) {
        readOptions.setIterateUpperBound(upperBound);
      }
      try (RocksIterator items = database.newIterator(readOptions.setFillCache(false))) {
        for (items.seek(startKey); items.isValid(); items.next()) {
          visitor.accept(items);
        }
        items.status();
      }
      return Optional.empty();
    } catch (RocksDBException | RuntimeException e) {
      return Optional.of(e);
    }
  }

  private static void visitItem(RocksIterator item, EntryVisitor visitor) {
    var key = new Decoder(item.key());
    int kind = key.readByte();
    if (kind != OPEN && kind != CLOSED) {
      return;
    }
    int windowBits = kind == CLOSED ? key.readByte() : 0;
    long window = kind == CLOSED ? key.readUvarint() : 0;
    byte space = (byte) key.readByte();
    require(
        space == TIME || space == ROW || space == TERM || space == INVARIANT || space == TOTAL,
        "an entry has an unknown space");
    List<byte[]> parts = readParts(space, key);
    byte[] value = item.value();
    var fields = new Decoder(value);
    long startVersion = fields.readUvarint();
    long endVersion = Long.MAX_VALUE;
    if (kind == CLOSED) {
      endVersion = ByteBuffer.wrap(key.readRaw(Long.BYTES)).getLong();
      require(
          windowBits >= 8
              && windowBits % 4 == 0
              && (((startVersion - 1) / VERSIONS_PER_BLOCK) >>> windowBits) == window
              && (((endVersion - 1) / VERSIONS_PER_BLOCK) >>> windowBits) == window,
          "an entry is in the wrong window");
    }
    visitor.visitEntry(
        space, parts, fields.readRaw(value.length - fields.getOffset()), startVersion, endVersion);
  }

  private static List<byte[]> readParts(byte space, Decoder key) {
    if (space == TIME) {
      return List.of(key.readRaw(Long.BYTES));
    }
    return space == TERM
        ? List.of(readEscapedKey(key), readEscapedKey(key))
        : List.of(readEscapedKey(key));
  }

  /** A zero is followed by 0xff within the key, and by 1 at its end. */
  private static byte[] readEscapedKey(Decoder encoded) {
    int startOffset = encoded.getOffset();
    int length = 0;
    while (encoded.readByte() != 0 || encoded.readByte() != 1) {
      length++;
    }
    byte[] escaped = encoded.copyConsumedBytes(startOffset);
    byte[] key = new byte[length];
    for (int index = 0, offset = 0; index < length; index++) {
      key[index] = escaped[offset];
      offset += escaped[offset] == 0 ? 2 : 1;
    }
    return key;
  }
}
