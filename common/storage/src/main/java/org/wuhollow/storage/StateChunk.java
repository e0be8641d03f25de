package org.wuhollow.storage;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;

/**
 * An encoded, hashed run of at least one state record with strictly ascending keys. Chunks are
 * independent, so threads can build and decode them in parallel.
 */
public record StateChunk(ByteString bytes, Hash hash, ByteString firstKey, ByteString lastKey) {
  public static final int TARGET_BYTES = 1 << 20;
  public static final int MAX_BYTES = 16 << 20;

  /**
   * Checks and hashes bytes from another node.
   *
   * @throws MalformedDataException if they are not a chunk
   */
  public static StateChunk parse(ByteString bytes) {
    List<StateRecord> records = decodeRecords(bytes);
    return new StateChunk(
        bytes, computeHash(bytes), records.getFirst().key(), records.getLast().key());
  }

  /**
   * Returns records whose keys and values are views of {@code bytes}.
   *
   * @throws MalformedDataException if the bytes are not a chunk
   */
  public static List<StateRecord> decodeRecords(ByteString bytes) {
    checkSize(bytes.size());
    ByteReader reader = new ByteReader(bytes);
    List<StateRecord> records = new ArrayList<>();
    while (reader.getRemaining() > 0) {
      StateRecord record = StateRecord.decode(reader);
      checkRecord(records.isEmpty() ? null : records.getLast().key(), record);
      records.add(record);
    }
    return records;
  }

  public static Hash computeHash(ByteString bytes) {
    return Hash.compute(HashDomain.STATE_CHUNK, bytes);
  }

  public static Hash computeFileHash(List<Hash> chunkHashes) {
    Hasher hasher = new Hasher(HashDomain.STATE_FILE);
    chunkHashes.forEach(hasher::update);
    return hasher.finish();
  }

  /** Throws {@link MalformedDataException} unless {@code key} is above {@code previousKey}. */
  public static void checkKeyOrder(@Nullable ByteString previousKey, ByteString key) {
    if (previousKey != null
        && ByteString.unsignedLexicographicalComparator().compare(previousKey, key) >= 0) {
      throw new MalformedDataException(
          "state keys must be strictly ascending, but '%s' follows '%s'"
              .formatted(key.toStringUtf8(), previousKey.toStringUtf8()));
    }
  }

  private static void checkRecord(@Nullable ByteString previousKey, StateRecord record) {
    if (record.key().isEmpty() || record.version() < 1) {
      throw new MalformedDataException("a state record needs a key and a version of at least 1");
    }
    checkKeyOrder(previousKey, record.key());
  }

  private static void checkSize(int sizeBytes) {
    if (sizeBytes < 1 || sizeBytes > MAX_BYTES) {
      throw new MalformedDataException(
          "state chunk has " + sizeBytes + " bytes, outside 1 to " + MAX_BYTES);
    }
  }

  /** Encodes one chunk after another. Not thread-safe. */
  public static final class Builder {
    private final ByteWriter writer = new ByteWriter();
    private ByteString firstKey = ByteString.EMPTY;
    private ByteString lastKey = ByteString.EMPTY;

    public void add(StateRecord record) {
      checkRecord(lastKey, record);
      if (isEmpty()) {
        firstKey = record.key();
      }
      lastKey = record.key();
      record.encode(writer);
    }

    public boolean isEmpty() {
      return writer.size() == 0;
    }

    public boolean isFull() {
      return writer.size() >= TARGET_BYTES;
    }

    /** Returns the records added since the last call. Later keys must still be higher. */
    public StateChunk build() {
      checkSize(writer.size());
      ByteString bytes = writer.toByteString();
      writer.clear();
      return new StateChunk(bytes, computeHash(bytes), firstKey, lastKey);
    }
  }
}
